"""Enrolment commands keep the files that they did not create, and renew after a failed attempt."""

import shutil
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import Mock

import pytest

from ringvet.consortium import authority, connection, expiry, issuer, kits, membership
from ringvet.consortium.documents import EnrolmentError, Grant, SigningRequest, load_document
from ringvet.consortium.kits import load_pending_keys
from ringvet.protocol.identity import parse_certificate
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.client import ClusterUnavailableError, OutcomeUnknownError
from ringvet.transport.credentials import Credentials
from tests.support.consortium_enrolment import (
    BANK_NAMES,
    initialize_consortium,
    install_bank,
    make_requests,  # noqa: F401  (an autouse fixture)
    run_command,
)
from tests.support.enrolment_outputs import BANK_REQUEST_PATH, rotate_member


@pytest.fixture(autouse=True)
def use_closed_port(make_requests, monkeypatch):  # noqa: F811
    monkeypatch.setattr(connection, "COMMAND_TIMEOUT_SECONDS", 0.1)
    address = find_free_address()
    run_command("enrol", "request", "replica", "r1", "--address", address, "-C", "replica")


def renew_operator(monkeypatch):
    run_command("enrol", "request", "operator", "operator", "-C", "operator")
    rotate_member("operator/operator.request.json")
    run_command("enrol", "install", "operator/grants/operator.grant.json", "-C", "operator")
    # The kit of an operator who has reached the ring holds the replica's expired certificate.
    monkeypatch.setattr(membership, "list_expired_names", lambda _: ["r1"])


def advance_clock_by_two_days(monkeypatch):
    class LaterDatetime(datetime):
        @classmethod
        def now(cls, tz=UTC):
            return datetime.now(tz) + timedelta(days=2)

    for module in (authority, expiry, issuer):
        monkeypatch.setattr(module, "datetime", LaterDatetime)


@pytest.mark.parametrize("name", ["root.pem", "operator.toml", "grants/r1.grant.json"])
def test_init_overwrites_no_file(name):
    (path := Path("operator", name)).parent.mkdir(parents=True)
    path.write_text("[rules]\n")
    with pytest.raises(EnrolmentError, match=f"{name} already exists"):
        initialize_consortium("--settings", name)
    assert [item for item in Path("operator").rglob("*") if item.is_file()] == [path]
    assert path.read_text() == "[rules]\n"


def test_grant_never_overwrites_its_request():
    initialize_consortium()
    address = find_free_address()
    run_command("enrol", "request", "replica", "r1", "--address", address, "-C", "moved")
    path = Path(shutil.copy("moved/r1.request.json", "operator/grants/r1.grant.json"))
    with pytest.raises(EnrolmentError, match="would overwrite the request"):
        rotate_member(path)
    assert load_document(SigningRequest, path).address == address


def test_install_never_overwrites_the_kit_of_another_member():
    initialize_consortium()
    install_bank(0)
    shutil.copy("bank-1/kit/pending-keys.pem", "bank-0/kit")
    grant_path = f"operator/grants/{BANK_NAMES[1]}.grant.json"
    with pytest.raises(EnrolmentError, match="belongs to bank"):
        run_command("enrol", "install", grant_path, "-C", "bank-0")
    assert Credentials.load(Path("bank-0/kit")).identity.name == BANK_NAMES[0]


def test_request_after_an_interrupted_install_has_new_keys():
    initialize_consortium()
    shutil.copy("bank-0/kit/pending-keys.pem", ".")
    install_bank(0)
    shutil.copy("pending-keys.pem", "bank-0/kit")
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    installed_key = Credentials.load(Path("bank-0/kit")).identity.public_key
    assert load_document(SigningRequest, BANK_REQUEST_PATH).signing_key != installed_key


def test_copy_of_a_kit_with_pending_keys_cannot_install_the_grant_of_a_later_request():
    shutil.copytree("bank-0/kit", "copy/kit")
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    initialize_consortium()
    grant_path = f"operator/grants/{BANK_NAMES[0]}.grant.json"
    with pytest.raises(EnrolmentError, match="answers another request"):
        run_command("enrol", "install", grant_path, "-C", "copy", "--data", "rows.csv")
    install_bank(0)
    assert not Path("bank-0/kit/pending-keys.pem").exists()


def test_grant_of_an_earlier_request_leaves_the_later_one_pending():
    initialize_consortium()
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    grant_path = f"operator/grants/{BANK_NAMES[0]}.grant.json"
    output = run_command("enrol", "install", grant_path, "-C", "bank-0", "--data", "rows.csv")
    assert "answers an earlier request" in output
    (keys,) = load_pending_keys(Path("bank-0/kit/pending-keys.pem"))
    assert keys.public_signing_key == load_document(SigningRequest, BANK_REQUEST_PATH).signing_key


@pytest.mark.parametrize("is_outcome_unknown", [False, True])
@pytest.mark.parametrize(
    ("role", "name", "directory"),
    [("operator", "operator", "operator"), ("bank", BANK_NAMES[0], "bank-0")],
)
def test_renewal_that_failed_before_expiry_succeeds_after_it(
    monkeypatch, role, name, directory, is_outcome_unknown
):
    initialize_consortium("--valid-days", 1)
    install_bank(0)
    founder = Credentials.load(Path(directory, "kit")).identity
    run_command("enrol", "request", role, name, "-C", directory)
    with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
        if is_outcome_unknown:
            patch.setattr(membership, "submit_command", Mock(side_effect=OutcomeUnknownError))
        rotate_member(Path(directory, f"{name}.request.json"))

    advance_clock_by_two_days(monkeypatch)
    if role == "bank":
        renew_operator(monkeypatch)
    if not is_outcome_unknown:  # Otherwise the docs say to repeat only `member rotate`.
        run_command("enrol", "request", role, name, "-C", directory)
    assert "has expired" in rotate_member(Path(directory, f"{name}.request.json"))
    grant = load_document(Grant, Path(f"operator/grants/{name}.grant.json"))
    assert parse_certificate(grant.certificate).renews(founder)


