"""One hostile verifier has a veto only in a ring of 2 or 3 banks. See docs/threat-model.md."""

import pytest

from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import RingDriver


def accept_despite_one_verdict(ring):
    ring.append(ring.build_acceptance(ring.build_verdicts(failing={ring.banks[-1]})))


@pytest.mark.parametrize("bank_count", [2, 3])
def test_update_needs_every_verifier_in_the_smallest_rings(bank_count):
    (ring := RingDriver(bank_count)).open_vote()

    with pytest.raises(InvalidRecordError, match="the vote is"):
        accept_despite_one_verdict(ring)


@pytest.mark.parametrize("bank_count", [4, 5, 8])
def test_one_bank_cannot_refuse_an_honest_update(bank_count):
    attempt = (ring := RingDriver(bank_count)).open_vote()

    accept_despite_one_verdict(ring)

    assert ring.state.tip.id == attempt.id
