"""Failures that users of other federated and split learning systems report."""

import asyncio
import re
import signal
from dataclasses import replace
from functools import partial
from pathlib import Path

import polars as pl
import pytest
from blake3 import blake3

from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import load_history
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.ledger_model import AttemptModel
from ringvet.protocol.commands import PauseRing, ResumeRing, SetLapCount
from ringvet.protocol.records import VOTE_REASONS
from ringvet.protocol.status import Activity
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.processes import ProcessFailedError
from ringvet.simulation.run import RunMonitor
from ringvet.transport.client import CALL_TIMEOUT_SECONDS, RingClient
from tests.faults import patches


def list_turns(directory, bank: str | None = None) -> list[AttemptModel]:
    model, _ = check_ledger(load_history(directory).entries)
    turns = [attempt for attempt in model.attempts.values() if attempt.kind == "train"]
    return [turn for turn in turns if bank in (None, turn.opening["bank"])]


async def pause_at_step(session: FaultSession, step: str) -> tuple[str, int]:
    """Stop the next process that reaches step. Return it and the id of the open attempt."""
    name = await session.fail_at_step(step, signal.SIGSTOP)
    return name, (await session.operator.client.get_state(60)).attempt.id


def test_sigkill_of_trainer_verifier_and_leader_costs_time_only(tmp_path):
    async def kill_each_role(session: FaultSession) -> None:
        observer = session.observer
        for step in ("bank.training_step", "bank.candidate_scored", "leader.training_step"):
            assert await session.fail_at_step(step)
            await observer.wait_for_turns(1)
        await session.operator.submit_command(SetLapCount(lap_count=3))
        await observer.wait_until("final release", lambda: observer.state.is_complete())

    spec = create_workload_spec(tmp_path, attack_name="no_attack")
    report = run_scenario(tmp_path, spec, kill_each_role)

    assert report.violations == []
    assert report.record_counts["attempt_refused.disconnected"] >= 1
    assert report.record_counts["attempt_refused.interrupted"] >= 1
    vetted = {
        (turn.opening["bank"], turn.opening["lap"])
        for turn in list_turns(tmp_path)
        if turn.candidate
    }
    assert vetted >= {(bank, lap) for bank in spec.bank_files for lap in (1, 2, 3)}


def test_retry_after_a_lost_reply_commits_exactly_once(tmp_path):
    async def lose_replies(session: FaultSession) -> None:
        operator = session.operator
        await session.observer.wait_for_turns(2)
        await operator.submit_command(PauseRing())
        await session.observer.wait_until(
            "pause",
            lambda: (
                not session.observer.state.open_attempts and session.observer.state.pause_reason
            ),
        )
        session.failpoints.arm_step("leader.after_command_applied", signal.SIGKILL)
        await operator.submit_command(ResumeRing())
        assert session.failpoints.pop_victim("leader.after_command_applied")
        assert await session.fail_at_step("leader.after_checkpoint_accepted.train")
        await session.observer.wait_for_turns(2)

    assert run_scenario(tmp_path, create_workload_spec(tmp_path), lose_replies).violations == []

    records = [entry["record"] for entry in load_history(tmp_path).entries]
    actions = [item["command"]["action"]["type"] for item in records if "command" in item]
    assert actions[:3] == ["pause_ring", "resume_ring", "pause_ring"]


def test_restart_of_every_replica_resumes_the_same_lineage(tmp_path):
    async def restart_server_tier(session: FaultSession) -> None:
        observer, replicas = session.observer, session.cluster.spec.replica_names
        await observer.wait_for_turns(4)
        bank, attempt_id = await pause_at_step(session, "bank.pending_stored")
        accepted_ids = set((await session.operator.client.get_state()).checkpoints)
        for name in replicas:
            session.cluster.kill(name, restart=False)
        session.injector.send_signal(bank, signal.SIGCONT)
        for name in replicas:
            session.cluster.start(name)
        await observer.wait_for_turns(3)

        assert accepted_ids <= set(observer.state.checkpoints)
        assert attempt_id not in observer.state.checkpoints
        state_directory = session.cluster.get_state_directory(bank)
        await observer.wait_until(
            "removal of the pending end layers",
            lambda: not list(state_directory.glob(f"end-layers/{attempt_id}.*")),
        )

    report = run_scenario(tmp_path, create_workload_spec(tmp_path), restart_server_tier)

    assert report.violations == []


