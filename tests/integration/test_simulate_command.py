"""The command-line contract, on files that the project's generators did not write."""

import csv
import json
import os
import subprocess
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import polars as pl
import psutil
import pytest
from sklearn.metrics import average_precision_score

from tests.support.commands import (
    RINGVET,
    reserve_run_ports,
    run_command,
    wait_until,
)

BANK_ROW_COUNTS = {"North Bank.csv": 9000, "süd.parquet": 2000, "east.csv": 3000, "tiny.csv": 300}

pytestmark = pytest.mark.xdist_group("simulate")


def create_claims(row_count, rng):
    """Fraud is a large amount at night, or a distant purchase with one kind of card."""
    frame = pl.DataFrame(
        {
            "claim_id": rng.permutation(10**6)[:row_count],
            "amount": rng.lognormal(4, 1.2, row_count).round(2),
            "hour": rng.integers(0, 24, row_count),
            "distance": rng.exponential(30, row_count).round(1),
            "card": rng.choice(["debit", "credit", "prepaid"], row_count, p=[0.5, 0.35, 0.15]),
            "age": np.where(rng.random(row_count) < 0.1, np.nan, rng.integers(18, 90, row_count)),
        },
        nan_to_null=True,
    )
    at_night = (pl.col("amount") > 200) & (pl.col("hour") < 4)
    distant = (pl.col("distance") > 70) & (pl.col("card") == "prepaid")
    return frame.with_columns(fraud=(at_night | distant).cast(pl.Int8))


def get_simulate_arguments(output, *options, data="banks"):
    return ["simulate", "--data", data, "--schema", "schema.toml", "--output", output, *options]


def read_json(path):
    return json.loads(path.read_text())


def is_running(pid):
    try:
        # The status is that of the main thread. Another thread keeps the sockets open.
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("claims"), np.random.default_rng(0)
    (directory / "banks").mkdir()
    for name, row_count in BANK_ROW_COUNTS.items():
        frame, path = create_claims(row_count, rng), directory / "banks" / name
        frame = frame.filter(fraud=0) if name == "tiny.csv" else frame
        frame.write_csv(path) if path.suffix == ".csv" else frame.write_parquet(path)
    create_claims(4000, rng).write_csv(directory / "test.csv")
    infer = ["schema", "infer", "banks/North Bank.csv", "--label", "fraud"]
    run_command(*infer, "--output", "schema.toml", cwd=directory)
    return directory


@pytest.fixture(scope="module")
def finished_run(directory):
    """A run that is killed after its first turns, and then resumed."""
    arguments = get_simulate_arguments("run", "--laps", "3")
    simulator = subprocess.Popen([RINGVET, *arguments], cwd=directory, stdout=subprocess.DEVNULL)
    suspended_processes = []
    try:
        committed = "run/banks/*/state/end-layers/*.committed.*"
        wait_until(lambda: len(list(directory.glob(committed))) >= 2 or simulator.poll())
        processes = read_json(directory / "run/processes.json")
        assert Counter(item["role"] for item in processes) == {"replica": 3, "etcd": 3, "bank": 4}
        assert all(is_running(item["pid"]) for item in processes)
        # On few cores the run could otherwise end while the second command starts.
        for pid in (simulator.pid, *(item["pid"] for item in processes)):
            suspended_processes.append(process := psutil.Process(pid))
            process.suspend()
        message = run_command(*arguments, cwd=directory, expected_exit_code=1)
        assert "another simulation is running" in message
    finally:
        simulator.kill()
        simulator.wait()
        for process in suspended_processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()
    reserve_run_ports(directory)
    wait_until(lambda: not any(is_running(item["pid"]) for item in processes))
    run_command(*arguments, cwd=directory)
    return directory / "run"


def test_resumed_run_keeps_one_turn_per_bank_and_lap(finished_run):
    report = read_json(finished_run / "report.json")
    kept = [(turn["lap"], turn["bank"]) for turn in report["turns"] if turn["in_final_model"]]
    names = [Path(name).stem for name in BANK_ROW_COUNTS]
    assert sorted(kept) == sorted((lap, name) for name in names for lap in (1, 2, 3))
    assert report["replica_count"] == 3
    assert read_json(finished_run / "processes.json") == []


