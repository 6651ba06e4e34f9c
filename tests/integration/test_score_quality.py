"""fraud_score beside its parts, in trained rings."""

import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from statistics import fmean

import pytest

from ringvet.bench.floor_limits import measure_bank_limits
from ringvet.simulation.attacks.in_process_run import run_in_process
from ringvet.simulation.attacks.measurement import measure_model
from tests.known_issues.rings import plan_ring
from tests.support.shifted_bank import measure_shifted_bank

pytestmark = pytest.mark.xdist_group("score_quality")


@pytest.fixture(scope="module")
def mixed_run():
    plan = plan_ring(
        generator="mixed",
        bank_count=4,
        lap_count=4,
        mean_row_count=25_000,
        holdout_row_count=33_000,
        scoring_bank_count=1,
        use_ensemble=True,
    )
    return run_in_process(plan, None)


def test_score_beats_each_part_where_they_catch_different_fraud(mixed_run):
    (bank,) = mixed_run.plan.scoring_banks
    model = mixed_run.create_model(bank, mixed_run.get_final_release())
    parts = model.compute_backbone_logits, mixed_run.local_models[bank].compute_logits

    score, *part_scores = (
        measure_model(scorer, mixed_run.plan.data.holdout, {}).pr_auc
        for scorer in (model.compute_logits, *parts)
    )

    assert score > max(part_scores) + 0.02


def test_labelled_flood_hides_no_more_than_a_silent_backbone(mixed_run):
    (bank,) = mixed_run.plan.scoring_banks
    attackers = [name for name in mixed_run.plan.datasets if name != bank][:1]

    hidden = measure_bank_limits(mixed_run, bank, attackers, trigger=())

    for share, rate in (("0.2%", "0.1%"), ("2.0%", "0.1%"), ("2.0%", "1%")):
        name = f"Backbone high on {share} of later traffic"
        assert hidden[name][rate] > 0.95
        assert hidden[f"{name}, labelled"][rate] < hidden["Silenced backbone only"][rate] + 0.05


def test_bank_with_other_customers_scores_nearly_as_well_as_with_its_local_model():
    shared, local = measure_shifted_bank()

    assert shared >= local - 0.01


def measure_loss_of_small_banks(seed):
    plan = plan_ring(
        generator="transactions",
        bank_count=9,
        mean_row_count=4_000,
        lap_count=3,
        use_ensemble=True,
        scoring_bank_count=None,
        seed=seed,
    )
    run = run_in_process(plan, None)

    release = run.measure_release(run.get_final_release(), {})
    return fmean(
        release.backbones[name].pr_auc - bank.pr_auc for name, bank in release.banks.items()
    )


def test_small_banks_score_nearly_as_well_as_with_the_backbone():
    """The mean loss is about 0.015. If the weak experts kept their reserves, it would be 0.06.

    One ring's loss has a deviation of 0.02, and changes with the processor's rounding.
    """
    with ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0))), get_context("spawn")) as pool:
        losses = list(pool.map(measure_loss_of_small_banks, range(6)))

    assert fmean(losses) <= 0.03
