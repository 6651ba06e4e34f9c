import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.ledger.ledger_file import verify_ledger_file
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import decide_vote
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.rules import RingRules
from ringvet.protocol.summary import LedgerSummary
from ringvet.protocol.validation import InvalidRecordError
from ringvet.protocol.voting import Outcome, compute_capture_probability, compute_panel_size
from tests.support.ring_driver import REPLICAS, RingDriver, create_digest, get_member


def flag_checkpoint(ring, checkpoint_id):
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id)))


def test_one_receipt_of_three_is_not_a_majority():
    ring = RingDriver()
    ring.open_vote()
    record = ring.build_acceptance(receipts=(ring.build_attestation(REPLICAS[0]),))
    with pytest.raises(InvalidRecordError, match="1 storage receipts, 2 required"):
        ring.append(record)


def test_acceptance_needs_the_verdict_of_the_next_bank():
    ring = RingDriver()
    attempt = ring.open_vote()
    assert attempt.committee == tuple(ring.banks[1:8])
    with pytest.raises(InvalidRecordError, match="undecided"):
        ring.append(ring.build_acceptance(ring.build_verdicts(silent=[ring.banks[1]])))


def test_verdict_for_another_candidate_is_refused():
    ring = RingDriver()
    ring.open_vote()
    verdict = ring.build_attestation(ring.banks[1], digest=create_digest("other"))
    with pytest.raises(InvalidRecordError, match="another candidate"):
        ring.append(ring.build_acceptance((verdict, *ring.build_verdicts()[1:])))


@pytest.mark.parametrize("colluder_count", [3, 4, 5])
def test_adjacent_colluders_cannot_pass_their_own_poison(colluder_count):
    ring = RingDriver(40)
    attempt = ring.open_vote()
    honest_banks = ring.banks[colluder_count:]
    outcome = decide_vote(ring.state, attempt, ring.build_verdicts(failing=honest_banks))
    assert outcome is Outcome.CONTESTED
    ring.append(ring.build_verifier_selection(panel=True))
    verdicts = ring.build_verdicts(failing=honest_banks)
    with pytest.raises(InvalidRecordError, match="the vote is failed"):
        ring.append(ring.build_acceptance(verdicts))
    ring.append(ring.build_refusal(RefusalReason.PANEL_VOTE_FAILED, verdicts))
    assert ring.state.lineage == [0]


@pytest.mark.parametrize("bank_count", [41, 70, 240])
def test_committee_in_fixed_order_decides_nothing_if_colluders_could_fill_it(bank_count):
    ring = RingDriver(bank_count)
    attempt = ring.open_vote()
    failing_verdicts = ring.build_verdicts(failing=attempt.committee)
    refusal = ring.build_refusal(RefusalReason.COMMITTEE_VOTE_FAILED, failing_verdicts)
    for record in (ring.build_acceptance(), refusal):
        with pytest.raises(InvalidRecordError, match="the vote is contested"):
            ring.append(record)

    ring.append(ring.build_verifier_selection(panel=True))
    ring.append(ring.build_acceptance(ring.build_verdicts(failing=attempt.committee)))

    assert ring.state.lineage == [0, attempt.id]


@pytest.mark.parametrize(
    ("bank_count", "version", "order"), [(40, 4, "fixed"), (70, 4, "shuffled"), (70, 3, "fixed")]
)
def test_committee_decides_in_smaller_or_shuffled_rings_and_old_ledgers(bank_count, version, order):
    ring = RingDriver(bank_count, version, order=order)
    attempt = ring.open_vote()

    ring.append(ring.build_acceptance())

    assert ring.state.lineage == [0, attempt.id]


