"""Keeps a member's database below etcd's quota, and clears the NOSPACE alarm if it was not."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import structlog

from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.ledger import LedgerUnavailableError

CHECK_INTERVAL_SECONDS = 1.0
IDLE_FACTOR = 4
"""The pause after a check, relative to its duration: a defragmentation blocks the member."""
RECLAIM_FRACTION = 0.5
"""The size of the database file, relative to the quota, above which space is reclaimed."""
DISARM_FRACTION = 0.75
"""The size below which the alarm is cleared."""
MIN_DEFRAGMENT_FRACTION = 0.125
"""The free space that justifies a defragmentation while etcd still accepts writes."""

logger = structlog.get_logger()


class QuotaGuard:
    """Runs on every replica, because no replica can claim a term while the alarm is raised."""

    def __init__(
        self, client: EtcdClient, quota_bytes: int, get_copied_length: Callable[[], int]
    ) -> None:
        """get_copied_length returns how many entries are safe without etcd's copy."""
        self.wait_reason: str | None = None
        """Set while etcd refuses writes and nothing more can be deleted."""
        self._client, self._quota_bytes = client, quota_bytes
        self._get_copied_length = get_copied_length

    async def check_continuously(self) -> None:
        while True:
            start_time = time.monotonic()
            with suppress(LedgerUnavailableError):  # synchronize reports it.
                await self._check_usage()
            duration_seconds = time.monotonic() - start_time
            await asyncio.sleep(CHECK_INTERVAL_SECONDS + IDLE_FACTOR * duration_seconds)

    async def _check_usage(self) -> None:
        usage = await self._client.get_usage()
        if usage.has_space_alarm or usage.file_bytes > RECLAIM_FRACTION * self._quota_bytes:
            await self._reclaim_space()
            usage = await self._client.get_usage()
        if usage.has_space_alarm and usage.file_bytes > DISARM_FRACTION * self._quota_bytes:
            self.wait_reason = (
                f"space in etcd, which has reached its quota of {self._quota_bytes >> 20:,} MiB "
                "and refuses writes. Entries are deleted from it once a majority of the replicas "
                "has copied them, so check their disks. Other keys must be deleted with etcdctl"
            )
            return
        self.wait_reason = None
        if usage.has_space_alarm:
            await self._client.disarm_space_alarms()
            logger.warning("etcd_space_alarm_cleared", file_bytes=usage.file_bytes)

    async def _reclaim_space(self) -> None:
        length = min((await self._client.read_head()).length, self._get_copied_length())
        # The retry of an append reads the last entry back.
        await self._client.delete_entries(max(length - 1, 0), wait_for_compaction=True)
        # The quota limits the file, which only a defragmentation shrinks. During an alarm
        # used_bytes is stale, because bbolt counts pages as free only at a later write.
        usage = await self._client.get_usage()
        free_bytes = usage.file_bytes - usage.used_bytes
        if usage.has_space_alarm or free_bytes > MIN_DEFRAGMENT_FRACTION * self._quota_bytes:
            logger.info("etcd_defragmenting", file_bytes=usage.file_bytes, free_bytes=free_bytes)
            await self._client.defragment()
