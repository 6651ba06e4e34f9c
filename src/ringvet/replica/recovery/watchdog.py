"""Decides when a running etcd member has made no progress for too long."""

import random
import time

import structlog

FIRST_CATCH_UP_TIMEOUT_SECONDS = 15.0

logger = structlog.get_logger()


class MemberWatchdog:
    def __init__(self) -> None:
        self._timeout_seconds = FIRST_CATCH_UP_TIMEOUT_SECONDS
        self.record_start()

    def record_start(self) -> None:
        self._progress_time = time.monotonic()
        # Members that block each other must not restart at the same instant and do so again.
        self._timeout_factor = random.uniform(0.5, 1.0)

    def record_catch_up(self) -> None:
        self._timeout_seconds = FIRST_CATCH_UP_TIMEOUT_SECONDS

    def check_stall(self, is_stalled: bool) -> bool:
        """Return whether is_stalled has been true for the whole timeout."""
        now = time.monotonic()
        if not is_stalled:
            self._progress_time = now
        if now - self._progress_time <= self._timeout_factor * self._timeout_seconds:
            return False
        logger.warning("etcd_member_stuck", seconds=round(now - self._progress_time, 1))
        self._timeout_seconds *= 2  # Copying a large ledger may take this long.
        return True
