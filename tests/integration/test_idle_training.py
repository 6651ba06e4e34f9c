"""Running banks train experts and local models, spend each row's budget once, and score."""

import asyncio
import json
import signal
import time
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import polars as pl
import pytest
from typer.testing import CliRunner

from ringvet.bank.experts.privacy_budget import BUDGET_DIRECTORY
from ringvet.bank.local_model_store import LOCAL_MODEL_FILE, load_local_model
from ringvet.bank.private_seed import PRIVATE_SEED_FILE
from ringvet.cli.main import app
from ringvet.consortium.connection import call_ring
from ringvet.model.export import load_manifest
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.operations import request_recovery, restore_backup
from ringvet.serving import calibration_cache, release_download
from ringvet.serving.assembly import load_release
from ringvet.simulation.cluster import LocalCluster
from ringvet.storage.failpoints import set_failpoint_hook
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RingClient
from tests.support.commands import wait_until
from tests.support.idle_training import (
    BATCH_ROW_COUNT,
    ID_OPTIONS,
    create_logged_expert,
    generate_batches,
    replace_disk,
    wait_for_training,
    write_batches,
)
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_log_events,
    run_as_bank,
    run_as_operator,
    run_command,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("idle_training")

BANKS = SCORING_BANK, CRASHING_BANK, RESTORED_BANK, FLAGGED_BANK = [f"bank-00{i}" for i in range(4)]


def install_crash_hook(directory, role, name):
    """Kill the process once at each failpoint for which directory has a file.

    With the suffix .block, the process instead waits at the failpoint until the file is deleted.
    """

    def crash_once(failpoint):
        if (path := directory / f"{name}.{failpoint}").exists():
            path.unlink()
            signal.raise_signal(signal.SIGKILL)
        while Path(f"{path}.block").exists():
            time.sleep(0.05)

    set_failpoint_hook(crash_once)


@contextmanager
def block_at_failpoint(cluster, bank, failpoint):
    (path := cluster.directory / f"{bank}.{failpoint}.block").touch()
    try:
        yield
    finally:
        path.unlink()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("idle")
    cluster = create_cluster(
        directory,
        len(BANKS),
        lap_count=1,
        replica_count=1,
        create_expert=create_logged_expert,
        input_options={RESTORED_BANK: ID_OPTIONS},
        process_initializer=partial(install_crash_hook, directory),
    )
    for bank in BANKS:
        write_batches(cluster, bank, 0)
    with cluster:
        wait_for(cluster, "complete")
        for bank in BANKS:
            wait_for_training(cluster, bank)
        yield cluster


def predict_parts(cluster, bank, output_path):
    arguments = ("predict", cluster.directory / "test.csv", "--output", output_path, "--parts")
    return run_as_bank(cluster, bank, *arguments), output_path.read_text()


def test_bank_and_export_give_equal_parts_from_one_calibration(cluster, tmp_path, monkeypatch):
    output, expected = predict_parts(cluster, SCORING_BANK, scores_path := tmp_path / "scores.csv")
    monkeypatch.delattr(calibration_cache, "fit_ensemble")
    run_as_bank(cluster, SCORING_BANK, "export", "--output", tmp_path)
    test_path = cluster.directory / "test.csv"
    scores_path.unlink()
    run_command("predict", tmp_path, test_path, "--output", scores_path, "--parts")
    result = json.loads(run_as_bank(cluster, SCORING_BANK, "evaluate", test_path, "--json"))

    assert "4 experts and the local model" in output and "warning" not in output
    assert scores_path.read_text() == expected
    assert load_manifest(tmp_path).expert_digests == get_state(cluster).list_experts(None)
    assert 0 < result["floor_recall"] <= result["recall"]
    assert f"{result['floor_recall']:.3f}" in run_as_bank(
        cluster, SCORING_BANK, "evaluate", test_path
    )


def test_invalid_expert_in_the_release_is_left_out(cluster, tmp_path, monkeypatch):
    fetch_experts = release_download.fetch_experts

    async def fetch_one_invalid_expert(*arguments):
        return [*(await fetch_experts(*arguments))[:-1], b"not tensors"]

    monkeypatch.setattr(release_download, "fetch_experts", fetch_one_invalid_expert)
    output, _ = predict_parts(cluster, SCORING_BANK, tmp_path / "scores.csv")

    assert f"the expert of {BANKS[-1]!r} is left out" in output
    assert "3 experts and the local model" in output


