"""Copies the row store to a backup, and merges such a copy into the store."""

from contextlib import suppress
from pathlib import Path

from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.history import IS_DELETION
from ringvet.bank.rows.manifest import (
    MANIFEST_FILES,
    ROW_DIRECTORY,
    Batch,
    Manifest,
    get_row_directory,
    load_manifest,
    store_manifest,
)
from ringvet.bank.rows.repeats import move_repeated_rows
from ringvet.bank.rows.store import RowStore, open_store
from ringvet.consortium.config import BankConfig
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.protocol.document import compute_digest
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically


def copy_stored_rows(
    state_directory: Path, output_directory: Path
) -> tuple[Manifest | None, list[Path]]:
    """Return the manifest that was copied, and the damaged files. An import may be running.

    Rows without ids are a copy of data_path, so only the record of their format is kept.
    """
    source, target = get_row_directory(state_directory), get_row_directory(output_directory)
    while manifest := load_manifest(state_directory):
        create_directory(target, 0o700)
        batches = manifest.batches if manifest.has_ids else ()
        digests = [digest for batch in batches for digest in batch.file_digests]
        damaged = [digest for digest in digests if not _copy_file(source, target, digest)]
        if not damaged or load_manifest(state_directory) == manifest:
            for name in MANIFEST_FILES:
                store_manifest(output_directory, manifest, name)
            return manifest, [get_file_path(source, digest) for digest in damaged]
        for path in target.iterdir():  # They may hold rows that were deleted meanwhile.
            path.unlink()
    return None, list(source.glob(MANIFEST_FILES[0]))


def restore_stored_rows(
    config: BankConfig, schema: Schema, backup_directory: Path
) -> tuple[int, list[str]]:
    """Return the number of batches that were added or repaired, and the backup's damaged files.

    Nothing that the bank has imported, withdrawn or deleted since the backup is undone.
    """
    if (backup := load_manifest(backup_directory)) is None:
        return 0, [f"{ROW_DIRECTORY}/{MANIFEST_FILES[0]}"]
    source, damaged_names, restored_count = get_row_directory(backup_directory), [], 0
    with open_store(config, schema) as store:
        if not backup.has_ids:
            store.update_manifest(restored_format=backup.attach_format(config.input).stored_format)
            store.commit()
            return 0, []
        stored, damaged = store.manifest, store.history.damaged_batches
        # Without ids, the stored rows are a copy of data_path, from after the loss of [input].
        own_batches = [batch for batch in stored.batches if batch.has_ids]
        own_batches += [batch for batch in stored.batches if not batch.has_ids and stored.has_ids]
        merged = {batch.import_unix_nanoseconds: batch for batch in own_batches}
        withdrawn: list[Batch] = []
        for batch in backup.batches:
            own = merged.get(batch.import_unix_nanoseconds)
            if own and own.is_withdrawn != batch.is_withdrawn:
                # The side that has not withdrawn it may have later batches that repeat its rows.
                withdrawn.append(batch if own.is_withdrawn else own)
                for digest in batch.file_digests:
                    _copy_file(source, store.directory, digest)
            if own and not _is_preferred(batch, own, own in damaged, config.input):
                continue
            if (
                not batch.has_ids
                and stored.has_ids
                and own is None
                and _has_replaced(stored, backup)
            ):
                continue
            lost = [
                item for item in batch.file_digests if not _copy_file(source, store.directory, item)
            ]
            damaged_names += [str(get_file_path(Path(ROW_DIRECTORY), digest)) for digest in lost]
            if own is None or not lost:
                merged[batch.import_unix_nanoseconds] = batch
                restored_count += not lost
        batches = _drop_repeated_imports([merged[time] for time in sorted(merged)], store)
        store.replace_batches(batches, backup)
        move_repeated_rows(store, withdrawn)
        store.erase_rows(store.history.events.filter(IS_DELETION)["key"])
        store.commit()
    return restored_count, damaged_names


def _has_replaced(stored: Manifest, backup: Manifest) -> bool:
    """Return whether stored continues the history of backup, and so has dropped what it lacks."""
    times = {batch.import_unix_nanoseconds for batch in stored.batches}
    return any(batch.import_unix_nanoseconds in times for batch in backup.batches)


def _is_preferred(batch: Batch, own: Batch, is_own_damaged: bool, options: InputOptions) -> bool:
    """Choose between two versions of one import."""
    if batch.is_withdrawn or own.is_withdrawn:
        return not own.is_withdrawn
    return is_own_damaged or (
        batch.input == options != own.input and batch.content_digest != own.content_digest
    )


def _drop_repeated_imports(batches: list[Batch], store: RowStore) -> list[Batch]:
    """A bank that started before the restore has imported its files again."""
    kept: list[Batch] = []
    positions: dict[tuple[str, str], int] = {}
    for batch in batches:
        keys = [(batch.kind, batch.source_digest), (batch.kind, batch.content_digest)]
        position = next((positions[key] for key in keys if key in positions), None)
        if (
            position is None
            or batch.is_forced
            or batch.kind == "deletion"
            or not kept[position].has_ids
        ):
            positions |= dict.fromkeys(keys, len(kept))
            kept.append(batch)
        elif not store.is_batch_intact(kept[position]):
            update = {"import_unix_nanoseconds": kept[position].import_unix_nanoseconds}
            kept[position] = batch.model_copy(update=update)
    return kept


def _copy_file(source: Path, target: Path, digest: str) -> bool:
    """Return whether source has the file intact."""
    content = b""
    with suppress(OSError):
        content = get_file_path(source, digest).read_bytes()
    if is_intact := compute_digest(content) == digest:
        write_atomically(get_file_path(target, digest), content, PRIVATE_FILE_MODE)
    return is_intact
