"""Fixtures and helpers that test_slow_link_heartbeats.py shares with other tests."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

from ringvet.bank.view import RingView
from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.log import RingLog
from ringvet.replica.sessions import BankConnection, SessionRegistry
from ringvet.simulation.in_process_links import MemoryLeadership
from ringvet.transport import ring_pb2 as messages
from tests.support.ring_driver import REPLICAS, RingDriver, get_member

TIMEOUTS = Timeouts(heartbeat_interval_seconds=0.005, heartbeat_timeout_seconds=0.1)
DELAY_HEARTBEAT_COUNT = 60
"""Three times the number of missed heartbeats after which a bank is dead."""


class MemoryFollowCall:
    def __init__(self, state_directory):
        self.ring = RingDriver(bank_count=4)
        self.log = RingLog(self.ring.entries[0].record.charter, get_member(REPLICAS[0]))
        self.registry = SessionRegistry(self.log, TIMEOUTS)
        self.session = BankConnection(self.ring.banks[0], row_count=1)
        self.delayed_kind, self.is_frozen, self.request_count = None, False, 0
        self.delay_started, self.delay_ended = asyncio.Event(), asyncio.Event()
        self.wait_for_connection, self.cancel = AsyncMock(), Mock()
        self.code, self.done = asyncio.Event().wait, Mock(return_value=False)
        stub = Mock(Follow=lambda: self, ReadLedger=self.read_ledger)
        client = Mock(replica_names=REPLICAS[:1], get_stub=lambda _: stub)
        client.credentials.roster.changes = ChangeNotifier()
        self.view = RingView(client, state_directory)

    async def __aiter__(self):
        while True:
            event = await self.session.events.get()
            await self.delay_message(event.WhichOneof("kind"))
            yield event

    async def write(self, _request):
        if not self.is_frozen:
            self.request_count += 1
            self.registry.record_heartbeat(self.session)

    async def read_ledger(self, request, **options):
        if self.delayed_kind == "ledger_reply":
            assert options["timeout"] >= TIMEOUTS.first_step_timeout_seconds
        await self.delay_message("ledger_reply")
        return messages.LedgerEntries(entries=[self.ring.entries[request.start].to_bytes()])

    async def delay_message(self, kind):
        if kind == self.delayed_kind:
            self.delay_started.set()
            await self.delay_ended.wait()

    async def append_entries(self):
        for index in range(self.log.length, len(self.ring.entries)):
            await self.log.append(MemoryLeadership(), self.ring.entries[index].record)
            self.ring.entries[index] = self.log.last_entry

    async def append_turn(self):
        self.ring.accept_attempts(1)
        await self.append_entries()

    async def wait_until_current(self):
        view = self.view
        await view.changes.wait_until(lambda: view.state and view.state.length == self.log.length)

    async def sample_liveness(self):
        """Return whether the bank is alive after each of DELAY_HEARTBEAT_COUNT intervals."""
        samples = []
        for _ in range(DELAY_HEARTBEAT_COUNT):
            await asyncio.sleep(TIMEOUTS.heartbeat_interval_seconds)
            samples.append(self.registry.is_alive(self.session.bank))
        return samples

    async def is_sending_heartbeats(self):
        await self.sample_liveness()
        previous_count = self.request_count
        await self.sample_liveness()
        return self.request_count > previous_count


@asynccontextmanager
async def run_in_background(coroutine):
    async with asyncio.timeout(120), asyncio.TaskGroup() as group:
        task = group.create_task(coroutine)
        yield
        task.cancel()
