"""Seeded random faults of every kind, several at once, with an attacker in the ring."""

from dataclasses import replace
from functools import partial

import pytest

from ringvet.bench.faults.experts import open_expert_workload
from ringvet.bench.faults.plan import FaultKind, FaultPlan, InvalidFaultError, Target
from ringvet.bench.faults.scenarios import FaultReport, inject_faults, run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from tests.faults import patches
from tests.support.commands import run_command

FAULT_COUNT = 30


@pytest.mark.parametrize(
    ("replica_count", "seed", "turn_kind"), [(3, 1, "split"), (5, 2, "split"), (3, 1, "local")]
)
def test_random_faults_break_no_promise(tmp_path, replica_count, seed, turn_kind):
    async def inject_random_faults(session: FaultSession) -> None:
        async with (
            open_expert_workload(session, seed) as experts,
            experts.run_in_background(),
            inject_faults(session, FaultPlan(seed=seed)) as runner,
        ):
            await session.observer.wait_until(
                f"{FAULT_COUNT} faults", lambda: runner.injected_count >= FAULT_COUNT, 600
            )
        await session.observer.wait_for_turns(8)

    spec = create_workload_spec(
        tmp_path, replica_count=replica_count, seed=seed, turn_kind=turn_kind
    )

    assert run_scenario(tmp_path, spec, inject_random_faults).violations == []


def test_torn_writes_break_no_promise(tmp_path):
    async def tear_writes(session: FaultSession) -> None:
        await session.observer.wait_for_turns(2)
        async with inject_faults(session, FaultPlan.parse("torn_write", 0)) as runner:
            await session.observer.wait_until("a fault", lambda: runner.injected_count)
        await session.observer.wait_for_turns(2)

    report = run_scenario(tmp_path, create_workload_spec(tmp_path), tear_writes)

    assert report.fault_counts[FaultKind.TORN_WRITE] == report.fault_counts[FaultKind.DISK_OLD] > 0
    assert report.violations == []


def test_same_seed_draws_the_same_faults():
    first, second = (FaultPlan.parse("kill, pause,leader", 7).draw_faults() for _ in range(2))
    for _ in range(20):
        _, fault = draw = next(first)
        assert draw == next(second)
        assert fault.kind in (FaultKind.KILL, FaultKind.PAUSE)
        assert fault.target is Target.LEADER


def test_unknown_fault_is_named():
    with pytest.raises(InvalidFaultError, match=r"'flood'.*disk_full"):
        FaultPlan.parse("kill,flood", 0)


def test_simulate_with_faults_finishes_and_checks_the_history(tmp_path):
    data, run = tmp_path / "data", tmp_path / "run"
    write_consortium_data(
        data, GenerationConfig(bank_count=6, mean_row_count=2000, test_row_count=100)
    )
    options = {
        "--data": data / "banks",
        "--schema": data / "schema.toml",
        "--output": run,
        "--model": "tiny",
        "--laps": 3,
        "--faults": "all",
    }
    arguments = [str(item) for option in options.items() for item in option]

    run_command("simulate", *arguments, cwd=tmp_path)

    report = FaultReport.model_validate_json((run / "faults.json").read_bytes())
    assert report.fault_counts
    assert report.violations == []


def test_threads_descriptors_and_memory_stay_flat_with_refused_turns(tmp_path):
    async def train_many_turns(session: FaultSession) -> None:
        await session.observer.wait_for_turns(200)

    spec = create_workload_spec(tmp_path, bank_count=5, replica_count=1, attack_name="no_attack")
    spec = replace(
        spec,
        create_participant=partial(patches.create_faulty_participant, {"bank-001": "nan_frame"}),
    )
    report = run_scenario(tmp_path, spec, train_many_turns)

    assert report.violations == []
    assert report.record_counts["attempt_refused.non_finite"] >= 40
    for role in ("replica", "bank"):
        for measure, (_, _, third_quarter, last_quarter, _) in report.resources[role].items():
            assert last_quarter <= 1.05 * third_quarter + 2, (role, measure)