def test_verifiers_that_are_overruled_twice_can_force_no_further_panel():
    ring = RingDriver(40)
    liars = ring.banks[6:8]
    outcomes = []
    for _ in range(3):
        attempt = ring.open_vote()
        outcomes.append(decide_vote(ring.state, attempt, ring.build_verdicts(failing=liars)))
        if outcomes[-1] is Outcome.CONTESTED:
            ring.append(ring.build_verifier_selection(panel=True))
        ring.append(ring.build_acceptance(ring.build_verdicts(failing=liars)))
    assert outcomes == [Outcome.CONTESTED, Outcome.CONTESTED, Outcome.PASSED]


@pytest.mark.parametrize("bank_count", [40, 240, 1000])
def test_panel_capture_is_rarer_than_one_in_a_million(bank_count):
    size = compute_panel_size(RingRules(), bank_count)
    assert compute_capture_probability(bank_count, bank_count // 10, size, size // 2 + 1) < 1e-6


@pytest.mark.parametrize(("bank_count", "expected_size"), [(6, 6), (20, 15), (40, 31), (100, 63)])
def test_only_the_panel_of_a_release_is_enlarged(bank_count, expected_size):
    ring = RingDriver(bank_count, order="shuffled", minimum_audit_panel_size=63)
    ring.open_vote()
    turn_panel = ring.build_verifier_selection(panel=True).verifiers
    ring.append(ring.build_acceptance())

    assert len(turn_panel) == compute_panel_size(RingRules(), bank_count - 1)
    assert len(ring.open_vote(release=True).panel) == expected_size


def test_colluders_that_skip_their_turns_gain_no_seats():
    ring = RingDriver(40)
    colluders = ring.banks[:4]
    for bank in colluders:
        ring.append(records.TurnSkipped(bank=bank))
    for _ in range(12):
        attempt = ring.open_vote()
        assert not set(attempt.committee[1:]) & set(colluders)
        ring.append(ring.build_acceptance())
    assert all(ring.state.list_lineage_turns(bank) for bank in colluders)


def test_dead_banks_keep_their_seats_in_a_small_ring():
    ring = RingDriver(5)
    assert len(select_verifiers(ring.state, ring.banks[0], ring.banks[1:3], None)) == 4


def test_sealed_candidate_cannot_be_refused_for_a_timeout():
    ring = RingDriver()
    ring.open_vote()
    with pytest.raises(InvalidRecordError, match="timeout is no cause"):
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))


def test_end_layers_of_a_flagged_turn_cannot_start_a_turn():
    ring = RingDriver(3)
    turn_ids = ring.accept_attempts(3)
    flag_checkpoint(ring, turn_ids[0])
    ring.accept_attempts(2)
    ring.append(ring.build_opening())
    completion = ring.build_completion(ring.banks[0], end_layer_attempt_id=turn_ids[0])
    with pytest.raises(InvalidRecordError, match="not in the lineage"):
        ring.append(ring.build_sealing().model_copy(update={"completion": completion}))


@pytest.mark.parametrize("confirmed", [True, False])
def test_objections_flag_a_checkpoint_only_if_a_panel_confirms(confirmed):
    ring = RingDriver()
    checkpoint = ring.state.checkpoints[ring.accept_attempts(2)[0]]
    for bank in ring.banks[10:12]:
        assert ring.build_opening().kind is AttemptKind.TRAIN
        ring.append(
            records.ObjectionRaised(verdict=ring.build_attestation(bank, False, checkpoint))
        )
    attempt = ring.open_vote()
    verdicts = ring.build_verdicts(failing=attempt.panel if confirmed else ())
    ring.append(
        records.ReviewConcluded(attempt_id=attempt.id, confirmed=confirmed, verdicts=verdicts)
    )
    assert checkpoint.flagged is confirmed
    assert ring.build_opening().bank == ring.banks[1 if confirmed else 2]


def test_circuit_breaker_stops_automatic_rollbacks_until_an_operator_resumes():
    ring = RingDriver(max_automatic_rollbacks_per_lap=1)
    first_id, second_id = ring.accept_attempts(2)
    ring.append(records.CheckpointsFlagged(checkpoint_ids=(second_id,)))
    with pytest.raises(InvalidRecordError, match="automatic rollbacks"):
        ring.append(records.CheckpointsFlagged(checkpoint_ids=(first_id,)))
    ring.append(ring.build_command(commands.ResumeRing()))
    ring.append(records.CheckpointsFlagged(checkpoint_ids=(first_id,)))
    assert ring.state.lineage == [0]


