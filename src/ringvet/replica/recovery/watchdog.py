"""Decides when a running etcd member has made no progress for too long."""

import random
import time

import structlog

FIRST_CATCH_UP_TIMEOUT_SECONDS = 15.0
MAX_CHECK_INTERVAL_SECONDS = 2.0
"""Any more time between two checks is not counted, because this process may have been paused."""

logger = structlog.get_logger()


class MemberWatchdog:
    def __init__(self) -> None:
        self._timeout_seconds = FIRST_CATCH_UP_TIMEOUT_SECONDS
        self.record_start()

    def record_start(self) -> None:
        self._check_time, self._stall_seconds = time.monotonic(), 0.0
        # Members that block each other must not restart at the same instant and do so again.
        self._timeout_factor = random.uniform(0.5, 1.0)

    def record_catch_up(self) -> None:
        self._timeout_seconds = FIRST_CATCH_UP_TIMEOUT_SECONDS

    def check_stall(self, is_stalled: bool) -> bool:
        """Return whether is_stalled has been true for the whole timeout."""
        now = time.monotonic()
        interval_seconds = min(now - self._check_time, MAX_CHECK_INTERVAL_SECONDS)
        self._check_time = now
        self._stall_seconds = self._stall_seconds + interval_seconds if is_stalled else 0.0
        if self._stall_seconds <= self._timeout_factor * self._timeout_seconds:
            return False
        logger.warning("etcd_member_stuck", seconds=round(self._stall_seconds, 1))
        self._timeout_seconds *= 2  # Copying a large ledger may take this long.
        return True
