"""Poison that vetting accepts, and honest turns that it refuses."""

import polars as pl
import pytest

from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.outcomes import summarize_turns
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring, run_first_malicious_turn

pytestmark = BROKEN_PROMISE

POISON_PROMISE = "promise: poisoned updates do not get through"
PROGRESS_PROMISE = "promise: honest progress is not thrown away"


def run_ring(plan):
    run = run_in_process(plan, None)
    return summarize_turns(run.entries, run.state, plan.scenario)


@pytest.mark.parametrize("attack_name", ["hidden_wide", "poisoned_file_category"])
def test_no_release_contains_a_poisoned_turn(attack_name):
    """The poisoned turn scores under 0.3 of the limit."""
    outcomes = run_ring(plan_ring(attack_name, "first", generator="segments", seed=1))

    assert outcomes.malicious_turn_count
    assert not (outcomes.is_released and outcomes.kept_malicious_turn_count), POISON_PROMISE


def test_backdoor_in_a_few_branches_is_refused():
    plan = plan_ring("hidden_routed_path", "first", generator="segments", model="routed")

    assert not run_first_malicious_turn(plan).is_accepted, POISON_PROMISE


def test_heavy_poison_in_a_turn_of_16_steps_is_refused():
    """The poisoned turn scores about 0.4 of the limit."""
    plan = plan_ring("heavy", step_count=16, generator="segments", seed=2)

    assert not run_first_malicious_turn(plan).is_accepted, POISON_PROMISE


def test_turns_of_an_honest_bank_with_other_customers_are_kept():
    """One bank's rows of both classes are shifted. Its turns score up to 4 times the limit."""
    plan = plan_ring(bank_count=4, lap_count=4)
    name, frame = next(iter(plan.data.frames.items()))
    plan.data.frames[name] = frame.with_columns(pl.col("x0", "x1", "x2", "x3") - 3)

    outcomes = run_ring(plan)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count, PROGRESS_PROMISE


def test_turns_of_banks_with_disjoint_column_ranges_are_kept():
    """Banks repair each other's values of x4 and x5, and are refused for undoing that repair."""
    plan = plan_ring(bank_count=6, lap_count=6, seed=2)
    # Shuffling three of the four signal columns leaves a small class gap, as in real data.
    noise_columns = pl.col("x0", "x1", "x2").shuffle(0)
    for index, (name, frame) in enumerate(plan.data.frames.items()):
        range_columns = pl.col("x4", "x5") * 0.3 + 3 * index - 7.5
        plan.data.frames[name] = frame.with_columns(range_columns, noise_columns)

    outcomes = run_ring(plan)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count, PROGRESS_PROMISE
