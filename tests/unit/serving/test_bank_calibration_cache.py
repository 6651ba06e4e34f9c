"""CALIBRATION_VERSION decides which cached calibrations are reused."""

import numpy as np
import pytest
import torch

from ringvet.bank.local_model_store import StoredLocalModel
from ringvet.serving import calibration_cache
from ringvet.serving.calibration_cache import CALIBRATION_VERSION, calibrate_ensemble
from tests.support.bank_calibration_cache import SETTINGS
from tests.support.model_ensemble import compute_true_logits, create_linear_expert

INDEXES = torch.arange(2000)
ROWS = torch.stack([INDEXES / 250 - 4, INDEXES % 7 / 7, INDEXES % 3, INDEXES % 5 + 2], 1)
EXPERTS = {"east": create_linear_expert(0, 4.0), "west": create_linear_expert(0, 2.0)}


def calibrate_model(state_directory, compute_backbone_logits=compute_true_logits):
    local = StoredLocalModel("", "", None, ROWS, INDEXES >= 1500)
    return calibrate_ensemble(
        state_directory, SETTINGS, EXPERTS, 1, local, "backbone", compute_backbone_logits
    ).calibration


def test_entry_is_reused_by_its_own_version_only(tmp_path, monkeypatch):
    def compute_other_logits(rows):
        return compute_true_logits(rows) + 1

    cached = calibrate_model(tmp_path)

    assert calibrate_model(tmp_path, compute_other_logits) == cached
    monkeypatch.setattr(calibration_cache, "CALIBRATION_VERSION", CALIBRATION_VERSION + 1)
    assert calibrate_model(tmp_path, compute_other_logits) != cached


def test_calibration_equals_the_recorded_output_of_its_version(tmp_path):
    """Increment CALIBRATION_VERSION whenever a recorded value has to change."""
    calibration = calibrate_model(tmp_path)
    curves = calibration.signal_curves | {"logit": calibration.logit_curve}
    outputs = [curves[name].map_values(np.array([1.0, 4.0, 7.0])) for name in sorted(curves)]

    assert CALIBRATION_VERSION == 9
    assert calibration.value_ranges[:3] == ((-4, 4), (0, 1), (0, 4))
    assert calibration.expert_penalties == pytest.approx([4.927, 1.569], abs=2e-3)
    np.testing.assert_allclose(
        outputs,
        [
            [1.234, 1.795, 3.182],
            [0.722, 6.057, 8.561],
            [-7.161, -4.045, 2.571],
            [0.631, 5.757, 5.949],
        ],
        atol=2e-3,
    )
