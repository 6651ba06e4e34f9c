"""SIGKILL at every named step, with an attacker in the ring. A group shares one cluster."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest

from ringvet.bench.faults import steps
from ringvet.bench.faults.failpoints import FailpointBoard
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history
from tests.faults import patches

STEP_GROUPS = {
    "leader": steps.LEADER_STEPS,
    "refusal": tuple(steps.REFUSAL_CAUSES),
    "replica": steps.REPLICA_STEPS,
    "bank": steps.BANK_STEPS,
    "release": steps.RELEASE_STEPS,
    "flag": steps.FLAG_STEPS,
    "restore": steps.RESTORE_STEPS,
    "review": steps.REVIEW_STEPS,
}
TURN_GROUPS = ("leader", "bank")
"""The groups with a crash during training, where split and local turns differ."""


async def crash_and_recover(session: FaultSession, step: str) -> None:
    assert await session.fail_at_step(step), f"no process reached {step}"
    await session.observer.wait_for_replicas(session.cluster.spec.replica_names)


@pytest.mark.parametrize(
    ("group", "turn_kind"),
    [*((group, "split") for group in STEP_GROUPS), *((group, "local") for group in TURN_GROUPS)],
)
def test_crash_at_each_step_breaks_no_promise(tmp_path, group, turn_kind):
    async def crash_at_each_step(session: FaultSession) -> None:
        await session.observer.wait_for_turns(session.cluster.spec.rules.window_size + 2)
        for step in STEP_GROUPS[group]:
            await crash_and_recover(session, step)
        await session.observer.wait_for_turns(2)

    spec = create_workload_spec(tmp_path, turn_kind=turn_kind)
    report = run_scenario(tmp_path, spec, crash_at_each_step)

    assert report.violations == []
    crashed_steps = {event["step"] for event in load_history(tmp_path).events["step_failed"]}
    assert crashed_steps >= set(STEP_GROUPS[group])


def test_crash_around_an_automatic_rollback_breaks_no_promise(tmp_path):
    request_path = tmp_path / "find-poison"

    async def crash_around_rollbacks(session: FaultSession) -> None:
        for step in steps.list_append_steps("checkpoints_flagged"):
            await session.observer.wait_for_turns(4)
            crash = asyncio.create_task(crash_and_recover(session, step))
            await asyncio.sleep(0)
            request_path.touch()
            await crash
        await session.observer.wait_for_turns(2)

    spec = replace(
        create_workload_spec(tmp_path),
        process_initializer=partial(patches.find_poison_on_request, request_path),
    )
    report = run_scenario(tmp_path, spec, crash_around_rollbacks)

    assert report.violations == []
    assert report.record_counts["checkpoints_flagged"] >= 1


def test_crash_around_the_first_entry_breaks_no_promise(tmp_path):
    async def train_a_few_turns(session: FaultSession) -> None:
        await session.observer.wait_for_turns(3)

    for step in steps.START_STEPS:
        FailpointBoard(tmp_path).arm_step(step)

    assert (
        run_scenario(tmp_path, create_workload_spec(tmp_path), train_a_few_turns).violations == []
    )
    assert len(load_history(tmp_path).events["step_failed"]) == len(steps.START_STEPS)
