"""The checker's count of verifiers when the membership changes during a vote."""

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.protocol import commands
from tests.support.ring_driver import RingDriver

parametrize_release = pytest.mark.parametrize("release", [False, True])


def set_last_bank_status(ring, status):
    ring.append(ring.build_command(commands.SetMemberStatus(name=ring.banks[-1], status=status)))


@parametrize_release
def test_bank_resumed_during_a_vote_is_not_a_missing_verifier(release):
    ring = RingDriver(6)
    ring.accept_attempts()
    set_last_bank_status(ring, "suspended")
    ring.open_vote(release)
    set_last_bank_status(ring, "active")
    ring.append(ring.build_acceptance())

    assert check_ledger(ring.parse_entries())[1] == []


@parametrize_release
def test_bank_suspended_during_a_vote_does_not_excuse_a_missing_verifier(release):
    ring = RingDriver(6)
    ring.accept_attempts()
    verifier_count = len(ring.open_vote(release).verifiers)
    set_last_bank_status(ring, "suspended")
    ring.append(ring.build_acceptance())
    entries = ring.parse_entries()
    entries[-3]["record"]["verifiers"].remove(ring.banks[-1])

    (violation,) = (item for item in check_ledger(entries)[1] if item.promise == "P7")
    assert violation.description.endswith(f"by {verifier_count - 1} seats")
