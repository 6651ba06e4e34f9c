"""Everything that the batches of one manifest say, and the current rows that follow from it."""

from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Self

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.added_values import read_added_values, resolve_added_values
from ringvet.bank.rows.manifest import Batch
from ringvet.data.schema import Schema

KEY, LABEL, BATCH = pl.col("key"), pl.col("label"), pl.col("batch")
VERSION_HASH = KEY * pl.lit(0x9E37_79B9_7F4A_7C15, pl.UInt64) + pl.col("value_hash")
"""Identifies one content of one row. Without an id, the key may equal the value_hash."""
LABEL_HASH = KEY.xor(LABEL.cast(pl.UInt64))
"""Identifies one label of one row. Null if the row is unlabelled."""
MAX_JOINED_ROW_COUNT = 32_768
_ORDER_NAME = "\0order"
"""No column of a schema has this name."""
_KINDS = ("rows", "labels", "deletion")
IS_ROW, IS_LABEL, IS_DELETION = (pl.col("kind") == index for index in range(len(_KINDS)))
ALIAS_VALUE_HASH = 1
IS_ALIAS = IS_DELETION & pl.col("value_hash").eq_missing(ALIAS_VALUE_HASH)
"""The key of a deleted id in another spelling. It erases restored rows, and resolves no id."""


@dataclass(frozen=True)
class History:
    """events has the indexes of all intact batches in order.

    Its further columns are batch, which is a position in batches, position within that batch, and
    the batch's kind, is_forced and, as revision, its claimed_revision.
    """

    directory: Path
    schema: Schema
    batches: Sequence[Batch]
    events: pl.DataFrame
    damaged_batches: Sequence[Batch]
    indexes: Mapping[tuple[str, ...], pl.DataFrame]
    """The intact indexes, by the file_digests of their batch."""

    @classmethod
    def load(
        cls, directory: Path, schema: Schema, batches: Sequence[Batch], previous: Self | None = None
    ) -> Self:
        """Read and verify the batches, apart from those that previous has found intact."""
        # The batches that retention_days has emptied share their files, which are read once.
        digests = {tuple(batch.file_digests) for batch in batches if batch.index_digest}
        known = previous.indexes if previous else {}
        indexes = {item: known[item] for item in digests & known.keys()}
        unread = digests - known.keys()
        with ThreadPoolExecutor(pl.thread_pool_size()) as executor:  # Hashing releases the GIL.
            results = executor.map(partial(_read_verified_index, directory), unread)
            pairs = zip(unread, results, strict=True)
            indexes |= {item: index for item, index in pairs if index is not None}
        frames = [_annotate_index(pl.DataFrame(schema=batch_files.INDEX_SCHEMA), 0, None)]
        damaged_batches = []
        for offset, batch in enumerate(batches):
            if not batch.index_digest:
                continue
            if (index := indexes.get(tuple(batch.file_digests))) is None:
                damaged_batches.append(batch)
            elif index.height:
                frames.append(_annotate_index(index, offset, batch))
        return cls(directory, schema, batches, pl.concat(frames), damaged_batches, indexes)

    def select_events(self, keys: pl.Series) -> pl.DataFrame:
        return self.events.filter(is_in(KEY, keys))

    def read_added_values(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the added values that the events rows state, or an empty frame if none does."""
        frames = [pl.DataFrame(schema={_ORDER_NAME: pl.UInt32})]
        groups = rows.select("batch", "position").with_row_index(_ORDER_NAME).group_by("batch")
        for (offset,), group in groups:
            digest = self.batches[offset].values_digest
            values = read_added_values(self.directory, digest, self.schema)
            columns = [item.gather(group["position"]) for item in values]
            frames.append(pl.DataFrame([group[_ORDER_NAME], *columns]))
        values = pl.concat(frames, how="diagonal").sort(_ORDER_NAME)
        return pl.DataFrame(
            [values[name] for name in sorted(values.columns) if name != _ORDER_NAME]
        )

    def find_filled_values(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the current added values of those rows whose version has several events.

        The other rows are null in the result, which is empty if there is no such value.
        """
        if not self.schema.optional_source_names:
            return pl.DataFrame()
        events = self.events.filter(IS_ROW).filter(VERSION_HASH.is_duplicated())
        events = events.filter(is_in(KEY, rows["key"])).with_columns(version=VERSION_HASH)
        if (values := self.read_added_values(events)).is_empty():
            return values
        values = resolve_added_values(events["version"], events["is_forced"], values, self.schema)
        versions = events.select("version").with_row_index().unique("version")
        rows = rows.select(version=VERSION_HASH)
        indexes = rows.join(versions, "version", "left", maintain_order="left")["index"]
        return pl.DataFrame([column.gather(indexes) for column in values])

    def read_current_added_values(self, rows: pl.DataFrame) -> pl.DataFrame:
        if not self.schema.optional_source_names:
            return pl.DataFrame()
        return _fill_values(self.read_added_values(rows), self.find_filled_values(rows))

    def iterate_values(self, rows: pl.DataFrame) -> Iterator[pl.DataFrame]:
        """Like iterate_stated_values, but with the current values of the added columns."""
        filled, start = self.find_filled_values(rows), 0
        for frame in self.iterate_stated_values(rows):
            yield _fill_values(frame, filled.slice(start, frame.height))
            start += frame.height

    def iterate_stated_values(self, rows: pl.DataFrame) -> Iterator[pl.DataFrame]:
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


def _fill_values(values: pl.DataFrame, filled: pl.DataFrame) -> pl.DataFrame:
    if not filled.width:
        return values
    columns = {item.name: item for item in values}
    for item in filled:
        columns[item.name] = item.fill_null(columns.get(item.name, item))
    return pl.DataFrame(columns)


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
        "revision": np.full(row_count, batch.claimed_revision if batch else 0, np.uint32),
    }
    return index.hstack([pl.Series(name, values) for name, values in columns.items()])


