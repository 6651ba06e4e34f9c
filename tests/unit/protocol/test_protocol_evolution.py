"""A later version can add fields and artifacts without invalidating what is stored."""

import json

import pytest

from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import REPLICAS, RingDriver, create_digest, get_member


def test_statements_stay_valid_when_their_types_gain_fields():
    class LaterAssessment(Assessment):
        duration_seconds: float = 0.0

    annotations = {"assessment": LaterAssessment, "region": str}
    later_verdict_type = type("Verdict", (Verdict,), {"__annotations__": annotations, "region": ""})
    later_entry_type = type(
        "LedgerEntry", (LedgerEntry,), {"__annotations__": {"region": str}, "region": ""}
    )
    ring = RingDriver()
    bank = ring.open_vote().committee[0]
    stored_verdict, stored_entry = ring.build_attestation(bank).to_bytes(), ring.entries[-1]

    verdict = later_verdict_type.model_validate_json(stored_verdict)
    entry = later_entry_type.from_bytes(stored_entry.to_bytes())

    assert verdict.to_bytes() == stored_verdict
    assert verdict.is_signed_by(get_member(bank).identity.public_key)
    assert entry.compute_hash() == ring.state.head_hash
    assert entry.is_signed_by(get_member(REPLICAS[0]).identity.public_key)


def test_moving_the_signature_gives_no_second_valid_encoding():
    entry = RingDriver().entries[-1]
    fields = json.loads(entry.to_bytes())
    signature = fields.pop("signature")
    moved = json.dumps(fields | {"signature": signature}, separators=(",", ":")).encode()
    assert not LedgerEntry.from_bytes(moved).is_signed_by(
        get_member(REPLICAS[0]).identity.public_key
    )


def test_named_artifacts_stay_with_their_checkpoint():
    ring = RingDriver()
    ring.append(ring.build_opening())
    sealing = ring.build_sealing()
    artifacts = sealing.artifacts | {"notes": create_digest("notes")}
    ring.append(sealing.model_copy(update={"artifacts": artifacts}))
    assert records.list_objects(ring.entries[-1].record) == list(artifacts.values())
    ring.append(ring.build_verifier_selection())
    ring.append(ring.build_acceptance())
    assert ring.state.tip.artifacts == artifacts


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
def test_entry_cannot_return_to_the_rules_of_an_earlier_version(version):
    ring = RingDriver()
    with pytest.raises(InvalidRecordError, match="expected version 6"):
        ring.append_entry(ring.build_entry(ring.build_opening(), version=version))
