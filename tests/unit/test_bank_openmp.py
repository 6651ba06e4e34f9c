import os
import subprocess
import sys

from ringvet.bank.openmp import SPIN_COUNT

SCRIPT = """
from ringvet.cli.main import app
try:
    app(["bank", "run"])
finally:
    import torch
"""


def test_bank_sets_the_spin_count_before_openmp_is_loaded(tmp_path):
    environment = {name: value for name, value in os.environ.items() if "OMP_" not in name}
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT],
        cwd=tmp_path,
        env=environment | {"OMP_DISPLAY_ENV": "VERBOSE"},
        capture_output=True,
        text=True,
        check=False,
    )

    assert f"GOMP_SPINCOUNT = '{SPIN_COUNT}'" in result.stderr
