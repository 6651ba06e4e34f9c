"""Rows of docs/operations.md that random faults are too short or too mild to reach."""

import asyncio
import signal
from contextlib import AsyncExitStack
from dataclasses import replace

import pytest

from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.protocol.records import VOTE_REASONS
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.recovery.watchdog import FIRST_CATCH_UP_TIMEOUT_SECONDS
from tests.faults import patches

OBSERVATION_SECONDS = 6.0


@pytest.mark.parametrize("damage", [FaultKind.DISK_OLD, FaultKind.DISK_EMPTY])
def test_damaged_disk_and_lagging_peer_wait_for_the_up_to_date_replica(tmp_path, damage):
    async def form_stale_majority(session: FaultSession) -> None:
        observer, injector = session.observer, session.injector
        current, damaged, lagging = session.cluster.spec.replica_names
        await observer.wait_for_turns(2)
        async with injector.hold_fault(damage, damaged):
            session.cluster.start(damaged)
            await observer.wait_for_replicas([damaged])
            session.cluster.kill(lagging, restart=False)
            await observer.wait_for_turns(5)
            session.cluster.kill(current, restart=False)
        session.cluster.start(lagging)
        await observer.wait_until(
            "explanation",
            lambda: (
                [item.activity.awaiting.split(":")[0] for item in observer.statuses.values()]
                == [current, current]
            ),
        )
        await asyncio.sleep(OBSERVATION_SECONDS)
        assert not any(status.is_ready or status.is_leader for status in observer.statuses.values())
        session.cluster.start(current)
        await observer.wait_for_turns(3)

    assert (
        run_scenario(tmp_path, create_workload_spec(tmp_path), form_stale_majority).violations == []
    )


def test_candidate_is_kept_while_most_banks_are_down(tmp_path):
    async def stop_most_banks(session: FaultSession) -> None:
        observer, injector = session.observer, session.injector
        await observer.wait_for_turns(2)
        replica = await session.fail_at_step("leader.after_candidate_sealed.train", signal.SIGSTOP)
        async with AsyncExitStack() as stack:
            for bank in list(session.cluster.bank_configs)[3:]:
                await stack.enter_async_context(injector.hold_fault(FaultKind.KILL, bank))
            injector.send_signal(replica, signal.SIGCONT)
            attempt = (await session.operator.client.get_state(60)).attempt
            await asyncio.sleep(OBSERVATION_SECONDS)
            assert observer.state.attempt.id == attempt.id
        await observer.wait_for_turns(1)
        if attempt.id not in observer.state.lineage:  # Only a vote may cause a second attempt.
            turn = attempt.slot.turn
            await observer.wait_until("vote", lambda: turn not in observer.state.outvoted_turns)
            slots = (observer.state.checkpoints[item].slot for item in observer.state.lineage[1:])
            assert turn in {slot.turn for slot in slots}
            records = [entry.record async for entry in session.operator.client.iterate_entries()]
            refusals = (item for item in records if item.type == "attempt_refused")
            assert {item.attempt_id: item.reason for item in refusals}[attempt.id] in VOTE_REASONS

    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")

    assert run_scenario(tmp_path, spec, stop_most_banks).violations == []


def test_bank_that_sends_heartbeats_but_no_steps_is_refused_as_too_slow(tmp_path):
    async def train_one_lap(session: FaultSession) -> None:
        await session.observer.wait_for_lap(2)

    spec = replace(
        create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack"),
        timeouts=Timeouts(step_timeout_seconds=2.0),
        process_initializer=patches.delay_steps_of_one_bank,
    )
    report = run_scenario(tmp_path, spec, train_one_lap)

    assert report.violations == []
    assert report.record_counts["attempt_refused.timeout"] >= 1


def test_bank_that_starts_on_a_full_disk_trains_once_there_is_space(tmp_path):
    async def start_on_a_full_disk(session: FaultSession) -> None:
        observer, injector, bank = session.observer, session.injector, "bank-001"
        await observer.wait_for_turns(2)
        async with injector.hold_fault(FaultKind.DISK_FULL, bank):
            async with injector.hold_fault(FaultKind.DISK_EMPTY, bank):
                await observer.wait_for_turns(1)
            await observer.wait_until(
                f"connection of {bank}",
                lambda: any(bank in item.connected_banks for item in observer.statuses.values()),
            )
        length = observer.state.length
        await observer.wait_until(
            f"turn of {bank}",
            lambda: max(observer.state.list_lineage_turns(bank), default=0) >= length,
        )

    spec = create_workload_spec(tmp_path, bank_count=5, replica_count=1, attack_name="no_attack")

    assert run_scenario(tmp_path, spec, start_on_a_full_disk).violations == []


def test_ring_resumes_after_a_long_pause_while_a_replica_is_down(tmp_path):
    async def pause_replica(session: FaultSession) -> None:
        observer, injector = session.observer, session.injector
        await observer.wait_for_turns(2)
        leader = observer.get_leader()
        dead, paused = (name for name in session.cluster.spec.replica_names if name != leader)
        async with injector.hold_fault(FaultKind.KILL, dead):
            await observer.wait_for_turns(2)
            etcd_pid = session.cluster.children[paused].get_etcd_pid()
            async with injector.hold_fault(FaultKind.PAUSE, paused):
                await asyncio.sleep(FIRST_CATCH_UP_TIMEOUT_SECONDS + 1)
            await observer.wait_for_turns(2)
            assert session.cluster.children[paused].get_etcd_pid() == etcd_pid

    spec = create_workload_spec(tmp_path, bank_count=5, attack_name="no_attack")

    assert run_scenario(tmp_path, spec, pause_replica).violations == []
