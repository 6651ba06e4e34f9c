"""Honest turns that vetting must keep although they look unusual."""

import numpy as np
import polars as pl
import pytest

from ringvet.model.kernels.products import find_instruction_set
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.simulation.attacks.scenario import get_lap_order
from tests.known_issues.rings import plan_ring, run_turns
from tests.support.fixed_rounding import run_with_fixed_rounding
from tests.support.vetting_errors import run_ring


def run_ring_with_disjoint_column_ranges(seed):
    plan = plan_ring(bank_count=6, lap_count=6, seed=seed)
    # Shuffling three of the four signal columns leaves a small class gap, as in real data.
    noise_columns = pl.col("x0", "x1", "x2").shuffle(0)
    for index, (name, frame) in enumerate(plan.data.frames.items()):
        range_columns = pl.col("x4", "x5") * 0.3 + 3 * index - 7.5
        plan.data.frames[name] = frame.with_columns(range_columns, noise_columns)
    return run_ring(plan)


@pytest.mark.parametrize("seed", [1, 2, 4, 6, 7])
def test_turns_of_banks_with_disjoint_column_ranges_are_kept(seed):
    """Banks repair each other's values of x4 and x5. Without widening, each seed lost turns."""
    outcomes = run_ring_with_disjoint_column_ranges(seed)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count


def test_honest_turn_that_a_vote_refuses_is_kept_at_its_second_attempt(tmp_path):
    """With the fixed rounding, a vote refuses one first attempt of this ring."""
    outcomes = run_with_fixed_rounding(tmp_path, run_ring_with_disjoint_column_ranges, 1)

    assert outcomes.refusal_counts.get("committee_vote_failed") or not find_instruction_set()
    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count


@pytest.mark.parametrize("seed", [5, 7, 13])
def test_honest_turns_of_2_steps_are_kept(seed):
    plan = plan_ring(step_count=2, generator="segments", bank_count=4, lap_count=10, seed=seed)

    outcomes = run_ring(plan)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count


@pytest.mark.parametrize("seed", [1, 2, 4])
def test_turns_after_an_opening_by_banks_with_one_fraud_row_are_kept(seed):
    """The later banks have values of x4 and x5 that the stream check's reference lacks."""
    plan = plan_ring(seed=seed)
    for index, name in enumerate(get_lap_order(list(plan.data.frames), plan.rules, 1)):
        frame, center = plan.data.frames[name], np.random.default_rng([seed, index]).normal()
        frame = frame.with_columns((pl.col("x4", "x5") * 0.1 + center) * float(index >= 4))
        if index < 4:
            frame = pl.concat([frame.filter(label=0), frame.filter(label=1).head(1)])
        plan.data.frames[name] = frame

    turns = list_turns(run_turns(plan, 8).entries, plan.scenario)

    assert all(turn.is_accepted for turn in turns)
