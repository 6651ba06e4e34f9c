"""An operator flags a bank of a running simulation, through the command line."""

import json
import subprocess

import polars as pl
from sklearn.metrics import average_precision_score

from tests.support.commands import RINGVET, run_command, wait_until

SIMULATE = ["simulate", "--data", "data/banks", "--schema", "data/schema.toml", "--laps", "4"]
FLAGGED_BANK = "bank-002"


def measure_pr_auc(directory, run):
    model = f"{run}/banks/bank-000/model"
    run_command("predict", model, "data/test.csv", "--output", "scores.csv", cwd=directory)
    labels = pl.read_csv(directory / "data" / "test.csv")["is_fraud"]
    return average_precision_score(labels, pl.read_csv(directory / "scores.csv")["fraud_score"])


def list_checkpoints(directory, *options):
    arguments = [RINGVET, "checkpoint", "list", "--json", *options]
    result = subprocess.run(arguments, cwd=directory / "run" / "operator", capture_output=True)
    return json.loads(result.stdout or "[]"), result.stderr.decode()


def test_flagged_bank_leaves_the_model_and_the_next_release_is_as_good(tmp_path):
    run_command("data", "generate", "--banks", "6", "--output", "data", cwd=tmp_path)
    operator = tmp_path / "run" / "operator"
    arguments = [RINGVET, *SIMULATE, "--output", "run", "--replicas", "1"]
    with subprocess.Popen(arguments, cwd=tmp_path) as simulation:
        wait_until((operator / "operator.toml").exists)
        wait_until(lambda: len(list_checkpoints(tmp_path)[0]) >= 8)
        run_command("checkpoint", "flag", "--bank", FLAGGED_BANK, cwd=operator)
        checkpoints, _ = list_checkpoints(tmp_path, "--all")
        _, notice = list_checkpoints(tmp_path, "--limit", "2")
    assert simulation.returncode == 0

    assert {item["status"] for item in checkpoints if item["bank"] == FLAGGED_BANK} == {"flagged"}
    assert "flagged" not in {
        item["status"] for item in checkpoints if item["bank"] not in (None, FLAGGED_BANK)
    }
    assert "beyond --limit 2" in notice
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    kept_turns = [(turn["bank"], turn["lap"]) for turn in report["turns"] if turn["in_final_model"]]
    other_banks = {path.stem for path in (tmp_path / "data" / "banks").iterdir()} - {FLAGGED_BANK}
    assert {bank for bank, _ in kept_turns} == other_banks
    assert 0.5 < report["release_quality"]["pr_auc"] <= 1
    assert "at 0.1% false positives" in (tmp_path / "run" / "report.html").read_text()
    assert len(kept_turns) == len(set(kept_turns))
    run_command("ledger", "verify", "run/ledger.jsonl", cwd=tmp_path)

    next((tmp_path / "data" / "banks").glob(f"{FLAGGED_BANK}.*")).unlink()
    run_command(*SIMULATE, "--output", "control", "--replicas", "1", cwd=tmp_path)
    # Banks draw secret seeds, so two runs differ. `ringvet bench rollback` measures the ratio.
    assert measure_pr_auc(tmp_path, "run") > 0.9 * measure_pr_auc(tmp_path, "control")

    run_command(*SIMULATE, "--output", "control", "--flag-bank", "bank-001", cwd=tmp_path)
    assert not (tmp_path / "control" / "banks" / "bank-001" / "model").exists()
    assert measure_pr_auc(tmp_path, "control") > 0.8 * measure_pr_auc(tmp_path, "run")
