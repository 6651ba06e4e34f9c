"""The replicated ledger: etcd orders the entries and keeps the newest; local logs keep the rest."""

import asyncio
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress

import structlog

from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import EntryLog, EntryLogError
from ringvet.ledger.entry_repair import EntryRepair
from ringvet.ledger.etcd_client import BULK_TIMEOUT_SECONDS, EtcdClient, LedgerHead, Term
from ringvet.ledger.etcd_head import read_confirmed_head, repair_length
from ringvet.ledger.ledger import (
    MAX_ENTRY_BYTES,
    CorruptEntryError,
    LeadershipLostError,
    LedgerUnavailableError,
    check_entry_size,
)
from ringvet.storage.failpoints import reach_failpoint

BATCH_ENTRY_COUNT = 64
RETAINED_ENTRY_COUNT = 512
RETRY_INTERVAL_SECONDS = 0.05
FIRST_APPEND_TIMEOUT_SECONDS = 0.5
MAX_APPEND_TIMEOUT_SECONDS = 4.0
WRITE_FAILURE_EXPIRY_SECONDS = MAX_APPEND_TIMEOUT_SECONDS + 1

TakeoverRule = Callable[[Term | None, float], bool]
"""Whether this replica may replace a term that it first saw at the given monotonic time."""

PeerReader = Callable[[int, int], Awaitable[list[bytes]]]
"""Returns one or more entries of a range from a peer's log, or raises LedgerUnavailableError."""

logger = structlog.get_logger()


class LedgerDivergedError(RingvetError):
    """The local log and etcd hold different entries at one index."""


