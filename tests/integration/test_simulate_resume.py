"""What a resumed or copied run writes, commands and reports."""

import asyncio
import json
import shutil
import subprocess
import time
from contextlib import contextmanager
from dataclasses import replace

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.consortium.config import load_config, save_config
from ringvet.consortium.connection import call_ring
from ringvet.data.schema import load_schema, save_schema
from ringvet.errors import RingvetError
from ringvet.logs import read_log_events
from ringvet.model.export import load_manifest
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, SetLapCount, SetMemberStatus
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CheckpointAccepted
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation import run
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.planning import (
    find_bank_files,
    load_stored_options,
    override_spec,
    plan_simulation,
    resolve_options,
)
from ringvet.simulation.run import RunError, RunMonitor, run_simulation
from ringvet.simulation.run_directory import claim_run_directory, lock_addresses
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.vetting.participant import Participant
from tests.support.commands import RINGVET, run_command
from tests.support.simulate_inputs import SCHEMA, create_rows, simulate

pytestmark = pytest.mark.xdist_group("simulate-resume")


def plan_run(directory, lap_count=1):
    bank_files, schema = (
        find_bank_files(directory / "banks"),
        load_schema(directory / "schema.toml"),
    )
    return plan_simulation(bank_files, schema, replica_count=1, model="tiny", lap_count=lap_count)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A finished run, and what it printed. Bank c has a title row, and bank d has only fraud."""
    directory = tmp_path_factory.mktemp("original")
    save_schema(SCHEMA, directory / "schema.toml")
    (banks := directory / "banks").mkdir()
    for name in "ab":
        create_rows(400, seed=ord(name)).write_csv(banks / f"{name}.csv")
    rows = create_rows(400).with_columns(branch=1, till=2).write_csv()
    (banks / "c.csv").write_text(f"Card transactions, North Bank, January 2026\n{rows}")
    create_rows(400).filter(y=1).write_csv(banks / "d.csv")
    (directory / "standby.toml").write_text("[rules]\nstandby_count = 2\n")
    return directory, simulate(directory, "--laps", "1", "--settings", "standby.toml")


@pytest.fixture
def copy(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "copy")


def test_simulate_and_predict_say_which_export_has_no_floor(original):
    directory, output = original
    assert "bank d: the backbone scores alone, with no floor" in output
    assert "the floor has too few experts" in output

    def predict(bank):
        arguments = (f"run/banks/{bank}/model", "banks/a.csv", "--allow-mismatch")
        return run_command("predict", *arguments, "--output", "scores.csv", cwd=directory)

    assert "with no floor" in predict("d")
    assert "with no floor" not in predict("a")


def test_run_has_split_turns_by_default_and_cannot_resume_with_local_ones(copy):
    output = simulate(copy, "--turns", "local", expected_exit_code=1)

    assert "a different turn_kind (split, not local)" in output


def test_run_with_local_turns_keeps_them_when_it_resumes(copy):
    shutil.rmtree(copy / "run")
    simulate(copy, "--laps", "1", "--policy", "none", "--turns", "local")

    simulate(copy, "--laps", "2")

    (log_path,) = copy.glob("run/replicas/replica-0/*.jsonl")
    events = [item for item in read_log_events(log_path) if item["event"] == "training_finished"]
    # Bank d has only fraud, and so declines its two turns.
    assert len(events) >= 6 and {item["sent_byte_count"] for item in events} == {0}
    assert "(local, not split)" in simulate(copy, "--turns", "split", expected_exit_code=1)


def test_simulated_bank_gets_longer_timeouts_to_run_a_large_backbone(original):
    bank_files = find_bank_files(original[0] / "banks")

    split, local = (
        plan_simulation(bank_files, SCHEMA, model="full", turn_kind=turn_kind).timeouts
        for turn_kind in ("split", "local")
    )

    assert split == Timeouts()
    assert local.step_timeout_seconds >= 8 * split.step_timeout_seconds
    assert local.turn_timeout_seconds >= 8 * split.turn_timeout_seconds


def test_interrupted_resume_keeps_the_whole_ledger(copy, monkeypatch):
    expected = (copy / "run/ledger.jsonl").read_bytes()
    read_entries = RingClient.read_entries

    async def read_first_entries(*arguments, **options):
        return (await read_entries(*arguments, **options))[:3]

    def interrupt(_):
        raise KeyboardInterrupt

    monkeypatch.setattr(RingClient, "read_entries", read_first_entries)
    with pytest.raises(RunError, match="interrupted"):
        run_simulation(copy / "run", plan_run(copy), interrupt)

    assert (copy / "run/ledger.jsonl").read_bytes() == expected


def test_interrupted_flag_leaves_no_report_of_the_withdrawn_release(copy):
    def interrupt_after_flag(summary):
        if not summary.state.is_active("b"):
            raise KeyboardInterrupt

    assert len(list(copy.glob("run/report.*"))) == 2
    with pytest.raises(RunError, match="interrupted"):
        actions = [FlagBanks(names=("b",))]
        run_simulation(copy / "run", plan_run(copy), interrupt_after_flag, actions=actions)

    assert list(copy.glob("run/report.*")) == []


def test_copy_does_not_command_the_running_original(original, copy):
    directory, expected = original[0], (copy / "run/ledger.jsonl").read_bytes()
    with LocalCluster(directory / "run", plan_run(directory)) as cluster:
        output = simulate(copy, "--flag-bank", "b", expected_exit_code=1)
        state = asyncio.run(RunMonitor(cluster, None).wait_for_completion())

    assert "the port is in use" in output
    assert state.is_active("b")
    assert (copy / "run/ledger.jsonl").read_bytes() == expected


def test_copy_is_refused_while_the_replica_of_the_original_restarts(copy):
    addresses = [item.address for item in LocalCluster(copy / "run", plan_run(copy)).addresses]
    with lock_addresses(copy, addresses):
        assert "the port is in use" in simulate(copy, expected_exit_code=1)


def count_laps(directory):
    return json.loads((directory / "run/report.json").read_text())["lap_count"]


def test_held_file_does_not_count_as_trained_and_the_lap_count_does_not_fall(copy):
    create_rows(150).write_csv(copy / "banks/a.csv")
    simulate(copy, "--laps", "2")
    assert "is held" in simulate(copy) and count_laps(copy) == 2

    assert "different lap_count (2, not 1)" in simulate(copy, "--laps", "1", expected_exit_code=1)
    run_command("bank", "confirm-data", "--config", "run/banks/a/bank.toml", cwd=copy)
    simulate(copy)
    assert count_laps(copy) == 3


@pytest.mark.parametrize("is_extension", [False, True])
def test_file_that_changes_after_the_last_turn_of_an_interrupted_run_gets_one_lap(
    copy, is_extension
):
    """An interrupted start leaves trained-data.json as it was."""
    if is_extension:
        run_simulation(copy / "run", plan_run(copy, lap_count=2))
    else:
        (copy / "run/trained-data.json").unlink()
    create_rows(500, seed=1).write_csv(copy / "banks/a.csv")

    for _ in range(2):
        assert "has changed" not in simulate(copy)
        assert count_laps(copy) == 2 + is_extension


def create_delayed_participant(name, *arguments):
    time.sleep(15 if name == "a" else 0)
    return Participant(name, *arguments)


def test_bank_that_loads_for_longer_than_the_timeouts_gets_its_turn(copy):
    timeouts = Timeouts(startup_timeout_seconds=5, rejoin_timeout_seconds=5)
    spec = replace(
        plan_run(copy, lap_count=2),
        timeouts=timeouts,
        create_participant=create_delayed_participant,
    )

    report = run_simulation(copy / "run", spec)

    assert ("a", 2) in {(turn.bank, turn.lap) for turn in report.turns}


def test_file_that_changes_while_the_command_runs_gets_a_lap(copy, monkeypatch):
    def run_and_replace_file(*arguments, **options):
        report = run_simulation(*arguments, **options)
        create_rows(500, seed=1).write_csv(copy / "banks/a.csv")
        return report

    monkeypatch.setattr("ringvet.simulation.run.run_simulation", run_and_replace_file)
    monkeypatch.chdir(copy)

    result = CliRunner().invoke(app, "simulate --data banks --schema schema.toml --output run")

    assert result.exit_code == 0, result.output
    assert count_laps(copy) == 2 and "has changed" not in result.output


def test_laps_option_takes_precedence_over_the_settings_file(copy):
    shutil.rmtree(copy / "run")
    (copy / "laps.toml").write_text("[rules]\nlap_count = 2\n")

    simulate(copy, "--settings", "laps.toml", "--laps", "1")

    assert load_stored_options(copy / "run")["lap_count"] == 1


def test_interrupted_extension_keeps_its_lap_count(copy):
    """An interrupted run leaves trained-data.json as it was."""
    content = (path := copy / "run/trained-data.json").read_bytes()
    simulate(copy, "--laps", "2")
    path.write_bytes(content)

    assert load_stored_options(copy / "run")["lap_count"] == 2, "promise: a lower count is refused"


def test_extension_that_is_killed_once_acknowledged_keeps_its_lap_count(copy, monkeypatch):
    submit_command = RingClient.submit_command

    async def submit_and_interrupt(*arguments):
        await submit_command(*arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(RingClient, "submit_command", submit_and_interrupt)
    with pytest.raises(RunError, match="interrupted"):
        run_simulation(copy / "run", plan_run(copy, lap_count=3))

    assert "different lap_count (3, not 2)" in simulate(copy, "--laps", "2", expected_exit_code=1)


def test_resume_keeps_a_lap_count_that_an_operator_lowered(copy):
    simulate(copy, "--laps", "2")
    run_simulation(copy / "run", plan_run(copy, lap_count=2), actions=[SetLapCount(lap_count=1)])

    assert load_stored_options(copy / "run")["lap_count"] == 1


def test_resume_of_a_run_without_a_lap_limit_retrains_every_lap(copy):
    def interrupt_in_lap_3(summary):
        if (slot := summary.state.tip.slot) and slot.lap >= 3:
            raise KeyboardInterrupt

    spec = plan_run(copy)
    unlimited_spec = replace(spec, rules=spec.rules.model_copy(update={"lap_count": None}))
    with pytest.raises(RunError, match="interrupted"):
        actions = [SetLapCount(lap_count=None)]
        run_simulation(copy / "run", unlimited_spec, interrupt_in_lap_3, actions=actions)

    def interrupt_at_limit(summary):
        if summary.state.highest_lap >= 3 and summary.state.lap_count:
            raise KeyboardInterrupt

    with pytest.raises(RunError, match="interrupted"):
        run_simulation(copy / "run", spec, interrupt_at_limit)
    assert load_stored_options(copy / "run")["lap_count"] >= 3


def test_flag_deletes_the_withdrawn_exports_before_the_command_ends(copy):
    (user_path := copy / "run/banks/a/model/scores.csv").touch()
    (link := copy / "run/banks/c/model").symlink_to(link.rename(copy / "linked-model"))
    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run(RunMonitor(cluster, None, [FlagBanks(names=("b",))]).wait_for_completion())

    assert [*copy.glob("run/report.*"), *copy.glob("run/banks/*/model/*")] == [user_path]
    assert list(link.iterdir()) == []
    assert b"flag_banks" in (copy / "run/ledger.jsonl").read_bytes()


@pytest.mark.parametrize("has_digest", [True, False])
def test_edited_copy_of_the_settings_is_refused(copy, has_digest):
    path = copy / "run/settings.toml"
    override_spec(copy / "run", plan_run(copy), path)
    path.write_text(path.read_text() + "[ensemble]\nepsilon = 1.0\n")
    if not has_digest:
        path.with_suffix(".digest").unlink()

    with pytest.raises(RunError, match="other settings"):
        override_spec(copy / "run", plan_run(copy), path)


@pytest.mark.parametrize(
    ("lost_path", "cause"),
    [("state", "is awaiting a restored backup"), ("state/objects", "the files of checkpoint")],
)
def test_run_that_needs_an_operator_prints_the_cause(copy, monkeypatch, lost_path, cause):
    def interrupt(value, **options):
        print(value, **options)
        if cause in str(value):
            raise KeyboardInterrupt

    shutil.rmtree(copy / "run/replicas/replica-0" / lost_path)
    monkeypatch.setattr("ringvet.simulation.run.STALL_WARNING_SECONDS", 0)
    monkeypatch.setattr("ringvet.simulation.run.print", interrupt, raising=False)
    with pytest.raises(RunError, match="interrupted"):
        run_simulation(copy / "run", plan_run(copy, lap_count=2))


def test_run_without_a_digest_accepts_its_original_settings_after_a_key_was_deleted(copy):
    (copy / "run/settings.digest").unlink()
    original = (path := copy / "run/settings.toml").read_text()
    path.write_text("")
    override_spec(copy / "run", plan_run(copy), path)  # Nothing records that the key was set.
    path.write_text(original)
    override_spec(copy / "run", plan_run(copy), path)

    path.write_text("")
    with pytest.raises(RunError, match="other settings"):
        override_spec(copy / "run", plan_run(copy), path)


def test_higher_lap_count_extends_the_run_after_the_clock_stepped_back(copy):
    simulate(copy, "--laps", "2")
    with LocalCluster(copy / "run", plan_run(copy, lap_count=3)) as cluster:
        monitor = RunMonitor(cluster, None)
        monitor._start_unix_seconds -= 3600
        assert asyncio.run(monitor.wait_for_completion()).lap_count == 3


def test_flag_is_stored_before_it_is_shown(copy):
    observations = []

    def observe_outputs(summary):
        if summary.state.last_flag_index:
            is_stored = b"flag_banks" in (copy / "run/ledger.jsonl").read_bytes()
            observations.append(is_stored and not [*copy.glob("run/banks/*/model/*")])

    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        monitor = RunMonitor(cluster, observe_outputs, [FlagBanks(names=("b",))])
        asyncio.run(monitor.wait_for_completion())

    assert observations and all(observations)


def test_deleted_bank_configuration_does_not_reset_the_input_options(copy):
    (path := copy / "run/banks/a/bank.toml").unlink()
    assert "bank.toml is missing" in simulate(copy, expected_exit_code=1)

    path.write_text('[input]\nmissing_values = ["-999"]\n')
    simulate(copy)
    assert "-999" in path.read_text()


def test_run_with_model_settings_refuses_another_preset(copy):
    (path := copy / "model.toml").write_text("[model]\nblock_count = 2\n")
    claim_run_directory(directory := copy / "other")
    LocalCluster(directory, override_spec(directory, plan_run(copy), path))

    assert resolve_options(directory, "abcd", model="tiny") == {"model": "tiny"}
    with pytest.raises(RunError, match="a different model"):
        resolve_options(directory, "abcd", model="small")


def test_flag_that_a_forced_recovery_undid_is_repeated_before_the_export(copy):
    directory = copy / "run/replicas/replica-0"
    run_command("replica", "backup", copy / "backup", cwd=directory)
    simulate(copy, "--flag-bank", "b")
    abandoned_ledger = (copy / "run/ledger.jsonl").read_bytes()
    shutil.rmtree(directory / "state")
    run_command("replica", "restore", copy / "backup", cwd=directory)
    run_command("replica", "recover", "--yes", cwd=directory)

    assert "the ledger has lost FlagBanks" in simulate(copy)

    assert b"flag_banks" in (copy / "run/ledger.jsonl").read_bytes()
    assert not (copy / "run/banks/b/model").exists()
    assert (copy / "run/ledger.jsonl.abandoned-1").read_bytes() == abandoned_ledger


def test_stopped_bank_exports_nothing_from_a_ledger_that_lacks_its_newest_entry(copy):
    state_directory = copy / "run/replicas/replica-0/state"
    shutil.copytree(state_directory, copy / "old-disk")
    simulate(copy, "--flag-bank", "b")
    shutil.rmtree(state_directory)
    (copy / "old-disk").rename(state_directory)

    with LocalCluster(copy / "run", plan_run(copy), starts_processes=False) as cluster:
        cluster.start("replica-0")
        run_command("status", "--wait", "healthy", cwd=copy / "run/banks/a")
        arguments = ("bank", "export", "--output", copy / "export")
        output = run_command(*arguments, cwd=copy / "run/banks/a", expected_exit_code=1)

    assert "the ledger lacks entry" in output


def test_suspended_bank_keeps_its_export_of_an_earlier_release(copy):
    def list_exported_banks():
        return sorted(path.parent.name for path in copy.glob("run/banks/*/model"))

    actions = [SetMemberStatus(name="d", status="suspended")]
    run_simulation(copy / "run", plan_run(copy), actions=actions)
    assert list_exported_banks() == list("abcd")

    simulate(copy, "--laps", "2")
    assert list_exported_banks() == list("abcd")


def test_lost_resumption_is_named_but_does_not_undo_a_flag(copy, capsys):
    def run_with_actions(*actions):
        with LocalCluster(copy / "run", plan_run(copy)) as cluster:
            return asyncio.run(RunMonitor(cluster, None, actions).wait_for_completion())

    directory = copy / "run/replicas/replica-0"
    run_command("replica", "backup", copy / "backup", cwd=directory)
    run_with_actions(
        FlagBanks(names=("b",)),
        SetMemberStatus(name="b", status="active"),
        SetMemberStatus(name="d", status="removed"),
    )
    shutil.rmtree(directory / "state")
    run_command("replica", "restore", copy / "backup", cwd=directory)
    run_command("replica", "recover", "--yes", cwd=directory)

    state = run_with_actions()

    assert state.last_flag_index and not state.is_active("b") and not state.is_active("d")
    assert "the ledger has lost SetMemberStatus" in capsys.readouterr().err


@contextmanager
def abandon_entries(copy):
    """Force a recovery from a backup that lacks the entries appended in the block."""
    directory = copy / "run/replicas/replica-0"
    run_command("replica", "backup", copy / "backup", cwd=directory)
    yield
    shutil.rmtree(directory / "state")
    run_command("replica", "restore", copy / "backup", cwd=directory)
    run_command("replica", "recover", "--yes", cwd=directory)


def test_lost_suspension_that_had_ended_is_not_repeated(copy):
    actions = [
        SetMemberStatus(name=name, status=status)
        for name in "abc"
        for status in ("suspended", "active")
    ]
    with abandon_entries(copy):
        suspension = SetMemberStatus(name="d", status="suspended")
        run_simulation(copy / "run", plan_run(copy), actions=[*actions, suspension])

    simulate(copy)

    assert json.loads((copy / "run/report.json").read_text())["inactive_banks"] == ["d"]


def test_repetition_of_a_lost_flag_outlasts_an_outage(copy, monkeypatch):
    with abandon_entries(copy):
        simulate(copy, "--flag-bank", "b")
    errors, submit_command = [ClusterUnavailableError("no leader")], RingClient.submit_command

    async def submit_after_errors(*arguments):
        if errors:
            raise errors.pop()
        return await submit_command(*arguments)

    monkeypatch.setattr(RingClient, "submit_command", submit_after_errors)
    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        state = asyncio.run(RunMonitor(cluster, None).wait_for_completion())

    assert not errors and not state.is_active("b")


def test_lost_flag_from_before_an_upgrade_is_repeated(copy):
    with abandon_entries(copy):
        simulate(copy, "--flag-bank", "b")
        config = load_config(path := copy / "run/operator/operator.toml")
        shutil.rmtree(config.command_directory)  # 0.3.0 wrote neither it nor its key.
        save_config(config.model_copy(update={"command_directory": None}), path)

    simulate(copy)

    is_repeated = b"flag_banks" in (copy / "run/ledger.jsonl").read_bytes()
    assert is_repeated, "promise: a flag that a recovery undid is repeated"


@pytest.mark.parametrize("is_state_deleted", [False, True])
def test_replace_refuses_a_running_replica_of_a_simulation(copy, is_state_deleted):
    directory = copy / "run/replicas/replica-0"
    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run(RunMonitor(cluster, None).wait_for_completion())
        if is_state_deleted:
            shutil.rmtree(directory / "state")
        command = [RINGVET, "replica", "replace"]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)

    assert "Stop it first" in result.stderr, "promise: a running replica's state is not replaced"


def test_running_monitor_notices_that_a_recovery_abandoned_its_entries(copy):
    with abandon_entries(copy), LocalCluster(copy / "run", plan_run(copy)) as cluster:
        monitor = RunMonitor(cluster, None, [FlagBanks(names=("b",))])
        asyncio.run(monitor.wait_for_completion())

    with LocalCluster(copy / "run", plan_run(copy)), pytest.raises(RunError, match="no longer has"):
        asyncio.run(monitor.wait_for_completion())


def test_refused_repetition_of_a_suspension_does_not_end_the_run(copy):
    actions = [
        SetMemberStatus(name="d", status="suspended"),
        FlagBanks(names=("a",)),
        SetMemberStatus(name="a", status="active"),
        SetMemberStatus(name="b", status="suspended"),
    ]
    with abandon_entries(copy), LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run(RunMonitor(cluster, None, actions).wait_for_completion())

    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        state = asyncio.run(RunMonitor(cluster, None).wait_for_completion())

    assert [name for name in "abcd" if state.is_active(name)] == ["b", "c"]


def test_ended_suspension_is_not_repeated_after_its_resumption_is(copy):
    resumption = SetMemberStatus(name="d", status="active")
    actions = [SetMemberStatus(name="d", status="suspended"), resumption]
    with abandon_entries(copy), LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run(RunMonitor(cluster, None, actions).wait_for_completion())

    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run((monitor := RunMonitor(cluster, None)).wait_for_completion())
        call_ring(cluster.operator_config, lambda client: client.submit_command(resumption))

        assert asyncio.run(monitor.wait_for_completion()).is_active("d")


def test_failed_start_after_a_recovery_keeps_the_lap_count(copy):
    simulate(copy, "--laps", "2")
    with abandon_entries(copy):
        simulate(copy, "--laps", "3")

    with pytest.raises(RingvetError, match="unknown-bank"):
        actions = [SetMemberStatus(name="unknown-bank", status="suspended")]
        run_simulation(copy / "run", plan_run(copy, lap_count=3), actions=actions)

    assert load_stored_options(copy / "run")["lap_count"] == 3


def load_manifest_with_another_id(path):
    manifest = load_manifest(path)
    manifest.release["checkpoint_id"] += 1
    return manifest


def test_flag_of_a_release_deletes_an_export_of_its_weights_under_another_id(copy, monkeypatch):
    release_id = load_manifest(copy / "run/banks/d/model").release["checkpoint_id"]
    monkeypatch.setattr(run, "load_manifest", load_manifest_with_another_id)
    actions = [FlagCheckpoint(checkpoint_id=release_id)]

    with LocalCluster(copy / "run", plan_run(copy)) as cluster:
        asyncio.run(RunMonitor(cluster, None, actions).wait_for_completion())

    assert not (copy / "run/banks/d/model").exists()


@pytest.mark.parametrize("has_same_weights", [False, True])
def test_flag_deletes_the_export_of_an_abandoned_release(copy, monkeypatch, has_same_weights):
    with abandon_entries(copy):
        if has_same_weights:
            monkeypatch.setattr(run, "load_manifest", load_manifest_with_another_id)
        else:
            simulate(copy, "--laps", "2")
    actions = [SetMemberStatus(name="d", status="suspended")]
    run_simulation(copy / "run", plan_run(copy), actions=actions)
    assert (copy / "run/banks/d/model").exists()

    entries = map(LedgerEntry.from_bytes, (copy / "run/ledger.jsonl").read_bytes().splitlines())
    records = (entry.record for entry in entries)
    turn_id = next(item.attempt_id for item in records if isinstance(item, CheckpointAccepted))
    run_simulation(copy / "run", plan_run(copy), actions=[FlagCheckpoint(checkpoint_id=turn_id)])

    assert not (copy / "run/banks/d/model").exists()
