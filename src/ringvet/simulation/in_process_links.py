"""What stands between the leader and the banks of an in-process ring, in place of sockets."""

import asyncio
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from math import inf
from typing import Self

from ringvet.concurrency import ChangeNotifier, ComputeThread, Parameters, Result
from ringvet.protocol.end_layer_versions import VersionPage
from ringvet.protocol.identity import Identity
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.leader.coordinator import Coordinator
from ringvet.replica.leader.training import TrainingStream
from ringvet.replica.log import RingLog
from ringvet.replica.row_claims import RowClaim
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.vetting.participant import Participant

REPLICA_NAME = "replica"


@dataclass(frozen=True)
class MemorySigner:
    identity: Identity
    sign: Callable[[bytes], bytes]


class InlineThread(ComputeThread):
    """Blocks the event loop, since no heartbeat is due and switching threads costs time."""

    async def run(
        self,
        function: Callable[Parameters, Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        return function(*args, **kwargs)


class MemoryLeadership:
    """A term that never ends."""

    def __init__(self) -> None:
        self.entries: list[bytes] = []

    async def append(self, index: int, entry: bytes) -> None:
        self.entries.append(entry)

    async def wait_until_lost(self) -> None:
        await asyncio.Future()

    async def resign(self) -> None:
        return


@dataclass
class MemorySessions:
    """Every bank is connected, and reads the leader's own state."""

    participants: Mapping[str, Participant]
    has_bank_checks: bool

    def is_alive(self, bank: str) -> bool:
        return True

    def list_dead_banks(self) -> list[str]:
        return []

    def can_vote(self, bank: str) -> bool:
        return self.participants[bank].dataset.row_count > 0 or not self.has_bank_checks

    def list_non_voting_banks(self) -> list[str]:
        return [bank for bank in self.participants if not self.can_vote(bank)]

    def get_absence_seconds(self, bank: str) -> float:
        return inf

    def get_row_claim(self, bank: str) -> RowClaim:
        participant = self.participants[bank]
        return RowClaim(participant.dataset.row_count, participant.batch_row_counts)

    def has_link_outage(self) -> bool:
        return False

    def record_turn_timeout(self, bank: str) -> None:
        return

    def subscribe_standby(self) -> None:
        return

    async def inform_banks(self) -> None:
        await asyncio.Future()


@dataclass
class MemoryView:
    log: RingLog
    changes: ChangeNotifier = field(default_factory=ChangeNotifier)
    leader: str | None = REPLICA_NAME
    has_lost_leader: bool = False
    snapshot_count: int = 0
    epoch: int = 0

    @property
    def state(self) -> RingState:
        return self.log.state

    @property
    def context(self) -> bytes:
        """Read it only while an attempt is open."""
        assert self.state.attempt is not None
        return self.state.attempt.opening.context

    async def store_witness(self) -> None:
        return


@dataclass(frozen=True)
class MemoryCall:
    """A bank's end of the leader's training stream."""

    stream: TrainingStream

    async def write(self, message: messages.TrainRequest) -> None:
        if message.WhichOneof("kind") != "attempt_id":
            await self.stream.inbound.put(message)

    async def read(self) -> messages.Frame:
        return messages.Frame(data=await self.stream.outbound.get())

    async def code(self) -> None:
        await self.stream.closed.wait()

    def cancel(self) -> bool:
        return True


class MemoryClient:
    """Reaches the one replica, whose checkpoint cache every bank shares."""

    coordinator: Coordinator
    replica_names = (REPLICA_NAME,)

    def get_stub(self, replica: str, bulk: bool = False) -> Self:
        return self

    def Train(self) -> MemoryCall:  # noqa: N802
        assert self.coordinator.attempts.stream is not None
        return MemoryCall(self.coordinator.attempts.stream)

    async def fetch_object(
        self,
        digest: str,
        first_replica: str | None = None,
        *,
        may_read: asyncio.Event | None = None,
    ) -> Buffer:
        raise ClusterUnavailableError(f"no other process holds {digest[:16]}")

    async def list_end_layer_versions(self, checkpoint_id: int) -> VersionPage:
        raise ClusterUnavailableError(f"no other process holds checkpoint {checkpoint_id}")

    async def submit_attestation(
        self, attestation: Verdict | Receipt, timeout_seconds: float
    ) -> None:
        assert isinstance(attestation, Verdict)
        try:
            await self.coordinator.add_verdict(attestation)
        except InvalidRecordError as error:
            raise RequestRefusedError(str(error)) from error
