"""A version 1 consortium continues from its kits and backups. See tests/stored/README.md."""

import json
from collections import Counter
from contextlib import ExitStack

from tests.support.commands import run_command
from tests.support.stored_archives import (
    append_clamped_row,
    assert_same_backbone_scores,
    assign_free_ports,
    extract_archive,
)
from tests.support.stored_deployment import start_member

FOUNDER_ROLES = {"replica": "replica", "east": "bank", "north": "bank", "south": "bank"}


def count_turns(checkpoints, release):
    """Return each bank's number of turns among the ancestors of release."""
    by_id, checkpoint, turn_counts = {item["id"]: item for item in checkpoints}, release, Counter()
    while checkpoint := by_id.get(checkpoint["parent_id"]):
        turn_counts[checkpoint["bank"]] += 1
    del turn_counts[None]  # A restore has no bank.
    return turn_counts


def test_consortium_restores_scores_the_same_admits_a_bank_and_flags_stored_turns(tmp_path):
    directory = extract_archive("deployment", tmp_path)
    stored_ledger = (directory / "replica/backup/ledger.jsonl").read_bytes()

    def run_as(name, arguments):
        return run_command(*arguments.split(), cwd=directory / name)

    output = run_as("auditor", "enrol install ../operator/grants/auditor.grant.json")
    assert "The charter has split turns" in output
    assign_free_ports(directory)
    for name, role in FOUNDER_ROLES.items():
        run_as(name, f"{role} restore backup")
    run_as("replica", "replica recover --yes")

    with ExitStack() as stack:
        for name, role in FOUNDER_ROLES.items():
            start_member(stack, role, directory / name)
        run_as("auditor", "status --wait complete --timeout 300")
        input_path = "../../inputs/scoring/european.csv"
        clamped_path = append_clamped_row(directory / "south" / input_path)
        output = run_as("south", f"bank predict {clamped_path} --output new.csv --parts")
        assert "end layers" not in output
        assert_same_backbone_scores(directory / "south/new.csv", directory / "expected-scores.csv")

        run_as("operator", "member admit ../west/west.request.json")
        grant, data = "../operator/grants/west.grant.json", "../../inputs/banks/west.parquet"
        run_as("west", f"enrol install {grant} --data {data}")
        start_member(stack, "bank", directory / "west")
        run_as("operator", "status --wait connected --timeout 300")
        run_as("operator", "consortium set-laps 3")
        run_as("operator", "checkpoint flag --bank north")
        run_as("operator", "status --wait complete --timeout 300")
        checkpoints = json.loads(run_as("operator", "checkpoint list --all --json"))
        run_as("auditor", "ledger export")

    (release,) = (item for item in checkpoints if item["status"] == "current release")
    turn_counts = count_turns(checkpoints, release)
    assert turn_counts.pop("west") >= 1
    assert turn_counts == {"east": 3, "south": 3}
    output = run_as("auditor", "ledger verify ledger.jsonl --root kit/root.pem")
    assert f"release: {release['id']}" in output.splitlines()
    run_as("replica", "replica backup backup")  # Extends the stored backup.
    for path in ("auditor/ledger.jsonl", "replica/backup/ledger.jsonl"):
        assert (directory / path).read_bytes().startswith(stored_ledger)
