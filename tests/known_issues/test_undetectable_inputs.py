"""Inputs for which scoring or a bank lacks the information to answer correctly.

journal/undetectable-inputs.md gives the reason for each.
"""

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.experts.expert_set import ExpertSet
from tests.support import model_ensemble as ensembles
from tests.support.data_checks import (
    AMOUNT,
    FRAUD_ROWS,
    TRAINING_ROWS,
    create_rows,
    list_findings,
    profile_rows,
    replace_values,
)
from tests.support.data_combined_defects import (
    accept_rows,
    is_refused,
    label_rows,
    list_hold_reasons,
    select_percent,
)
from tests.support.model_unusual_rows import create_non_negative_ensemble

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


@pytest.mark.parametrize(
    "expression",
    [
        pl.col("country").replace(["DE", "GB"], ["GB", "DE"]),
        replace_values("amount", AMOUNT * 100, select_percent(0, 8)),
        replace_values("balance", -1000),
    ],
    ids=["codes_with_a_new_meaning", "cents_in_a_few_rows", "round_placeholder"],
)
def test_corruption_that_gives_plausible_values_is_reported(expression):
    assert list_findings(create_rows(2000).with_columns(expression))


def test_swap_of_columns_with_one_distribution_is_refused():
    def create_similar_rows(rows):
        return rows.with_columns(balance=np.random.default_rng(0).permutation(rows["age_days"]))

    profile = profile_rows(create_similar_rows(TRAINING_ROWS), create_similar_rows(FRAUD_ROWS))
    rows = create_similar_rows(create_rows(2000))
    assert is_refused(rows.rename({"balance": "age_days", "age_days": "balance"}), profile)


def test_swap_is_refused_when_two_other_columns_have_drifted():
    rows = create_rows(2000).rename({"amount": "balance", "balance": "amount"})
    rows = rows.with_columns(pl.col("age_days", "risk") * 3)
    assert is_refused(rows)


def test_valid_rows_of_as_many_other_cities_are_not_refused():
    rows = create_rows(2000).with_columns(pl.col("city").str.replace("Spring", "Mans"))
    assert not is_refused(rows)


def test_nightly_fraud_is_not_a_time_shift_at_a_bank_without_fraud():
    profile = profile_rows(TRAINING_ROWS, FRAUD_ROWS.clear())
    assert ("time", "time", False) not in list_findings(create_rows(2000, is_fraud=True), profile)


def test_three_appended_rows_in_cents_are_held(tmp_path):
    config = accept_rows(tmp_path, rows := label_rows(TRAINING_ROWS, FRAUD_ROWS))
    added_rows = create_rows(3).with_columns(AMOUNT * 100, fraud=0)
    assert list_hold_reasons(config, pl.concat([rows, added_rows]))


def test_out_of_range_trigger_cannot_hide_a_pair_of_out_of_range_values():
    def compute_backdoored_logits(rows):
        return 10.0 * ((rows[:, :2] < -1).all(1) & (rows[:, 2] > -1))

    rows = torch.tensor([[-3.0, -3, -3, 2]])
    assert create_non_negative_ensemble().evaluate_part(compute_backdoored_logits, rows) == 10


def test_unreported_fraud_does_not_weaken_the_floor():
    rows, labels = ensembles.generate_rows(30_000, 900, seed=0)
    experts = ExpertSet([ensembles.create_linear_expert(0, 4.0)] * 10, ensembles.LEVEL_COUNTS)
    logits = 4 * rows[:, 1]  # A poisoned backbone, which ignores the fraud.

    def compute_floor_recall(reported_labels):
        ensemble = fit_ensemble(
            rows, reported_labels, logits, experts, None, EnsembleConfig(), 1, ensembles.SCHEMA
        )
        parts = ensemble.compute_part_logits(rows, logits)
        threshold = parts.fraud[~labels].quantile(0.999)
        return (parts.floor[labels] > threshold).float().mean().item()

    incomplete_labels = labels & (torch.arange(len(labels)) >= 300)
    assert compute_floor_recall(incomplete_labels) >= compute_floor_recall(labels) - 0.05
