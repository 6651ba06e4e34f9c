"""Enrolment uses the kit that the member's configuration names."""

from pathlib import Path
from unittest.mock import Mock

from ringvet.consortium import membership
from ringvet.consortium.config import load_config
from ringvet.consortium.documents import SigningRequest, load_document
from tests.support.consortium_enrolment import (
    BANK_NAMES,
    initialize_consortium,
    install_bank,
    make_requests,  # noqa: F401  (an autouse fixture)
    run_command,
)
from tests.support.enrolment_outputs import BANK_REQUEST_PATH, rotate_member


def test_rotation_replaces_the_keys_in_a_custom_kit_directory(monkeypatch):
    initialize_consortium()
    install_bank(0)
    Path("bank-0/kit").rename("secrets")
    path = Path("bank-0/bank.toml")
    path.write_text(path.read_text().replace('"kit"', '"../secrets"'))
    monkeypatch.setattr(membership, "submit_command", Mock())

    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    rotate_member(BANK_REQUEST_PATH)
    install_bank(0)

    expected_key = load_document(SigningRequest, BANK_REQUEST_PATH).signing_key
    assert load_config(path).load_credentials().identity.public_key == expected_key
    assert not Path("bank-0/kit").exists()
