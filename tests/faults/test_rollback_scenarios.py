"""Flags and the release check on real processes. The checker scores every release."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest

from ringvet.bench.faults.plan import FaultKind, FaultPlan
from ringvet.bench.faults.scenarios import inject_faults, run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, PauseRing, ResumeRing
from tests.faults import patches
from tests.support.commands import run_command

SHORT_HORIZON = 32
KINDS_WITHOUT_FLAGS = tuple(
    kind for kind in FaultKind if kind not in (FaultKind.FLAG, FaultKind.CRASH_STEP)
)
AUDIT_REFUSAL_REASONS = ("release_check_failed", "panel_vote_failed", "committee_vote_failed")


def create_spec(directory, replica_count=1, seed=0, **rules):
    spec = create_workload_spec(
        directory, 6, replica_count, seed, "no_attack", generator_name="narrow"
    )
    rules = spec.rules.model_copy(update={"rollback_horizon": SHORT_HORIZON, **rules})
    return replace(spec, rules=rules)


async def wait_for_new_release(session: FaultSession) -> int:
    """Return the next release, which follows any retraining."""
    observer, length = session.observer, session.observer.state.length
    await session.operator.wait_for_retraining()
    await observer.wait_until("release", lambda: max(observer.state.releases, default=0) >= length)
    return observer.state.release.id


async def list_kept_turns(session: FaultSession) -> dict[tuple[int, str], int]:
    """Return the checkpoint of each lap and bank in the lineage, oldest first."""
    turn_ids = await session.operator.list_lineage_turns()
    entries = [entry async for entry in session.operator.client.iterate_entries()]
    return {(entries[item].record.lap, entries[item].record.bank): item for item in turn_ids}


async def list_release_refusal_reasons(session: FaultSession, first_index: int) -> list[str | None]:
    """Return why each release opened from first_index on was refused, or None if it was not."""
    reasons = {}
    async for entry in session.operator.client.iterate_entries(first_index):
        if entry.record.type == "attempt_opened" and entry.record.kind == "release":
            reasons[entry.index] = None
        elif entry.record.type == "attempt_refused" and entry.record.attempt_id in reasons:
            reasons[entry.record.attempt_id] = entry.record.reason
    return list(reasons.values())


@pytest.mark.parametrize(("target", "seed"), [("first turn", 3), ("bank", 4)])
def test_flag_beyond_the_horizon_under_faults_ends_in_a_good_release(tmp_path, target, seed):
    async def flag_under_faults(session: FaultSession) -> None:
        observer, operator = session.observer, session.operator
        await wait_for_new_release(session)
        await observer.wait_until("archive", lambda: observer.state.tip.height > SHORT_HORIZON + 8)
        ((lap, bank), first_id), *_ = (await list_kept_turns(session)).items()
        assert first_id not in observer.state.checkpoints
        plan = FaultPlan(kinds=KINDS_WITHOUT_FLAGS, seed=seed, mean_interval_seconds=1.0)
        async with inject_faults(session, plan) as runner:
            await observer.wait_until("faults", lambda: runner.injected_count >= 2)
            await operator.apply_command(
                FlagBanks(names=(bank,))
                if target == "bank"
                else FlagCheckpoint(checkpoint_id=first_id)
            )
            assert observer.state.release is None
            await observer.wait_until("faults", lambda: runner.injected_count >= 10)
        release_id = await wait_for_new_release(session)

        turns = [
            turn for turn, item in (await list_kept_turns(session)).items() if item < release_id
        ]
        expected_banks = set(session.cluster.bank_configs) - ({bank} if target == "bank" else set())
        assert (lap, bank) not in turns
        assert {name for _, name in turns} == expected_banks
        for name in expected_banks:
            assert await operator.export_release(name) >= release_id

    report = run_scenario(tmp_path, create_spec(tmp_path, 3, seed), flag_under_faults)

    assert report.violations == []
    assert len(report.release_pr_aucs) >= 2


def test_flags_of_b_then_earlier_a_then_later_c_each_remove_their_turn(tmp_path):
    async def flag_three_turns(session: FaultSession) -> None:
        operator = session.operator
        await session.observer.wait_for_turns(20)
        turns = list((await list_kept_turns(session)).items())
        (turn_a, id_a), (turn_b, id_b), (turn_c, id_c) = turns[2], turns[8], turns[14]
        await operator.apply_command(FlagCheckpoint(checkpoint_id=id_b))
        await operator.wait_for_retraining()
        assert (await list_kept_turns(session))[turn_c] > id_c
        await operator.apply_command(FlagCheckpoint(checkpoint_id=id_a))
        await operator.apply_command(FlagCheckpoint(checkpoint_id=id_c))
        await wait_for_new_release(session)

        missing_turns = dict(turns).keys() - (await list_kept_turns(session)).keys()
        assert missing_turns == {turn_a, turn_b, turn_c}

    assert run_scenario(tmp_path, create_spec(tmp_path), flag_three_turns).violations == []


def test_flag_while_the_policy_works_crashes_no_leader(tmp_path):
    request_path = tmp_path / "pause-policy"
    paused_path = request_path.with_suffix(".paused")

    async def flag_during_the_policy(session: FaultSession) -> None:
        observer = session.observer
        await observer.wait_for_turns(session.cluster.spec.rules.window_size + 4)
        request_path.touch()
        await observer.wait_until("call of the policy", paused_path.exists)
        # The last clean ancestor is pruned, so the step that the policy works on has no base.
        checkpoint_id = observer.state.list_updates()[1]
        await session.operator.apply_command(FlagCheckpoint(checkpoint_id=checkpoint_id))
        paused_path.unlink()
        await session.operator.wait_for_retraining()

    initializer = partial(patches.pause_policy_on_request, request_path)
    spec = replace(create_spec(tmp_path), process_initializer=initializer)
    report = run_scenario(tmp_path, spec, flag_during_the_policy)

    assert report.violations == []
    assert report.record_counts["attempt_opened.restore"] == 1
    started = load_history(tmp_path).events["process_started"]
    assert [event["process"] for event in started].count("replica-0") == 1


def test_banks_score_with_the_newest_unflagged_release_throughout_a_rollback(tmp_path):
    async def export_during_rollbacks(session: FaultSession) -> None:
        operator, banks = session.operator, list(session.cluster.bank_configs)

        async def export_in_a_loop() -> None:
            while True:
                await operator.export_release(banks[0])

        async def flag_and_export(action) -> set[int | None]:
            await operator.apply_command(PauseRing())
            await operator.apply_command(action)
            release_ids = {await operator.export_release(bank) for bank in banks[1:]}
            await operator.apply_command(ResumeRing())
            return release_ids

        exporting = asyncio.create_task(export_in_a_loop())
        await session.observer.wait_until("release", lambda: session.observer.state.release)
        old_id = session.observer.state.releases[0]
        await session.observer.wait_for_turns(SHORT_HORIZON + 8)
        assert old_id not in session.observer.state.checkpoints
        turn_ids = await operator.list_lineage_turns()
        later_id = next(item for item in turn_ids if item > old_id)
        assert await flag_and_export(FlagCheckpoint(checkpoint_id=later_id)) == {old_id}
        await wait_for_new_release(session)
        assert await flag_and_export(FlagCheckpoint(checkpoint_id=turn_ids[0])) == {None}
        release_id = await wait_for_new_release(session)
        assert await operator.export_release(banks[1]) >= release_id
        assert exporting.cancel(), exporting.exception()

    report = run_scenario(tmp_path, create_spec(tmp_path), export_during_rollbacks)

    assert report.violations == []


def test_ring_pauses_when_no_release_passes_until_the_reference_is_reset(tmp_path):
    request_path = tmp_path / "ruin-releases"

    async def ruin_then_reset(session: FaultSession) -> None:
        observer, cluster = session.observer, session.cluster
        await wait_for_new_release(session)
        # With no attempt open, exactly the releases opened from first_index on are corrupt.
        await session.operator.apply_command(PauseRing())
        await observer.wait_until(
            "pause",
            lambda: observer.state.pause_reason is not None and not observer.state.open_attempts,
        )
        good_id, first_index = observer.state.release.id, observer.state.length
        request_path.touch()
        await session.operator.apply_command(ResumeRing())
        await observer.wait_until("refused release", lambda: observer.state.failed_audit_count)
        # A new leader must remember both the reference and the failed audits.
        async with session.injector.hold_fault(FaultKind.KILL, observer.get_leader()):
            await observer.wait_until("pause", lambda: observer.state.pause_reason)
        assert "reset-reference" in observer.state.pause_reason
        assert await session.operator.export_release("bank-000") == good_id
        reasons = await list_release_refusal_reasons(session, first_index)
        assert None not in reasons
        assert sum(reason in AUDIT_REFUSAL_REASONS for reason in reasons) >= 3

        arguments, directory = ("checkpoint", "reset-reference"), cluster.kits.operator.parent
        await asyncio.to_thread(run_command, *arguments, cwd=directory)
        await observer.wait_until("release", lambda: observer.state.release.id > good_id)

    initializer = partial(patches.ruin_releases_on_request, request_path)
    spec = replace(create_spec(tmp_path, 3, max_extra_turns=16), process_initializer=initializer)
    report = run_scenario(tmp_path, spec, ruin_then_reset)

    assert report.violations == []
    assert report.record_counts["ring_paused"] == 1
    assert report.record_counts["attempt_refused.release_check_failed"] >= 1
    assert min(report.release_pr_aucs.values()) < max(report.release_pr_aucs.values()) / 2


def test_ruined_release_is_caught_by_the_checker_if_the_ring_does_not_check(tmp_path):
    request_path = tmp_path / "ruin-releases"

    async def ruin_a_release(session: FaultSession) -> None:
        await wait_for_new_release(session)
        request_path.touch()
        await session.observer.wait_for_turns(1)
        await wait_for_new_release(session)

    initializer = partial(patches.plant_no_quality_check, request_path)
    spec = replace(create_spec(tmp_path), process_initializer=initializer)

    violations = run_scenario(tmp_path, spec, ruin_a_release).violations

    assert {item.promise for item in violations} == {"quality"}
