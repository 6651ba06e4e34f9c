"""Runs the installed ringvet command."""

import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

RINGVET = Path(sys.executable).with_name("ringvet")


_port_reservations = []


def reserve_run_ports(directory):
    """Keep find_free_address from giving other tests the ports of stopped runs in directory."""
    for path in Path(directory).glob("*/replicas/*/replica.toml"):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            port = tomllib.loads(path.read_text())["bind_address"].rpartition(":")[2]
            reservation.bind(("127.0.0.1", int(port)))
            _port_reservations.append(reservation)
        except (OSError, KeyError, ValueError):  # It is reserved, or the test damaged the file.
            reservation.close()


def run_command(*arguments, cwd, expected_exit_code=0, env=None):
    """Return what the command printed."""
    result = subprocess.run([RINGVET, *arguments], cwd=cwd, env=env, capture_output=True, text=True)
    reserve_run_ports(cwd or ".")
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def wait_until(predicate, timeout_seconds=300):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline, f"{predicate} stayed false"
        time.sleep(0.05)
