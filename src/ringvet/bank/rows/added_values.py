"""Gives stored rows their values of the columns that amendments added.

A row's identity and its versions depend on the founding columns alone. So a file that repeats
stored rows with a further column corrects nothing, and these values are filled in instead.
"""

from collections.abc import Iterator

import numpy as np
import polars as pl

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.history import IS_ROW, KEY, is_in
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.source_files import ParsedFile
from ringvet.bank.rows.store import RowStore

_VERSION_NAMES = ["key", "value_hash"]


def fill_added_values(store: RowStore, parsed: ParsedFile, is_correction: bool) -> None:
    """Copy parsed's added values to the stored rows that have its ids and founding values.

    An empty value removes none, and another replaces a stored value only with is_correction.
    """
    if not (names := list(store.schema.optional_source_names)) or not parsed.values_digest:
        return
    path = batch_files.get_file_path(store.directory, parsed.values_digest)
    values = pl.read_parquet(path, columns=names, glob=False)
    has_value = values.select(pl.any_horizontal(pl.all().is_not_null())).to_series()
    versions = parsed.index.select(_VERSION_NAMES).with_row_index().filter(has_value)
    versions, history = versions.unique("key", keep="last"), store.history
    known = history.events.filter(IS_ROW & is_in(KEY, versions["key"]))
    for offset in known["batch"].unique():
        batch, stored = history.batches[offset], history.events.filter(batch=offset)
        indexes = stored.join(versions, _VERSION_NAMES, "left", maintain_order="left")["index"]
        _fill_batch(store, batch, values.select(pl.all().gather(indexes)), is_correction)


def _fill_batch(store: RowStore, batch: Batch, values: pl.DataFrame, is_correction: bool) -> None:
    """values has one row for each row of batch."""
    digest = batch.values_digest
    assert digest is not None
    path = batch_files.get_file_path(store.directory, digest)
    stored_names = [name for name in values.columns if name in pl.read_parquet_schema(path)]
    stored = values.clear(values.height)
    if stored_names:
        stored = stored.with_columns(pl.read_parquet(path, columns=stored_names, glob=False))
    first, second = (values, stored) if is_correction else (stored, values)
    filled = pl.DataFrame([item.fill_null(second[item.name]) for item in first])
    if filled.equals(stored):
        return

    def iterate_frames() -> Iterator[pl.DataFrame]:
        start, mask = 0, np.ones(batch.row_count, np.bool_)
        for frame in batch_files.iterate_values(store.directory, digest, mask):
            yield frame.with_columns(filled.slice(start, frame.height))
            start += frame.height

    update = {"values_digest": batch_files.write_frames(store.directory, iterate_frames())}
    store.add_batch(batch.model_copy(update=update), batch)