def test_short_outage_is_survived_and_a_frozen_bank_is_refused_then_rejoins(tmp_path):
    attempts = {}

    async def interrupt_trainers(session: FaultSession) -> None:
        observer, injector = session.observer, session.injector
        await observer.wait_for_turns(2)
        bank, attempts["short"] = await pause_at_step(session, "bank.training_step")
        async with injector.hold_fault(FaultKind.PARTITION, bank):
            injector.send_signal(bank, signal.SIGCONT)
            await asyncio.sleep(0.5)
        await observer.wait_for_turns(2)

        bank, attempts["frozen"] = await pause_at_step(session, "bank.pending_stored")
        await observer.wait_for_turns(2)
        injector.send_signal(bank, signal.SIGCONT)
        await observer.wait_until(
            f"accepted turn of {bank}",
            lambda: max(observer.state.list_lineage_turns(bank), default=0) > attempts["frozen"],
        )

    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")
    assert run_scenario(tmp_path, spec, interrupt_trainers).violations == []

    turns = {turn.id: turn for turn in list_turns(tmp_path)}
    assert turns[attempts["short"]].candidate
    assert turns[attempts["frozen"]].decision["reason"] == "disconnected"


def test_silence_is_not_approval_and_status_says_who_is_awaited(tmp_path):
    async def wait_for_slow_verifiers(session: FaultSession) -> None:
        observer = session.observer

        def is_explained(activity: Activity) -> bool:
            return bool(
                "verdicts on attempt" in activity.awaiting
                and activity.awaiting_from
                and activity.remaining_seconds
            )

        await observer.wait_until(
            "status",
            lambda: any(is_explained(item.activity) for item in observer.statuses.values()),
        )
        await observer.wait_for_turns(4)

    spec = replace(
        create_workload_spec(tmp_path, replica_count=1),
        process_initializer=patches.delay_most_verdicts,
    )
    assert run_scenario(tmp_path, spec, wait_for_slow_verifiers).violations == []


@pytest.mark.parametrize("first_role", ["bank", "replica"])
def test_processes_start_in_any_order(tmp_path, first_role):
    spec = create_workload_spec(tmp_path, bank_count=4, attack_name="no_attack")
    cluster = LocalCluster(tmp_path, spec)

    async def start_in_order() -> None:
        for name, child in cluster.children.items():
            if child.role == first_role:
                cluster.start(name)
        await asyncio.sleep(2 * CALL_TIMEOUT_SECONDS)
        for name in cluster.children:
            cluster.start(name)
        async with cluster.create_operator_client() as client:
            while (await client.get_state(120)).tip.height < 4:
                await asyncio.sleep(0.2)

    try:
        asyncio.run(asyncio.wait_for(start_in_order(), 180))
    finally:
        cluster.stop()


def test_heartbeats_and_leadership_outlast_long_computations_and_writes(tmp_path):
    async def stall_each_role(session: FaultSession) -> None:
        await session.observer.wait_for_turns(2)
        for name in (
            "bank.create_session",
            "bank.verify",
            "bank.fsync",
            "replica.start_session",
            "replica.fsync",
        ):
            (path := tmp_path / name).touch()
            await session.observer.wait_until(f"stall in {name}", lambda: not path.exists())
        await asyncio.sleep(patches.LONG_COMPUTATION_SECONDS)
        await session.observer.wait_for_turns(2)

    spec = replace(
        create_workload_spec(tmp_path, attack_name="no_attack"),
        process_initializer=partial(patches.stall_once, tmp_path),
    )
    report = run_scenario(tmp_path, spec, stall_each_role)

    assert report.violations == []
    assert "turn_skipped" not in report.record_counts
    assert all(turn.candidate for turn in list_turns(tmp_path))
    assert len({entry["signer"] for entry in load_history(tmp_path).entries}) == 1


