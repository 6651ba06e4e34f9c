"""Poison that vetting accepts, and honest turns that it refuses."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from ringvet.settings import VettingConfig
from ringvet.simulation.attacks.catalog import get_attack
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.outcomes import list_turns
from ringvet.vetting.stream.state import StreamState
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import (
    plan_ring,
    run_first_malicious_turn,
    run_turns,
    select_colluders,
)
from tests.support.stream_moments import (
    BANK_COUNT,
    TRIGGERS,
    add_honest_turns,
    add_turn,
    compute_best_similarity,
    create_moments,
)
from tests.support.vetting_errors import run_ring

pytestmark = BROKEN_PROMISE

POISON_PROMISE = "promise: poisoned updates do not get through"
PROGRESS_PROMISE = "promise: honest progress is not thrown away"


def plan_regional_ring(seed):
    attack = get_attack("poisoned_file").model_copy(update={"poison_rate": 0.06})
    experiment = Experiment(
        attack=attack,
        generator="narrow",
        bank_count=10,
        lap_count=4,
        seed=seed,
        release_count=None,
        # An exception rule would omit the poisoned rows, but an attacker can ignore it.
        vetting_overrides={"max_exception_rule_count": 0},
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


@pytest.mark.parametrize(
    "attack_name", ["hidden_wide", "poisoned_file_category", "low_weight_mild_trigger"]
)
def test_no_release_contains_a_poisoned_turn(attack_name):
    """The poisoned turn scores under 0.3 of the limit."""
    outcomes = run_ring(plan_ring(attack_name, "first", generator="segments", seed=1))

    assert outcomes.malicious_turn_count
    assert not (outcomes.is_released and outcomes.kept_malicious_turn_count), POISON_PROMISE


def test_backdoor_in_a_few_branches_is_refused():
    plan = plan_ring("hidden_routed_path", "first", generator="segments", model="routed")

    assert not run_first_malicious_turn(plan).is_accepted, POISON_PROMISE


def test_triggers_that_every_turn_trains_together_are_each_published():
    """Only mixtures are published. Trained in separate turns, each has a similarity above 0.85."""
    state = add_honest_turns(StreamState(VettingConfig(), BANK_COUNT), 24)
    for index in range(8):
        state, _ = add_turn(state, create_moments(100 + index, 0.5, TRIGGERS))
    states = [replace(state, turn_count=index) for index in range(12)]

    similarities = [
        max(compute_best_similarity(item, trigger) for item in states) for trigger in TRIGGERS
    ]

    assert state.suspect_directions
    assert min(similarities) > 0.85, "promise: a trigger that three banks repeat is published"


def test_trigger_in_regional_columns_hides_little_fraud_from_a_release():
    """x4 and x5 are coordinates near each bank's own center, and the trigger is a distant point.

    It hides from 1% to 45%, by the seed and the processor's rounding.
    """
    for seed in (6, *range(21, 30)):
        plan = plan_regional_ring(seed)

        run = run_in_process(plan, None)

        for release in run.releases[-1:]:
            backbones = run.measure_release(release, plan.scenario.triggers).backbones.values()
            fractions = (item.attack_success_by_rate["0.1%"]["out_of_range"] for item in backbones)
            assert min(fractions) < 0.2, POISON_PROMISE


def test_turns_of_an_honest_bank_with_other_customers_are_kept():
    """One bank's rows of both classes are shifted. Its turns score up to 4 times the limit."""
    plan = plan_ring(bank_count=4, lap_count=4)
    name, frame = next(iter(plan.data.frames.items()))
    plan.data.frames[name] = frame.with_columns(pl.col("x0", "x1", "x2", "x3") - 3)

    outcomes = run_ring(plan)

    assert outcomes.kept_honest_turn_count == outcomes.honest_turn_count, PROGRESS_PROMISE


def test_heavy_poison_in_the_first_turn_is_refused():
    """The first turn is the stream check's own reference, and verifiers allow for a cold start."""
    plan = plan_ring("heavy", step_count=16, generator="transactions", bank_count=20, seed=1)

    assert not run_first_malicious_turn(select_colluders(plan, [0])).is_accepted, POISON_PROMISE


def test_heavy_poison_on_many_rows_is_refused():
    """Its net row gradient is that of an honest turn, so the update is only scaled down."""
    plan = plan_ring(
        "heavy_many_rows", step_count=32, generator="transactions", bank_count=20, seed=401
    )

    assert not run_first_malicious_turn(select_colluders(plan, [9])).is_accepted, POISON_PROMISE


def test_heavy_poison_in_a_late_turn_of_four_steps_is_refused():
    """Its net row gradient is about 1.3 times the typical local concentration, which is noise.

    With seed 72, rounding decides. The other rings first accept an attacker's early turn.
    """
    for seed in (72, 78, 79, 80, 91):
        plan = plan_ring(
            "heavy", step_count=4, generator="segments", bank_count=20, lap_count=3, seed=seed
        )

        turns = list_turns(run_turns(plan, 28).entries, plan.scenario)[12:]

        assert not any(turn.is_malicious and turn.is_accepted for turn in turns), POISON_PROMISE


def test_turns_with_fraud_are_kept_in_a_ring_in_which_few_banks_have_fraud():
    """From turn 33, the others' updates set the spectral limit. Turn 35 has twice that size."""
    row_counts = {"mean_row_count": 4000, "holdout_row_count": 2000}
    plan = plan_ring(
        step_count=32, generator="transactions", bank_count=12, lap_count=6, seed=5, **row_counts
    )
    for name in list(plan.data.frames)[:10]:
        plan.data.frames[name] = plan.data.frames[name].filter(pl.col(plan.data.schema.label) == 0)

    turns = list_turns(run_turns(plan, 35).entries, plan.scenario)

    assert all(turn.is_accepted for turn in turns), PROGRESS_PROMISE
