"""A sample of a file's rows, uniform within each class and taken in bounded memory."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.names import collect_character_codes, find_conflicting_codes, find_letter_codes
from ringvet.data.parsing.labels import LabelParser
from ringvet.data.parsing.text import get_values
from ringvet.data.tables.base import RawBatch, Table
from ringvet.data.tables.parquet import ParquetTable

# Fraud is sampled separately: a uniform sample of a large file would miss its tails.
_CLASS_SHARES = np.array([0.8, 0.2])
# Reading a Parquet column loads its whole row group, so wide files are read in several passes.
_PARQUET_PASS_COLUMN_COUNT = 32


@dataclass(frozen=True)
class FileSample:
    """Sampled rows in file order. row_count and fraud_count describe the whole file."""

    table: Table
    batch: RawBatch
    is_fraud: NDArray[np.bool_]
    row_count: int
    fraud_count: int

    def get_values(self, name: str) -> pl.Series:
        return get_values(self.batch, name, self.table.options)


def has_conflicting_codes(name: str, samples: Sequence[FileSample]) -> bool:
    """Test each file alone, since each bank may have its own spelling of a truth value."""
    columns = (sample.get_values(name).cast(pl.String).drop_nulls().unique() for sample in samples)
    return any(
        find_conflicting_codes(keys) or find_letter_codes(keys)
        for keys in map(collect_character_codes, columns)
    )


def sample_file(table: Table, names: Sequence[str], label: str, quota: int) -> FileSample | None:
    """Return at most about quota rows, or None if the file has none. Every label is validated."""
    if not isinstance(table, ParquetTable) or len(names) <= _PARQUET_PASS_COLUMN_COUNT:
        return _sample_columns(table, names, label, quota)
    starts = range(0, len(names), _PARQUET_PASS_COLUMN_COUNT)
    groups = (names[start : start + _PARQUET_PASS_COLUMN_COUNT] for start in starts)
    samples = [item for group in groups if (item := _sample_columns(table, group, label, quota))]
    if not samples:
        return None
    frame = pl.DataFrame({item.name: item for sample in samples for item in sample.batch.frame})
    return replace(samples[0], batch=replace(samples[0].batch, frame=frame))


def _sample_columns(
    table: Table, names: Sequence[str], label: str, quota: int
) -> FileSample | None:
    """The chosen rows depend on the labels and on quota only, not on names."""
    rng = np.random.default_rng(0)
    label_parser = LabelParser(label, table.options)
    parts: list[pl.DataFrame] = []
    class_counts = np.zeros(2, dtype=np.int64)
    for batch in table.iterate_batches([*names, label]):
        # Nearly all unlabelled rows are legitimate, and a bank may label only its fraud.
        is_fraud = label_parser.parse_column(batch, allow_missing=True).fill_null(False).to_numpy()
        class_counts += np.bincount(is_fraud, minlength=2)
        # Keeping the rows below a falling limit on a random priority leaves a uniform sample.
        legitimate_limit, fraud_limit = quota * _CLASS_SHARES / np.maximum(1, class_counts)
        is_kept = pl.col("priority") < pl.when("is_fraud").then(fraud_limit).otherwise(
            legitimate_limit
        )
        part = pl.DataFrame(
            {
                "fields": batch.frame.to_struct(),
                "row_number": batch.row_numbers,
                "is_fraud": is_fraud,
                "priority": rng.random(batch.frame.height),
            }
        )
        parts.append(_compact_rows(part.filter(is_kept)))
        if sum(map(len, parts)) > 1.25 * quota:
            for index, part in enumerate(parts):
                parts[index] = _compact_rows(part.filter(is_kept))
    if not parts:
        return None
    parts = [part.filter(is_kept) for part in parts]
    rows = pl.concat(part.drop("fields") for part in parts)
    frame = _concatenate_frames([part["fields"].struct.unnest() for part in parts])
    batch = replace(batch, frame=frame, row_numbers=rows["row_number"].to_numpy())
    row_count, fraud_count = int(class_counts.sum()), int(class_counts[1])
    return FileSample(table, batch, rows["is_fraud"].to_numpy(), row_count, fraud_count)


def _concatenate_frames(frames: Sequence[pl.DataFrame]) -> pl.DataFrame:
    """The parts of a Parquet directory may differ in types. Text keeps the meaning of a time."""
    has_times = {item.name for frame in frames for item in frame if item.dtype == pl.Datetime}
    names = [name for name in has_times if len({frame[name].dtype for frame in frames}) > 1]
    frames = [frame.with_columns(frame[name].cast(pl.String) for name in names) for frame in frames]
    return pl.concat(frames, how="vertical_relaxed")


def _compact_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Copy the text of rows, which otherwise keeps the whole block's buffers alive."""
    return pl.read_ipc(rows.write_ipc(None, compat_level=pl.CompatLevel.oldest()).getvalue())
