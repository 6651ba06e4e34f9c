"""Puts a set of replicas from the ledger into force.

The entry that changes the voters is the last one of their etcd cluster: no leader appends after it.
Once a majority of the new voters hold that entry and every accepted object, the set enters the
roster. Every replica then reopens its ledger, and the new voters found a cluster from their logs.
"""

import asyncio

import structlog

from ringvet.errors import RingvetError
from ringvet.protocol.replica_set import ReplicasRestored
from ringvet.protocol.voting import get_majority
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.log import RingLog
from ringvet.replica.recovery import ReplicaLedger
from ringvet.replica.store import CheckpointStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.credentials import Credentials

POLL_INTERVAL_SECONDS = 0.05

logger = structlog.get_logger()


class VotersChangedError(RingvetError):
    """The roster has other voters than the open ledger. Open the ledger again."""


class ReplicaSetFollower:
    def __init__(self, log: RingLog, store: CheckpointStore, credentials: Credentials) -> None:
        self._log, self._store, self._credentials = log, store, credentials
        self._name, self._roster = credentials.identity.name, credentials.roster

    def get_prepared_revision(self) -> int:
        """Return the pending revision if no accepted object is missing. Call only when ready."""
        if not self._log.is_cluster_ended():
            return 0
        # An open candidate may exist only on a replica that is lost.
        unaccepted = self._store.index.open_objects.difference(self._store.index.required)
        is_complete = self._store.missing.keys() <= unaccepted
        return self._log.state.replica_set.revision if is_complete else 0

    def _list_unprepared_names(self, ledger: ReplicaLedger) -> list[str]:
        pending = self._log.state.replica_set
        names = ledger.list_prepared_peers(pending.revision)
        if ledger.get_prepared_revision() == pending.revision:
            names.append(self._name)
        return [name for name in pending.voter_names if name not in names]

    def get_wait_reason(self, ledger: ReplicaLedger) -> str | None:
        if not self._log.is_cluster_ended():
            return None
        names = ", ".join(self._list_unprepared_names(ledger)) or "every replica"
        return f"{names} to hold the ledger and every object, before the replicas change"

    def _is_in_force(self, ledger: ReplicaLedger) -> bool:
        state = self._log.state
        if not self._log.is_cluster_ended() or state.length > state.replica_set_index + 1:
            return True  # Only the new cluster can have appended a later entry.
        voter_count = len(state.replica_set.voter_names)
        return voter_count - len(self._list_unprepared_names(ledger)) >= get_majority(voter_count)

    async def adopt_continuously(self, ledger: ReplicaLedger) -> None:
        log, roster = self._log, self._roster
        while True:
            await log.changes.wait_until(
                lambda: log.length and log.state.replica_set.revision > roster.replica_set.revision
            )
            if self._is_in_force(ledger):
                reach_failpoint("replica_set.before_adoption")
                roster.adopt_replica_set(log.state.replica_set)
                logger.info("replica_set_adopted", revision=roster.replica_set.revision)
                reach_failpoint("replica_set.after_adoption")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def raise_once_voters_change(self, ledger: ReplicaLedger) -> None:
        roster, old = self._roster, ledger.replica_set
        await roster.changes.wait_until(
            lambda: roster.replica_set.ends_cluster_of(old) or roster.is_removed(self._name)
        )
        # The roster's streams send the set meanwhile, before this replica's server stops.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise VotersChangedError(f"the replicas are {', '.join(roster.replica_set.voter_names)}")

    def is_ledger_behind(self) -> bool:
        """Return whether the ledger lacks the set in force, as an older backup does."""
        log = self._log
        return log.length > 0 and log.state.replica_set.revision < self._roster.replica_set.revision

    async def record_restored_set(self, term: LeaderContext) -> None:
        """Call once the log has caught up, and before any other append."""
        if self.is_ledger_behind():
            replica_set, certificate = self._roster.replica_set, self._credentials.certificate_pem
            await term.append(
                ReplicasRestored(replica_set=replica_set, leader_certificate=certificate)
            )
