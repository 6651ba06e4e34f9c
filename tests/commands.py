"""Runs the installed ringvet command."""

import subprocess
import sys
import time
from pathlib import Path

RINGVET = Path(sys.executable).with_name("ringvet")
RELEASE_LIMITS_PATH = Path(__file__).with_name("release_limits.toml")


def run_command(*arguments, cwd, expected_exit_code=0, env=None):
    """Return what the command printed."""
    result = subprocess.run([RINGVET, *arguments], cwd=cwd, env=env, capture_output=True, text=True)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def wait_until(predicate, timeout_seconds=300):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline, f"{predicate} stayed false"
        time.sleep(0.05)
