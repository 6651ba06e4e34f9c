"""A replaced key stays invalid, although any copy of the authority can certify it again."""

from datetime import timedelta
from itertools import permutations

import pytest

from ringvet.consortium.authority import Authority
from ringvet.consortium.kits import PrivateKeys
from ringvet.protocol import records
from ringvet.protocol.command_effects import plan_command
from ringvet.protocol.commands import AdmitMember, RotateKey, SetMemberStatus
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.protocol.validation import InvalidRecordError
from ringvet.transport.roster import ReplicaRoster
from tests.support.replaced_keys import issue_certificates, rotate_keys
from tests.support.ring_driver import AUTHORITY, REPLICAS, RUN_ID, KeyHolder, RingDriver, get_member


def create_roster(path):
    return ReplicaRoster(path, AUTHORITY.root.certificate_pem, get_member("operator").certificate)


@pytest.mark.parametrize("name", ["bank-00", REPLICAS[2]])
@pytest.mark.parametrize("replaced_key_number", [0, 1])
def test_replaced_key_returns_neither_by_command_nor_by_renewal(name, replaced_key_number):
    ring = RingDriver(4)
    *rotations, certificate = issue_certificates(name, 1, 2, replaced_key_number)
    rotate_keys(ring, *rotations)

    with pytest.raises(InvalidRecordError, match="replaced by newer ones"):
        plan_command(ring.state, RotateKey(certificate=certificate))
    with pytest.raises(InvalidRecordError, match="replaced by newer ones"):
        rotate_keys(ring, certificate)
    with pytest.raises(InvalidRecordError, match="does not renew"):
        ring.append(records.CertificateRenewed(certificate=certificate))
    assert not ring.state.is_member(parse_certificate(certificate))


def test_delayed_rotation_cannot_replace_a_later_one():
    ring = RingDriver(4)
    delayed, later = issue_certificates("bank-00", 1, 2)
    rotate_keys(ring, later)
    with pytest.raises(InvalidRecordError, match="replaced by newer ones"):
        rotate_keys(ring, delayed)


@pytest.mark.parametrize("ledger_index", [0, 1])
@pytest.mark.parametrize("action_type", [AdmitMember, RotateKey])
def test_every_certificate_of_the_current_key_is_applied_and_valid(action_type, ledger_index):
    ring, certificates = RingDriver(4), issue_certificates("bank-00", 1, 1)
    rotate_keys(ring, certificates[ledger_index])
    for certificate in certificates:
        assert plan_command(ring.state, action_type(certificate=certificate)).is_applied
        assert ring.state.is_member(parse_certificate(certificate))


@pytest.mark.parametrize("action_type", [AdmitMember, RotateKey])
def test_request_of_a_removed_member_is_refused(action_type):
    ring = RingDriver(4)
    ring.append(ring.build_command(SetMemberStatus(name="bank-00", status="removed")))
    with pytest.raises(InvalidRecordError, match="'bank-00' was removed for good"):
        plan_command(ring.state, action_type(certificate=get_member("bank-00").certificate))


def test_version_3_ledger_with_a_returned_key_verifies_and_takes_the_newest_key(tmp_path):
    ring, (replaced, newest) = RingDriver(4, version=3), issue_certificates(REPLICAS[2], 1, 2)
    rotate_keys(ring, replaced, newest, replaced)
    ring.append(records.LedgerUpgraded(version=4))
    roster = create_roster(tmp_path / "roster.json")
    roster.add_certificates([replaced, newest, replaced])

    assert roster.is_superseded(parse_certificate(replaced))
    ring.append(records.CertificateRenewed(certificate=roster.certificates[REPLICAS[2]]))
    state = fold_ledger(ring.entries)
    assert state.is_member(parse_certificate(newest))
    with pytest.raises(InvalidRecordError, match="replaced by newer ones"):
        plan_command(state, RotateKey(certificate=replaced))


