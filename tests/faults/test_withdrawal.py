"""A planned withdrawal on real processes."""

import asyncio
from dataclasses import replace

from ringvet.bench.faults.plan import FaultKind, FaultPlan
from ringvet.bench.faults.scenarios import inject_faults, run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.protocol.commands import FlagBanks, ResumeRing, WithdrawBanks
from tests.faults import patches
from tests.support.commands import run_command

BANK, OTHER_BANK = "bank-001", "bank-002"


def create_spec(directory, replica_count):
    return create_workload_spec(directory, 5, replica_count, 5, "no_attack", 8, "narrow")


async def pause_after_release_with_bank(session: FaultSession) -> int:
    observer = session.observer

    def has_release():
        state = observer.state
        return state.release and BANK in state.release_turns[state.release.id]

    await observer.wait_until(f"release with a turn of {BANK}", has_release)
    await session.operator.pause_when_settled()
    return observer.state.release.id


def test_old_release_is_exported_until_one_without_the_bank_exists(tmp_path):
    async def withdraw_under_faults(session: FaultSession) -> None:
        observer, operator = session.observer, session.operator
        operator_directory = session.cluster.kits.operator.parent

        async def run_operator_command(*arguments):
            return await asyncio.to_thread(run_command, *arguments, cwd=operator_directory)

        release_id = await pause_after_release_with_bank(session)
        flag_preview = await run_operator_command("checkpoint", "flag", "--bank", BANK, "--dry-run")
        assert f"{release_id} would stop at once" in flag_preview
        assert "would score" in await run_operator_command("member", "withdraw", BANK, "--dry-run")
        assert (await operator.client.get_state()).is_active(BANK)
        await run_operator_command("member", "withdraw", BANK, "--yes")
        assert f"still has the turns of {BANK}" in await run_operator_command("status")
        plan = FaultPlan(kinds=(FaultKind.KILL,), seed=1, mean_interval_seconds=1.0)
        async with inject_faults(session, plan) as runner:
            await observer.wait_until("faults", lambda: runner.injected_count >= 3)
        assert await operator.export_release(OTHER_BANK) == release_id

        await operator.apply_command(ResumeRing())
        await observer.wait_until("end of withdrawal", lambda: not observer.state.withdrawing_banks)

        assert await operator.export_release(OTHER_BANK) > release_id
        assert release_id not in observer.state.releases
        assert all(BANK not in turns for turns in observer.state.release_turns.values())
        assert BANK not in observer.state.list_experts()

    assert run_scenario(tmp_path, create_spec(tmp_path, 3), withdraw_under_faults).violations == []


def test_checker_catches_an_interim_release_that_outlasts_a_flag(tmp_path):
    async def flag_during_withdrawal(session: FaultSession) -> None:
        await pause_after_release_with_bank(session)
        await session.operator.apply_command(WithdrawBanks(names=(BANK,)))
        await session.operator.apply_command(FlagBanks(names=(BANK,)))

    spec = replace(create_spec(tmp_path, 1), process_initializer=patches.plant_flag_as_withdrawal)

    violations = run_scenario(tmp_path, spec, flag_during_withdrawal).violations

    assert any("the flagged release" in item.description for item in violations)
