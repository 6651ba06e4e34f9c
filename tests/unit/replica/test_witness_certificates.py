"""Entries whose signer's key a replica learns only from the witness's certificate."""

from types import SimpleNamespace

import pytest

from ringvet.protocol.identity import parse_certificate
from ringvet.replica.recovery.witnesses import Witnesses
from tests.support.replaced_keys import issue_certificates, rotate_keys
from tests.support.ring_driver import REPLICAS, RingDriver


@pytest.mark.parametrize(("rotation_count", "is_counted"), [(0, True), (1, True), (2, False)])
def test_entry_shown_before_the_fold_loads_counts_unless_its_key_was_replaced(
    rotation_count, is_counted
):
    ring, states = RingDriver(4), [None]
    certificates = list(issue_certificates(REPLICAS[2], 1, 2))
    entry = SimpleNamespace(
        run_id=ring.state.run_id,
        signer=REPLICAS[2],
        epoch=0,
        index=100,
        compute_hash=lambda: "hash",
        is_signed_by=parse_certificate(certificates[0]).public_key.__eq__,
    )
    witnesses = Witnesses(ring.entries[0].record.charter, lambda: states[-1], grace_seconds=0)

    witnesses.record("bank-00", entry, {}, certificates[0])
    assert witnesses.get_newest(epoch=0).entry_index == 100

    rotate_keys(ring, *certificates[:rotation_count])
    states.append(ring.state)
    assert (witnesses.get_newest(epoch=0) is not None) == is_counted
