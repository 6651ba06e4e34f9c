"""Stored histories with rollbacks, reviews and member changes. See tests/stored/README.md."""

import json
import lzma
from pathlib import Path

import pytest

from ringvet.ledger.ledger_file import summarize_ledger_file
from tests.support.commands import run_command

DIRECTORY = Path(__file__).parents[1] / "stored" / "version-1" / "ledgers"
NAMES = (
    *("finished-replay", "unfinished-replay", "repeated-flags", "member-changes", "reviews"),
    *("flags-after-eviction", "random-0", "random-1", "random-2"),
)


def extract_ledger(name, output_directory, input_directory=DIRECTORY):
    """Return the ledger's path, and what the released code derived from it."""
    path = output_directory / "ledger.jsonl"
    path.write_bytes(lzma.decompress((input_directory / f"{name}.jsonl.xz").read_bytes()))
    return path, json.loads((input_directory / f"{name}.json").read_text())


@pytest.mark.parametrize("name", NAMES)
def test_ledger_verifies_with_the_same_turn_counts_release_and_head_hash(name, tmp_path):
    path, expected = extract_ledger(name, tmp_path)
    lines = run_command("ledger", "verify", path, cwd=tmp_path).splitlines()
    for expected_line in expected["verify_output"]:
        assert expected_line in lines


@pytest.mark.parametrize("name", NAMES)
def test_ledger_folds_to_the_same_lineage_and_members(name, tmp_path):
    path, expected = extract_ledger(name, tmp_path)
    summary = summarize_ledger_file(path)
    state = summary.state
    assert state.tip.id == expected["tip_id"]
    assert sorted(summary.find_contributing_turns(state.tip.id)) == expected["lineage_turn_ids"]
    statuses = {name: member.status for name, member in state.members.items()}
    assert statuses == expected["member_statuses"]


@pytest.mark.parametrize("version", [2, 3, 4])
def test_later_ledger_verifies_and_folds_to_the_same_state(version, tmp_path):
    path, expected = extract_ledger("ledger", tmp_path, DIRECTORY.parents[1] / f"version-{version}")
    lines = run_command("ledger", "verify", path, cwd=tmp_path).splitlines()
    assert lines[:-1] == expected["verify_output"]

    state = summarize_ledger_file(path).state.model_dump(mode="json")
    for expert in state["experts"].values():
        expert.pop("withdrawal_index", None)  # Those releases did not derive it.
    state["rules"] = {name: state["rules"][name] for name in expected["state"]["rules"]}
    if version == 2:
        assert state["attempt"] is None
        state |= {"attempt": state["audit"], "last_audit_parent_id": state["audit_origin_id"]}
    assert {name: state[name] for name in expected["state"]} == expected["state"]


@pytest.mark.parametrize("field", ["unix_seconds", "anomaly"])
def test_changed_entry_fails_verification(field, tmp_path):
    path, _ = extract_ledger("finished-replay", tmp_path)
    prefix, key, suffix = path.read_bytes().rpartition(f'"{field}":'.encode())
    path.write_bytes(prefix + key + b"7" + suffix[1:])
    output = run_command("ledger", "verify", path, cwd=tmp_path, expected_exit_code=1)
    assert f"line {len(prefix.splitlines())}:" in output
