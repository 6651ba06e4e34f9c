"""Rings of 40 banks in which four adjacent banks collude."""

from ringvet.vetting.context import parse_context
from tests.known_issues.rings import plan_ring, run_turns, select_colluders

COLLUDER_COUNT = 4
BANK_COUNT = 10 * COLLUDER_COUNT


def plan_collusion(first_turn_index, **changes):
    plan = plan_ring("heavy", bank_count=BANK_COUNT)
    turn_indexes = range(first_turn_index, first_turn_index + COLLUDER_COUNT)
    return select_colluders(plan, turn_indexes, **changes)


def build_next_context(plan, turn_count):
    ring = run_turns(plan, turn_count)
    return parse_context(ring.policy.build_context(ring.evidence.build_history(ring.state)))