def test_backup_gives_the_same_scores_without_the_data_file(cluster, tmp_path):
    data_path = cluster.bank_configs[SCORING_BANK].data_path
    _, expected = predict_parts(cluster, SCORING_BANK, tmp_path / "scores.csv")
    run_as_bank(cluster, SCORING_BANK, "backup", tmp_path / "backup")

    with replace_disk(cluster, SCORING_BANK):
        data_path.rename(tmp_path / "moved.csv")
        output, _ = predict_parts(cluster, SCORING_BANK, tmp_path / "scores.csv")
        run_as_bank(cluster, SCORING_BANK, "restore", tmp_path / "backup")
        _, scores = predict_parts(cluster, SCORING_BANK, tmp_path / "scores.csv")
        (tmp_path / "moved.csv").rename(data_path)

    assert "the backbone scores alone" in output and data_path.name in output
    assert scores == expected


def test_restore_replaces_a_lost_private_seed_and_keeps_an_intact_one(cluster, tmp_path):
    path = cluster.get_state_directory(SCORING_BANK) / PRIVATE_SEED_FILE
    seed, other_seed = path.read_bytes(), bytes(range(32))
    run_as_bank(cluster, SCORING_BANK, "backup", tmp_path)

    for content, expected in [(other_seed, other_seed), (bytes(32), seed), (None, seed)]:
        path.unlink() if content is None else path.write_bytes(content)
        run_as_bank(cluster, SCORING_BANK, "restore", tmp_path)
        assert path.read_bytes() == expected
    assert all(item.stat().st_mode & 0o077 == 0 for item in (path, tmp_path / PRIVATE_SEED_FILE))


def test_local_model_and_budget_are_private_and_reach_no_replica(cluster):
    directory = cluster.get_state_directory(SCORING_BANK)
    local = load_local_model(cluster.bank_configs[SCORING_BANK])
    samples = [local.model[-3000:], local.calibration_rows[0].numpy().tobytes()]
    paths = list(filter(Path.is_file, (cluster.directory / "replicas").rglob("*")))

    assert paths and not any(sample in path.read_bytes() for path in paths for sample in samples)
    for path in (directory / LOCAL_MODEL_FILE, *(directory / BUDGET_DIRECTORY).iterdir()):
        assert path.stat().st_mode & 0o077 == 0


def test_bad_replacement_changes_no_score_and_spends_no_budget_until_confirmed(cluster, tmp_path):
    bank, config = SCORING_BANK, cluster.bank_configs[SCORING_BANK]
    config_path = cluster.kits.banks[bank].with_name("bank.toml")
    wait_for_training(cluster, bank)
    _, expected_scores = predict_parts(cluster, bank, tmp_path / "scores.csv")
    expected_entries = set((config.state_directory / BUDGET_DIRECTORY).iterdir())
    model_digest = load_local_model(config).file_digest
    cent_rows = generate_batches(bank, 1).with_columns((pl.col("amount") * 100).round())

    def assert_file_is_held(expected_reason):
        wait_until(lambda: wait_for(cluster, "connected")["rejected_data_banks"] == [bank])
        assert f"data file not loaded: {bank}" in run_as_operator(cluster, "status")
        assert len(wait_for_training(cluster, bank)) == 1
        result = CliRunner().invoke(app, ["doctor", "--config", str(config_path)])
        assert result.exit_code == 1
        assert expected_reason in result.output.partition("[data_held]")[2]
        assert predict_parts(cluster, bank, tmp_path / "scores.csv")[1] == expected_scores
        assert set((config.state_directory / BUDGET_DIRECTORY).iterdir()) == expected_entries

    cent_rows.clear().write_csv(config.data_path)
    assert_file_is_held("it has 0 rows")

    cluster.kill(bank, restart=False)
    cent_rows.write_csv(config.data_path)
    cluster.start(bank)
    assert_file_is_held('column "amount"')

    assert 'column "amount"' in run_as_bank(cluster, bank, "confirm-data")
    assert len(wait_for_training(cluster, bank)) == 1  # Without ids, they may be spent rows.
    assert load_local_model(config).file_digest != model_digest
    wait_until(lambda: not wait_for(cluster, "connected")["rejected_data_banks"])


