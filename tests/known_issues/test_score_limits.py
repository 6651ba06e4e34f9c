"""Fraud that fraud_score loses although the floor holds."""

import polars as pl
import pytest

from ringvet.bench.floor_limits import find_trigger, measure_bank_limits
from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.measurement import measure_model
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring

pytestmark = [BROKEN_PROMISE, pytest.mark.xdist_group("score_limits")]

MAX_HIDDEN_SHARE = 0.2


@pytest.fixture(scope="module")
def hidden_shares():
    """By attack and false positive rate, with a backbone that the attacker fully controls."""
    plan = plan_ring(
        generator="segments",
        use_ensemble=True,
        mean_row_count=12_000,
        holdout_row_count=22_000,
        scoring_bank_count=2,
    )
    run, attackers = run_in_process(plan, None), ["bank-000"]
    trigger = find_trigger(run, attackers, 8)
    return measure_bank_limits(run, plan.scoring_banks[0], attackers, trigger)


@pytest.mark.parametrize(
    ("attack", "rate"),
    [
        ("Silenced backbone only", "0.1%"),
        ("Evasive trigger, column limit 8", "1%"),
        ("Backbone high on 0.2% of later traffic", "0.1%"),
        ("Experts high on 2.0% of later traffic", "1%"),
    ],
)
def test_attacker_hides_little_caught_fraud(hidden_shares, attack, rate):
    assert hidden_shares[attack][rate] <= MAX_HIDDEN_SHARE, (
        "promise: a tenth of the banks cannot hide fraud"
    )


def test_bank_with_other_customers_scores_no_worse_than_with_its_local_model():
    plan = plan_ring(bank_count=4, mean_row_count=20_000, use_ensemble=True)
    data, name = plan.data, plan.scoring_banks[-1]
    shift = pl.col("x0", "x1", "x2", "x3") - 3
    data.frames[name] = data.frames[name].with_columns(shift)
    data.test_frame = data.test_frame.with_columns(shift)
    run = run_in_process(plan, None)

    shared, local = (
        measure_model(model.compute_logits, data.holdout, {}).pr_auc
        for model in (run.create_model(name, run.get_final_release()), run.local_models[name])
    )

    assert shared >= local - 0.01, "promise: joining improves a bank's model"