@pytest.mark.parametrize("bank", ["North Bank", "tiny"])
def test_every_bank_scores_unseen_rows_well(directory, finished_run, bank):
    test_rows = pl.read_csv(directory / "test.csv")
    test_rows.drop("fraud").write_csv(directory / "unlabelled.csv")
    model = finished_run / "banks" / bank / "model"
    run_command("predict", model, "unlabelled.csv", "--output", "scores.csv", cwd=directory)
    with (directory / "scores.csv").open() as file:
        scores = [float(row["fraud_score"]) for row in csv.DictReader(file)]
    assert average_precision_score(test_rows["fraud"], scores) > 0.85


def test_tampered_ledger_fails_verification(directory, finished_run):
    root = finished_run / "auditor/kit/root.pem"
    run_command("ledger", "verify", "run/ledger.jsonl", "--root", root, cwd=directory)
    text = (finished_run / "ledger.jsonl").read_text()
    (directory / "tampered.jsonl").write_text(text.replace('"passed":true', '"passed":false', 1))
    message = run_command("ledger", "verify", "tampered.jsonl", cwd=directory, expected_exit_code=1)
    assert "tampered.jsonl, line" in message


def test_resuming_with_other_options_is_refused(directory, finished_run):
    arguments = get_simulate_arguments("run", "--policy", "none")
    assert "different policy" in run_command(*arguments, cwd=directory, expected_exit_code=1)


def test_without_etcd_one_replica_runs_and_more_laps_extend_the_run(directory):
    env = os.environ | {"RINGVET_ETCD": str(directory / "absent")}
    arguments = get_simulate_arguments("three", "--replicas", "3")
    assert "etcd-server" in run_command(*arguments, cwd=directory, expected_exit_code=1, env=env)
    for lap_count in (1, 2):
        arguments = get_simulate_arguments("one", "--model", "tiny", "--laps", str(lap_count))
        assert "etcd not found" in run_command(*arguments, cwd=directory, env=env)
        report = read_json(directory / "one/report.json")
        assert report["replica_count"] == 1
        if lap_count == 1:  # A first release has no baseline.
            assert report["is_quality_established"] is False
            assert "is not established" in (directory / "one/report.html").read_text()
        kept_count = sum(turn["in_final_model"] for turn in report["turns"])
        assert kept_count == 4 * lap_count


def test_bad_cell_in_one_bank_file_stops_the_run_with_its_location(directory):
    (directory / "bad").mkdir()
    frame = create_claims(500, np.random.default_rng(1))
    frame.write_csv(directory / "bad/good.csv")
    amounts = frame["amount"].cast(pl.String).scatter(41, "12 EUR")
    frame.with_columns(amounts).write_csv(directory / "bad/broken.csv")
    arguments = get_simulate_arguments("bad-run", "--replicas", "1", data="bad")
    message = run_command(*arguments, cwd=directory, expected_exit_code=1)
    assert all(part in message for part in ("broken.csv", "amount", "12 EUR"))


def test_custom_layers_are_checked_and_then_trained(directory):
    (directory / "factories.py").write_text(
        "from torch import nn\n"
        "from ringvet.model.factory import ModelFactory\n"
        "class Factory(ModelFactory):\n"
        "    def create_tail(self): return nn.Linear(16, 1)\n"
        "class WideTail(ModelFactory):\n"
        "    def create_tail(self): return nn.Linear(16, 2)\n"
    )
    arguments = get_simulate_arguments("custom", "--replicas", "1", "--laps", "1")
    for name, exit_code, text in (("WideTail", 1, "not [3, 1]"), ("Factory", 0, "4 accepted")):
        factory = f"factories:{name}"
        (directory / "custom.toml").write_text(f'[model]\nfactory = "{factory}"\n')
        env = os.environ | {"PYTHONPATH": str(directory), "RINGVET_MODEL_FACTORY": factory}
        options = {"cwd": directory, "env": env, "expected_exit_code": exit_code}
        assert text in run_command(*arguments, "--settings", "custom.toml", **options)
    assert factory in (directory / "custom/charter.json").read_text()
