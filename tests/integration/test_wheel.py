"""The built wheel holds everything that a run needs outside the checkout."""

import json
import os
import subprocess
import sys
from pathlib import Path

CHECKOUT = Path(__file__).parents[2]


def test_wheel_runs_the_demo_outside_the_checkout(tmp_path, capfd):
    site = tmp_path / "site"
    pip = [sys.executable, "-m", "pip", "--quiet"]
    subprocess.run([*pip, "wheel", "--no-deps", "--wheel-dir", tmp_path, CHECKOUT], check=True)
    (wheel,) = tmp_path.glob("*.whl")
    subprocess.run([*pip, "install", "--no-deps", "--target", site, wheel], check=True)

    def run_python(*arguments):
        env = os.environ | {"PYTHONPATH": str(site)}
        return subprocess.check_output(
            [sys.executable, *arguments], cwd=tmp_path, env=env, text=True
        )

    assert run_python("-c", "import ringvet; print(ringvet.__file__)").startswith(str(site))
    output = run_python(site / "bin/ringvet", "demo", "--output", "run")

    assert "Traceback" not in capfd.readouterr().err
    labels = ("Undefended", "PR-AUC", "Attack success", "Heavy poison", "Hidden backdoor")
    assert all(label in output for label in labels)
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert len({turn["bank"] for turn in report["turns"]}) == 20
    assert report["expert_count"] > 10
    assert "Lineage" in (tmp_path / "run/report.html").read_text()
    assert run_python(site / "bin/ringvet", "ledger", "verify", "run/ledger.jsonl").startswith(
        "valid"
    )
