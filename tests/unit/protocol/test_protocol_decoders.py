"""Damaged snapshots and verdicts, and entries built to be expensive to refuse."""

import tracemalloc
from contextlib import suppress
from functools import cache

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pydantic import ValidationError

from ringvet.protocol.ledger import LedgerEntry, parse_snapshot
from ringvet.protocol.statements import Verdict
from ringvet.protocol.validation import InvalidRecordError, validate_attestation
from tests.support.ring_driver import RingDriver
from tests.support.wire_fuzzing import mutate_bytes

fuzz = settings(max_examples=300, derandomize=True, database=None, deadline=None)


@cache
def get_ring():
    ring = RingDriver(4)
    ring.accept_attempts(10)
    ring.open_vote()
    return ring


@fuzz
@given(st.randoms(use_true_random=True))
def test_damaged_snapshot_is_refused_or_usable(generator):
    data = mutate_bytes(get_ring().state.model_dump_json().encode(), generator)
    with suppress(InvalidRecordError):
        state = parse_snapshot(data)
        assert state.tip and state.list_servable_checkpoints()


def test_snapshot_without_its_tip_is_refused():
    state = get_ring().state.model_copy(update={"lineage": [0, 999]})
    with pytest.raises(InvalidRecordError, match="lacks a checkpoint"):
        parse_snapshot(state.model_dump_json().encode())


@fuzz
@given(st.randoms(use_true_random=True))
def test_damaged_verdict_is_refused_or_unchanged(generator):
    state = get_ring().state
    verdict = get_ring().build_attestation(state.attempt.committee[0])
    with suppress(ValidationError, InvalidRecordError):
        parsed = Verdict.model_validate_json(mutate_bytes(verdict.to_bytes(), generator))
        validate_attestation(state, state.attempt, parsed)
        assert parsed == verdict


@pytest.mark.parametrize(
    "data",
    [
        b'{"record":{"type":"attempt_refused","verdicts":[%b{}]}}' % (b"{}," * 100_000),
        b"{%b}" % b",".join(b'"%x":0' % index for index in range(100_000)),
        b'{"record":{"type":"attempt_refused","verdicts":[%b{}]}}' % (b"{}," * 16_000),
        b'"' + b'\\"' * 500_000,
    ],
    ids=["invalid_items", "unknown_keys", "below_the_value_limit", "unterminated_string"],
)
def test_entry_with_many_errors_is_refused_within_a_memory_cap(data):
    tracemalloc.start()
    try:
        with pytest.raises(InvalidRecordError, match="malformed"):
            LedgerEntry.from_bytes(data)
        assert tracemalloc.get_traced_memory()[1] < 32 << 20
    finally:
        tracemalloc.stop()
