"""One hostile verifier in a ring whose committees have one or two seats."""

import pytest

from ringvet.protocol.validation import InvalidRecordError
from tests.ring_driver import RingDriver

HAS_VETO = pytest.mark.xfail(strict=True, raises=InvalidRecordError, reason="no honest majority")


@pytest.mark.parametrize(
    "bank_count", [pytest.param(2, marks=HAS_VETO), pytest.param(3, marks=HAS_VETO), 4]
)
def test_one_bank_cannot_refuse_an_honest_update(bank_count):
    ring = RingDriver(bank_count)
    attempt = ring.open_vote()

    ring.append(ring.build_acceptance(ring.build_verdicts(failing={ring.banks[-1]})))

    assert ring.state.tip.id == attempt.id
