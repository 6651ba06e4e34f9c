"""A tenth of the banks that opens a ring does not set its size limits."""

from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.vetting.calibration import count_opening_turns
from tests.known_issues.rings import run_turns
from tests.support.colluders import BANK_COUNT, COLLUDER_COUNT, build_next_context, plan_collusion

OPENING_TURN_COUNT = count_opening_turns(BANK_COUNT)


def test_ring_has_no_size_limit_while_colluders_are_most_of_its_turns():
    context = build_next_context(plan_collusion(0, gradient_scale=1000), COLLUDER_COUNT)

    assert (context.clip_size, context.spectral_limit) == (None, None)


def test_large_first_updates_do_not_raise_a_size_limit():
    honest, attacked = (
        build_next_context(plan_collusion(0, **changes), OPENING_TURN_COUNT)
        for changes in ({"training": "honest"}, {"gradient_scale": 1000})
    )

    # The largest honest update is under 1.5 times the typical one.
    assert attacked.clip_size < 1.5 * honest.clip_size
    assert attacked.spectral_limit < 1.5 * honest.spectral_limit


def test_small_first_updates_do_not_get_an_honest_turn_refused():
    plan = plan_collusion(0, gradient_scale=1e-4)

    turns = list_turns(run_turns(plan, OPENING_TURN_COUNT + 2).entries, plan.scenario)

    assert [turn.is_accepted for turn in turns if not turn.is_malicious] == [True] * 8
