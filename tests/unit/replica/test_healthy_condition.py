"""`status --wait healthy` and `ringvet_is_ready` distrust a replica that has just resumed."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.consortium.status import wait_for_status
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.replica import metrics
from ringvet.replica.log import RingLog
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import REPLICAS, RingDriver, get_member


def create_status(name, ledger_length, **fields):
    return ReplicaStatus(
        name=name,
        is_leader=name == "leader",
        is_ready=True,
        ledger_length=ledger_length,
        connected_banks=(),
        missing_object_count=0,
        activity=Activity(awaiting="an entry"),
        **fields,
    )


async def is_healthy(monkeypatch, ring, get_follower_status):
    async def get_statuses():
        leader = create_status("leader", ring.state.length)
        return {"leader": leader, "follower": get_follower_status()}

    async def get_state(_timeout_seconds):
        return ring.state

    monkeypatch.setattr("ringvet.consortium.status.find_expiring_certificates", lambda *_: {})
    client = SimpleNamespace(get_state=get_state, get_statuses=get_statuses, credentials=None)
    return (await wait_for_status(client, "healthy", 0)).has_reached("healthy")


@pytest.mark.parametrize(
    ("length_difference", "fields", "expected"),
    [(0, {}, True), (1, {}, True), (-1, {}, False), (1, {"epoch": 7}, False)],
)
@run_in_event_loop
async def test_follower_needs_every_entry_of_the_same_epoch(
    monkeypatch, length_difference, fields, expected
):
    ring = RingDriver(5)
    ring.accept_attempts()
    follower = create_status("follower", ring.state.length + length_difference, **fields)

    assert await is_healthy(monkeypatch, ring, lambda: follower) == expected


@run_in_event_loop
async def test_follower_of_a_busy_ring_has_time_to_apply_the_newest_entries(monkeypatch):
    ring, follower = RingDriver(5), SimpleNamespace(length=0)
    ring.accept_attempts()
    asyncio.get_running_loop().call_later(0.001, setattr, follower, "length", ring.state.length)

    assert await is_healthy(monkeypatch, ring, lambda: create_status("follower", follower.length))


@pytest.mark.parametrize(
    ("ring_length", "expected"), [(0, 1), (200, 0), (LedgerUnavailableError("no quorum"), 0)]
)
@run_in_event_loop
async def test_ready_metric_needs_every_entry_that_a_quorum_confirms(ring_length, expected):
    log = RingLog(RingDriver(5).entries[0].record.charter, get_member(REPLICAS[0]))
    replica = Mock(log=log, get_status=lambda _: create_status("follower", log.length))
    ledger = SimpleNamespace(get_length=AsyncMock(side_effect=[ring_length]))

    families = await metrics.RingMetrics(replica, ledger)._read_metrics()

    (family,) = (item for item in families if item.name == "ringvet_is_ready")
    assert family.samples[0].value == expected
