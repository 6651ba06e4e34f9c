import os
import subprocess
import sys

import pytest

from ringvet.model.openmp import BANK_SPIN_COUNT, REPLICA_SPIN_COUNT

SCRIPT = """
import sys
from ringvet.cli.main import app
try:
    app([sys.argv[1], "run"])
finally:
    import torch
"""


@pytest.mark.parametrize(
    ("role", "expected"), [("bank", BANK_SPIN_COUNT), ("replica", REPLICA_SPIN_COUNT)]
)
def test_member_sets_the_spin_count_before_openmp_is_loaded(role, expected, tmp_path):
    environment = {name: value for name, value in os.environ.items() if "OMP_" not in name}
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT, role],
        cwd=tmp_path,
        env=environment | {"OMP_DISPLAY_ENV": "VERBOSE"},
        capture_output=True,
        text=True,
        check=False,
    )

    assert f"GOMP_SPINCOUNT = '{expected}'" in result.stderr