class EtcdLedger:
    """Implements ledger.ledger.Ledger. Its owner calls synchronize several times a second.

    Safety rests on the term that each append compares. No lease or clock is involved, so
    may_take_over affects only how soon a failed leader is replaced.
    """

    def __init__(
        self,
        client: EtcdClient,
        peer_clients: Sequence[EtcdClient],
        log: EntryLog,
        replica_name: str,
        may_take_over: TakeoverRule,
        read_from_peer: PeerReader,
        repair: EntryRepair,
        adopt_prefix: Callable[[int], Awaitable[bool]],
    ) -> None:
        self.client, self.log = client, log
        self.leadership: EtcdLeadership | None = None
        """The term that this replica holds or is about to claim."""
        self.published_length = 0
        """The end of the entries that etcd had lost and received again from the local log."""
        self.reported_length = 0
        """The highest length that the member has reported. Its owner resets it at an admission."""
        self._peer_clients, self._replica_name = peer_clients, replica_name
        self._may_take_over, self._read_from_peer = may_take_over, read_from_peer
        self._repair, self._unserved_index = repair, -1
        self._adopt_prefix = adopt_prefix
        self._deleted_count = 0
        self._term: Term | None = None
        self._term_revision, self._term_time = 0, 0.0
        self._compared_length = 0
        self._copy_lock = asyncio.Lock()
        self._write_failure_time = -math.inf

    def is_write_failing(self) -> bool:
        """Return whether the last append or claim failed, and its retry may be in progress."""
        return time.monotonic() - self._write_failure_time < WRITE_FAILURE_EXPIRY_SECONDS

    async def run_write(self, write: Awaitable[bool]) -> bool:
        """Return the result of write, and record it for is_write_failing."""
        try:
            result = await write
        except LedgerUnavailableError:
            self._write_failure_time = time.monotonic()
            raise
        self._write_failure_time = -math.inf
        return result

    async def get_length(self) -> int:
        return (await self._read_head_or_fail()).length

    async def _read_head_or_fail(self) -> LedgerHead:
        """Raise only LedgerUnavailableError. synchronize reports the other errors."""
        try:
            return await self._read_head()
        except (EntryLogError, CorruptEntryError, LedgerDivergedError) as error:
            raise LedgerUnavailableError(str(error)) from error

    async def read(self, start: int, limit: int) -> list[bytes]:
        return await self.log.read(start, limit)

    def watch(self, start: int) -> AsyncIterator[bytes]:
        return self.log.watch(start)

    async def get_leader(self) -> str | None:
        return self._term.replica if self._term else None

    async def acquire_leadership(self) -> "EtcdLeadership":
        while True:
            if self.leadership:
                await self.leadership.wait_until_lost()
            if self._may_take_over(self._term, self._term_time):
                with suppress(LedgerUnavailableError):
                    if leadership := await self._claim_term():
                        return leadership
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def end_term(self, reason: str) -> None:
        if self.leadership:
            self.leadership.end(reason)

    def forget_member(self) -> None:
        """Call when the etcd member has stopped. Its successor may hold other data."""
        self.end_term("this replica's etcd member stopped")
        self._term, self._compared_length, self._deleted_count = None, 0, 0
        self.published_length = self._term_revision = 0
        self._repair.forget_head()

    async def synchronize(self, copied_length: int) -> int:
        """Copy entries in whichever direction they are missing, and return the length.

        Of the copied_length entries that a majority hold, etcd gets none that trim_entries would
        delete, and none that only the archives could supply.
        """
        local_length = self.log.length
        start = min(local_length, copied_length) - RETAINED_ENTRY_COUNT
        start = max(start, min(self.log.prefix.length, copied_length) - 1)
        while (head := await self._read_head()).length < local_length:
            await self._publish_entries(max(start, head.length), head.length)
        return head.length

    async def trim_entries(self, copied_length: int) -> None:
        """Bound etcd's size. copied_length is the length of the shortest log of all replicas."""
        stop = copied_length - RETAINED_ENTRY_COUNT
        if self.leadership and stop >= self._deleted_count + BATCH_ENTRY_COUNT:
            self._deleted_count = stop
            with suppress(LedgerUnavailableError):  # The next deletion covers this range too.
                await self.client.delete_entries(stop)

    async def copy_continuously(self) -> None:
        """Copy each entry as soon as it commits. synchronize reports whatever fails here."""
        while True:
            with suppress(RingvetError):
                async for length in self.client.watch_length():
                    if not self.leadership:
                        await self._copy_entries(length)
            await asyncio.sleep(4 * RETRY_INTERVAL_SECONDS)

    async def store_entry(self, index: int, entry: bytes) -> None:
        """Add an entry that etcd has just committed to the local log."""
        self.reported_length = max(self.reported_length, index + 1)
        async with self._copy_lock:
            if self.log.length == self._compared_length == index:
                await self.log.append(index, [entry])
                self._compared_length += 1
                return
        await self._copy_entries(index + 1)

    async def _claim_term(self) -> "EtcdLeadership | None":
        expected_revision = self._term_revision
        leadership = EtcdLeadership(
            self, Term(replica=self._replica_name, nonce=secrets.token_hex(8))
        )
        # Peers see the claim in this replica's status before they can read it from etcd.
        self.leadership = leadership
        try:
            await self.run_write(self.client.replace_term(expected_revision, leadership.term))
            # The reply is only this member's opinion of the comparison.
            if (head := await self._read_head_or_fail()).term != leadership.term:
                return None
            self._record_term(head)
            leadership.term_revision = head.term_revision
            leadership.is_confirmed = self.leadership is leadership
        finally:
            if not leadership.is_confirmed:
                leadership.end("the claim failed")
        return leadership if leadership.is_confirmed else None

    async def _read_head(self) -> LedgerHead:
        confirmed = self.leadership if self.leadership and self.leadership.is_confirmed else None
        request_time = time.monotonic()
        head = await read_confirmed_head(self.client, self._peer_clients)
        if confirmed and head.term != confirmed.term:
            confirmed.end("another replica took over")
        is_changed = (head.term, head.term_revision) != (self._term, self._term_revision)
        if is_changed and request_time > self._term_time:
            self._record_term(head)
        try:
            await self._copy_entries(head.length)
        except LedgerUnavailableError:
            await repair_length(head.length, self.client, self._peer_clients)
            raise
        return head

    def _record_term(self, head: LedgerHead) -> None:
        self._term, self._term_revision = head.term, head.term_revision
        self._term_time = time.monotonic()

    async def _copy_entries(self, length: int) -> None:
        self.reported_length = max(self.reported_length, length)
        while self._compared_length < length:
            async with self._copy_lock:
                await self.log.flush()
                start, shared_length = self.log.length, min(self.log.length, length)
                if self._compared_length < shared_length:
                    await self._compare_entry(shared_length - 1, length)
                    self._compared_length = shared_length
                elif start < length:
                    if not await self._adopt_prefix(length):
                        stop = min(length, start + BATCH_ENTRY_COUNT)
                        await self.log.append(start, await self._read_entries(start, stop, length))
                    self._compared_length = self.log.length

    async def _read_entries(self, start: int, stop: int, length: int) -> list[bytes]:
        """Return one or more entries of a range below length, which the member has reported."""

        async def read_last_entry() -> tuple[int, bytes]:
            for entry in await self.client.read_copies(length - 1, length):
                return length - 1, entry
            raise LedgerUnavailableError(f"no reachable replica holds ledger entry {start}")

        with suppress(CorruptEntryError):
            return await self.client.read_entries(start, stop)
        # The entry was trimmed, or is corrupt. Restarting the member would not help, because
        # etcd copies its database between members without verifying it.
        try:
            return await self._read_from_peer(start, stop)
        except LedgerUnavailableError:
            # The repair reads every later entry first, which one failed call does not justify.
            if self._unserved_index != start:
                self._unserved_index = start
                raise
        return await self._repair.read_below_head(start, stop, read_last_entry)

    async def _compare_entry(self, index: int, length: int) -> None:
        """Entries are hash-chained, so one equal entry proves that all before it are equal."""
        if await self._read_entries(index, index + 1, length) != await self.log.read(index, 1):
            raise LedgerDivergedError(f"entry {index} in {self.log.path} differs from etcd's")

    async def _publish_entries(self, start: int, etcd_length: int) -> None:
        """Give etcd entries that were committed before its members lost their data."""
        entries = await self.log.read(start, BATCH_ENTRY_COUNT)
        while len(entries) > 1 and sum(map(len, entries)) > MAX_ENTRY_BYTES:
            entries.pop()
        reach_failpoint("founding.before_publish")
        logger.info("entries_published", start=start, count=len(entries))
        if await self.client.append_entries(
            start, entries, None, BULK_TIMEOUT_SECONDS, start - etcd_length
        ):
            self.published_length = start + len(entries)
            reach_failpoint("founding.after_publish")


