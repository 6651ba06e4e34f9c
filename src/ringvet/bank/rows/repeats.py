"""The rows that a file repeats from earlier files, which are stored only once.

A batch lists them by version_id, so that they outlive the withdrawal of the batch that has them.
"""

from collections.abc import Sequence
from itertools import chain

import polars as pl

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.history import IS_ROW, KEY, LABEL_HASH, VERSION_HASH, History, is_in
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.store import RowStore

_BATCH = pl.col("batch")


def assign_version_ids(index: pl.DataFrame, batch: Batch, known_rows: pl.DataFrame) -> pl.DataFrame:
    """Number each pair of an id and its values, unless known_rows has that pair.

    The numbers are consecutive, so that a list of them compresses, and depend only on the file's
    content, so that a damaged batch gets them back when it is imported again.
    """
    first_id = int(batch.content_digest[:15], 16)
    known = known_rows.select(KEY, "value_hash", known_id="version_id")
    known = known.filter(VERSION_HASH.is_first_distinct())
    new_id = KEY.rank("dense").cast(pl.Int64) + first_id
    return index.join(known, on=["key", "value_hash"], how="left", maintain_order="left").select(
        pl.exclude("known_id", "version_id"), version_id=pl.coalesce("known_id", new_id)
    )


def mask_new_content(index: pl.DataFrame, earlier_rows: pl.DataFrame) -> pl.Series:
    """resolve_rows would ignore the other rows, and a cumulative export consists of them."""
    versions, labels = earlier_rows.select(VERSION_HASH.alias("version"), LABEL_HASH)
    is_repeated = is_in(VERSION_HASH, versions) & is_in(LABEL_HASH, labels).fill_null(True)
    return index.select(~is_repeated).to_series()


def move_repeated_rows(store: RowStore, withdrawn: Sequence[Batch]) -> int:
    """Give each batch the rows that it would have stored without withdrawn, and count them.

    The manifest must list those batches as withdrawn, and their files must still exist.
    """
    batches, history = store.manifest.batches, store.history
    sources = History.load(store.directory, [*batches, *withdrawn], history)
    keys = sources.events.filter(len(batches) <= _BATCH)["key"]
    versions = sources.events.filter(IS_ROW & is_in(KEY, keys))
    known, moved_count = versions.filter(len(batches) > _BATCH), 0
    versions = versions.filter(pl.col("version_id").is_first_distinct()).drop("label")
    for offset, batch in enumerate(batches):
        if batch.repeats_digest is None or batch in history.damaged_batches:
            continue
        repeats = pl.read_parquet(batch_files.get_file_path(store.directory, batch.repeats_digest))
        rows = versions.join(repeats, on="version_id", maintain_order="left").select(known.columns)
        rows = rows.filter(mask_new_content(rows, known.filter(offset >= _BATCH)))
        if rows.height:
            _extend_batch(store, sources, offset, rows)
            known = pl.concat([known, rows.with_columns(batch=pl.lit(offset, pl.UInt32))])
            moved_count += rows.height
    return moved_count


def _extend_batch(store: RowStore, sources: History, offset: int, rows: pl.DataFrame) -> None:
    batch, own_rows = sources.batches[offset], sources.events.filter(batch=offset)
    frames = chain(sources.iterate_values(own_rows), sources.iterate_values(rows))
    # Only the batches from after an amendment have its columns.
    values = pl.concat(frames, how="diagonal")
    update = {"values_digest": batch_files.write_frames(store.directory, [values])}
    extended = store.write_batch_files(batch.model_copy(update=update), pl.concat([own_rows, rows]))
    store.add_batch(extended, batch)
