"""The checker can fail: each planted bug is caught as a violation of its promise."""

import signal
from dataclasses import replace

import pytest

from ringvet.bench.faults.scenarios import check_run, run_scenario, run_session
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import read_json_lines
from ringvet.protocol.commands import FlagCheckpoint, PauseRing
from tests.faults import patches


async def train_a_few_turns(session: FaultSession) -> None:
    await session.observer.wait_for_turns(6)


async def train_two_turns(session: FaultSession) -> None:
    await session.observer.wait_for_turns(2)


async def flag_a_release(session: FaultSession) -> None:
    observer = session.observer
    await observer.wait_until("release", lambda: observer.state.release)
    release_id = observer.state.release.id
    await session.operator.submit_command(FlagCheckpoint(checkpoint_id=release_id))
    await observer.wait_until("flag", lambda: observer.state.checkpoints[release_id].flagged)


async def crash_after_storing_end_layers(session: FaultSession) -> None:
    observer = session.observer
    bank = await session.fail_at_step("bank.pending_stored")
    history_path = session.cluster.directory / "history" / f"{bank}.jsonl"

    def count_turns() -> int:
        return sum(event["event"] == "turn_started" for event in read_json_lines(history_path))

    turn_count = count_turns()
    await observer.wait_until(f"next turn of {bank}", lambda: count_turns() > turn_count)


@pytest.mark.parametrize(
    ("plant_bug", "scenario", "promise", "description"),
    [
        (patches.plant_accept_before_fsync, train_a_few_turns, "P1", "had synced it"),
        (patches.plant_silence_as_vote, train_a_few_turns, "P4", "pass votes from 7 seats"),
        (patches.plant_serving_flagged_release, flag_a_release, "P3", "the flagged release"),
        (patches.plant_stale_trainer_weights, train_two_turns, "P3", "other than its base"),
        (patches.plant_early_promotion, crash_after_storing_end_layers, "P6", "out of step"),
    ],
)
def test_planted_bug_is_caught(tmp_path, plant_bug, scenario, promise, description):
    spec = replace(create_workload_spec(tmp_path, replica_count=1), process_initializer=plant_bug)

    violations = run_scenario(tmp_path, spec, scenario).violations

    assert any(item.promise == promise and description in item.description for item in violations)


@pytest.mark.parametrize("plant_bug", [patches.plant_no_fencing, None])
def test_deposed_leader_forks_the_ledger_only_without_fencing(tmp_path, plant_bug):
    async def resume_deposed_leader(session: FaultSession) -> None:
        observer = session.observer
        await observer.wait_for_turns(2)
        leader = await session.fail_at_step("leader.before_attempt_opened.train", signal.SIGSTOP)
        history_path = session.cluster.directory / "history" / f"{leader}.jsonl"
        await observer.wait_for_turns(3)
        await session.operator.submit_command(PauseRing())
        await observer.wait_until(
            "pause", lambda: observer.state.pause_reason and not observer.state.open_attempts
        )
        await session.operator.export_ledger()
        size = history_path.stat().st_size
        session.injector.send_signal(leader, signal.SIGCONT)
        await observer.wait_until(
            f"entry on {leader}", lambda: b"entry_applied" in history_path.read_bytes()[size:]
        )

    spec = replace(create_workload_spec(tmp_path), process_initializer=plant_bug)
    run_session(tmp_path, spec, resume_deposed_leader)

    has_fork = any(
        "saw another entry" in item.description for item in check_run(tmp_path).violations
    )
    assert has_fork is (plant_bug is not None)