class EtcdLeadership:
    def __init__(self, ledger: EtcdLedger, term: Term) -> None:
        self.term = term
        self.term_revision = 0
        self.is_confirmed = False
        self._ledger = ledger
        self._ended = asyncio.Event()
        self._end_reason = ""

    async def append(self, index: int, entry: bytes) -> None:
        check_entry_size(entry)
        timeout_seconds = FIRST_APPEND_TIMEOUT_SECONDS
        while not self._ended.is_set():
            try:
                write = self._ledger.client.append_entries(
                    index, [entry], self.term_revision, timeout_seconds
                )
                if await self._ledger.run_write(write):
                    await self._ledger.store_entry(index, entry)
                    return
                self.end(f"another replica leads, or {index} is not the ledger's length")
            except LedgerUnavailableError:
                # A proposal that a Raft election dropped gets no reply. One that is merely slow
                # needs a longer timeout.
                timeout_seconds = min(2 * timeout_seconds, MAX_APPEND_TIMEOUT_SECONDS)
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            except (EntryLogError, CorruptEntryError, LedgerDivergedError) as error:
                self.end(str(error))
        raise LeadershipLostError(self._end_reason)

    async def wait_until_lost(self) -> None:
        await self._ended.wait()

    async def resign(self) -> None:
        self.end("this replica resigned")

    def end(self, reason: str) -> None:
        if self._ended.is_set():
            return
        self._end_reason = reason
        self._ended.set()
        self._ledger.leadership = None
        if self.is_confirmed:
            logger.info("term_ended", reason=reason)
