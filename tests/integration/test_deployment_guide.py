"""Runs the walkthrough of docs/deployment.md as written, with only the ports changed."""

import json
import os
import re
import signal
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

import polars as pl

from ringvet.model.metrics import compute_pr_auc
from ringvet.simulation.cluster import find_free_address

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "deployment.md"


def extract_script() -> str:
    script = "".join(re.findall(r"```bash\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL))
    return re.sub(r"127\.0\.0\.1:\d+", lambda _: find_free_address(), script)


def run_script(script: str, directory: Path) -> str:
    """Return the output of script, which stops at the first command that fails."""
    output_path = directory / "output.txt"
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with output_path.open("w") as output_file:
        shell = subprocess.Popen(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=directory,
            env=os.environ | {"PATH": search_path},
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        exit_code = shell.wait()
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert exit_code == 0, output_path.read_text()[-4000:]
    return output_path.read_text()


def test_walkthrough_trains_changes_membership_and_scores_a_file(tmp_path):
    output = run_script(extract_script(), tmp_path)

    lines = (tmp_path / "auditor" / "ledger.jsonl").read_text().splitlines()
    records = [json.loads(line)["record"] for line in lines]
    accepted = [
        records[record["attempt_id"]]
        for record in records
        if record["type"] == "checkpoint_accepted"
    ]
    turn_counts = Counter(opening["lap"] for opening in accepted if opening["kind"] == "train")
    last_lap_banks = {opening["bank"] for opening in accepted if opening["lap"] == 5}
    assert all(turn_counts[lap] >= 7 for lap in range(1, 6))
    assert "bank-008" in last_lap_banks
    assert "bank-007" not in last_lap_banks
    assert re.search(r"replica-1 +no answer", output)

    labels = pl.read_csv(tmp_path / "data" / "test.csv")["is_fraud"].to_torch()
    scores = pl.read_csv(tmp_path / "bank-008" / "scores.csv")["fraud_score"]
    offline_scores = pl.read_csv(tmp_path / "bank-008" / "offline-scores.csv")["fraud_score"]
    pr_auc = compute_pr_auc(scores.to_torch(), labels)
    assert scores.equals(offline_scores)
    assert pr_auc > 10 * labels.float().mean()
    assert f"PR-AUC  {pr_auc:.3f}" in output

    for name in ("replica-1", "replica-2", "replica-3", "bank-000", "bank-007", "bank-008"):
        last_line = (tmp_path / name / "log.jsonl").read_text().splitlines()[-1]
        assert json.loads(last_line)["event"] == "stopped"
