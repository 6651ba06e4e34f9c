"""Which of a file's rows its batch stores, and which it only lists as repeats of earlier rows.

The index and the repeats together are what the file stated, which only an erasure changes. What is
stored, and which replaced labels return, follows from that and from the earlier batches. So it is
decided by decide_events at the import, and again whenever the earlier batches change.
"""

from collections.abc import Sequence

import polars as pl

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.added_values import hash_added_values, list_added_names
from ringvet.bank.rows.clock import has_time_column
from ringvet.bank.rows.history import BATCH, IS_ROW, KEY, LABEL_HASH, VERSION_HASH, History, is_in
from ringvet.bank.rows.label_returns import decide_labels, mask_contested_labels
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.store import RowStore

_ADDED_HASH, _VERSION_ID = pl.col("added_hash"), pl.col("version_id")
_VERDICT = pl.col("label_verdict")


def assign_version_ids(index: pl.DataFrame, batch: Batch, known_rows: pl.DataFrame) -> pl.DataFrame:
    """Number each pair of an id and its values, unless known_rows has that pair.

    The numbers are consecutive, so that a list of them compresses, and depend only on the file's
    content, so that a damaged batch gets them back when it is imported again.
    """
    new_id = KEY.rank("dense").cast(pl.Int64) + int(batch.content_digest[:15], 16)
    return index.with_columns(version_id=pl.coalesce(_find_version_ids(index, known_rows), new_id))


def _find_version_ids(rows: pl.DataFrame, known_rows: pl.DataFrame) -> pl.Series:
    known = known_rows.select(KEY, "value_hash", _VERSION_ID)
    known = known.filter(VERSION_HASH.is_first_distinct())
    names = ["key", "value_hash"]
    return rows[names].join(known, names, "left", maintain_order="left")["version_id"]


def decide_events(
    history: History, batch: Batch, stated: pl.DataFrame, earlier: pl.DataFrame
) -> pl.DataFrame:
    """Return stated with label_verdict and is_stored. earlier has the earlier events of its ids.

    A row that resolve_rows would not use is not stored, and a cumulative export consists of those.
    """
    stated = stated.with_columns(decide_labels(history, batch, stated, earlier))
    if batch.kind != "rows" or batch.is_forced:
        return stated.with_columns(is_stored=True)
    rows = earlier.filter(IS_ROW)
    versions, labels = rows.select(VERSION_HASH.alias("version"), LABEL_HASH)
    is_repeated = is_in(VERSION_HASH, versions) & is_in(LABEL_HASH, labels).fill_null(True)
    if stated["added_hash"].ne(0).any():
        content = VERSION_HASH.xor(_ADDED_HASH.cast(pl.UInt64))
        contents = _hash_added_values(history, rows).select(content).to_series()
        is_repeated &= (_ADDED_HASH.fill_null(0) == 0) | is_in(content, contents)
    return stated.with_columns(is_stored=~is_repeated | _VERDICT.is_not_null())


def _hash_added_values(history: History, rows: pl.DataFrame) -> pl.DataFrame:
    return rows.with_columns(hash_added_values(history.read_added_values(rows), rows.height))


def read_stated_events(history: History, offset: int) -> pl.DataFrame:
    """Return the events of a batch, and then, with its labels, the events that it repeats.

    The repeats have the batch and the position of their source, and an added_hash.
    """
    own = history.events.filter(batch=offset).with_columns(added_hash=pl.lit(0, pl.UInt32))
    if not (digest := history.batches[offset].repeats_digest):
        return own
    repeats = batch_files.read_repeats(history.directory, digest)
    sources = history.events.filter(is_in(_VERSION_ID, repeats["version_id"]))
    sources = sources.filter(~is_in(KEY, own["key"])).drop("label")
    repeats = repeats.join(sources.select(_VERSION_ID, KEY, "value_hash"), on="version_id")
    # After a restore, the events of one version may have several version_ids.
    sources = history.select_events(repeats["key"]).filter(IS_ROW).drop("label", "version_id")
    source_hashes: pl.Series | int = 0
    if repeats["added_hash"].ne(0).any():
        source_hashes = _hash_added_values(history, sources)["added_hash"]
    rows = sources.with_columns(source_hash=source_hashes).join(
        repeats, on=["key", "value_hash"], maintain_order="left"
    )
    is_source = (_ADDED_HASH.fill_null(0) == 0) | (pl.col("source_hash") == _ADDED_HASH)
    # If the source of the added values is damaged, the other values still have one.
    rows = rows.filter(is_source | ~is_in(KEY, rows.filter(is_source)["key"]))
    rows = rows.filter(KEY.is_first_distinct()).with_columns(
        added_hash=pl.when(is_source).then(_ADDED_HASH).otherwise(0),
        label_verdict=pl.lit(None, pl.Boolean),
    )
    return pl.concat([own, rows.select(own.columns)])