def test_replacement_trains_once_on_the_new_rows_despite_crashes(cluster):
    steps = ("bank.budget_stored", "bank.before_expert_upload")
    armed_paths = [cluster.directory / f"{CRASHING_BANK}.{step}" for step in steps]
    for path in armed_paths:
        path.touch()
    old_model = load_local_model(cluster.bank_configs[CRASHING_BANK]).model

    write_batches(cluster, CRASHING_BANK, 1, 0)
    first, second = wait_for_training(cluster, CRASHING_BANK)

    assert not any(map(Path.exists, armed_paths))
    assert (second["row_count"], second["previous"]) == (BATCH_ROW_COUNT, first["digest"])
    assert get_state(cluster).list_experts(None)[CRASHING_BANK] == second["digest"]
    assert load_local_model(cluster.bank_configs[CRASHING_BANK]).model != old_model


def test_spent_budget_survives_a_restore_an_old_backup_and_an_empty_disk(cluster, tmp_path):
    def load_batches(*indexes):
        """Return the number of rows that all of the bank's experts have trained on."""
        write_batches(cluster, RESTORED_BANK, *indexes)
        return sum(event["row_count"] for event in wait_for_training(cluster, RESTORED_BANK))

    run_as_bank(cluster, RESTORED_BANK, "backup", tmp_path)
    assert load_batches(0, 1) == 2 * BATCH_ROW_COUNT
    run_as_bank(cluster, RESTORED_BANK, "restore", tmp_path)
    assert load_batches(1, 0) == 2 * BATCH_ROW_COUNT
    assert not list_log_events(cluster, RESTORED_BANK, "privacy_budget_assumed_spent")

    with replace_disk(cluster, RESTORED_BANK):
        run_as_bank(cluster, RESTORED_BANK, "restore", tmp_path)
    assert load_batches(0, 1) == 2 * BATCH_ROW_COUNT

    with replace_disk(cluster, RESTORED_BANK):
        write_batches(cluster, RESTORED_BANK, 0, 1, 2)
    wait_for_training(cluster, RESTORED_BANK)
    assert load_batches(1, 2, 3) == 3 * BATCH_ROW_COUNT
    assert get_state(cluster).get_expert_generation(RESTORED_BANK) == 3


def test_bank_that_lost_its_disk_before_the_upload_closes_its_submission(cluster):
    previous = get_state(cluster).experts[CRASHING_BANK]
    with block_at_failpoint(cluster, CRASHING_BANK, "bank.before_expert_upload"):
        write_batches(cluster, CRASHING_BANK, 0, 1, 2)
        wait_until(lambda: get_state(cluster).experts[CRASHING_BANK].is_pending)
        with replace_disk(cluster, CRASHING_BANK):
            pass
        wait_for_training(cluster, CRASHING_BANK)

    expert = get_state(cluster).experts[CRASHING_BANK]
    assert (expert.generation, expert.status) == (previous.generation + 2, "empty")
    assert expert.accepted_digest == previous.digest

    write_batches(cluster, CRASHING_BANK, 0, 1, 2, 3)
    event = wait_for_training(cluster, CRASHING_BANK)[-1]
    assert event["row_count"] == BATCH_ROW_COUNT
    assert get_state(cluster).list_experts(None)[CRASHING_BANK] == event["digest"]


def test_replacement_that_builds_on_a_withdrawn_expert_is_never_accepted(cluster):
    with block_at_failpoint(cluster, FLAGGED_BANK, "bank.budget_stored"):
        write_batches(cluster, FLAGGED_BANK, 0, 1)
        wait_until(lambda: len(list_log_events(cluster, FLAGGED_BANK, "expert_trained")) == 2)
        run_as_operator(cluster, "checkpoint", "flag", "--bank", FLAGGED_BANK)
        assert get_state(cluster).get_expert_generation(FLAGGED_BANK) == 1
    wait_until(lambda: len(list_log_events(cluster, FLAGGED_BANK, "privacy_budget_spent")) == 2)
    cluster.kill(FLAGGED_BANK, restart=False)
    run_as_operator(cluster, "member", "resume", FLAGGED_BANK)
    cluster.start(FLAGGED_BANK)
    first, second = wait_for_training(cluster, FLAGGED_BANK)

    expert = get_state(cluster).experts[FLAGGED_BANK]
    assert second["previous"] == first["digest"]
    assert (expert.status, expert.accepted_digest) == ("empty", None)

    write_batches(cluster, FLAGGED_BANK, 0, 1, 2)
    third = wait_for_training(cluster, FLAGGED_BANK)[2]
    assert (third["row_count"], third["previous"]) == (BATCH_ROW_COUNT, None)
    assert get_state(cluster).list_experts(None)[FLAGGED_BANK] == third["digest"]
    wait_for(cluster, "complete")


