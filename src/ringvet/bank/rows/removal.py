"""Deletion of rows by id, and withdrawal of a batch. The caller commits."""

from pathlib import Path

from ringvet.bank.rows.history import (
    ALIAS_VALUE_HASH,
    IS_ALIAS,
    IS_ROW,
    KEY,
    History,
    is_in,
)
from ringvet.bank.rows.manifest import CACHE_DIRECTORY, Batch
from ringvet.bank.rows.repeats import replay_batches
from ringvet.bank.rows.requests import ImportResult, require_id_columns
from ringvet.bank.rows.source_files import (
    describe_batch,
    parse_id_file,
)
from ringvet.bank.rows.store import RowStore, StoreError
from ringvet.data.file_lists import compute_input_digest
from ringvet.data.reading_errors import convert_unexpected_errors
from ringvet.storage.files import list_matching_paths, sync_directory


def delete_rows(store: RowStore, path: Path) -> ImportResult:
    """Erase the rows whose ids the file lists, and ignore those ids in later files.

    The result's warnings name the ids that may be those of stored rows, which are not erased.
    """
    options = store.config.input
    require_id_columns(options, str(path))
    manifest = store.manifest
    # Without a record of rows, the store may be new, and lack the ids' spelling until a restore.
    has_had_rows = any(item.kind == "rows" for item in manifest.batches)
    if not has_had_rows or not all(item.has_ids for item in manifest.list_batches("rows")):
        raise StoreError(
            "the bank has no rows, or rows without ids, which cannot be found. Import them with "
            "id_columns first."
        )
    resolver = store.create_id_resolver()
    with convert_unexpected_errors(path):
        parsed = parse_id_file(path, store.schema, options, resolver, has_aliases=True)
    batch = describe_batch(
        store.schema, "deletion", path, compute_input_digest(path), options, parsed
    )
    keys = parsed.index["key"].filter(parsed.index["value_hash"].ne_missing(ALIAS_VALUE_HASH))
    batch = batch.model_copy(update={"id_count": len(keys)})
    erased_count = store.history.events.filter(IS_ROW & is_in(KEY, keys))["key"].n_unique()
    store.erase_rows(keys)
    batch = store.add_batch(store.write_batch_files(batch, parsed.index))
    return ImportResult(
        batch,
        new_count=len(keys) - erased_count,
        changed_count=erased_count,
        warnings=resolver.list_hold_reasons(),
    )


def reject_damaged_rows(store: RowStore) -> None:
    """Call after a deletion, which cannot rewrite a damaged batch."""
    history = History.load(store.directory, store.schema, store.manifest.batches)
    if numbers := [str(item.number) for item in history.damaged_batches if item.kind != "deletion"]:
        raise StoreError(
            f"the ids are no longer used, but damaged batches may still hold their rows: "
            f"{', '.join(numbers)}. To erase those, restore a bank backup, import the batches' "
            "files again, or withdraw them."
        )
    for path in store.directory.parent.glob(f"{store.directory.name}.damaged-*"):
        raise StoreError(f"the ids are no longer used, but {path} may hold their rows. Delete it.")


def withdraw_batch(store: RowStore, number: int) -> tuple[Batch, int]:
    """Delete a batch's files. Its record stays, so a redelivery is ignored.

    Return the batch, and the number of rows that have moved to later batches, which repeat them.
    """
    batch = next((item for item in store.manifest.batches if item.number == number), None)
    if batch is None or batch.is_withdrawn:
        raise StoreError(
            f"batch {number} is not stored. `ringvet bank batches` lists those that are."
        )
    if not (batch.has_ids or store.manifest.has_ids):
        raise StoreError(f"batch {number} is the bank's only one. Replace data_path instead.")
    if batch.kind == "deletion":
        # The rows stay erased in the earlier batches, even if a backup has them.
        events = store.history.events.filter(batch=store.find_offset(batch))
        store.keep_erased_keys(events.filter(~IS_ALIAS)["key"], is_expired=False)
        store.keep_erased_keys(events.filter(IS_ALIAS)["key"], is_expired=False, is_alias=True)
    store.update_batch(batch.withdraw())
    store.update_manifest(summary=None, confirmed_profile=None)
    store.record_notice(batch.source_name, batch.source_digest, ())
    if batch.kind == "deletion":
        return batch, 0
    return batch, replay_batches(store, store.find_offset(batch), [batch])


def remove_encoded_rows(state_directory: Path) -> None:
    """Delete the cache, which has the erased rows until a running bank loads the others."""
    for path in list_matching_paths(state_directory / CACHE_DIRECTORY, "*.rows"):
        path.unlink(missing_ok=True)
        sync_directory(path.parent)