@pytest.mark.parametrize("role", ["operator", "bank", "auditor"])
def test_copy_from_before_an_admission_renews_the_member_after_expiry(monkeypatch, role):
    initialize_consortium("--valid-days", 1)
    run_command("enrol", "request", role, "late", "-C", "late")
    other_copy = shutil.copytree("operator/authority", "other-copy")
    options = ("--valid-days", 1, "--authority", other_copy, "-c", "operator/operator.toml")
    with monkeypatch.context() as patch:
        patch.setattr(membership, "submit_command", Mock())
        run_command("member", "admit", "late/late.request.json", *options)
    grant_path = Path("operator/grants/late.grant.json")
    admitted = parse_certificate(load_document(Grant, grant_path).certificate)

    advance_clock_by_two_days(monkeypatch)
    renew_operator(monkeypatch)
    run_command("enrol", "request", role, "late", "-C", "late")
    for _ in range(2):
        grant_path.unlink()
        assert "lacks the old certificate" in rotate_member("late/late.request.json")
        assert parse_certificate(load_document(Grant, grant_path).certificate).renews(admitted)


def test_stale_copy_does_not_report_a_rotation_that_the_ring_lacks(monkeypatch):
    initialize_consortium("--valid-days", 1)
    options = ("-c", "operator/operator.toml")
    options += ("--authority", shutil.copytree("operator/authority", "other-copy"))
    run_command("enrol", "request", "bank", "late", "-C", "late")
    run_command("enrol", "request", "operator", "operator", "-C", "operator")
    with monkeypatch.context() as patch:
        patch.setattr(membership, "submit_command", Mock())
        run_command("member", "admit", "late/late.request.json", *options)
        run_command("member", "rotate", "operator/operator.request.json", *options)
    run_command("enrol", "install", "operator/grants/operator.grant.json", "-C", "operator")

    advance_clock_by_two_days(monkeypatch)
    run_command("enrol", "request", "bank", "late", "-C", "late")
    # A read-only kit keeps the replica's expired certificate after its renewal.
    monkeypatch.setattr(membership, "list_expired_names", lambda _: ["r1"])
    with pytest.raises(ClusterUnavailableError, match="repeat this command"):
        rotate_member("late/late.request.json")


def test_expired_operator_does_not_report_a_rotation_that_the_ring_lacks(monkeypatch):
    initialize_consortium("--valid-days", 1)
    other_copy = shutil.copytree("operator/authority", "other-copy")
    run_command("enrol", "request", "bank", "late", "-C", "late")
    with monkeypatch.context() as patch:
        patch.setattr(membership, "submit_command", Mock())
        options = ("--authority", other_copy, "-c", "operator/operator.toml")
        run_command("member", "admit", "late/late.request.json", *options)

    advance_clock_by_two_days(monkeypatch)
    run_command("enrol", "request", "bank", "late", "-C", "late")
    with pytest.raises(ClusterUnavailableError, match="own certificate first"):
        rotate_member("late/late.request.json")


def test_unknown_bank_gets_no_grant_without_the_ring_before_expiry():
    initialize_consortium()
    run_command("enrol", "request", "bank", "late", "-C", "late")
    with pytest.raises(ClusterUnavailableError):
        rotate_member("late/late.request.json")
    assert not Path("operator/grants/late.grant.json").exists()


def create_bank_request(monkeypatch, clock_offset_hours):
    unix_nanoseconds = time.time_ns() + clock_offset_hours * 3600 * 10**9
    monkeypatch.setattr(kits, "time", Mock(time_ns=lambda: unix_nanoseconds))
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    return load_document(SigningRequest, BANK_REQUEST_PATH)


@pytest.mark.parametrize("is_installed", [False, True])
def test_requests_stay_ordered_if_the_clock_steps_back(monkeypatch, is_installed):
    earlier = create_bank_request(monkeypatch, clock_offset_hours=2)
    if is_installed:
        initialize_consortium()
        install_bank(0)
        BANK_REQUEST_PATH.unlink()
    later = create_bank_request(monkeypatch, clock_offset_hours=0)
    assert later.unix_microseconds > earlier.unix_microseconds


def test_request_beyond_the_clock_skew_is_refused_and_does_not_affect_the_next(monkeypatch):
    create_bank_request(monkeypatch, clock_offset_hours=25)
    with pytest.raises(EnrolmentError, match="more than 1 day ahead"):
        initialize_consortium()
    create_bank_request(monkeypatch, clock_offset_hours=0)
    initialize_consortium()


@pytest.mark.parametrize("offline_attempt_count", [0, 2])
def test_rotation_repeated_after_expiry_sends_the_installed_certificate(
    monkeypatch, offline_attempt_count
):
    initialize_consortium("--valid-days", 1)
    install_bank(0)
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    with monkeypatch.context() as patch:
        patch.setattr(membership, "submit_command", Mock())
        rotate_member(BANK_REQUEST_PATH)
    install_bank(0)

    advance_clock_by_two_days(monkeypatch)
    renew_operator(monkeypatch)
    for _ in range(offline_attempt_count):
        rotate_member(BANK_REQUEST_PATH)
    monkeypatch.setattr(membership, "submit_command", submit_command := Mock())
    rotate_member(BANK_REQUEST_PATH)

    sent = parse_certificate(submit_command.call_args.args[1].certificate)
    assert sent == Credentials.load(Path("bank-0/kit")).identity
