"""Which certificate replaces which, in the roster and in the ledger."""

from datetime import timedelta

import pytest

from ringvet.consortium.authority import Authority
from ringvet.consortium.kits import PrivateKeys
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.transport.roster import ReplicaRoster

AUTHORITY = Authority.create()


def issue_certificate(role, previous=None, validity_days=1.0, authority=AUTHORITY, name="member"):
    request = PrivateKeys().create_request(name, role, "r.test:1" if role is Role.REPLICA else None)
    generation = parse_certificate(previous).generation if previous else 0
    return authority.issue_certificate(request, timedelta(validity_days), generation)


def load_roster(path):
    return ReplicaRoster(path, AUTHORITY.root.certificate_pem, issue_certificate(Role.BANK))


def test_roster_keeps_the_newest_genuine_certificate_across_restarts(tmp_path):
    old = issue_certificate(Role.REPLICA)
    new = issue_certificate(Role.REPLICA, old)
    foreign = issue_certificate(Role.REPLICA, new, authority=Authority.create())
    bank = issue_certificate(Role.BANK, new)
    roster = load_roster(tmp_path / "roster.json")
    for certificate in (old, new, old, foreign, bank, "not a certificate"):
        roster.add_certificates([certificate])

    for loaded in (roster, load_roster(tmp_path / "roster.json")):
        assert loaded.certificates == {"member": new}
        assert loaded.is_superseded(parse_certificate(old))
        assert loaded.get_trusted_pem().count(b"BEGIN CERTIFICATE") == 1


def test_damaged_roster_file_is_replaced(tmp_path):
    (path := tmp_path / "roster.json").write_bytes(b"\xff{")
    load_roster(path).add_certificates([certificate := issue_certificate(Role.REPLICA)])
    assert load_roster(path).certificates == {"member": certificate}


@pytest.mark.parametrize("role", list(Role))
@pytest.mark.parametrize("has_expired", [False, True])
def test_only_replicas_operators_and_expired_members_renew_without_a_command(role, has_expired):
    old_pem = issue_certificate(role, validity_days=-0.5 if has_expired else 1)
    old, new = parse_certificate(old_pem), parse_certificate(issue_certificate(role, old_pem))
    other = parse_certificate(issue_certificate(role, old_pem, name="other"))

    assert new.renews(old) == (has_expired or role in (Role.REPLICA, Role.OPERATOR))
    assert not (old.renews(new) or old.renews(old) or other.renews(old))
