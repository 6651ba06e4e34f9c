"""Loads a bank's rows again when its data file has been replaced by one that it accepts."""

import asyncio
import errno
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import structlog

from ringvet.bank.accepted_data import AcceptedData, load_accepted_data
from ringvet.bank.data_admission import admit_data_file, load_confirmation
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError, SourceError
from ringvet.data.tables.sources import SourceStatus, get_source_status
from ringvet.errors import RingvetError
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

Loaded = TypeVar("Loaded")
InputStatus = tuple[SourceStatus, AcceptedData | None]
"""The status of the data file, and the operator's confirmation."""

POLL_INTERVAL_SECONDS = 2.0
RETRY_DELAY_FACTOR = 5
"""The delay after an I/O error, as a multiple of the duration of the attempt that failed."""
_DISK_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT)


class DataWatcher(Generic[Loaded]):
    """Keeps latest as the result of load for the accepted data.

    load receives None if the disk has no space for a first copy or for its encoded rows.
    After each attempt, on_attempt receives latest and whether the data file was rejected.
    """

    latest: Loaded

    def __init__(
        self,
        config: BankConfig,
        settings: LearningSettings,
        load: Callable[[AcceptedData | None], Loaded],
        on_attempt: Callable[[Loaded, bool], None],
    ) -> None:
        self._config, self._settings = config, settings
        self._load, self._on_attempt = load, on_attempt
        self._is_loaded = self._has_started = False
        self._attempted_status: InputStatus | None = None
        self._retry_time: float | None = None

    async def load_data(self) -> None:
        """Call once before run. That call raises the file's error if no accepted copy is intact."""
        self._attempted_status = await asyncio.to_thread(self._get_status)
        start_time, self._retry_time = time.monotonic(), None
        try:
            await asyncio.to_thread(admit_data_file, self._config, self._settings)
            await asyncio.to_thread(self._load_accepted_data)
        except (RingvetError, OSError) as file_error:
            error = file_error
            if not self._is_loaded:
                try:
                    await asyncio.to_thread(self._load_accepted_data)
                except (DataError, OSError) as copy_error:
                    # The copy's I/O error decides the exit and the retry, even for a held file.
                    if isinstance(copy_error.__cause__ or copy_error, OSError):
                        error = copy_error
            if not self._is_loaded and not self._has_started:
                if getattr(error.__cause__ or error, "errno", None) not in _DISK_FULL_ERRNOS:
                    raise
                self.latest = await asyncio.to_thread(self._load, None)
            # Only an error in the file's content is certain to recur until the file changes.
            if isinstance(error, SourceError):
                self._attempted_status = None  # The same files may be back before the next poll.
            elif not isinstance(error, DataError) or isinstance(error.__cause__, OSError):
                now = time.monotonic()
                self._retry_time = now + RETRY_DELAY_FACTOR * (now - start_time)
            detail = "the bank keeps training on the rows that it loaded before"
            detail = detail if self._is_loaded else f"the bank has no rows: {error}"
            logger.error("data_not_reloaded", error=str(file_error), detail=detail)
            self._on_attempt(self.latest, True)
        else:
            self._on_attempt(self.latest, False)
        self._has_started = True

    async def run(self) -> None:
        """Load each new content once it has been unchanged for one POLL_INTERVAL_SECONDS."""
        previous_status = self._attempted_status
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            status = await asyncio.to_thread(self._get_status)
            is_retry_due = self._retry_time is not None and time.monotonic() >= self._retry_time
            if status == previous_status and (status != self._attempted_status or is_retry_due):
                await self.load_data()
            previous_status = status

    def _load_accepted_data(self) -> None:
        accepted = load_accepted_data(self._config.state_directory)
        if accepted and accepted.has_intact_copy(self._config.state_directory):
            self.latest, self._is_loaded = self._load(accepted), True

    def _get_status(self) -> InputStatus | None:
        """Return None while the data file is absent or unreadable; load_data reports the cause."""
        try:
            return get_source_status(self._config.data_path), load_confirmation(self._config)
        except (RingvetError, OSError):
            return None
