"""The ledger that a replica uses: closed until the replica has proved that it lacks no entry."""

import asyncio
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable

import structlog

from ringvet.concurrency import ChangeNotifier, run_until_first_completes
from ringvet.ledger.entry_log import (
    ARCHIVE_RETRY_SECONDS,
    EntryLog,
    EntryLogError,
    get_incomplete_marker_path,
)
from ringvet.ledger.ledger import Leadership, Ledger, LedgerUnavailableError
from ringvet.ledger.segments import SegmentLostError
from ringvet.protocol.identity import Identity
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.replica.recovery.admission import PeerStatus, describe_conflict
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.lineage import read_last_epoch
from ringvet.replica.recovery.speed import SpeedComparison
from ringvet.replica.recovery.witnesses import Witnesses
from ringvet.storage.files import sync_directory

CHECK_INTERVAL_SECONDS = 0.2
DELETION_CHECK_INTERVAL_SECONDS = 1.0
SCRUB_PASS_INTERVAL_SECONDS = 10.0
START_CHECK_INTERVAL_SECONDS = 0.05
MAX_EPOCH_INCREMENT = 1 << 20

logger = structlog.get_logger()


def choose_next_epoch(known_epoch: int) -> int:
    """Return a number above known_epoch that no other recovery has used.

    A backup knows nothing of later recoveries, so counting would repeat their numbers. The Unix
    time in milliseconds also exceeds those numbers, which lets banks and replicas follow.
    """
    unix_milliseconds = time.time_ns() // 1_000_000
    if unix_milliseconds > known_epoch:
        return unix_milliseconds
    return known_epoch + 1 + secrets.randbelow(MAX_EPOCH_INCREMENT)


def is_epoch_between_entry_and_now(epoch: int, entry: LedgerEntry) -> bool:
    """Return whether the clocks agree that the recovery that began epoch followed entry."""
    return entry.unix_seconds * 1000 <= epoch <= time.time_ns() // 1_000_000


