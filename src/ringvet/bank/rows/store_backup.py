"""Copies the row store to a backup, and merges such a copy into the store."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ringvet.bank.rows.added_values import list_added_names
from ringvet.bank.rows.batch_files import get_file_path, is_file_intact
from ringvet.bank.rows.clock import has_time_column
from ringvet.bank.rows.erased_keys import (
    ERASED_KEY_FILE,
    merge_erased_keys,
    read_erased_keys,
    store_erased_keys,
)
from ringvet.bank.rows.manifest import (
    MANIFEST_FILES,
    ROW_DIRECTORY,
    Batch,
    Manifest,
    get_row_directory,
    load_manifest,
    store_manifest,
)
from ringvet.bank.rows.repeats import replay_batches
from ringvet.bank.rows.store import RowStore, open_store
from ringvet.consortium.config import BankConfig
from ringvet.data.schema import Schema
from ringvet.protocol.document import compute_digest
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically


def _list_copied_batches(manifest: Manifest) -> list[Batch]:
    """Rows without ids are a copy of data_path, unless rows with ids are stored beside them."""
    has_ids = manifest.has_ids
    return [batch for batch in manifest.batches if has_ids or batch.has_ids]


def copy_stored_rows(
    state_directory: Path, output_directory: Path
) -> tuple[Manifest | None, list[Path]]:
    """Return the manifest that was copied, and the damaged files. An import may be running."""
    source, target = get_row_directory(state_directory), get_row_directory(output_directory)
    while manifest := load_manifest(state_directory):
        create_directory(target, 0o700)
        batches = _list_copied_batches(manifest)
        digests = [digest for batch in batches for digest in batch.file_digests]
        damaged = [
            get_file_path(source, item) for item in digests if not _copy_file(source, target, item)
        ]
        erased_keys = read_erased_keys(source)
        if not damaged or load_manifest(state_directory) == manifest:
            if erased_keys is None:
                damaged.append(source / ERASED_KEY_FILE)
            elif batches and erased_keys.height:
                store_erased_keys(target, erased_keys)
            for name in MANIFEST_FILES:
                store_manifest(output_directory, manifest, name)
            return manifest, damaged
        for path in target.iterdir():  # They may hold rows that were deleted meanwhile.
            path.unlink()
    return None, list(source.glob(MANIFEST_FILES[0]))


def restore_stored_rows(
    config: BankConfig, schema: Schema, backup_directory: Path
) -> tuple[int, list[str]]:
    """Return the number of batches that were added or repaired, and the backup's damaged files.

    The result is the union of both sides' readings, withdrawals, deletions and expired keys.
    """
    if (backup := load_manifest(backup_directory)) is None:
        return 0, [f"{ROW_DIRECTORY}/{MANIFEST_FILES[0]}"]
    source, damaged_names = get_row_directory(backup_directory), []
    with open_store(config, schema) as store:
        if not backup.has_ids:
            store.update_manifest(restored_format=backup.attach_format(config.input).stored_format)
        own, copied = _select_batches(store.manifest, backup)
        damaged = store.history.damaged_batches
        own_files = [None if batch in damaged else _identify_files(batch) for batch in own]
        digests = dict.fromkeys(digest for batch in copied for digest in batch.file_digests)
        lost_digests = {digest for digest in digests if not is_file_intact(source, digest)}
        for digest in digests:
            is_stored = is_file_intact(store.directory, digest)
            if not (is_stored or _copy_file(source, store.directory, digest)):
                damaged_names.append(str(get_file_path(Path(ROW_DIRECTORY), digest)))
        if (erased_keys := read_erased_keys(source)) is None:
            damaged_names.append(f"{ROW_DIRECTORY}/{ERASED_KEY_FILE}")
        else:
            store.replace_erased_keys(merge_erased_keys(store.erased_keys, erased_keys))
        batches = _merge_readings(store, own, copied)
        files = list(map(_identify_files, batches))
        restored_count = sum(
            item not in own_files and store.is_batch_intact(batch)
            for batch, item in zip(batches, files, strict=True)
        )
        if copied:
            store.replace_batches(batches, backup)
            merged_digests = {*store.manifest.merged_digests, *backup.merged_digests}
            store.update_manifest(merged_digests=tuple(sorted(merged_digests)))
            # One side has decided the batches with which it starts from the same earlier batches.
            copied_files = [
                _identify_files(item) if lost_digests.isdisjoint(item.file_digests) else None
                for item in copied
            ]
            start = max(_count_equal_items(files, item) for item in (own_files, copied_files))
            removed = [item for item in (*own, *copied) if _identify_files(item) not in files]
            removed = [item for item in removed if item.has_ids and item.kind != "deletion"]
            if damaged:
                store.verify_damaged_batches()
            replay_batches(store, start, removed, store.manifest.batches)
            store.apply_erasures()
        store.commit()
    return restored_count, damaged_names


def _select_batches(stored: Manifest, backup: Manifest) -> tuple[list[Batch], list[Batch]]:
    """Return the batches of both sides, without the rows that rows with ids have replaced."""
    own, copied = list(stored.batches), _list_copied_batches(backup)
    own_times, copied_times = (
        {item.import_unix_nanoseconds for item in side} for side in (own, copied)
    )
    # A side that continues the other's history has dropped the batches without ids that it lacks.
    is_continued = not own_times.isdisjoint(copied_times)
    if stored.has_ids and is_continued:
        copied = [
            item for item in copied if item.has_ids or item.import_unix_nanoseconds in own_times
        ]
    if backup.has_ids and (is_continued or not stored.has_ids):
        own = [item for item in own if item.has_ids or item.import_unix_nanoseconds in copied_times]
    return own, copied


def _identify_files(batch: Batch) -> tuple[object, ...]:
    return batch.import_unix_nanoseconds, *batch.file_digests


def _count_equal_items(first: Sequence[object], second: Sequence[object]) -> int:
    """Return the length of the common prefix."""
    differences = (index for index, (a, b) in enumerate(zip(first, second, strict=False)) if a != b)
    return next(differences, min(len(first), len(second)))


def _merge_readings(store: RowStore, own: Sequence[Batch], copied: Sequence[Batch]) -> list[Batch]:
    """Return one batch for each import. A bank that lost its disk may have repeated some."""
    imports: dict[int, Batch] = {}
    for batch in (*own, *copied):
        earlier = imports.get(time := batch.import_unix_nanoseconds)
        imports[time] = _merge_batches(store, earlier, batch) if earlier else batch
    sides = [{item.import_unix_nanoseconds for item in side} for side in (own, copied)]
    kept: list[Batch] = []
    for time, batch in sorted(imports.items()):
        # A side that has both of two imports has found that they differ.
        offsets = (
            offset
            for offset, item in enumerate(kept)
            if _is_repeated_import(item, batch)
            and not any(time in side and item.import_unix_nanoseconds in side for side in sides)
        )
        offset = next(offsets, None)
        if offset is None or (kept[offset].is_forced and batch.is_withdrawn):
            kept.append(batch)
        else:
            kept[offset] = _merge_batches(store, kept[offset], batch)
    return kept


def _is_repeated_import(earlier: Batch, batch: Batch) -> bool:
    is_comparable = batch.kind == earlier.kind != "deletion" and batch.has_ids and earlier.has_ids
    is_same = batch.has_same_content(earlier)
    if batch.kind == "labels" and bool(batch.table_digest) != bool(earlier.table_digest):
        is_same &= batch.is_withdrawn or earlier.is_withdrawn  # It may be a second chargeback.
    is_same |= batch.source_digest == earlier.source_digest
    return is_comparable and is_same and not batch.is_forced


def _merge_batches(store: RowStore, first: Batch, second: Batch) -> Batch:
    """Return the record of one import, with the position of first, from two of its records."""
    if first.is_withdrawn or second.is_withdrawn:
        return first.withdraw()
    if first == second:
        return first
    is_same_import = first.import_unix_nanoseconds == second.import_unix_nanoseconds

    def rank_reading(batch: Batch) -> tuple[bool, int, int]:
        is_intact = store.is_batch_intact(batch)
        digest = batch.values_digest if is_intact else None
        column_count = len(list_added_names(store.directory, digest, store.schema))
        has_priority = is_same_import or first.added_digest != second.added_digest
        return is_intact, column_count, batch.read_unix_nanoseconds * has_priority

    # max keeps the first of equal items.
    chosen = latest = max(first, second, key=lambda batch: batch.read_unix_nanoseconds)
    # With equal options, only the spelling in which a store has found the ids can differ.
    is_same = first.input == second.input and not is_same_import
    if is_same or first.content_digest == second.content_digest or first.has_same_content(second):
        chosen = max(first, second, key=rank_reading)
    names = ["number", "import_unix_nanoseconds", "is_forced"]
    if not has_time_column(store.schema):
        names.append("clock_unix_seconds")
    update = {name: getattr(first, name) for name in names}
    if latest.source_digest == chosen.source_digest and latest.input != chosen.input:
        update |= {"input": latest.input, "read_unix_nanoseconds": latest.read_unix_nanoseconds}
    return chosen.model_copy(update=update)


def _copy_file(source: Path, target: Path, digest: str) -> bool:
    """Return whether source has the file intact."""
    content = b""
    with suppress(OSError):
        content = get_file_path(source, digest).read_bytes()
    if is_intact := compute_digest(content) == digest:
        write_atomically(get_file_path(target, digest), content, PRIVATE_FILE_MODE)
    return is_intact