def resolve_versions(events: pl.DataFrame) -> pl.DataFrame:
    """Return the event with the current values of each row. Only force brings back old values."""
    rows = events.filter(IS_ROW)
    if (keys := _find_repeated_keys(rows)).is_empty():
        return rows
    repeated = (
        rows.select("key", "value_hash", "is_forced").with_row_index().filter(is_in(KEY, keys))
    )
    current = repeated.filter(pl.col("is_forced") | VERSION_HASH.is_first_distinct())
    is_current = np.ones(rows.height, np.bool_)
    is_current[repeated["index"].to_numpy()] = False
    is_current[current.filter(KEY.is_last_distinct())["index"].to_numpy()] = True
    return rows.filter(is_current)


def _find_repeated_keys(events: pl.DataFrame) -> pl.Series:
    """Most ids have one event, which needs no resolution. A sort is faster than a hash table."""
    keys = np.sort(events["key"].to_numpy())
    return pl.Series(keys[1:][keys[1:] == keys[:-1]])


def select_applied_labels(events: pl.DataFrame) -> pl.DataFrame:
    """Return the events whose label applies. The last one of an id has its current label.

    Without a label_verdict, a file of labels applies, and a file of rows applies a label that the
    id never had. If the first label in an id's files of rows is 0, it may be provisional, and so
    replaces no label.
    """
    is_provisional = pl.when(IS_ROW).then(KEY).is_first_distinct() & (LABEL == 0)
    is_new_label = LABEL_HASH.is_first_distinct() & (KEY.is_first_distinct() | ~is_provisional)
    is_applied = pl.col("label_verdict").fill_null(pl.col("is_forced") | ~IS_ROW | is_new_label)
    return events.filter(LABEL.is_not_null()).filter(is_applied)


def resolve_rows(events: pl.DataFrame) -> pl.DataFrame:
    """Return the event with the current values of each row, with the row's current label.

    The added column has_imported_label is true if a file of labels has stated the current label.
    """
    if (keys := _find_repeated_keys(events)).is_empty():
        return events.filter(IS_ROW).with_columns(has_imported_label=False)
    labels = select_applied_labels(events.filter(is_in(KEY, keys)))
    imported_hashes = labels.filter(~IS_ROW).select(LABEL_HASH).to_series()
    labels = labels.filter(KEY.is_last_distinct()).select(
        KEY, LABEL, label_revision="revision", has_imported_label=is_in(LABEL_HASH, imported_hashes)
    )
    return (
        resolve_versions(events)
        .filter(~is_in(KEY, events.filter(IS_DELETION)["key"]))
        .join(labels, on="key", how="left", maintain_order="left")
        .with_columns(
            label=pl.coalesce("label_right", "label"),
            revision=pl.max_horizontal("revision", "label_revision"),
        )
        .select(*events.columns, pl.col("has_imported_label").fill_null(False))
    )


def is_in(expression: pl.Expr, values: pl.Series) -> pl.Expr:
    return expression.is_in(values.implode())