def replay_batches(
    store: RowStore, start: int, removed: Sequence[Batch], added: Sequence[Batch] = ()
) -> int:
    """Decide the batches from the offset start again, and count the rows that they have gained.

    Call after removed have left the manifest and added have entered it. The files of removed must
    still exist, since they have the values of rows that other batches repeat.
    """
    batches = store.manifest.batches
    if start >= len(batches):
        return 0
    sources = History.load(store.directory, store.schema, [*batches, *removed], store.history)
    is_changed = (len(batches) <= BATCH) | BATCH.is_in(list(map(store.find_offset, added)))
    changed_keys, moved_count = sources.events.filter(is_changed)["key"].unique(), 0
    offsets = set(sources.select_events(changed_keys)["batch"].unique())
    for offset, batch in list(enumerate(batches))[start:]:
        is_usable = batch.has_ids and batch.kind != "deletion" and batch.index_digest
        if not is_usable or batch in sources.damaged_batches:
            continue
        if offset not in offsets and not batch.repeats_digest:
            continue
        stated = read_stated_events(sources, offset)
        if stated.select(is_in(KEY, changed_keys).any()).item():
            keys, count = _replay_batch(store, sources, offset, stated)
            moved_count += count
            if len(keys):
                changed_keys = pl.concat([changed_keys, keys]).unique()
                offsets |= set(sources.select_events(keys)["batch"].unique())
    store.apply_erasures()
    return moved_count


def _replay_batch(
    store: RowStore, sources: History, offset: int, stated: pl.DataFrame
) -> tuple[pl.Series, int]:
    """Return the keys whose label_verdict has changed, and the number of rows that were moved."""
    history, batch, is_own = store.history, sources.batches[offset], BATCH.eq(offset)
    earlier = history.select_events(stated["key"]).filter(offset > BATCH)
    earlier = _remove_deleted_events(store, batch, earlier)
    rows = decide_events(history, batch, stated, earlier)
    if batch.has_erased_rows:  # They may have been the overlap.
        previous = pl.when(mask_contested_labels(stated, earlier)).then(stated["label_verdict"])
        rows = rows.with_columns(label_verdict=previous.fill_null(_VERDICT))
    changed_keys = rows.filter(_VERDICT.ne_missing(stated["label_verdict"]))["key"]
    own, moved = stated.filter(is_own), rows.filter(~is_own & pl.col("is_stored"))
    index, update = pl.concat([rows.filter(is_own), moved]), {}
    if batch.kind == "rows":
        index = _inherit_first_event(store, batch, index, earlier.filter(IS_ROW))
        if moved.height:
            update["values_digest"] = _write_values(store, sources, batch, own, moved)
        if digest := _update_repeats(store, batch, rows.filter(~is_own), moved, earlier):
            update["repeats_digest"] = digest
    if update or not batch_files.complete_index(index).equals(batch_files.complete_index(own)):
        store.update_batch(store.write_batch_files(batch.model_copy(update=update), index))
    return changed_keys, moved.height


def _remove_deleted_events(store: RowStore, batch: Batch, events: pl.DataFrame) -> pl.DataFrame:
    """A restore can add a deletion that was withdrawn before batch, and erases only its sources."""
    is_withdrawn_before = ~pl.col("is_expired") & (pl.col("until") <= batch.import_unix_nanoseconds)
    for (until,), keys in store.erased_keys.filter(is_withdrawn_before).group_by("until"):
        is_earlier = store.manifest.count_batches_before(until) > BATCH
        events = events.filter(~(is_earlier & is_in(KEY, keys["key"])))
    return events


def _inherit_first_event(
    store: RowStore, batch: Batch, index: pl.DataFrame, earlier_rows: pl.DataFrame
) -> pl.DataFrame:
    """A row's first event decides whether it is held out and, without a time column, its age."""
    first = earlier_rows.filter(KEY.is_first_distinct())
    first = index.select(KEY).join(first, on="key", how="left", maintain_order="left")
    index = index.with_columns(first["split_hash"].fill_null(index["split_hash"]))
    if has_time_column(store.schema) or batch.clock_unix_seconds is None:
        return index
    return index.with_columns(first["unix_seconds"].fill_null(batch.clock_unix_seconds))


def _write_values(
    store: RowStore, sources: History, batch: Batch, own: pl.DataFrame, moved: pl.DataFrame
) -> str:
    """A moved row has the added values of its source only if the batch's file stated them."""
    assert batch.values_digest is not None
    values = pl.concat(sources.iterate_stated_values(moved), how="diagonal")
    is_stated = moved["added_hash"].ne_missing(0)
    added = values.drop(store.schema.required_source_names)
    values = values.with_columns(pl.when(is_stated).then(item).alias(item.name) for item in added)
    own_names = list_added_names(store.directory, batch.values_digest, store.schema)
    values = values.drop(
        name for name in added.columns if name not in own_names and not values[name].count()
    )
    own_frames = batch_files.iterate_values(
        store.directory, batch.values_digest, own["key"].is_not_null().to_numpy()
    )
    return batch_files.write_frames(
        store.directory, [pl.concat([*own_frames, values], how="diagonal")]
    )


def _update_repeats(
    store: RowStore,
    batch: Batch,
    repeated: pl.DataFrame,
    moved: pl.DataFrame,
    earlier: pl.DataFrame,
) -> str | None:
    """Return the digest of new repeats if some version_ids are only those of a removed batch."""
    earlier = earlier.filter(IS_ROW)
    stored_ids = pl.concat([earlier["version_id"], moved["version_id"]])
    lost = repeated.filter(~is_in(_VERSION_ID, stored_ids))
    if lost.is_empty() or batch.repeats_digest is None:
        return None
    new_id = _VERSION_ID.replace(lost["version_id"], _find_version_ids(lost, earlier))
    repeats = batch_files.read_repeats(store.directory, batch.repeats_digest)
    return batch_files.write_repeats(store.directory, repeats.with_columns(new_id))