def test_state_stays_bounded_and_remembers_old_end_layers():
    ring = RingDriver(40, rollback_horizon=32)
    turn_ids = ring.accept_attempts(40)
    assert len(ring.state.checkpoints) == len(ring.state.lineage) == 32
    assert ring.state.list_lineage_turns(ring.banks[0]) == [turn_ids[0]]


def test_only_an_operator_commands_and_each_command_applies_once():
    ring = RingDriver()
    with pytest.raises(InvalidRecordError, match="role is bank"):
        ring.append(ring.build_command(commands.PauseRing(), signer=ring.banks[0]))
    ring.append(record := ring.build_command(commands.PauseRing()))
    with pytest.raises(InvalidRecordError, match="already applied"):
        ring.append(record)
    with pytest.raises(InvalidRecordError, match="paused"):
        ring.append(ring.build_opening())


def test_rotated_key_no_longer_signs():
    ring = RingDriver()
    ring.open_vote()
    certificate = get_member(ring.banks[2], key_number=1).certificate
    ring.append(ring.build_command(commands.RotateKey(certificate=certificate)))
    with pytest.raises(InvalidRecordError, match="invalid signature"):
        ring.append(ring.build_acceptance())


@pytest.fixture(scope="module")
def ledger_lines():
    ring = RingDriver(4)
    ring.accept_attempts(2)
    return [entry.to_bytes() for entry in ring.entries]


def list_leaf_paths(value, path=()):
    if isinstance(value, dict | list):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        return [leaf for key, item in items for leaf in list_leaf_paths(item, (*path, key))]
    return [path]


def test_changing_any_field_of_any_record_fails_verification(ledger_lines, tmp_path):
    path = tmp_path / "ledger.jsonl"
    path.write_bytes(b"\r\n".join(ledger_lines))
    assert verify_ledger_file(path, None, None).startswith(f"valid: {len(ledger_lines)} entries")
    for index, line in enumerate(ledger_lines):
        for *parents, key in list_leaf_paths(json.loads(line)):
            container = document = json.loads(line)
            for parent in parents:
                container = container[parent]
            value = container[key]
            container[key] = (
                value[:-1] + "=1"[value[-1:] != "1"] if isinstance(value, str) else 7777
            )
            path.write_bytes(b"\n".join([*ledger_lines[:index], json.dumps(document).encode()]))
            with pytest.raises(InvalidRecordError, match=f"line {index + 1}"):
                verify_ledger_file(path, None, None)


def test_truncation_is_detected_with_a_known_hash(ledger_lines, tmp_path):
    path = tmp_path / "ledger.jsonl"
    path.write_bytes(b"\n".join(ledger_lines[:-1]))
    with pytest.raises(InvalidRecordError, match="has no entry"):
        verify_ledger_file(path, None, LedgerEntry.from_bytes(ledger_lines[-1]).compute_hash())


@settings(max_examples=300, derandomize=True, database=None, deadline=None)
@given(st.integers(0, 100), st.integers(0, 10_000), st.integers(0, 50), st.binary(max_size=20))
def test_damaged_entry_is_refused_with_a_reason(ledger_lines, index, start, length, inserted):
    index %= len(ledger_lines)
    line = ledger_lines[index]
    start %= len(line)
    damaged = line[:start] + inserted + line[start + length :]
    summary = LedgerSummary()
    for earlier in ledger_lines[:index]:
        summary.add_entry(LedgerEntry.from_bytes(earlier))
    try:
        summary.add_entry(entry := LedgerEntry.from_bytes(damaged))
    except InvalidRecordError as error:
        assert str(error)
    else:
        assert entry.to_bytes() == line
