"""A uniform sample of a file's rows, taken in one pass."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from ringvet.data.parsing.text import get_values, parse_labels
from ringvet.data.tables.base import RawBatch, Table


@dataclass(frozen=True)
class FileSample:
    """Sampled rows in file order. row_count and fraud_count describe the whole file."""

    table: Table
    batch: RawBatch
    row_count: int
    fraud_count: int

    def get_values(self, name: str) -> pl.Series:
        return get_values(self.batch, name, self.table.options)


def sample_file(table: Table, names: Sequence[str], label: str, quota: int) -> FileSample | None:
    """Return about quota rows, or None if the file has none. Every label is validated."""
    rng = np.random.default_rng(0)
    parts: list[pl.DataFrame] = []
    row_count = fraud_count = 0
    priority_limit = 1.0
    for batch in table.iterate_batches([*names, label]):
        row_count += batch.frame.height
        fraud_count += int(parse_labels(batch, label, table.options).sum())
        # Keeping the rows below a falling limit on a random priority leaves a uniform sample.
        priority_limit = min(1.0, quota / row_count)
        part = pl.DataFrame(
            {
                "fields": batch.frame.to_struct(),
                "row_number": batch.row_numbers,
                "priority": rng.random(batch.frame.height),
            }
        )
        parts.append(_compact_rows(part, priority_limit))
        if sum(map(len, parts)) > 1.25 * quota:
            parts = [_compact_rows(part, priority_limit) for part in parts]
    if not parts:
        return None
    rows = pl.concat(parts).filter(pl.col("priority") < priority_limit)
    batch = RawBatch(table.path, rows["fields"].struct.unnest(), rows["row_number"].to_numpy())
    return FileSample(table, batch, row_count, fraud_count)


def _compact_rows(rows: pl.DataFrame, priority_limit: float) -> pl.DataFrame:
    """Filter rows and copy their text, which otherwise keeps the whole block's buffers alive."""
    kept_rows = rows.filter(pl.col("priority") < priority_limit)
    return pl.read_ipc(kept_rows.write_ipc(None, compat_level=pl.CompatLevel.oldest()).getvalue())