def test_operator_renews_without_a_command_from_version_4_on():
    ring, founder = RingDriver(4, version=3), get_member("operator").identity
    request = PrivateKeys().create_request("operator", Role.OPERATOR)
    certificate = AUTHORITY.issue_certificate(request, timedelta(1), founder.generation)
    with pytest.raises(InvalidRecordError, match="does not renew"):
        ring.append(records.CertificateRenewed(certificate=certificate))
    ring.append(records.LedgerUpgraded(version=4))
    ring.append(records.CertificateRenewed(certificate=certificate))
    assert not (ring.state.is_member(founder) or ring.state.is_renewal(founder))


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_roster_keeps_the_newest_key_in_any_order_and_passes_it_on(tmp_path, order):
    name = REPLICAS[0]
    _, newest, returned = certificates = issue_certificates(name, 1, 2, 1)
    for index in order:
        create_roster(tmp_path / "roster.json").add_certificates([certificates[index]])
    (tmp_path / "peer.json").write_bytes(create_roster(tmp_path / "roster.json").to_bytes())

    roster = create_roster(tmp_path / "peer.json")
    assert roster.certificates == {name: newest}
    assert roster.is_superseded(parse_certificate(returned))
    assert roster.get_trust_anchor(name) in newest


@pytest.mark.parametrize("name", ["bank-00", "operator", REPLICAS[2]])
@pytest.mark.parametrize("earlier_fields", [{}, {"unix_microseconds": 0}], ids=["dated", "undated"])
def test_earlier_request_with_a_later_certificate_replaces_no_key(tmp_path, name, earlier_fields):
    ring, founder, earlier_keys = RingDriver(4), get_member(name).identity, PrivateKeys()
    address = "localhost:1" if founder.role is Role.REPLICA else None
    request = earlier_keys.create_request(name, founder.role, address)
    request = request.model_copy(update=earlier_fields).sign_with(earlier_keys.signing_key.sign)
    (newest,) = issue_certificates(name, 1)
    rotate_keys(ring, newest)
    last_generation = parse_certificate(newest).generation
    earlier = AUTHORITY.issue_certificate(request, timedelta(1), last_generation)

    with pytest.raises(InvalidRecordError, match="replaced by newer ones"):
        plan_command(ring.state, RotateKey(certificate=earlier))
    with pytest.raises(InvalidRecordError, match="does not renew"):
        ring.append(records.CertificateRenewed(certificate=earlier))
    roster = create_roster(tmp_path / "roster.json")
    roster.add_certificates([newest, earlier])
    assert roster.certificates == ({name: newest} if address else {})


def create_renewed_replica(authority=AUTHORITY):
    keys = PrivateKeys()
    certificate = authority.issue_certificate(keys.create_request(REPLICAS[0], Role.REPLICA, "a:1"))
    return KeyHolder(parse_certificate(certificate), certificate, keys)


def create_first_entry(ring, signer, leader_certificate, version=records.LEDGER_VERSION):
    record = ring.entries[0].record.model_copy(update={"leader_certificate": leader_certificate})
    fields = {"index": 0, "previous_hash": "", "unix_seconds": 0.0, "version": version}
    entry = LedgerEntry.create(signer, RUN_ID, record=record, **fields)
    return LedgerEntry.from_bytes(entry.to_bytes())


def test_first_entry_carries_the_renewal_of_its_signer():
    ring, founder, renewed = RingDriver(4), get_member(REPLICAS[0]), create_renewed_replica()

    state = fold_ledger([create_first_entry(ring, renewed, renewed.certificate)])

    assert state.is_member(renewed.identity)
    assert state.replaced_keys == [founder.identity.public_key]


def test_first_entry_needs_a_genuine_renewal_and_the_signature_of_its_key():
    ring, founder, renewed = RingDriver(4), get_member(REPLICAS[0]), create_renewed_replica()
    foreign = create_renewed_replica(Authority.create())
    for arguments, message in (
        ((renewed, None), "invalid signature"),
        ((founder, renewed.certificate), "invalid signature"),
        ((founder, founder.certificate), "does not renew"),
        ((foreign, foreign.certificate), "not issued by this consortium"),
        ((renewed, renewed.certificate, 3), "needs ledger version 4"),
    ):
        with pytest.raises(InvalidRecordError, match=message):
            fold_ledger([create_first_entry(ring, *arguments)])
