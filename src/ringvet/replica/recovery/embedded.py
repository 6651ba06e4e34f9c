"""The guard of a single replica's ledger. Only a bank can expose an old copy of its disk."""

import asyncio

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.sqlite_ledger import SqliteLedger
from ringvet.protocol.identity import Identity
from ringvet.replica.recovery.admission import (
    EMPTY_LEDGER_REASON,
    describe_lost_data,
    describe_missing_entries,
    find_pending_reports,
)
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import (
    CHECK_INTERVAL_SECONDS,
    START_CHECK_INTERVAL_SECONDS,
    ReplicaLedger,
)
from ringvet.replica.recovery.witnesses import Witnesses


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
        is_admitted = False
        while True:
            await self._log.probe_write()
            reason = None
            if request := self._layout.load_recovery_request():
                if not (self._log.length or request.is_empty_ledger_allowed):
                    reason = EMPTY_LEDGER_REASON
                elif epoch := self._find_requested_epoch():
                    self._close("the recovery that an operator requested")
                    await self._enter_epoch(epoch)
                    is_admitted = True
            reason = reason or await self._find_conflict() or self._find_missing_entries()
            if not (reason or is_admitted):
                reason = self._find_start_obstacle()
                is_admitted = reason is None
            if reason:
                self._close(reason)
            else:
                self._open()
            await asyncio.sleep(START_CHECK_INTERVAL_SECONDS if reason else CHECK_INTERVAL_SECONDS)

    def _find_missing_entries(self) -> str | None:
        newest, length = self._witnesses.get_newest(self.epoch), self._log.length
        if newest and newest.entry_index >= length:
            return describe_missing_entries(length, newest.entry_index + 1, newest.bank, [])
        return None

    def _find_start_obstacle(self) -> str | None:
        log = self._log
        if self._is_ledger_restored():
            return describe_lost_data(f"{log.path} was restored or found corrupt", log.length)
        return find_pending_reports(self._witnesses.summarize(self.epoch), not log.length)
