"""A running bank's scoring commands compare their input with that bank's own training rows."""

import asyncio
import json
import shutil
from pathlib import Path

import polars as pl
import pytest

from ringvet.bank.local_model_store import LOCAL_MODEL_FILE
from ringvet.bank.rows.manifest import ROW_DIRECTORY
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY
from ringvet.model.export import load_model
from ringvet.model.predict import MismatchError
from ringvet.serving import assembly as serving
from ringvet.serving import release_download
from ringvet.simulation.idle_training import is_training
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_records,
    run_as_bank,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("scoring_checks")

DOLLAR_BANK, CENT_BANK = "bank-000", "bank-001"


def convert_to_cents(source: Path, destination: Path) -> None:
    frame = pl.read_csv(source, infer_schema=False)
    frame.with_columns((pl.col("amount").cast(float) * 100).round()).write_csv(destination)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scoring")
    cluster = create_cluster(directory, 3, 1, replica_count=1)
    convert_to_cents(directory / f"{CENT_BANK}.csv", directory / f"{CENT_BANK}.csv")
    convert_to_cents(directory / "test.csv", directory / "cents.csv")
    with cluster:
        wait_for(cluster, "complete")
        # The replica writes files until every expert is decided.
        schema, configs = cluster.spec.settings.data_schema, cluster.bank_configs.values()
        wait_until(lambda: not any(is_training(config, schema) for config in configs))
        yield cluster


@pytest.mark.parametrize(
    ("bank", "own_name", "other_name"),
    [(DOLLAR_BANK, "test.csv", "cents.csv"), (CENT_BANK, "cents.csv", "test.csv")],
)
def test_each_command_refuses_the_other_unit(cluster, tmp_path, bank, own_name, other_name):
    output = ("--output", tmp_path / "scores.csv")
    run_as_bank(cluster, bank, "export", "--output", tmp_path / "model")
    commands = [
        lambda *arguments: run_as_bank(cluster, bank, "predict", *arguments, *output),
        lambda *arguments: run_as_bank(cluster, bank, "evaluate", *arguments),
        lambda *arguments: run_command("predict", tmp_path / "model", *arguments, *output),
    ]
    for run_scoring in commands:
        (tmp_path / "scores.csv").unlink(missing_ok=True)
        with pytest.raises(MismatchError, match=r'"amount".*check the unit'):
            run_scoring(cluster.directory / other_name)
        assert not (tmp_path / "scores.csv").exists()
        assert "warning" in run_scoring(cluster.directory / other_name, "--allow-mismatch")
        assert "warning" not in run_scoring(cluster.directory / own_name)


def test_each_command_prints_the_same_model_id_and_quality_note(cluster, tmp_path):
    input_path, output = cluster.directory / "test.csv", ("--output", tmp_path / "scores.csv")
    texts = [
        run_as_bank(cluster, DOLLAR_BANK, "export", "--output", tmp_path),
        run_as_bank(cluster, DOLLAR_BANK, "predict", input_path, *output),
        run_as_bank(cluster, DOLLAR_BANK, "evaluate", input_path),
        run_command("predict", tmp_path, input_path, *output),
    ]

    model_id = json.loads((tmp_path / "scores.csv.model.json").read_text())["model_id"]
    for text in texts:
        assert f"Model ID: {model_id}" in text
        assert "is not established" in text  # A first release has no baseline.


def test_profile_reaches_no_replica(cluster):
    path = cluster.bank_configs[DOLLAR_BANK].state_directory / PROFILE_DIRECTORY / "current.json"
    replica_files = list(filter(Path.is_file, (cluster.directory / "replicas").rglob("*")))

    assert b"histograms" in path.read_bytes()
    assert not any(b"histograms" in record.to_bytes() for record in list_records(cluster))
    assert replica_files and not any(b"histograms" in item.read_bytes() for item in replica_files)


@pytest.fixture
def stopped_bank(cluster):
    """A running bank would write its profile and its local model again while they are moved."""
    cluster.kill("bank-002", restart=False)
    yield
    cluster.start("bank-002")
    wait_for(cluster, "connected")


@pytest.mark.usefixtures("stopped_bank")
@pytest.mark.parametrize("version", [1, 2, 3])
def test_backup_restores_the_profile(cluster, tmp_path, version):
    def export_profile():
        """Without a local model or a data file, it is the profile of the end layers."""
        (config.state_directory / LOCAL_MODEL_FILE).unlink(missing_ok=True)
        run_as_bank(
            cluster, "bank-002", "export", "--output", tmp_path / "model", "--allow-no-floor"
        )
        return load_model(tmp_path / "model").profile

    config = cluster.bank_configs["bank-002"]
    expected = export_profile()
    run_as_bank(cluster, "bank-002", "backup", tmp_path / "backup")
    if version < 3:
        manifest = json.loads((tmp_path / "backup" / "manifest.json").read_text())
        del manifest["budget_digests"], manifest["local_model_digest"]
        del manifest["private_seed_digest"], manifest["has_rows"]
        if version == 1:
            del manifest["profile_digests"]
        manifest["version"] = version
        (tmp_path / "backup" / "manifest.json").write_text(json.dumps(manifest))
    profile_directory = config.state_directory / PROFILE_DIRECTORY
    profile_directory.rename(tmp_path / "profiles")
    data_path = config.state_directory / ROW_DIRECTORY
    data_path.rename(tmp_path / "moved.csv")
    config.data_path.rename(tmp_path / "configured.csv")
    try:
        assert export_profile() is None
        run_as_bank(cluster, "bank-002", "restore", tmp_path / "backup")
        assert expected is not None
        assert export_profile() == (expected if version > 1 else None)
    finally:
        shutil.rmtree(data_path, ignore_errors=True)
        (tmp_path / "moved.csv").rename(data_path)
        (tmp_path / "configured.csv").rename(config.data_path)
        shutil.copytree(tmp_path / "profiles", profile_directory, dirs_exist_ok=True)


@pytest.mark.parametrize("is_flagged_first", [False, True])
def test_flag_during_the_download_selects_an_unflagged_release(
    cluster, monkeypatch, is_flagged_first
):
    fetch_weights, flagged_ids = release_download._fetch_weights, []

    async def flag_once():
        if not flagged_ids:
            flagged_ids.append(release_id)
            await asyncio.to_thread(run_as_operator, cluster, "checkpoint", "flag", release_id)

    async def flag_and_fetch(*arguments):
        if is_flagged_first:
            await flag_once()
        data = await fetch_weights(*arguments)
        await flag_once()
        return data

    train_lap(cluster)
    release_id = get_state(cluster).release.id
    monkeypatch.setattr(release_download, "_fetch_weights", flag_and_fetch)
    release = asyncio.run(serving.load_release(cluster.bank_configs[DOLLAR_BANK]))

    assert flagged_ids == [release_id]
    assert release.id != release_id
    wait_for(cluster, "complete")
