"""Honest turns are kept before the limits are calibrated."""

import polars as pl
import pytest

from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.simulation.attacks.scenario import get_lap_order
from tests.known_issues.rings import plan_ring, run_turns


@pytest.mark.parametrize("turn_kind", ["split", "local"])
def test_turns_after_an_opening_by_banks_without_fraud_are_accepted(turn_kind):
    """The updates of the first 8 banks have a twentieth of the size of the others."""
    plan = plan_ring(generator="transactions", bank_count=20, seed=51, turn_kind=turn_kind)
    for name in get_lap_order(list(plan.data.frames), plan.rules, 1)[:8]:
        plan.data.frames[name] = plan.data.frames[name].filter(pl.col(plan.data.schema.label) == 0)

    turns = list_turns(run_turns(plan, 10).entries, plan.scenario)

    assert [turn.is_accepted for turn in turns] == [True] * 10


def test_honest_first_turn_of_the_full_preset_is_accepted():
    """Its effects are 5 to 8 logits, although it has only 16 steps."""
    plan = plan_ring(step_count=16, bank_count=4, model="full", seed=14)

    (turn,) = list_turns(run_turns(plan, 1).entries, plan.scenario)

    assert turn.is_accepted