def test_bad_frames_and_degenerate_data_get_named_outcomes(tmp_path):
    spec = create_workload_spec(tmp_path, replica_count=1, attack_name="no_attack")
    banks, label = list(spec.bank_files), spec.settings.data_schema.label
    for bank, row_filter in zip(
        banks[4:7], (False, pl.col(label) == "0", pl.col(label) == "1"), strict=True
    ):
        path = spec.bank_files[bank]
        pl.read_csv(path, infer_schema=False).filter(row_filter).write_csv(path)
    attacks = dict(
        zip(
            banks,
            ("nan_frame", "infinite_frame", "wrong_shape_frame", "oversized_frame"),
            strict=False,
        )
    )
    spec = replace(spec, create_participant=partial(patches.create_faulty_participant, attacks))

    async def train_one_lap(session: FaultSession) -> None:
        await (observer := session.observer).wait_for_lap(2)
        await observer.wait_until(
            "second attempts",
            lambda: not any((1, bank) in observer.state.outvoted_turns for bank in banks[7:]),
        )

    assert run_scenario(tmp_path, spec, train_one_lap).violations == []

    first_turns = [list_turns(tmp_path, bank)[0] for bank in banks]
    reasons = [turn.decision.get("reason") for turn in first_turns]
    assert reasons[:5] == ["non_finite", "non_finite", "wrong_shape", "oversized", "no_data"]
    assert reasons[6] == "no_data"  # No bank trains on fraud alone.
    assert all(turn.candidate and turn.decision for turn in (first_turns[5], *first_turns[7:]))
    refused_turns = [turn for turn in first_turns[7:] if not turn.is_accepted]
    assert len(refused_turns) <= 1
    assert all(turn.decision["reason"] in VOTE_REASONS for turn in refused_turns)
    accepted_turns = {turn.turn for turn in list_turns(tmp_path) if turn.is_accepted}
    assert accepted_turns >= {turn.turn for turn in first_turns[7:]}


def test_bank_whose_file_lacks_a_column_is_told_which(tmp_path):
    spec = create_workload_spec(tmp_path, bank_count=3, replica_count=1, attack_name="no_attack")
    column, path = spec.settings.data_schema.columns[3].name, spec.bank_files["bank-001"]
    pl.read_csv(path, infer_schema=False).drop(column).write_csv(path)

    with LocalCluster(tmp_path, spec) as cluster, pytest.raises(ProcessFailedError, match=column):
        asyncio.run(RunMonitor(cluster, None).wait_for_completion())


@pytest.mark.parametrize("byte_count", [240_000_000, 2**31 + 2**20])
def test_large_object_is_transferred_with_default_settings_in_bounded_memory(tmp_path, byte_count):
    spec = create_workload_spec(tmp_path, bank_count=2, replica_count=1, attack_name="no_attack")
    with (sparse_path := tmp_path / "object").open("wb") as file:
        file.truncate(byte_count)
    digest = blake3().update_mmap(sparse_path).hexdigest()

    async def fetch_as_peer(cluster: LocalCluster) -> None:
        (replica,) = cluster.addresses
        credentials = cluster.replica_configs[replica.name].load_credentials()
        async with RingClient({replica.name: replica.address}, credentials) as client:
            await client.get_state(120)
            sparse_path.rename(cluster.get_state_directory(replica.name) / "objects" / digest)
            status_path = Path(f"/proc/{cluster.get_pid(replica.name)}/status")
            peak_before = read_peak_memory_bytes(status_path)

            assert len(await client.fetch_object(digest)) == byte_count
            assert read_peak_memory_bytes(status_path) - peak_before < byte_count + 200_000_000

    with LocalCluster(tmp_path, spec) as cluster:
        asyncio.run(fetch_as_peer(cluster))


def read_peak_memory_bytes(status_path: Path) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status_path.read_text())[0])
