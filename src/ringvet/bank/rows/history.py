"""Everything that the batches of one manifest say, and the current rows that follow from it."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Self

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.manifest import Batch

KEY, LABEL = pl.col("key"), pl.col("label")
VERSION_HASH = KEY.xor(pl.col("value_hash"))
"""Identifies one content of one row."""
LABEL_HASH = KEY.xor(LABEL.cast(pl.UInt64))
"""Identifies one label of one row. Null if the row is unlabelled."""
MAX_JOINED_ROW_COUNT = 32_768
_KINDS = ("rows", "labels", "deletion")
IS_ROW, IS_LABEL, IS_DELETION = (pl.col("kind") == index for index in range(len(_KINDS)))


@dataclass(frozen=True)
class History:
    """events has the indexes of all intact batches in order.

    Its further columns are batch, which is a position in batches, position within that batch, and
    the batch's kind, is_forced and revision.
    """

    directory: Path
    batches: Sequence[Batch]
    events: pl.DataFrame
    damaged_batches: Sequence[Batch]

    @classmethod
    def load(cls, directory: Path, batches: Sequence[Batch], previous: Self | None = None) -> Self:
        """Read and verify the batches, apart from those at the start that previous has read."""
        if previous is None or list(previous.batches) != list(batches[: len(previous.batches)]):
            events = _annotate_index(pl.DataFrame(schema=batch_files.INDEX_SCHEMA), 0, None)
            previous = cls(directory, (), events, ())
        frames, damaged_batches = [previous.events], list(previous.damaged_batches)
        new_batches = list(enumerate(batches))[len(previous.batches) :]
        # The batches that retention_days has emptied share their files, which are read once.
        digests = {tuple(batch.file_digests) for _, batch in new_batches if batch.index_digest}
        with ThreadPoolExecutor(pl.thread_pool_size()) as executor:  # Hashing releases the GIL.
            results = executor.map(partial(_read_verified_index, directory), digests)
            indexes = dict(zip(digests, results, strict=True))
        for offset, batch in new_batches:
            if not batch.index_digest:
                continue
            if (index := indexes[tuple(batch.file_digests)]) is None:
                damaged_batches.append(batch)
            elif index.height:
                frames.append(_annotate_index(index, offset, batch))
        return cls(directory, batches, pl.concat(frames), damaged_batches)

    def iterate_values(self, rows: pl.DataFrame) -> Iterator[pl.DataFrame]:
        """Yield the values of rows, which are events of the kind "rows" in their order.

        Small batches are joined, since encoding a frame costs milliseconds whatever its size.
        """
        frames: list[pl.DataFrame] = []
        row_count = 0
        for frame in self._iterate_batch_values(rows):
            row_count += frame.height
            if frames and (row_count > MAX_JOINED_ROW_COUNT or frame.schema != frames[0].schema):
                yield pl.concat(frames)
                frames, row_count = [], frame.height
            frames.append(frame)
        if frames:
            yield pl.concat(frames)

    def _iterate_batch_values(self, rows: pl.DataFrame) -> Iterator[pl.DataFrame]:
        groups = rows.select("batch", "position").group_by("batch", maintain_order=True)
        for (offset,), group in groups:
            batch = self.batches[offset]
            assert batch.values_digest is not None
            mask = np.zeros(batch.row_count, np.bool_)
            mask[group["position"].to_numpy()] = True
            yield from batch_files.iterate_values(self.directory, batch.values_digest, mask)


def _read_verified_index(directory: Path, file_digests: Sequence[str]) -> pl.DataFrame | None:
    """Return None if any file of a batch is absent or damaged."""
    index_digest, *other_digests = file_digests
    is_intact = all(batch_files.is_file_intact(directory, digest) for digest in other_digests)
    return batch_files.read_index(directory, index_digest) if is_intact else None


def _annotate_index(index: pl.DataFrame, offset: int, batch: Batch | None) -> pl.DataFrame:
    """Series are used, since a query for each of hundreds of batches takes longer than the read."""
    row_count = index.height
    columns: dict[str, NDArray[Any]] = {
        "batch": np.full(row_count, offset, np.uint32),
        "position": np.arange(row_count, dtype=np.uint32),
        "kind": np.full(row_count, _KINDS.index(batch.kind) if batch else 0, np.uint8),
        "is_forced": np.full(row_count, batch is not None and batch.is_forced),
        "revision": np.full(row_count, batch.revision if batch else 0, np.uint32),
    }
    return index.hstack([pl.Series(name, values) for name, values in columns.items()])


def resolve_rows(events: pl.DataFrame) -> pl.DataFrame:
    """Return the event with the current values of each row, with the row's current label.

    A file of rows changes values or a label only to ones that no earlier file had for that id. So
    an export that repeats old rows never undoes a correction or a later label. If the first label
    in an id's files of rows is 0, it may be provisional, and so replaces no label.
    The added column has_imported_label is true if a file of labels has stated the current label.
    """
    if events["key"].n_unique() == events.height:
        return events.filter(IS_ROW).with_columns(has_imported_label=False)
    is_forced = pl.col("is_forced")
    rows = events.filter(IS_ROW).filter(is_forced | VERSION_HASH.is_first_distinct())
    is_provisional = pl.when(IS_ROW).then(KEY).is_first_distinct() & (LABEL == 0)
    is_new_label = LABEL_HASH.is_first_distinct() & (KEY.is_first_distinct() | ~is_provisional)
    labels = events.filter(LABEL.is_not_null()).filter(is_forced | ~IS_ROW | is_new_label)
    imported_hashes = labels.filter(~IS_ROW).select(LABEL_HASH).to_series()
    labels = labels.filter(KEY.is_last_distinct()).select(
        KEY, LABEL, label_revision="revision", has_imported_label=is_in(LABEL_HASH, imported_hashes)
    )
    return (
        rows.filter(KEY.is_last_distinct() & ~is_in(KEY, events.filter(IS_DELETION)["key"]))
        .drop("label")
        .join(labels, on="key", how="left", maintain_order="left")
        .with_columns(revision=pl.max_horizontal("revision", "label_revision"))
        .select(*events.columns, pl.col("has_imported_label").fill_null(False))
    )


def is_in(expression: pl.Expr, values: pl.Series) -> pl.Expr:
    return expression.is_in(values.implode())
