"""Version 1 simulations resume on real processes. See tests/stored/README.md."""

import json

import polars as pl
import pytest
from sklearn.metrics import average_precision_score

from ringvet.model.export import load_manifest
from ringvet.protocol.decisions import AUDIT_RETRY_TURNS
from tests.support.commands import run_command
from tests.support.stored_archives import (
    append_clamped_row,
    assert_same_backbone_scores,
    assign_free_ports,
    extract_archive,
    read_scores,
)
from tests.support.stored_runs import reserve_stored_ports

BANK_NAMES = ("east", "north", "south", "west")


def resume_run(run, lap_count):
    """Repeat the command that started run, and return its report."""
    inputs = ("--data", "inputs/banks", "--schema", "inputs/schema.toml")
    options = ("--settings", "inputs/settings.toml", "--laps", str(lap_count))
    run_command("simulate", *inputs, *options, "--output", run, cwd=run.parent)
    return json.loads((run / "report.json").read_text())


def list_released_turns(report):
    return [turn for turn in report["turns"] if turn["in_final_model"]]


def count_failed_audits(run):
    """These banks have so few fraud rows that an audit may fail, which adds turns."""
    lines = (run / "ledger.jsonl").read_text().splitlines()
    records = [json.loads(line)["record"] for line in lines]
    return sum(
        records[record["attempt_id"]]["kind"] == "release"
        for record in records
        if record.get("reason") in ("panel_vote_failed", "release_check_failed")
    )


def write_scores(run, input_path="inputs/scoring/iso.csv"):
    output = run.parent / "scores.csv"
    arguments = (run / "banks/east/model", input_path, "--output", output)
    run_command("predict", *arguments, "--parts", cwd=run.parent)
    return output


def assert_new_release(run, report, stored_ledger, min_pr_auc=0.6):
    """Check that the ledger extends stored_ledger and verifies, and that its release is good."""
    assert (run / "ledger.jsonl").read_bytes().startswith(stored_ledger)
    root = ("--root", "auditor/kit/root.pem")
    output = run_command("ledger", "verify", "ledger.jsonl", *root, cwd=run)
    assert f"release: {report['release_id']}" in output.splitlines()
    labels = pl.read_csv(run.parent / "inputs/scoring/iso.csv")["fraud"]
    scores_path = write_scores(run)
    for column in ("fraud_score", "backbone_score"):
        assert average_precision_score(labels, read_scores(scores_path, column)) > min_pr_auc


def assert_finished_run_resumes(run, replica_count):
    stored_ledger = (run / "ledger.jsonl").read_bytes()
    stored_report = json.loads((run / "report.json").read_text())
    (run / "banks/east/model/model.safetensors").unlink()

    report = resume_run(run, lap_count=2)
    assert report["release_id"] == stored_report["release_id"]
    input_path = append_clamped_row(run.parent / "inputs/scoring/iso.csv")
    assert_same_backbone_scores(write_scores(run, input_path), run / "expected-scores.csv")
    assert report["expert_count"] == report["local_model_count"] == len(BANK_NAMES)
    assert tuple(load_manifest(run / "banks/east/model").expert_digests) == BANK_NAMES

    report = resume_run(run, lap_count=3)
    assert report["replica_count"] == replica_count
    turns = list_released_turns(report)
    stored_ids = [turn["attempt_id"] for turn in stored_report["turns"]]
    assert [turn["attempt_id"] for turn in turns if turn["lap"] < 3] == stored_ids
    assert sorted(turn["bank"] for turn in turns if turn["lap"] == 3) == list(BANK_NAMES)
    assert_new_release(run, report, stored_ledger)
    scores = read_scores(run.parent / "scores.csv", "backbone_score")
    assert scores != read_scores(run / "expected-scores.csv")
    assert not list(run.glob("replicas/*/state/*.corrupt*"))


def test_run_with_1_replica_scores_the_same_and_trains_another_lap(tmp_path):
    run = extract_archive("run-1-replica", tmp_path)
    assign_free_ports(run)
    assert_finished_run_resumes(run, replica_count=1)


def test_run_with_3_replicas_scores_the_same_and_trains_another_lap(tmp_path):
    run = extract_archive("run-3-replicas", tmp_path)
    with reserve_stored_ports(run):
        assert_finished_run_resumes(run, replica_count=3)


def test_run_killed_in_a_replay_releases_every_other_bank_and_not_the_flagged_turn(tmp_path):
    """Of one lap, the first turn is flagged, one is replayed, one is open and one is queued."""
    run = extract_archive("run-open-replay", tmp_path)
    assign_free_ports(run)
    flagged_turn = json.loads((run / "report.json").read_text())["turns"][0]

    report = resume_run(run, lap_count=1)

    turns = list_released_turns(report)
    assert flagged_turn["attempt_id"] not in [turn["attempt_id"] for turn in turns]
    assert {turn["bank"] for turn in turns} >= set(BANK_NAMES) - {flagged_turn["bank"]}
    # Version 1 reaches 0.41 with these three turns, and random scores reach 0.1.
    assert_new_release(run, report, (run / "expected-ledger.jsonl").read_bytes(), min_pr_auc=0.3)


@pytest.mark.parametrize("kind", ["turn", "release"])
def test_run_killed_in_a_vote_releases_one_turn_per_bank_and_lap(kind, tmp_path):
    run = extract_archive(f"run-open-{kind}", tmp_path)
    assign_free_ports(run)

    report = resume_run(run, lap_count=2)

    turns = sorted((turn["bank"], turn["lap"]) for turn in list_released_turns(report))
    failed_audit_count = count_failed_audits(run)
    assert failed_audit_count <= 4
    laps = range(1, 3 + failed_audit_count * AUDIT_RETRY_TURNS // len(BANK_NAMES))
    assert turns == [(bank, lap) for bank in BANK_NAMES for lap in laps]
    assert_new_release(run, report, (run / "expected-ledger.jsonl").read_bytes())