class ReplicaLedger(ABC):
    """Implements ledger.ledger.Ledger. read and watch return committed entries at any time."""

    _backend: Ledger

    def __init__(
        self, identity: Identity, layout: StateLayout, log: EntryLog, witnesses: Witnesses
    ) -> None:
        self._identity, self._layout, self._log, self._witnesses = identity, layout, log, witnesses
        self.get_snapshot_length: Callable[[], int] = lambda: 0
        self.get_prepared_revision: Callable[[], int] = lambda: 0
        self.replica_set = ReplicaSet()
        """The one with which this ledger was opened. Other voters need a new ReplicaLedger."""
        self.initial_length = log.length
        """The number of entries that this replica's disk held when it started."""
        self.epoch = layout.load_epoch()
        """0, or the number of the last recovery that an operator forced. New entries carry it."""
        self.speed = SpeedComparison()
        self._requested_epoch = 0
        self._wait_reason: str | None = "this replica to start"
        self._scrub_error: str | None = None
        """Why the last verification of the log failed. It does not close the ledger."""
        self._changes = ChangeNotifier()

    @property
    def log(self) -> EntryLog:
        return self._log

    def list_peer_statuses(self) -> list[PeerStatus]:
        """Return those of the reachable replicas in this epoch."""
        return []

    def list_prepared_peers(self, revision: int) -> list[str]:
        """Return the other replicas that have reported revision as their prepared_revision."""
        return []

    def get_wait_reason(self) -> str | None:
        """Return what is awaited and from whom, or None if this replica is up to date."""
        error = self._log.write_error or self._scrub_error
        return self._wait_reason or (error and f"an operator: {error}")

    def has_unwritable_peer(self) -> bool:
        """Return whether a reachable replica reports that it cannot write objects."""
        return False

    def record_witness(self, bank: str, entry: LedgerEntry | None, signer_pem: str = "") -> None:
        """Record the newest entry that an authenticated bank has seen."""
        self._witnesses.record(bank, entry, self._get_replica_keys(), signer_pem)

    async def get_length(self) -> int:
        if self._wait_reason:
            raise LedgerUnavailableError(f"awaiting {self._wait_reason}")
        return await self._backend.get_length()

    async def read(self, start: int, limit: int) -> list[bytes]:
        return await self._log.read(start, limit, is_for_client=True)

    async def fetch_entry(self, index: int) -> LedgerEntry | range:
        """Return an entry that watch has yielded. For an old one, wait until an archive answers.

        If its segment is lost from every archive, return the indexes of that segment instead.
        """
        while True:
            try:
                return LedgerEntry.from_bytes(b"".join(await self._log.read(index, 1)))
            except SegmentLostError as error:
                logger.error("ledger_segment_lost", error=str(error))
                return self._log.prefix.find_segment_indexes(index)
            except LedgerUnavailableError as error:
                logger.warning("ledger_segment_unavailable", error=str(error))
                await asyncio.sleep(ARCHIVE_RETRY_SECONDS)

    def watch(self, start: int) -> AsyncIterator[bytes]:
        return self._backend.watch(start)

    async def acquire_leadership(self) -> Leadership:
        while True:
            await self._changes.wait_until(lambda: self._wait_reason is None)
            leadership = await self._backend.acquire_leadership()
            if self._wait_reason is None:
                return leadership
            await leadership.resign()

    async def get_leader(self) -> str | None:
        return None if self._wait_reason else await self._backend.get_leader()

    async def supervise(self) -> None:
        """Open and close the ledger as the evidence changes. Runs until cancelled."""
        self.epoch = max(self.epoch, await read_last_epoch(self._log))
        await run_until_first_completes(
            self._supervise_backend(),
            self._detect_corruption(),
            self._detect_deletion(),
            self._scrub_continuously(),
            self._witnesses.read_archived_hashes(self._log),
        )

    async def _detect_deletion(self) -> None:
        while True:
            await asyncio.sleep(DELETION_CHECK_INTERVAL_SECONDS)
            await self._log.rewrite_deleted_files()

    async def _scrub_continuously(self) -> None:
        while True:
            try:
                await self._log.verify_old_entries()
                self._scrub_error = None
            except EntryLogError as error:  # _detect_corruption acts if the file is corrupt.
                self._scrub_error = str(error)
                logger.error("ledger_scrub_failed", error=str(error))
            await asyncio.sleep(SCRUB_PASS_INTERVAL_SECONDS)

    async def _detect_corruption(self) -> None:
        await self._log.corruption_found.wait()
        raise EntryLogError(f"{self._log.path} is corrupt")

    @abstractmethod
    async def _supervise_backend(self) -> None: ...

    @abstractmethod
    def _end_term(self, reason: str) -> None: ...

    def _get_replica_keys(self) -> dict[str, str]:
        return {self._identity.name: self._identity.public_key}

    def _get_witnessed_length(self) -> int:
        newest = self._witnesses.get_newest(self.epoch)
        return newest.entry_index + 1 if newest else 0

    async def _find_conflict(self) -> str | None:
        conflict = await self._witnesses.find_conflict(self._log, self.epoch)
        return describe_conflict(conflict) if conflict else None

    def _find_requested_epoch(self) -> int | None:
        """Return the epoch that follows every known one, if an operator has asked for it."""
        if not self._layout.recovery_request_path.exists():
            return None
        newest = self._witnesses.get_newest(self.epoch)
        if self._requested_epoch <= (known_epoch := newest.epoch if newest else self.epoch):
            self._requested_epoch = choose_next_epoch(known_epoch)
        return self._requested_epoch

    def _is_ledger_restored(self) -> bool:
        return get_incomplete_marker_path(self._log.path).exists()

    async def _enter_epoch(self, epoch: int, keeps_request: bool = False) -> None:
        logger.warning("epoch_changed", epoch=epoch, ledger_length=self._log.length)
        await asyncio.to_thread(self._layout.save_epoch, epoch)
        self.epoch, self._requested_epoch = epoch, 0
        if not keeps_request:
            await self._remove_request()

    async def _remove_request(self) -> None:
        self._layout.recovery_request_path.unlink(missing_ok=True)
        # A request that came back after a power loss would force a second recovery.
        await asyncio.to_thread(sync_directory, self._layout.directory)

    def _open(self) -> None:
        if self._wait_reason:
            get_incomplete_marker_path(self._log.path).unlink(missing_ok=True)
            logger.info("ledger_opened", length=self._log.length, epoch=self.epoch)
            self._wait_reason = None
            self._changes.notify()

    def _close(self, reason: str) -> None:
        self._end_term(f"awaiting {reason}")
        if reason != self._wait_reason:
            logger.info("ledger_closed", awaiting=reason)
            self._wait_reason = reason
