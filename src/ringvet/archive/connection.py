"""Calls one target from the event loop, so that a target that hangs blocks nothing else."""

import asyncio
import threading
from collections.abc import Callable

import structlog

from ringvet.archive.backends import ArchiveError
from ringvet.archive.targets import ArchiveTarget
from ringvet.concurrency import Result, run_in_daemon_thread
from ringvet.errors import RingvetError

logger = structlog.get_logger()

MAX_THREAD_COUNT = 64


class TargetConnection:
    def __init__(self, target: ArchiveTarget) -> None:
        self.target, self.location = target, target.location
        self.identity: str | None = None
        """None unless the target answered its last probe, and is independent of the others."""
        self.error: str | None = None
        """Why the last probe, or a call since then, failed."""
        self.has_read_error = False
        """Whether a probe or a read is among those failures. A full target still serves reads."""
        self._thread_slots = threading.Semaphore(MAX_THREAD_COUNT)

    @property
    def is_usable(self) -> bool:
        return self.identity is not None and self.error is None

    def record_error(self, error: str, is_write: bool = False) -> None:
        if self.error is None:
            logger.error("archive_failed", location=self.location, error=error)
        self.error = error
        self.has_read_error |= not is_write

    def clear_error(self) -> None:
        self.error, self.has_read_error = None, False

    async def call(
        self,
        function: Callable[..., Result],
        *arguments: object,
        timeout_seconds: float,
        is_write: bool = False,
    ) -> Result:
        """Raise ArchiveError, and record it, if function fails or does not return in time."""

        def run_function() -> Result:
            try:
                return function(*arguments)
            finally:
                self._thread_slots.release()

        try:
            if not self._thread_slots.acquire(blocking=False):
                raise ArchiveError(f"{MAX_THREAD_COUNT} calls have not returned")
            async with asyncio.timeout(timeout_seconds):
                return await run_in_daemon_thread(run_function)
        except (OSError, RingvetError) as error:
            self.record_error(str(error) or f"no answer within {timeout_seconds:g} s", is_write)
            raise ArchiveError(f"{self.location}: {self.error}") from error
