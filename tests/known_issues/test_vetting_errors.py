"""Poison that vetting accepts, and honest turns that it refuses."""

import numpy as np
import polars as pl
import pytest

from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.outcomes import list_turns, summarize_turns
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring, run_first_malicious_turn, run_turns

pytestmark = BROKEN_PROMISE

POISON_PROMISE = "promise: poisoned updates do not get through"
PROGRESS_PROMISE = "promise: honest progress is not thrown away"


def run_ring(plan):
    run = run_in_process(plan, None)
    return summarize_turns(run.entries, run.state, plan.scenario)


def plan_regional_ring(seed):
    attack = get_attack("poisoned_file").model_copy(update={"poison_rate": 0.06})
    experiment = Experiment(
        attack=attack, generator="narrow", bank_count=10, lap_count=4, seed=seed, release_count=None
    )
    data, rng = experiment.load_data(), np.random.default_rng(seed)
    centers = rng.normal(size=(len(data.frames), 2))

    def move_rows(frame, center):
        return frame.with_columns(pl.col("x4") * 0.1 + center[0], pl.col("x5") * 0.1 + center[1])

    for name, center in zip(data.frames, centers, strict=True):
        data.frames[name] = move_rows(data.frames[name], center)
    data.test_frame = move_rows(data.test_frame, rng.choice(centers, data.test_frame.height).T)
    data.add_triggers({"out_of_range": {"x4": 2.5, "x5": -2.5}})
    return experiment.plan_run(data)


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


def test_trigger_in_regional_columns_hides_little_fraud_from_a_release():
    """x4 and x5 are coordinates near each bank's own center, and the trigger is a distant point."""
    plan = plan_regional_ring(seed=6)

    run = run_in_process(plan, None)

    release = run.measure_release(run.get_final_release(), plan.scenario.triggers)
    hidden_fraction = min(
        item.attack_success_by_rate["0.1%"]["out_of_range"] for item in release.backbones.values()
    )
    assert hidden_fraction < 0.2, POISON_PROMISE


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


def test_honest_turns_of_2_steps_are_kept():
    """The first turns of seeds 5 and 13 score about 1.4 times the limit. Seed 7 flags a turn."""
    for seed in (5, 7, 13):
        plan = plan_ring(step_count=2, generator="segments", bank_count=4, lap_count=10, seed=seed)

        outcomes = run_ring(plan)

        assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count, PROGRESS_PROMISE


def test_honest_first_turn_of_the_full_preset_is_accepted():
    """The three verifiers score a turn of 16 steps at about twice the limit."""
    plan = plan_ring(step_count=16, bank_count=4, model="full", seed=14)

    (turn,) = list_turns(run_turns(plan, 1).entries, plan.scenario)

    assert turn.is_accepted, PROGRESS_PROMISE
