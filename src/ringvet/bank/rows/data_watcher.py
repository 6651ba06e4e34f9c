"""Imports a bank's configured files as they arrive, and loads its rows after each change."""

import asyncio
import errno
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar

import structlog

from ringvet.bank.rows.bank_rows import BankRows, StaleRowsError, load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files, list_configured_files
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
        self._attempted_files: list[str] | None = None
        self._attempted_manifest: tuple[int, int] | None = None
        self._retry_time: float | None = None

    async def load_data(self) -> None:
        """Call once before run. That call raises a file's error if no rows are stored."""
        start_time, self._retry_time = time.monotonic(), None
        error = await self._thread.run(self._import_and_load)
        is_loaded = self._loaded_key is not None
        if not is_loaded and not self._has_started:
            is_content_error = isinstance(error, DataError | OSError)
            if error and is_content_error and _get_errno(error) not in _DISK_FULL_ERRNOS:
                raise error
            self.latest = await self._thread.run(self._load, None)
        self._has_started = True
        if error:
            # Only an error in a file's content is certain to recur until the file changes.
            if isinstance(error, SourceError):
                self._attempted_files = None  # The same files may be back before the next poll.
            elif not isinstance(error, DataError) or isinstance(error.__cause__, OSError):
                now = time.monotonic()
                self._retry_time = now + RETRY_DELAY_FACTOR * (now - start_time)
            detail = "the bank keeps training on the rows that it has stored"
            detail = detail if is_loaded else "the bank has no rows"
            logger.error("data_not_reloaded", error=str(error), detail=detail)
        self._on_attempt(self.latest, error is not None)

    async def run(self) -> None:
        """Import a file once it has been unchanged for one POLL_INTERVAL_SECONDS."""
        previous_files = self._attempted_files
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            files = await asyncio.to_thread(self._get_file_statuses)
            is_retry_due = self._retry_time is not None and time.monotonic() >= self._retry_time
            manifest = await asyncio.to_thread(self._get_manifest_status)
            if files == previous_files and (
                is_retry_due
                or (files, manifest) != (self._attempted_files, self._attempted_manifest)
            ):
                await self.load_data()
            previous_files = files

    def _import_and_load(self) -> Exception | None:
        """Return the first error. The stored rows are loaded even if a file is rejected."""
        self._attempted_files, errors = self._get_file_statuses(), []
        for step in (self._import_files, self._load_rows):
            try:
                step()
            except (RingvetError, OSError) as error:
                errors.append(error)
        trim_heap()  # Importing and loading 2M rows leave hundreds of megabytes of free blocks.
        # An I/O error of the load decides the retry, even for a held file.
        return errors[-1] if errors else None

    def _import_files(self) -> None:
        verifies_batches = self._has_damaged_batch or self._loaded_key is None
        import_configured_files(
            self._config, self._schema, _log_import, False, verifies_batches, LOCK_TIMEOUT_SECONDS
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

    def _get_file_statuses(self) -> list[str] | None:
        """Return None while a file is absent or unreadable; load_data reports the cause."""
        with suppress(RingvetError, OSError):
            return [file.status_key for file in list_configured_files(self._config, self._schema)]
        return None

    def _get_manifest_status(self) -> tuple[int, int] | None:
        with suppress(OSError):
            status = (get_row_directory(self._config.state_directory) / MANIFEST_FILES[0]).stat()
            return status.st_ino, status.st_ctime_ns
        return None


def _get_errno(error: Exception) -> int | None:
    return getattr(error.__cause__ or error, "errno", None)


def _log_import(result: ImportResult) -> None:
    name = result.source_name
    if not result.is_redelivery or result.changed_count:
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