def test_expert_whose_author_is_flagged_during_the_download_is_not_used(cluster, monkeypatch):
    fetch_experts = release_download.fetch_experts

    async def fetch_and_flag(*arguments):
        monkeypatch.undo()
        experts = await fetch_experts(*arguments)
        await asyncio.to_thread(
            run_as_operator, cluster, "checkpoint", "flag", "--bank", FLAGGED_BANK
        )
        return experts

    # With no release, nothing but the expert is withdrawn by the flag.
    run_as_operator(cluster, "consortium", "pause")
    while release := get_state(cluster).release:
        run_as_operator(cluster, "checkpoint", "flag", release.id)
    assert list(get_state(cluster).list_experts(None)) == BANKS
    monkeypatch.setattr(release_download, "fetch_experts", fetch_and_flag)

    release = asyncio.run(load_release(cluster.bank_configs[SCORING_BANK]))

    assert set(release.ensemble.experts) == set(BANKS) - {FLAGGED_BANK}
    assert release.weights is None and "only the unflagged experts" in release.warnings[0]


def test_spent_budget_survives_a_restore_of_both_the_bank_and_the_ledger(tmp_path):
    cluster = create_cluster(
        tmp_path, 2, lap_count=1, replica_count=1, create_expert=create_logged_expert
    )
    bank, (replica,) = SCORING_BANK, cluster.replica_configs
    replica_config = cluster.replica_configs[replica]
    write_batches(cluster, bank, 0)
    with cluster:
        wait_for_training(cluster, bank)
        run_as_bank(cluster, bank, "backup", tmp_path / "bank-backup")
        create_backup(replica_config, tmp_path / "replica-backup")
        write_batches(cluster, bank, 0, 1)
        assert len(wait_for_training(cluster, bank)) == 2

        with replace_disk(cluster, bank), replace_disk(cluster, replica):
            run_as_bank(cluster, bank, "restore", tmp_path / "bank-backup")
            restore_backup(replica_config, tmp_path / "replica-backup")
            request_recovery(replica_config)
        assert len(wait_for_training(cluster, bank)) == 2
        assert get_state(cluster).get_expert_generation(bank) == 1

        write_batches(cluster, bank, 0, 1, 2)
        assert wait_for_training(cluster, bank)[2]["row_count"] == BATCH_ROW_COUNT


def test_idle_banks_resubmit_the_experts_that_a_forced_recovery_abandoned(tmp_path):
    """With one committee seat, the leader of a complete run informs only three of the banks."""
    spec = create_cluster(tmp_path, 5, lap_count=1, replica_count=1).spec
    rules = spec.rules.model_copy(update={"committee_size": 1})
    with LocalCluster(tmp_path / "run", replace(spec, rules=rules)) as cluster:
        ((replica, replica_config),) = cluster.replica_configs.items()
        banks = list(cluster.bank_configs)
        wait_for(cluster, "complete")
        for bank in banks:
            wait_for_training(cluster, bank)
        create_backup(replica_config, tmp_path / "backup")
        for bank in banks:
            rows = cluster.bank_configs[bank].data_path.read_text()
            content = (
                rows + generate_batches(SCORING_BANK, 1).write_csv(include_header=False)
            ).encode()
            write_atomically(cluster.bank_configs[bank].data_path, content)
        for bank in banks:
            wait_for_training(cluster, bank)

        def list_submissions():
            experts = get_state(cluster).experts
            return [(experts[bank].generation, experts[bank].digest) for bank in banks]

        def count_connected_banks():
            status = call_ring(cluster.operator_config, RingClient.get_statuses)[replica]
            return len(status.connected_banks) if status else 0

        expected = list_submissions()
        assert {generation for generation, _ in expected} == {2}
        with replace_disk(cluster, replica):
            restore_backup(replica_config, tmp_path / "backup")
        wait_until(lambda: count_connected_banks() == len(banks))
        request_recovery(replica_config)
        wait_for(cluster, "connected")

        wait_until(lambda: list_submissions() == expected, 120)
