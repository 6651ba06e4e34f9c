"""The writer of a bank's row store. Readers take no lock: they read the files of one manifest."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import filelock
import polars as pl
import structlog

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.clock import find_newest_row_time
from ringvet.bank.rows.erased_keys import (
    create_erased_keys,
    load_erased_keys,
    mask_erased_events,
    merge_erased_keys,
    store_erased_keys,
)
from ringvet.bank.rows.hashing import load_id_key
from ringvet.bank.rows.history import (
    IS_ALIAS,
    IS_DELETION,
    IS_ROW,
    KEY,
    History,
    is_in,
    resolve_rows,
    resolve_versions,
)
from ringvet.bank.rows.holds import summarize_rows
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.bank.rows.manifest import (
    MANIFEST_FILES,
    SECONDS_PER_DAY,
    Batch,
    ImportNotice,
    Manifest,
    get_row_directory,
    load_manifest,
    store_manifest,
)
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    DiskFullError,
    choose_archive_path,
    create_directory,
    list_matching_paths,
    remove_temporary_files,
    sync_directory,
)

logger = structlog.get_logger()

MAX_SUMMARY_GROWTH = 1.25
"""The summary is computed again once the store has grown so much, since that reads every row."""
NOTICE_REVISION_COUNT = 30
_SUMMARY_ROW_COUNT = 20_000
_LOCK_FILE = "rows.lock"


class StoreError(RingvetError):
    """A change of the stored rows is refused, or another process is making one."""


class RowStore:
    """Changes collect in manifest, and take effect together in commit."""

    def __init__(self, config: BankConfig, schema: Schema, directory: Path) -> None:
        self.config, self.schema, self.directory = config, schema, directory
        self.manifest = self._committed = load_manifest(config.state_directory) or Manifest()
        self._next_revision = self.manifest.revision + 1
        self._history: History | None = None
        self._erased_keys: pl.DataFrame | None = None
        self._are_erased_keys_changed = False
        self._clock_batches: Sequence[Batch] | None = None

    @property
    def next_revision(self) -> int:
        return self._next_revision

    @property
    def history(self) -> History:
        if self._history is None or self._history.batches is not self.manifest.batches:
            batches = self.manifest.batches
            self._history = History.load(self.directory, self.schema, batches, self._history)
        return self._history

    @property
    def erased_keys(self) -> pl.DataFrame:
        if self._erased_keys is None:
            self._erased_keys = load_erased_keys(get_row_directory(self.config.state_directory))
        return self._erased_keys

    def create_id_resolver(self) -> IdResolver:
        events = self.history.events.select(KEY.filter(~IS_ALIAS))
        keys = pl.concat([events["key"], self.erased_keys.filter(is_alias=False)["key"]])
        batches = (batch for batch in self.manifest.batches if batch.has_ids)
        is_canonical = all(batch.table_digest and not batch.canonical_digest for batch in batches)
        id_key = load_id_key(self.config.kit_directory)
        return IdResolver(id_key, self.schema.version, keys, is_canonical)

    def verify_damaged_batches(self) -> None:
        """Call after their files may have been repaired."""
        batches = self.manifest.batches
        self._history = History.load(self.directory, self.schema, batches, self._history)
        self._clock_batches = None
        self.update_manifest(summary=None, newest_row_unix_seconds=None)

    def replace_erased_keys(self, erased_keys: pl.DataFrame) -> None:
        if not erased_keys.equals(self.erased_keys):
            self._erased_keys, self._are_erased_keys_changed = erased_keys, True
            times = [self.manifest.erasure_unix_nanoseconds, *erased_keys["until"].top_k(1)]
            self.update_manifest(erasure_unix_nanoseconds=max(times))

    def keep_erased_keys(self, keys: pl.Series, is_expired: bool, is_alias: bool = False) -> None:
        if len(keys):
            added = create_erased_keys(keys, self.choose_import_time(), is_expired, is_alias)
            self.replace_erased_keys(merge_erased_keys(self.erased_keys, added))

    def record_notice(self, source_name: str, source_digest: str, messages: Sequence[str]) -> None:
        """Replace what `ringvet doctor` reports about the file with source_digest."""
        notices = [item for item in self.manifest.notices if item.source_digest != source_digest]
        if messages:
            notice = ImportNotice(
                revision=self._next_revision,
                source_name=source_name,
                source_digest=source_digest,
                messages=tuple(messages),
            )
            notices.append(notice)
        min_revision = self._next_revision - NOTICE_REVISION_COUNT
        notices = [item for item in notices if item.revision > min_revision]
        self.update_manifest(notices=tuple(notices[-NOTICE_REVISION_COUNT:]))

    def is_batch_intact(self, batch: Batch) -> bool:
        return all(batch_files.is_file_intact(self.directory, item) for item in batch.file_digests)

    def update_manifest(self, **fields: object) -> None:
        self.manifest = self.manifest.model_copy(update=fields)

    def choose_import_time(self) -> int:
        """Return a time after every stored and reserved one, since the clock can step back."""
        times = [self.manifest.erasure_unix_nanoseconds]
        for batch in self.manifest.batches:
            times += [batch.import_unix_nanoseconds, batch.read_unix_nanoseconds]
        times += [state.arrival_unix_nanoseconds or 0 for state in self.manifest.sources.values()]
        return max(time.time_ns(), max(times) + 1)

    def add_batch(self, batch: Batch, import_time: int | None = None) -> Batch:
        """Insert batch at import_time, or else at the end, with the next number."""
        batches, now = list(self.manifest.batches), self.choose_import_time()
        update = dict.fromkeys(("number", "revision"), self._next_revision)
        update |= {"import_unix_nanoseconds": import_time or now, "read_unix_nanoseconds": now}
        batch = batch.model_copy(update=update)
        batches.insert(self.manifest.count_batches_before(import_time or now), batch)
        self.update_manifest(batches=tuple(batches))
        return batch

    def find_offset(self, batch: Batch) -> int:
        """Return the index in the manifest of the record that has the import time of batch."""
        return self.manifest.count_batches_before(batch.import_unix_nanoseconds)

    def update_batch(self, batch: Batch, **fields: object) -> Batch:
        """Replace the record that has the import time of batch by batch with fields."""
        batches = list(self.manifest.batches)
        batch = batch.model_copy(update=fields | {"revision": self._next_revision})
        batches[self.find_offset(batch)] = batch
        self.update_manifest(batches=tuple(batches))
        return batch

    def remove_batches(self, removed: Sequence[Batch]) -> None:
        if removed:
            batches = tuple(batch for batch in self.manifest.batches if batch not in removed)
            self.update_manifest(batches=batches, summary=None)

    def replace_batches(self, batches: Sequence[Batch], other: Manifest) -> None:
        """Store batches, which are from this manifest and from other, with distinct numbers."""
        own, revision = self.manifest, max(self._next_revision, other.revision + 1)
        if tuple(batches) == own.batches:
            return
        numbered: dict[int, Batch] = {}
        for batch in batches:
            if batch.number in numbered:
                update = {"number": revision, "revision": revision, "change_revision": None}
                numbered[revision], revision = batch.model_copy(update=update), revision + 1
            else:
                numbered[batch.number] = batch
        self.update_manifest(
            batches=tuple(numbered.values()),
            summary=None,
            confirmed_profile=own.confirmed_profile or other.confirmed_profile,
            # The other files are examined again. These keep the positions reserved for them.
            sources={
                key: item for key, item in own.sources.items() if item.arrival_unix_nanoseconds
            },
        )
        self._next_revision = revision

    def write_batch_files(
        self, batch: Batch, index: pl.DataFrame, is_kept: pl.Series | None = None
    ) -> Batch:
        """Return batch with new files, which have the rows that is_kept selects."""
        values_digest = batch.values_digest
        if is_kept is not None and not is_kept.all():
            index = index.filter(is_kept)
            if values_digest:
                frames = batch_files.iterate_values(
                    self.directory, values_digest, is_kept.to_numpy()
                )
                values_digest = batch_files.write_frames(self.directory, frames)
        update = {
            "row_count": index.height,
            "oldest_unix_seconds": batch_files.complete_index(index)["unix_seconds"].min(),
            "index_digest": batch_files.write_index(self.directory, index),
            "values_digest": values_digest,
        }
        return batch.model_copy(update=update)

    def erase_rows(self, keys: pl.Series) -> None:
        """Erase the values and labels of keys."""
        self.erase_events(is_in(KEY, keys))

    def erase_events(self, is_erased: pl.Expr | pl.Series) -> None:
        """Write the batches again without those events of history, unless they are deletions."""
        history = self.history
        events = history.events.with_columns(is_kept=IS_DELETION | ~is_erased)
        for offset in events.filter(~pl.col("is_kept"))["batch"].unique():
            batch, index = history.batches[offset], events.filter(batch=offset)
            batch = self.write_batch_files(batch, index, index["is_kept"])
            self.update_batch(batch, has_erased_rows=True)

    def apply_erasures(self) -> None:
        """Erase what deletions and expiry cover, after batches were merged or decided again."""
        self.erase_events(mask_erased_events(self.history, self.erased_keys))

    def find_expiry(self) -> int:
        """Return the time before which the next commit erases rows. Needs retention_days."""
        self._update_clock()
        return _compute_expiry(self.config, self.manifest)

    def _update_clock(self) -> None:
        manifest = self.manifest
        is_known = manifest.batches == self._committed.batches and manifest.newest_row_unix_seconds
        if is_known or not manifest.batches or manifest.batches is self._clock_batches:
            return
        self._clock_batches = manifest.batches
        self.update_manifest(newest_row_unix_seconds=find_newest_row_time(self.history))

    def commit(self) -> None:
        if self.manifest.batches != self._committed.batches:
            self.update_manifest(expiry_unix_seconds=None)
        self._update_clock()
        self._erase_expired_rows()
        lacks_summary = self.manifest.batches and self.manifest.summary is None
        if self.manifest.batches != self._committed.batches or lacks_summary:
            self._update_summary()
            self.update_manifest(revision=self._next_revision)
        if self._are_erased_keys_changed:
            # If the manifest is not stored, the keys are those of rows that expire at the next
            # commit, or of a deletion that still applies.
            store_erased_keys(self.directory, self.erased_keys)
            self._are_erased_keys_changed = False
        if is_changed := self.manifest != self._committed:
            sync_directory(self.directory)
            reach_failpoint("rows.before_commit")
            store_manifest(self.config.state_directory, self.manifest, MANIFEST_FILES[0])
            self._committed, self._next_revision = self.manifest, self.manifest.revision + 1
            reach_failpoint("rows.after_commit")
        # A crash or a full disk may have left an old copy, even if this commit changes nothing.
        if is_changed or self.manifest != self._read_manifest_copy():
            with suppress(DiskFullError):
                store_manifest(self.config.state_directory, self.manifest, MANIFEST_FILES[1])

    def _read_manifest_copy(self) -> Manifest:
        return load_manifest(self.config.state_directory, MANIFEST_FILES[1:]) or Manifest()

    def discard_changes(self) -> None:
        """Return to the last commit, and delete the files that it does not name."""
        # A commit can fail after the manifest's renaming, so the disk decides.
        self.manifest = self._committed = load_manifest(self.config.state_directory) or Manifest()
        self._next_revision = self.manifest.revision + 1
        self._erased_keys, self._are_erased_keys_changed = None, False
        self._history = self._clock_batches = None
        self.remove_unused_files()

    def remove_unused_files(self) -> None:
        """Call after commit. Once this returns, a power loss brings back no erased row."""
        paths = list_unused_files(self.directory, self.manifest)
        for path in paths:
            path.unlink()
        remove_temporary_files(self.directory)
        if paths:
            sync_directory(self.directory)

    def _erase_expired_rows(self) -> None:
        if has_expired_rows(self.config, self.manifest):
            expiry = _compute_expiry(self.config, self.manifest)
            # A correction can change a row's time, so its current values decide.
            rows = resolve_versions(self.history.events)
            keys = rows.filter(pl.col("unix_seconds") < expiry)["key"]
            self.keep_erased_keys(keys, is_expired=True)
            self.erase_rows(keys)
            self.update_manifest(expiry_unix_seconds=expiry)

    def _has_unprofiled_values(self, profile: TrainingProfile) -> bool:
        """Return whether this commit stores values of an added column that profile lacks."""
        names = set(self.schema.optional_source_names) - profile.added_columns.keys()
        for batch in self.manifest.list_batches_since(self._committed.revision) if names else ():
            if batch.values_digest and not batch.is_withdrawn:
                path = batch_files.get_file_path(self.directory, batch.values_digest)
                columns = list(names & pl.read_parquet_schema(path).keys())
                if columns and any(
                    map(pl.Series.count, pl.read_parquet(path, columns=columns, glob=False))
                ):
                    return True
        return False

    def _update_summary(self) -> None:
        summary, events = self.manifest.summary, self.history.events
        counts = events.select(rows=IS_ROW.sum(), fraud=pl.col("label").sum()).row(0)
        pairs = zip(counts, self.manifest.summarized_counts, strict=True)
        has_grown = any(new > MAX_SUMMARY_GROWTH * old for new, old in pairs)
        if summary is None or has_grown or self._has_unprofiled_values(summary.profile):
            rows = resolve_rows(events)
            # The profile is of a sample, so most legitimate rows of a large store are not needed.
            is_fraud = pl.col("label").eq_missing(1)
            share = _SUMMARY_ROW_COUNT / max(1, rows.height) if self.manifest.has_ids else 1
            sample = rows.filter(is_fraud | (share >= KEY / 2.0**64))
            summary = summarize_rows(
                sample, self.history.iterate_values(sample), self.schema
            ).summary
            update = {"legitimate_count": rows.height - summary.fraud_count}
            summary = summary.model_copy(update=update)
            self.update_manifest(summary=summary, summarized_counts=counts)


def list_unused_files(directory: Path, manifest: Manifest) -> set[Path]:
    digests = (digest for batch in manifest.batches for digest in batch.file_digests)
    used_paths = {batch_files.get_file_path(directory, digest) for digest in digests}
    return set(list_matching_paths(directory, batch_files.FILE_PATTERN)) - used_paths


def _compute_expiry(config: BankConfig, manifest: Manifest) -> int:
    """The wall clock is a bound, so that rows with a future date never expire the others."""
    assert config.retention_days is not None
    now = min(manifest.clock_unix_seconds, int(time.time()))
    return now - config.retention_days * SECONDS_PER_DAY


def has_expired_rows(config: BankConfig, manifest: Manifest) -> bool:
    if config.retention_days is None:
        return False
    expiry = _compute_expiry(config, manifest)
    times = (batch.oldest_unix_seconds for batch in manifest.list_batches("rows"))
    is_applied = manifest.expiry_unix_seconds is not None and expiry <= manifest.expiry_unix_seconds
    return not is_applied and any(oldest is not None and oldest < expiry for oldest in times)


@contextmanager
def open_store(
    config: BankConfig, schema: Schema, timeout_seconds: float = -1
) -> Iterator[RowStore]:
    """Yield the store to one process at a time. Changes without a commit are discarded."""
    create_directory(config.state_directory, 0o700)
    path = config.state_directory / _LOCK_FILE
    try:
        lock = filelock.FileLock(path, timeout_seconds, PRIVATE_FILE_MODE).acquire()
    except filelock.Timeout:
        raise StoreError(f"another import holds {path}") from None
    with lock:
        directory = get_row_directory(config.state_directory)
        if any(directory.glob("manifest*")) and load_manifest(config.state_directory) is None:
            directory.rename(archive_path := choose_archive_path(directory, "damaged"))
            logger.error("rows_damaged", moved_to=str(archive_path), detail="restore a bank backup")
        create_directory(directory, 0o700)
        store = RowStore(config, schema, directory)
        try:
            yield store
        finally:
            store.discard_changes()


@contextmanager
def open_trial_store(config: BankConfig, schema: Schema) -> Iterator[RowStore]:
    """Yield a store that writes to a temporary directory, to see what an import would do.

    Do not commit it.
    """
    with TemporaryDirectory() as directory:
        for path in list_matching_paths(
            get_row_directory(config.state_directory), batch_files.FILE_PATTERN
        ):
            Path(directory, path.name).symlink_to(path.absolute())
        yield RowStore(config, schema, Path(directory))
