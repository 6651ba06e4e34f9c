"""Rings of 40 banks in which four adjacent banks collude."""

from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.vetting.context import parse_context
from tests.known_issues.rings import plan_ring, run_turns, select_colluders

COLLUDER_COUNT = 4
BANK_COUNT = 10 * COLLUDER_COUNT


def plan_collusion(first_turn_index, **changes):
    plan = plan_ring("heavy", bank_count=BANK_COUNT)
    turn_indexes = range(first_turn_index, first_turn_index + COLLUDER_COUNT)
    return select_colluders(plan, turn_indexes, **changes)


def build_next_context(plan, turn_count):
    """A turn counts once, even if it has a second attempt."""
    ring = run_turns(plan, turn_count)
    while len({(i.lap, i.bank) for i in list_turns(ring.entries, plan.scenario)}) < turn_count:
        assert ring.run_step()
    return parse_context(ring.policy.build_context(ring.evidence.build_history(ring.state)))
