"""The dashboard calls its copy of the ledger live only while the ring's head confirms it."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from ringvet.dashboard.server import MAX_STATUS_AGE_SECONDS, RingFollower
from ringvet.protocol import commands, records
from ringvet.replica.service import RingService
from ringvet.transport import ring_pb2 as messages
from tests.support.driver_client import DriverClient
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import RingDriver, get_member


async def create_follower():
    """Return a follower of 4 entries, the last of which is a command."""
    ring, follower = RingDriver(4), RingFollower()
    ring.append(ring.build_command(commands.SetLapCount(lap_count=7)))
    await follower.poll(DriverClient(ring))
    assert follower.get_status().phase == "running"
    return follower


@pytest.mark.parametrize("turn_count", [0, 3])
@run_in_event_loop
async def test_higher_epoch_replaces_the_ledger_of_any_length(turn_count):
    follower, ring = await create_follower(), RingDriver(4)
    build_entry = ring.build_entry
    ring.build_entry = lambda record: build_entry(record, epoch=1_800_000_000)
    ring.append(records.LedgerRecovered())
    ring.accept_attempts(turn_count)

    await follower.poll(DriverClient(ring))

    assert follower.get_status().phase == "running"
    assert follower.summary.state.head_hash == ring.state.head_hash


@pytest.mark.parametrize("command_count", [0, 1, 2])
@run_in_event_loop
async def test_ledger_that_lost_an_entry_within_its_epoch_is_not_live(command_count):
    follower, ring = await create_follower(), RingDriver(4)
    head_hash = follower.summary.state.head_hash
    for index in range(command_count):
        ring.append(ring.build_command(commands.SetLapCount(lap_count=10 + index)))

    await follower.poll(DriverClient(ring))

    assert follower.get_status().phase == "unavailable"
    assert follower.summary.state.head_hash == head_hash


@run_in_event_loop
async def test_status_expires_if_no_poll_finishes():
    follower = await create_follower()
    follower.confirmed_unix_seconds -= MAX_STATUS_AGE_SECONDS + 1
    assert follower.get_status().phase == "unavailable"


@run_in_event_loop
async def test_read_beyond_the_fold_returns_no_entry_of_another_index():
    entries = [b"0", b"1", b"2"]
    service = SimpleNamespace(
        _serve=lambda *_: nullcontext(get_member("operator").identity),
        _catch_up=AsyncMock(),
        _replica=AsyncMock(),
        _log=SimpleNamespace(length=2),
        _ledger=SimpleNamespace(read=AsyncMock(side_effect=lambda start, _: entries[start:])),
    )
    for start, expected in ((1, [b"1", b"2"]), (9, [])):
        request = messages.LedgerRange(start=start, limit=8)
        assert (await RingService.ReadLedger(service, request, None)).entries == expected
