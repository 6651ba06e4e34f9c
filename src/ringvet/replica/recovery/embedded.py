"""The guard of a single replica's ledger, for which the banks are the only other evidence."""

import asyncio

from ringvet.protocol.identity import Identity
from ringvet.replica.recovery.admission import (
    PeerStatus,
    describe_missing_entries,
    find_missing_proof,
)
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import (
    CHECK_INTERVAL_SECONDS,
    START_CHECK_INTERVAL_SECONDS,
    ReplicaLedger,
)
from ringvet.replica.recovery.witnesses import Witnesses
from ringvet.storage.entry_log import EntryLog
from ringvet.storage.etcd_wal import LogPosition
from ringvet.storage.sqlite_ledger import SqliteLedger


class EmbeddedLedger(ReplicaLedger):
    _backend: SqliteLedger

    def __init__(
        self, identity: Identity, layout: StateLayout, log: EntryLog, witnesses: Witnesses
    ) -> None:
        super().__init__(identity, layout, log, witnesses)
        self._backend = SqliteLedger(log, identity.name)

    def _end_term(self, reason: str) -> None:
        self._backend.end_term()

    async def _supervise_backend(self) -> None:
        is_proven = False
        while True:
            if epoch := self._find_requested_epoch():
                self._close("the recovery that an operator requested")
                await self._enter_epoch(epoch)
            reason = await self._find_conflict() or self._find_missing_entries()
            if not (reason or is_proven):
                reason = self._find_missing_proof()
                is_proven = reason is None
            if reason:
                self._close(reason)
            else:
                await self._open()
            await asyncio.sleep(START_CHECK_INTERVAL_SECONDS if reason else CHECK_INTERVAL_SECONDS)

    def _find_missing_entries(self) -> str | None:
        newest, length = self._witnesses.get_newest(self.epoch), self._log.length
        if newest and newest.entry_index >= length:
            return describe_missing_entries(length, newest.entry_index + 1, newest.bank, [])
        return None

    def _find_missing_proof(self) -> str | None:
        status = PeerStatus(
            name=self._identity.name,
            public_key=self._identity.public_key,
            epoch=self._epoch,
            ledger_length=self._log.length,
            position=LogPosition(raft_index=self._log.length),
        )
        return find_missing_proof([status], [status.name], self._witnesses.summarize(self.epoch))
