"""The fold's rules for amendments, and the history checker's independent reading of them."""

import json

import pytest

from ringvet.bench.history.amendment_checks import check_amendments
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.protocol.amendments.documents import (
    AmendCharter,
    AmendmentEnacted,
    Consent,
    ConsentGiven,
)
from ringvet.protocol.amendments.rules import find_enactment, list_awaited_banks
from ringvet.protocol.commands import FlagCheckpoint, RotateKey, SetMemberStatus
from ringvet.protocol.ledger import apply_entry, parse_snapshot
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import RUN_ID, RingDriver, get_member

LOCAL_TURNS = {"turn_kind": "local"}


def build_proposal(ring, values, consent="none"):
    action = AmendCharter(
        previous_id=ring.state.amendments.latest_id,
        enacted_id=ring.state.amendments.enacted_id,
        changes=tuple((key, json.dumps(value)) for key, value in values.items()),
        consent=consent,
    )
    return ring.build_command(action)


def build_consent(ring, bank, key_number=0):
    amendment_id = ring.state.amendments.latest_id
    signer = get_member(bank, key_number) if key_number else get_member(bank)
    return ConsentGiven(consent=Consent.create(signer, RUN_ID, amendment_id=amendment_id, terms={}))


def build_enactment(ring):
    return AmendmentEnacted(amendment_id=ring.state.amendments.latest_id)


def append_unchecked(ring, record):
    ring.entries.append(entry := ring.build_entry(record))
    apply_entry(ring.state, entry)


def test_open_attempts_end_under_their_own_rules_and_a_rollback_keeps_the_amendment():
    ring = RingDriver(12)
    first_id, _ = ring.accept_attempts(2)
    ring.open_vote(release=True)
    ring.append(build_proposal(ring, {"rules.committee_size": 3, "training.damping": 0.5}))
    with pytest.raises(InvalidRecordError, match="an attempt is open"):
        ring.append(build_enactment(ring))
    ring.append(ring.build_acceptance())
    assert len(ring.open_vote().committee) == 7
    assert find_enactment(ring.state) is None
    ring.append(ring.build_acceptance())

    ring.append(find_enactment(ring.state))
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=first_id)))

    assert len(ring.open_vote().committee) == 3
    ring.append(ring.build_acceptance())
    state = parse_snapshot(ring.state.model_dump_json().encode())
    assert json.loads(state.settings) == {"training": {"damping": 0.5}}
    assert state.amendments == ring.state.amendments
    assert not check_ledger(ring.parse_entries())[1]
    assert not list(check_amendments(ring.parse_entries()))


def test_amendment_that_was_planned_before_another_one_or_its_enactment_is_refused():
    ring = RingDriver(4)
    concurrent = build_proposal(ring, {"training.damping": 0.9})
    ring.append(build_proposal(ring, {"training.damping": 0.5}))
    replacement = build_proposal(ring, {"training.damping": 0.6})
    with pytest.raises(InvalidRecordError, match="meanwhile"):
        ring.append(concurrent)
    ring.append(build_enactment(ring))
    with pytest.raises(InvalidRecordError, match="meanwhile"):
        ring.append(replacement)


def test_kind_of_turn_waits_for_every_active_bank_and_turns_go_on():
    ring = RingDriver(4)
    with pytest.raises(InvalidRecordError, match="consent of all banks"):
        ring.append(build_proposal(ring, LOCAL_TURNS, "each"))
    ring.append(build_proposal(ring, LOCAL_TURNS, "all"))
    for bank in ring.banks[:3]:
        ring.append(build_consent(ring, bank))
    for record, cause in [
        (build_enactment(ring), "awaits consent"),
        (build_consent(ring, ring.banks[0]), "already consented"),
        (build_consent(ring, ring.banks[3], key_number=1), "invalid signature"),
        (build_consent(ring, "operator"), "role"),
    ]:
        with pytest.raises(InvalidRecordError, match=cause):
            ring.append(record)
    ring.accept_attempts(2)
    assert list_awaited_banks(ring.state) == ring.banks[3:]

    ring.append(ring.build_command(SetMemberStatus(name=ring.banks[3], status="suspended")))
    ring.append(build_enactment(ring))

    assert json.loads(ring.state.settings) == LOCAL_TURNS
    assert not list(check_amendments(ring.parse_entries()))


def test_bank_with_a_rotated_key_is_awaited_until_that_key_consents():
    ring = RingDriver(4)
    bank = ring.banks[0]
    ring.append(build_proposal(ring, LOCAL_TURNS, "all"))
    ring.append(build_consent(ring, bank))

    ring.append(ring.build_command(RotateKey(certificate=get_member(bank, 1).certificate)))

    assert list_awaited_banks(ring.state) == ring.banks
    ring.append(build_consent(ring, bank, key_number=1))
    assert list_awaited_banks(ring.state) == ring.banks[1:]


def test_consent_does_not_pass_to_a_replacement_and_a_withdrawal_leaves_nothing_pending():
    ring = RingDriver(4)
    ring.append(build_proposal(ring, LOCAL_TURNS, "all"))
    ring.append(build_consent(ring, ring.banks[0]))
    late_consent = build_consent(ring, ring.banks[1])

    ring.append(build_proposal(ring, LOCAL_TURNS | {"training.row_noise": 0}, "all"))

    assert list_awaited_banks(ring.state) == ring.banks
    with pytest.raises(InvalidRecordError, match="latest amendment"):
        ring.append(late_consent)
    ring.append(build_proposal(ring, {}))
    assert ring.state.amendments.pending is None
    with pytest.raises(InvalidRecordError, match="no amendment is pending"):
        ring.append(build_proposal(ring, {}))


@pytest.mark.parametrize(
    "values",
    [
        {"policy": "none"},
        {"model.width": 8},
        {"data_schema.label": "other"},
        {"rules.base_selection": "policy"},
        {"rules.committee_size": 0},
        {"training": {}},
    ],
)
def test_fold_refuses_fixed_keys_and_invalid_rules(values):
    ring = RingDriver(4)
    with pytest.raises(InvalidRecordError, match="the amendment is invalid"):
        ring.append(build_proposal(ring, values))


@pytest.mark.parametrize(
    ("bug", "description"),
    [
        ("open_attempt", "settings of an open attempt"),
        ("absent_consent", "lacks the consent of ['bank-03']"),
        ("forged_consent", "no bank signed"),
        ("overwriting", "without naming it"),
    ],
)
def test_checker_finds_planted_bug(bug, description):
    ring = RingDriver(4)
    concurrent = build_proposal(ring, {"training.damping": 0.9})
    ring.append(build_proposal(ring, LOCAL_TURNS, "all"))
    for bank in ring.banks[:3]:
        ring.append(build_consent(ring, bank))
    if bug != "absent_consent":
        append_unchecked(ring, build_consent(ring, "bank-03", int(bug == "forged_consent")))
    if bug == "open_attempt":
        ring.open_vote()
    if bug == "overwriting":
        append_unchecked(ring, concurrent)
    append_unchecked(ring, build_enactment(ring))

    assert description in next(check_amendments(ring.parse_entries())).description
