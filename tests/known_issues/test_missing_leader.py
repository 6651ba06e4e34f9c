"""Rings that stall because no suitable replica takes the lead."""

from types import SimpleNamespace
from unittest.mock import Mock

from ringvet.protocol.timeouts import Timeouts
from ringvet.replica import node
from ringvet.replica.sessions import BankSession, SessionRegistry
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop
from tests.ring_driver import REPLICAS, RingDriver, get_member
from tests.unit.test_replica_health import MemoryLeadership, RingLog

pytestmark = BROKEN_PROMISE


@run_in_event_loop
async def test_leader_that_reaches_two_of_four_banks_is_impaired():
    ring = RingDriver(bank_count=4)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    registry = SessionRegistry(log, Timeouts())
    for entry in ring.entries:
        await log.append(MemoryLeadership(), entry.record)
    for bank in ring.banks[:2]:
        registry.open_session(BankSession(bank, row_count=1))

    assert not registry.has_quorum(), "promise: a leader that cannot hold a vote is replaced"


def test_replica_with_a_renewed_certificate_may_lead_an_empty_ledger():
    roster = Mock(**{"is_superseded.return_value": False})
    replica = SimpleNamespace(
        name="replica",
        credentials=SimpleNamespace(identity=Mock(name="renewed"), roster=roster),
        renewals=Mock(**{"is_renewal.return_value": True}),
        log=SimpleNamespace(length=0),
        _founders={"replica": Mock(name="founding")},
    )
    assert node.Replica._has_current_key(replica), "promise: --allow-empty starts the run again"
