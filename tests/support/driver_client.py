"""A RingClient without replicas."""

from types import SimpleNamespace

from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.transport.client import RingClient
from tests.support.ring_driver import get_member


class DriverClient(RingClient):
    """Answers from the ledger of a RingDriver."""

    def __init__(self, ring):
        self._ring = ring
        roster = SimpleNamespace(list_current_identities=list, replica_set=ReplicaSet())
        self.credentials = SimpleNamespace(identity=get_member("operator").identity, roster=roster)

    async def get_state(self, timeout_seconds):
        return self._ring.state

    async def get_statuses(self):
        status = ReplicaStatus(
            name="replica-0",
            is_leader=True,
            is_ready=True,
            ledger_length=self._ring.state.length,
            connected_banks=self._ring.banks,
            missing_object_count=0,
            activity=Activity(awaiting="a turn"),
        )
        return {status.name: status}

    async def read_entries(self, start, limit=4):
        return self._ring.entries[start : start + limit]
