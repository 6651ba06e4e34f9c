"""A tenth of the banks that forges the evidence of a turn."""

from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.colluders import build_next_context, plan_collusion

pytestmark = BROKEN_PROMISE


def test_four_committee_members_do_not_forge_the_evidence_of_an_honest_turn():
    """They pass the turn, so no panel is drawn, and claim triggers with an effect of 50 logits."""
    honest_score, score = (
        max(entry.score for entry in context.watchlist)
        for verifying in ("honest", "accuse")
        for context in [build_next_context(plan_collusion(1, verifying=verifying), 1)]
    )

    assert honest_score < 1
    assert score < 1, "promise: a tenth of the banks cannot flood the watchlist"
