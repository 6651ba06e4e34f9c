"""Compares this replica with its peers, to find one that runs but cannot do a leader's work."""

import asyncio
from collections.abc import Callable

from ringvet.concurrency import run_until_first_completes
from ringvet.ledger.entry_log import EntryLog
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.admission import Severity, format_names
from ringvet.replica.recovery.peers import POLL_INTERVAL_SECONDS, Peers

IMPAIRMENT_TIMEOUT_FACTOR = 3
"""For how many heartbeat timeouts one replica must be more impaired than another throughout."""


class HealthMonitor:
    """Affects only who leads and what status shows. Admission and appends never consult it."""

    def __init__(
        self,
        name: str,
        replica_count: int,
        log: EntryLog,
        peers: Peers,
        has_bank_quorum: Callable[[], bool],
        can_write_objects: Callable[[], bool],
        timeout_seconds: float,
    ) -> None:
        self.is_disk_blocked = False
        self.can_write_objects, self._quorum = can_write_objects, get_majority(replica_count)
        self._name, self._replica_count, self._log, self._peers = name, replica_count, log, peers
        self._has_bank_quorum, self._timeout_seconds = has_bank_quorum, timeout_seconds
        # Counting checks, not seconds, keeps a pause of this process from counting as evidence.
        self._required_count = IMPAIRMENT_TIMEOUT_FACTOR * timeout_seconds / POLL_INTERVAL_SECONDS
        self._check_counts: dict[tuple[str, str], int] = {}
        """By (healthy replica, impaired replica), the consecutive checks that found them so."""
        self._disconnected_check_count = 0

    def find_impairment(self) -> str | None:
        """Return what this replica would await as the leader, other than its own objects/."""
        return self._find_worst_impairment()[1]

    def get_severity(self) -> Severity:
        return self._find_worst_impairment()[0]

    def _find_worst_impairment(self) -> tuple[Severity, str | None]:
        if self.is_disk_blocked:
            path = self._log.path
            return Severity.NO_APPENDS, f"its disk: an operation on {path} does not complete"
        disconnection = self.find_disconnection()
        if disconnection and not self.has_caller_quorum():
            return Severity.NO_TURNS, disconnection
        if not self._has_bank_quorum():
            return Severity.NO_TURNS, disconnection or "connections from the banks"
        if reason := self.find_storage_outage() or self._find_missing_writable_callers():
            return Severity.NO_TURNS, reason
        if disconnection or not self.can_write_objects():
            return Severity.NO_EXPERTS, disconnection  # Replica.get_status shows a write error.
        return Severity.NONE, None

    def has_caller_quorum(self) -> bool:
        """The receipts for turns and experts need calls only from the followers to the leader."""
        return 1 + self._peers.count_callers(self._timeout_seconds) >= self._quorum

    def find_storage_outage(self) -> str | None:
        """Return what is awaited if write errors leave no majority that can sign a receipt."""
        results = self._get_write_results()
        names = sorted(name for name, can_write in results.items() if not can_write)
        if names and sum(results.values()) < self._quorum:
            return f"an operator: {format_names(names)} cannot write to objects/"
        return None

    def _find_missing_writable_callers(self) -> str | None:
        """A receipt for a turn needs a replica that can both write and call the leader."""
        names = [name for name, can_write in self._get_write_results().items() if not can_write]
        caller_count = self._peers.count_callers(self._timeout_seconds, excluded_names=names)
        if self.can_write_objects() + caller_count < self._quorum:
            return "connections from a majority of replicas that can write to objects/"
        return None

    def _get_write_results(self) -> dict[str, bool]:
        results = {item.name: item.can_write_objects for item in self._peers.list_latest_statuses()}
        return results | {self._name: self.can_write_objects()}

    def find_disconnection(self) -> str | None:
        """Return what is awaited unless this replica exchanges statuses with a majority."""
        names = self._peers.list_disconnected_names(self._timeout_seconds)
        if self._replica_count - len(names) < self._quorum:
            return f"connections both to and from {format_names(names)}"
        return None

    def is_disconnection_confirmed(self) -> bool:
        """Unlike has_healthier_peer, this needs no status from any peer."""
        return self._disconnected_check_count >= self._required_count

    def is_healthier_than(self, peer_name: str) -> bool:
        return (self._name, peer_name) in self._list_confirmed_pairs()

    def has_healthier_peer(self) -> bool:
        return any(impaired == self._name for _, impaired in self._list_confirmed_pairs())

    def _list_confirmed_pairs(self) -> list[tuple[str, str]]:
        return [pair for pair, count in self._check_counts.items() if count >= self._required_count]

    def compare_replicas(self) -> None:
        statuses = self._peers.list_latest_statuses()
        severities = {item.name: item.severity for item in statuses}
        severities[self._name] = self.get_severity()
        self._check_counts = {
            (healthy, impaired): self._check_counts.get((healthy, impaired), 0) + 1
            for healthy in severities
            for impaired in severities
            if severities[impaired] > severities[healthy]
        }
        is_connected = self.find_disconnection() is None
        self._disconnected_check_count = 0 if is_connected else self._disconnected_check_count + 1

    async def check_continuously(self) -> None:
        await run_until_first_completes(self._compare_continuously(), self._probe_disk())

    async def _compare_continuously(self) -> None:
        while True:
            self.compare_replicas()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _probe_disk(self) -> None:
        async def report_timeout() -> None:
            await asyncio.sleep(self._timeout_seconds)
            self.is_disk_blocked = True
            await asyncio.Event().wait()

        while True:
            await run_until_first_completes(self._log.flush(), report_timeout())
            self.is_disk_blocked = False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
