"""Imports a bank's configured files as they arrive, and loads its rows after each change."""

import asyncio
import errno
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Generic, TypeVar

import structlog

from ringvet.bank.rows.bank_rows import BankRows, StaleRowsError, load_bank_rows
from ringvet.bank.rows.configured_files import (
    are_files_read_again,
    import_configured_files,
    list_configured_files,
)
from ringvet.bank.rows.manifest import MANIFEST_FILES, get_row_directory, load_manifest
from ringvet.bank.rows.requests import ImportResult
from ringvet.concurrency import ComputeThread
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError, SourceError
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.storage.buffers import trim_heap

logger = structlog.get_logger()

Loaded = TypeVar("Loaded")

POLL_INTERVAL_SECONDS = 2.0
LOCK_TIMEOUT_SECONDS = 5.0
"""A paused `ringvet bank import` must not keep the bank from loading its stored rows."""
RETRY_DELAY_FACTOR = 5
"""The delay after an I/O error, as a multiple of the duration of the attempt that failed."""
_DISK_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT)


class DataWatcher(Generic[Loaded]):
    """Keeps latest as the result of load for the stored rows.

    load receives None if there are none yet, or the disk has no space for the first ones.
    After each attempt, on_attempt receives latest and whether a file was rejected.
    """

    latest: Loaded

    def __init__(
        self,
        config: BankConfig,
        schema: Schema,
        load: Callable[[BankRows | None], Loaded],
        on_attempt: Callable[[Loaded, bool], None],
    ) -> None:
        self._config, self._schema = config, schema
        self._load, self._on_attempt = load, on_attempt
        # glibc and polars keep freed memory for each thread, which trim_heap does not return. In
        # asyncio's shared pool, every thread would come to hold the peak of one load.
        self._thread = ComputeThread("rows")
        self._loaded_key: str | None = None
        self._has_started = self._has_damaged_batch = False
        self._attempted_files: Mapping[str, str] | None = None
        self._are_files_present = True
        self._attempted_manifest: tuple[int, int] | None = None
        self._retry_time: float | None = None

    async def load_data(self, settled_files: Mapping[str, str] | None = None) -> None:
        """Call once before run. That call raises a file's error if no rows are stored."""
        start_time, self._retry_time = time.monotonic(), None
        errors = await self._thread.run(self._import_and_load, settled_files)
        is_loaded = self._loaded_key is not None
        if not is_loaded and not self._has_started:
            if errors and all(map(_is_content_error, errors)):
                raise errors[0]
            self.latest = await self._thread.run(self._load, None)
        self._has_started = True
        for error in errors:
            # Only an error in a file's content is certain to recur until the file changes.
            if isinstance(error, SourceError):
                if self._are_files_present:
                    self._attempted_files = None  # The same files may be back before the next poll.
            elif not isinstance(error, DataError) or isinstance(error.__cause__, OSError):
                now = time.monotonic()
                self._retry_time = now + RETRY_DELAY_FACTOR * (now - start_time)
            detail = "the bank keeps training on the rows that it has stored"
            detail = detail if is_loaded else "the bank has no rows"
            logger.error("data_not_reloaded", error=str(error), detail=detail)
        self._on_attempt(self.latest, bool(errors))

    async def run(self) -> None:
        """Import each file once it has been unchanged for one POLL_INTERVAL_SECONDS."""
        previous_files = self._attempted_files
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            files = await asyncio.to_thread(self._get_file_statuses)
            is_retry_due = self._retry_time is not None and time.monotonic() >= self._retry_time
            manifest = await asyncio.to_thread(self._get_manifest_status)
            settled = dict((files or {}).items() & (previous_files or {}).items())
            has_new_files = not settled.items() <= (self._attempted_files or {}).items()
            if (
                has_new_files
                or (files == previous_files and files != self._attempted_files)
                or (is_retry_due and (settled or files == previous_files))
                or manifest != self._attempted_manifest
            ):
                await self.load_data(settled)
            previous_files = files

    def _import_and_load(self, settled_files: Mapping[str, str] | None) -> list[Exception]:
        """Return the errors. The stored rows are loaded even if a file is rejected."""
        files = self._get_file_statuses()
        if not self._has_started:
            with suppress(RingvetError, OSError):  # The import reports the error.
                if are_files_read_again(self._config, self._schema):
                    settled_files = {}  # run imports them, while the bank trains and votes.
        has_settled_files = files is not None and settled_files is not None
        self._attempted_files = settled_files if has_settled_files else files
        errors: list[Exception] = []
        for step in (partial(self._import_files, settled_files, errors.append), self._load_rows):
            try:
                step()
            except (RingvetError, OSError) as error:
                errors.append(error)
        trim_heap()  # Importing and loading 2M rows leave hundreds of megabytes of free blocks.
        return errors

    def _import_files(
        self, settled_files: Mapping[str, str] | None, on_error: Callable[[Exception], None]
    ) -> None:
        import_configured_files(
            self._config,
            self._schema,
            _log_import,
            False,
            self._has_damaged_batch or self._loaded_key is None,
            LOCK_TIMEOUT_SECONDS,
            settled_files,
            on_error,
        )

    def _load_rows(self) -> None:
        self._attempted_manifest = self._get_manifest_status()
        manifest = load_manifest(self._config.state_directory)
        key = manifest and manifest.compute_data_key(self._config.label_delay_days)
        is_outdated = key != self._loaded_key or self._has_damaged_batch
        if is_outdated and (rows := load_bank_rows(self._config, self._schema)):
            try:
                self.latest, self._loaded_key = self._load(rows), rows.data_key
            except StaleRowsError:
                if self._get_manifest_status() == self._attempted_manifest:
                    raise
                self._load_rows()
            else:
                self._has_damaged_batch = bool(rows.history.damaged_batches)

    def _get_file_statuses(self) -> dict[str, str] | None:
        """Return None while the files cannot be listed; load_data reports the cause."""
        with suppress(RingvetError, OSError):
            files = list_configured_files(self._config, self._schema)
            self._are_files_present = all(file.has_status for file in files)
            return {file.path_key: file.status_key for file in files}
        return None

    def _get_manifest_status(self) -> tuple[int, int] | None:
        with suppress(OSError):
            status = (get_row_directory(self._config.state_directory) / MANIFEST_FILES[0]).stat()
            return status.st_ino, status.st_ctime_ns
        return None


def _is_content_error(error: Exception) -> bool:
    is_disk_full = getattr(error.__cause__ or error, "errno", None) in _DISK_FULL_ERRNOS
    return isinstance(error, DataError | OSError) and not is_disk_full


def _log_import(result: ImportResult) -> None:
    name = result.source_name
    if not result.is_redelivery or result.filled_count:
        logger.info(
            "file_imported",
            file=name,
            batch=result.batch.number,
            row_count=result.batch.row_count,
            new_count=result.new_count,
            changed_count=result.changed_count,
            ignored_count=result.ignored_count,
        )
    else:
        logger.info("file_redelivered", file=name, batch=result.batch.number)
    for warning in (*result.warnings, *result.notices):
        logger.warning("file_unusual", file=name, detail=warning)
