"""The replay at its smallest. docs/results.md has the figures of a whole year."""

import re

from ringvet.bench.history.events import load_history
from ringvet.bench.year.replay import run_replay
from ringvet.bench.year.workload import ReplayConfig


def is_loss_from_withdrawal(violation, directory):
    """Return whether violation compares a release without the withdrawn bank to one with it."""
    (withdrawal_index,) = (
        entry["index"]
        for entry in load_history(directory).entries
        if entry["record"]["type"] == "command_applied"
        and entry["record"]["command"]["action"]["type"] == "withdraw_banks"
    )
    match = re.fullmatch(r"release (\d+) has PR-AUC .* of release (\d+)", violation.description)
    return bool(match) and int(match[2]) < withdrawal_index < int(match[1])


def test_short_replay_makes_every_change_and_breaks_no_promise(tmp_path):
    config = ReplayConfig(
        day_count=10,
        day_seconds=1,
        bank_count=4,
        daily_row_count=60,
        replica_count=1,
        first_lap_count=2,
        model="tiny",
        fault_interval_days=0,
    )

    report = run_replay(tmp_path, config)

    # Six turns without the withdrawn bank can be much worse, and ten held-out fraud rows miss it.
    violations = report.faults.violations
    assert [item for item in violations if not is_loss_from_withdrawal(item, tmp_path)] == []
    assert {"amendment adopted", "clean release"} <= report.events.keys()
    assert len(report.days) == 10 and report.held_file_banks == ()
    assert list(report.banks) == ["bank-000", "bank-001", "bank-003"]
    assert report.faults.record_counts["lap_started"] > 0
    assert all(bank.pr_auc > 0.1 for bank in report.banks.values())  # Chance gives 0.02.
    assert "bank-003: PR-AUC" in report.describe()
