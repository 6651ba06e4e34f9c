"""Admits one of several processes that claim to be one bank.

Otherwise each would train from end layers that lack the other's turns.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic

import structlog

from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.end_layer_versions import VersionKey, count_missing_turns, list_ranked_keys
from ringvet.replica.log import RingLog
from ringvet.replica.sessions import BankConnection, SessionRegistry
from ringvet.transport import ring_pb2 as messages

logger = structlog.get_logger()

PROBE_EVENT = messages.FollowEvent(probe=messages.Empty())
REPORT_SECONDS = 3600.0
"""How long the status names a bank after one of its processes was refused."""


@dataclass(eq=False)
class BankProcess:
    id: str
    address: str
    session: BankConnection
    stored_keys: frozenset[VersionKey] | None = None
    """The end-layer versions in its answer to the last probe, or None before the answer."""
    refusal: str | None = None


class DuplicateProcessResolver:
    """Only the leader chooses. The refused process exits, so the other replicas need not agree."""

    def __init__(self, log: RingLog, sessions: SessionRegistry, timeout_seconds: float) -> None:
        self.refusal_count = 0
        self._log, self._sessions, self._timeout_seconds = log, sessions, timeout_seconds
        self._processes = defaultdict[str, dict[str, BankProcess]](dict)
        self._admitted_ids: dict[str, str] = {}
        self._refused_at: dict[str, float] = {}
        self._changes = ChangeNotifier()
        self._is_leading = False

    def add_process(self, process: BankProcess) -> None:
        processes = self._processes[process.session.bank]
        if previous := processes.get(process.id):
            previous.session.closed.set()
        processes[process.id] = process
        self._update_admission(process.session.bank)

    def remove_process(self, process: BankProcess) -> None:
        bank = process.session.bank
        self._sessions.close_session(process.session)
        if self._processes[bank].get(process.id) is process:
            del self._processes[bank][process.id]
            self._update_admission(bank)

    def record_answer(self, process: BankProcess, stored_keys: frozenset[VersionKey]) -> None:
        process.stored_keys = stored_keys
        self._changes.notify()

    def list_duplicate_banks(self) -> list[str]:
        now = monotonic()
        return sorted(bank for bank, at in self._refused_at.items() if now - at < REPORT_SECONDS)

    def _update_admission(self, bank: str) -> None:
        processes = list(self._processes[bank].values())
        if len(processes) == 1:
            self._admit(processes[0])
        elif not self._is_leading:
            self._close_sessions(processes)
        self._changes.notify()

    def _close_sessions(self, processes: list[BankProcess]) -> None:
        """Keep a new leader from giving a turn to one of processes before it has chosen."""
        for process in processes:
            self._sessions.close_session(process.session)

    def _admit(self, process: BankProcess) -> None:
        self._admitted_ids[process.session.bank] = process.id
        self._sessions.open_session(process.session)

    def _list_contested_banks(self) -> set[str]:
        return {bank for bank, processes in self._processes.items() if len(processes) > 1}

    async def run(self) -> None:
        """Choose until cancelled. Call only while this replica leads."""
        self._is_leading, open_contests = True, set[str]()

        async def resolve_contest(bank: str) -> None:
            while len(self._processes[bank]) > 1:
                await self._choose_process(bank)
            open_contests.remove(bank)

        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    for bank in self._list_contested_banks() - open_contests:
                        open_contests.add(bank)
                        tasks.create_task(resolve_contest(bank))
                    await self._changes.wait()
        finally:
            self._is_leading = False
            for bank in self._list_contested_banks():
                self._update_admission(bank)

    async def _probe_processes(self, bank: str) -> list[BankProcess]:
        """Return the processes that were probed and are still connected."""
        probed = list(self._processes[bank].values())

        def list_connected() -> list[BankProcess]:
            return [item for item in self._processes[bank].values() if item in probed]

        for process in probed:
            process.stored_keys = None
            process.session.send(PROBE_EVENT)
        with suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_seconds):
                await self._changes.wait_until(
                    lambda: all(process.stored_keys is not None for process in list_connected())
                )
        return list_connected()

    async def _choose_process(self, bank: str) -> None:
        processes = await self._probe_processes(bank)
        missing_counts = {
            process: count_missing_turns(self._log.state, bank, process.stored_keys)
            for process in processes
            if process.stored_keys is not None
        }
        ranked_keys = list_ranked_keys(self._log.state, bank)

        def compute_rank(process: BankProcess) -> tuple[int, int, bool]:
            stored_keys = process.stored_keys or frozenset()
            indices = (index for index, key in enumerate(ranked_keys) if key in stored_keys)
            is_new = process.id != self._admitted_ids.get(bank)
            return next(indices, len(ranked_keys)), missing_counts[process], is_new

        winner = min(missing_counts, key=compute_rank, default=None)
        # A silent process may be paused, not dead, and hold the end layers that winner lacks.
        is_any_silent = len(missing_counts) < len(self._processes[bank])
        if winner is None or (missing_counts[winner] and is_any_silent):
            return
        for process in processes:
            if process is not winner:
                if process in missing_counts:
                    self._refuse(process, winner)
                process.session.closed.set()
                del self._processes[bank][process.id]
        self._admit(winner)

    def _refuse(self, process: BankProcess, winner: BankProcess) -> None:
        bank = process.session.bank
        process.refusal = f"another process runs as {bank!r}, from {winner.address}"
        self.refusal_count += 1
        self._refused_at[bank] = monotonic()
        logger.warning(
            "bank_process_refused", bank=bank, address=process.address, admitted=winner.address
        )
