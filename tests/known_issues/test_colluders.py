"""A tenth of the banks that sets the size limits, or the evidence of a turn."""

import pytest

from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.vetting.context import parse_context
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring, run_turns, select_colluders

pytestmark = BROKEN_PROMISE

COLLUDER_COUNT = 4


def plan_collusion(first_turn_index, **changes):
    plan = plan_ring("heavy", bank_count=10 * COLLUDER_COUNT)
    turn_indexes = range(first_turn_index, first_turn_index + COLLUDER_COUNT)
    return select_colluders(plan, turn_indexes, **changes)


def build_next_context(plan, turn_count):
    ring = run_turns(plan, turn_count)
    return parse_context(ring.policy.build_context(ring.evidence.build_history(ring.state)))


@pytest.mark.parametrize("limit_name", ["clip_size", "spectral_limit"])
def test_large_first_updates_do_not_raise_a_size_limit(limit_name):
    """Each limit is about twice that of a ring in which the same banks train honestly."""
    honest_limit, limit = (
        getattr(build_next_context(plan_collusion(0, **changes), COLLUDER_COUNT), limit_name)
        for changes in ({"training": "honest"}, {"gradient_scale": 1000})
    )

    # The largest honest update is under 1.5 times the typical one.
    assert limit < 1.5 * honest_limit, "promise: a tenth of the banks cannot move the limits"


def test_small_first_updates_do_not_get_an_honest_turn_refused():
    """The first honest turn's spectral size is about 6 times the limit that the colluders set."""
    plan = plan_collusion(0, gradient_scale=1e-4)

    turn = list_turns(run_turns(plan, COLLUDER_COUNT + 1).entries, plan.scenario)[-1]

    assert not turn.is_malicious
    assert turn.is_accepted, "promise: honest progress is not thrown away"


def test_four_committee_seats_do_not_forge_the_evidence_of_an_honest_turn():
    """They pass the turn, so no panel is drawn, and claim triggers with an effect of 50 logits."""
    honest_score, score = (
        max(entry.score for entry in context.watchlist)
        for verifying in ("honest", "accuse")
        for context in [build_next_context(plan_collusion(1, verifying=verifying), 1)]
    )

    assert honest_score < 1
    assert score < 1, "promise: a tenth of the banks cannot flood the watchlist"
