"""The backbone's signal includes the local model's logit where their sum is the better part."""

import numpy as np
import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble import shares
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.ensemble.shares import MAX_SUPPORT_WEIGHT, fit_support_weight
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.metrics import compute_pr_auc
from tests.support.model_ensemble import LEVEL_COUNTS, SCHEMA, SILENT_EXPERT

SHIFT = 2.5


def generate_parts(seed, row_count=20_000):
    """Return rows, labels and backbone logits. The backbone's evidence is in no column."""
    generator = torch.Generator().manual_seed(seed)
    labels, rows = torch.arange(row_count) < row_count // 25, torch.zeros(row_count, 4)
    rows[:, 0], evidence = torch.randn(2, row_count, generator=generator) + SHIFT * (
        labels.float() - 0.5
    )
    return rows, labels, SHIFT * evidence


@pytest.fixture(scope="module")
def ensembles():
    """With the fitted weight, and with none."""
    rows, labels, logits = generate_parts(0)
    local_model = train_local_model(Dataset.from_tensors(rows, labels), LEVEL_COUNTS)
    experts = ExpertSet([SILENT_EXPERT], LEVEL_COUNTS)
    arguments = rows, labels, logits, experts, local_model, EnsembleConfig(), 0, SCHEMA
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(shares, "MAX_SUPPORT_WEIGHT", 0.0)
        plain = fit_ensemble(*arguments)
    return fit_ensemble(*arguments), plain


def test_independent_parts_score_better_as_a_sum(ensembles):
    rows, labels, logits = generate_parts(1)

    supported, plain = (
        compute_pr_auc(item.compute_logits(rows, logits), labels) for item in ensembles
    )

    assert supported > plain + 0.01  # The gain is about 0.023.


def test_floor_holds_and_keeps_its_ranks(ensembles):
    supported, plain = ensembles
    rows, _, logits = generate_parts(1, 2000)

    parts = supported.compute_part_logits(rows, logits)
    silenced = supported.compute_logits(rows, torch.full_like(logits, -1e4))

    assert torch.allclose(silenced, parts.floor) and (parts.fraud >= silenced).all()
    for name in ("local", "consensus"):
        assert supported.calibration.signal_curves[name] == plain.calibration.signal_curves[name]


def test_alert_samples_see_the_signal_that_was_calibrated(ensembles):
    rows, labels, logits = generate_parts(1)

    surprisals = ensembles[0].compute_surprisals(rows, logits)["backbone"][~labels.numpy()]

    assert (surprisals > -np.log(0.05)).mean() == pytest.approx(0.05, abs=0.015)


def test_calibration_without_a_weight_keeps_its_serialized_form(ensembles):
    supported, plain = (item.calibration.to_bytes() for item in ensembles)

    assert b"support_weight" not in plain
    assert ScoreCalibration.model_validate_json(supported).support_weight == MAX_SUPPORT_WEIGHT


@pytest.mark.parametrize(("local_shift", "correlation"), [(1.5, 0), (3, 1)])
def test_local_model_that_is_weak_or_adds_nothing_has_no_weight(local_shift, correlation):
    is_fraud = np.arange(40_000) < 1000
    noise = np.random.default_rng(0).normal(size=(2, len(is_fraud)))
    signals = {
        "backbone": 3 * (noise[0] + 3 * (is_fraud - 0.5)),
        "local": local_shift * (noise[1 - correlation] + local_shift * (is_fraud - 0.5)),
    }

    assert fit_support_weight(signals, is_fraud) == 0
