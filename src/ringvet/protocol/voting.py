"""Vote counting, panel size and verifier reputation."""

from collections.abc import Container, Mapping, Sequence
from enum import StrEnum
from functools import cache
from math import comb

from ringvet.protocol.rules import RingRules

# Two overruled votes in a row cost a verifier its reputation, and four upheld votes repay one.
OVERRULED_PENALTY = 4
REPUTATION_PENALTY_LIMIT = 8
MAX_PENALTY = 24
MAX_DISSENT_COUNT = 1


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    CONTESTED = "contested"
    UNDECIDED = "undecided"


def get_majority(member_count: int) -> int:
    """Return the smallest majority of verifiers, banks or replicas."""
    return member_count // 2 + 1


def get_decisive_count(verifier_count: int) -> int:
    """Return how many equal votes decide in a committee that a larger panel could overrule."""
    return min(verifier_count, get_majority(verifier_count) + 1)


def compute_capture_probability(
    bank_count: int, malicious_count: int, verifier_count: int, required_count: int
) -> float:
    """Return the chance that verifier_count random banks include required_count malicious ones."""
    combination_count = sum(
        comb(malicious_count, count) * comb(bank_count - malicious_count, verifier_count - count)
        for count in range(required_count, verifier_count + 1)
    )
    return combination_count / comb(bank_count, verifier_count)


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


def count_majority_vote(verifiers: Sequence[str], votes: Mapping[str, bool]) -> Outcome:
    """Count votes against all verifiers, so that silence is never a vote."""
    cast = [votes[name] for name in verifiers if name in votes]
    majority = get_majority(len(verifiers))
    if cast.count(True) >= majority:
        return Outcome.PASSED
    if cast.count(False) > len(verifiers) - majority:
        return Outcome.FAILED
    return Outcome.UNDECIDED


def count_committee_vote(
    verifiers: Sequence[str], votes: Mapping[str, bool], low_reputation_banks: Container[str]
) -> Outcome:
    """Count a vote that a larger panel could overrule.

    One vote more than a majority decides, unless two verifiers of good reputation dissent.
    """
    cast = {name: votes[name] for name in verifiers if name in votes}
    decisive_count = get_decisive_count(len(verifiers))
    for side, outcome in ((True, Outcome.PASSED), (False, Outcome.FAILED)):
        dissenters = [name for name, vote in cast.items() if vote != side]
        dissent_count = sum(name not in low_reputation_banks for name in dissenters)
        support_count = len(cast) - len(dissenters)
        if support_count >= decisive_count and dissent_count <= MAX_DISSENT_COUNT:
            return outcome
    return Outcome.CONTESTED if len(cast) == len(verifiers) else Outcome.UNDECIDED


def has_good_reputation(penalty: int) -> bool:
    """Return whether a verifier may force a panel and contribute to the calibration."""
    return penalty < REPUTATION_PENALTY_LIMIT


def update_penalty(penalty: int, vote: bool, passed: bool, overturned: bool) -> int:
    """Return a verifier's penalty after its vote on a candidate whose outcome was passed.

    Missing a backdoor is no offence, since banks see different fraud, unless the pass was part of
    a committee majority that a panel overturned.
    """
    if vote == passed:
        return max(0, penalty - 1)
    return min(MAX_PENALTY, penalty + OVERRULED_PENALTY) if passed or overturned else penalty
