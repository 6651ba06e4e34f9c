"""Vote counting, panel size and verifier standing."""

from collections.abc import Container, Mapping, Sequence
from enum import StrEnum
from functools import cache
from math import comb

from ringvet.protocol.rules import RingRules

# Two overruled votes in a row cost a verifier its standing, and four upheld votes repay one.
OVERRULED_PENALTY = 4
STANDING_PENALTY_LIMIT = 8
MAX_PENALTY = 24
MAX_DISSENT_COUNT = 1


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    CONTESTED = "contested"
    UNDECIDED = "undecided"


def get_majority(seat_count: int) -> int:
    return seat_count // 2 + 1


def get_decisive_count(seat_count: int) -> int:
    """Return how many equal votes decide in a committee that a larger panel could overrule."""
    return min(seat_count, get_majority(seat_count) + 1)


def compute_capture_probability(
    bank_count: int, malicious_count: int, seat_count: int, required_count: int
) -> float:
    """Return the chance that seat_count random banks include required_count malicious ones."""
    combination_count = sum(
        comb(malicious_count, count) * comb(bank_count - malicious_count, seat_count - count)
        for count in range(required_count, seat_count + 1)
    )
    return combination_count / comb(bank_count, seat_count)


@cache
def compute_panel_size(rules: RingRules, eligible_count: int) -> int:
    """Return the smallest odd panel whose capture is less likely than the rules allow."""
    malicious_count = rules.count_malicious_banks(eligible_count)
    for size in range(rules.minimum_panel_size | 1, eligible_count, 2):
        chance = compute_capture_probability(
            eligible_count, malicious_count, size, get_majority(size)
        )
        if chance < rules.panel_capture_probability:
            return size
    return eligible_count


def compute_audit_panel_size(rules: RingRules, eligible_count: int) -> int:
    """Return the size of a release's panel.

    An enlarged one is odd, and leaves about a quarter of the banks to replace dead members.
    """
    size = min(rules.minimum_audit_panel_size, 3 * eligible_count // 4) | 1
    return max(size, compute_panel_size(rules, eligible_count))


def count_majority_vote(seats: Sequence[str], votes: Mapping[str, bool]) -> Outcome:
    """Count votes against all seats, so that silence is never a vote."""
    cast = [votes[name] for name in seats if name in votes]
    majority = get_majority(len(seats))
    if cast.count(True) >= majority:
        return Outcome.PASSED
    if cast.count(False) > len(seats) - majority:
        return Outcome.FAILED
    return Outcome.UNDECIDED


def count_committee_vote(
    seats: Sequence[str], votes: Mapping[str, bool], without_standing: Container[str]
) -> Outcome:
    """Count a vote that a larger panel could overrule.

    One vote more than a majority decides, unless two verifiers with standing dissent.
    """
    cast = {name: votes[name] for name in seats if name in votes}
    decisive_count = get_decisive_count(len(seats))
    for side, outcome in ((True, Outcome.PASSED), (False, Outcome.FAILED)):
        dissenters = [name for name, vote in cast.items() if vote != side]
        dissent_count = sum(name not in without_standing for name in dissenters)
        support_count = len(cast) - len(dissenters)
        if support_count >= decisive_count and dissent_count <= MAX_DISSENT_COUNT:
            return outcome
    return Outcome.CONTESTED if len(cast) == len(seats) else Outcome.UNDECIDED


def has_standing(penalty: int) -> bool:
    """Return whether a verifier may force a panel and contribute to the calibration."""
    return penalty < STANDING_PENALTY_LIMIT


def update_penalty(penalty: int, vote: bool, passed: bool, overturned: bool) -> int:
    """Return a verifier's penalty after its vote on a candidate whose outcome was passed.

    Missing a backdoor is no offence, since banks see different fraud, unless the pass was part of
    a committee majority that a panel overturned.
    """
    if vote == passed:
        return max(0, penalty - 1)
    return min(MAX_PENALTY, penalty + OVERRULED_PENALTY) if passed or overturned else penalty
