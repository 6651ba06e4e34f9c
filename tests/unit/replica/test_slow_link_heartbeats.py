"""A leader and a bank, joined in memory by a Follow stream whose events can be delayed.

Time is counted in the leader's heartbeats, on the event loop of both, so load changes no result.
"""

import asyncio
from contextlib import asynccontextmanager

import pytest

from tests.support.ledger_cluster import run_in_event_loop
from tests.support.slow_link_heartbeats import (
    DELAY_HEARTBEAT_COUNT,
    MemoryFollowCall,
    run_in_background,
)


@asynccontextmanager
async def open_call(state_directory):
    call = MemoryFollowCall(state_directory)
    await call.append_entries()
    call.registry.open_session(call.session)
    call.view.announce_readiness(row_count=1)
    async with run_in_background(call.view.run()):
        yield call


@pytest.mark.parametrize("delayed_kind", ["snapshot", "ledger_reply", "entry"])
@run_in_event_loop
async def test_bank_stays_alive_while_a_message_outlasts_the_timeout(tmp_path, delayed_kind):
    async with open_call(tmp_path) as call:
        async with run_in_background(call.registry.inform_banks()):
            await call.wait_until_current()
        await call.append_turn()
        call.delayed_kind = delayed_kind

        async with run_in_background(call.registry.inform_banks()):
            await asyncio.sleep(0)
            await call.append_turn()
            await call.delay_started.wait()
            assert all(await call.sample_liveness())
            call.delay_ended.set()
            await call.wait_until_current()

        assert call.view.snapshot_count == 2  # One for each term.


@run_in_event_loop
async def test_bank_that_freezes_during_a_snapshot_is_dead(tmp_path):
    async with open_call(tmp_path) as call, run_in_background(call.registry.inform_banks()):
        call.delayed_kind = "snapshot"
        await call.delay_started.wait()

        call.is_frozen = True

        assert not any((await call.sample_liveness())[DELAY_HEARTBEAT_COUNT // 2 :])


@run_in_event_loop
async def test_bank_sends_no_heartbeats_to_a_deposed_leader(tmp_path):
    async with open_call(tmp_path) as call:
        async with run_in_background(call.registry.inform_banks()):
            await call.wait_until_current()

        assert not await call.is_sending_heartbeats()


@run_in_event_loop
async def test_idle_bank_sends_no_heartbeats(tmp_path):
    async with open_call(tmp_path) as call, run_in_background(call.registry.inform_banks()):
        await call.wait_until_current()

        call.registry.close_session(call.session)

        assert not await call.is_sending_heartbeats()
