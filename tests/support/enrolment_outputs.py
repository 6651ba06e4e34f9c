"""Fixtures and helpers that test_enrolment_outputs.py shares with other tests."""

from pathlib import Path

from tests.support.consortium_enrolment import (
    BANK_NAMES,
    run_command,
)

BANK_REQUEST_PATH = Path("bank-0") / f"{BANK_NAMES[0]}.request.json"


def rotate_member(request_path):
    return run_command("member", "rotate", request_path, "-c", "operator/operator.toml")
