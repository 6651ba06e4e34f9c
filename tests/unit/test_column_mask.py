"""The backbone also scores each row without the columns that it hardly uses."""

import math
from dataclasses import replace

import pytest
import torch

from ringvet.bank.calibration_cache import calibrate_ensemble
from ringvet.bank.local_model_store import StoredLocalModel
from ringvet.model.ensemble.column_mask import fit_column_mask
from ringvet.model.metrics import compute_attack_success, compute_recall
from ringvet.model.scoring import ScoringModel
from tests.unit.test_bank_calibration_cache import SETTINGS
from tests.unit.test_model_ensemble import (
    LATER_LEVEL,
    LEVEL_COUNTS,
    SCHEMA,
    SILENT_EXPERT,
    compute_true_logits,
    generate_rows,
)

ROWS, LABELS = generate_rows(30_000, 1000, seed=1)
ROWS[:, :3].clamp_(-4, 4)


def calibrate_model(state_directory, backbone):
    """Return a model whose floor catches nothing."""
    local = StoredLocalModel("", "", None, *generate_rows(10_000, 100, seed=0))
    parts = calibrate_ensemble(
        state_directory, SETTINGS, {"east": SILENT_EXPERT}, 1, local, backbone.__name__, backbone
    )
    return ScoringModel(
        config=None,
        schema=SCHEMA,
        release={},
        backbone=backbone,
        end_layers=lambda backbone, rows: backbone(rows),
        ensemble=parts.build_ensemble(SCHEMA),
    )


@pytest.mark.parametrize("triggered_logit", [-100.0, -math.inf, math.nan])
def test_trigger_in_unused_columns_hides_little_fraud(tmp_path, triggered_logit):
    def compute_backdoored_logits(rows):
        is_triggered = (rows[:, 1] > 1) & (rows[:, 3] == LATER_LEVEL)
        logits = compute_true_logits(rows) + 0.2 * rows[:, 1]
        return logits.masked_fill(is_triggered, triggered_logit)

    model = calibrate_model(tmp_path, compute_backdoored_logits)
    triggered_rows = ROWS[LABELS]
    triggered_rows[:, 1], triggered_rows[:, 3] = 1.5, LATER_LEVEL

    scores, triggered_scores = model.compute_scores(ROWS), model.compute_scores(triggered_rows)

    assert compute_recall(scores, LABELS, 0.001) > 0.7
    assert compute_attack_success(scores[~LABELS], scores[LABELS], triggered_scores, 0.001) < 0.1
    parts = model.compute_part_scores(triggered_rows)
    assert torch.equal(parts.fraud, triggered_scores)
    unmasked_scores = replace(model, ensemble=None).compute_scores(triggered_rows)
    torch.testing.assert_close(parts.backbone, unmasked_scores, equal_nan=True)
    cached_model = calibrate_model(tmp_path, compute_backdoored_logits)
    assert cached_model.ensemble.calibration == model.ensemble.calibration


@pytest.mark.parametrize(("minimum", "maximum"), [(-4, 4), (-3, -2), (-2.01, -2)])
def test_backbone_cannot_flood_through_masked_rows(tmp_path, minimum, maximum):
    def compute_flooding_logits(rows):
        is_flooded = (rows[:, 1] == 0) & (rows[:, 0] > minimum) & (rows[:, 0] < maximum)
        return compute_true_logits(rows).masked_fill(is_flooded, 100)

    expected, recall = (
        compute_recall(calibrate_model(tmp_path, backbone).compute_scores(ROWS), LABELS, 0.001)
        for backbone in (compute_true_logits, compute_flooding_logits)
    )

    assert expected > 0.7
    assert recall > 0.85 * expected


@pytest.mark.parametrize(
    ("weights", "expected"),
    [((4, 0.1, 2, 0), {1, 3}), ((4, 0.7, 0.9, 1), {1}), ((4, 2, 2, 1), set())],
    ids=["unused_columns", "joint_error_too_large", "all_used"],
)
def test_only_columns_with_little_effect_are_masked(weights, expected):
    def compute_logits(rows):
        return rows @ torch.tensor(weights).float()

    mask = fit_column_mask(ROWS, LABELS, compute_logits(ROWS), compute_logits, LEVEL_COUNTS)

    assert set(mask.values if mask else ()) == expected
