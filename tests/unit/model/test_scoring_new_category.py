"""A bank's score uses what the backbone learnt about a category that only other banks have."""

from ringvet.bank.local_model_store import StoredLocalModel
from ringvet.model.metrics import compute_recall
from ringvet.model.scoring import ScoringModel
from ringvet.serving.calibration_cache import calibrate_ensemble
from tests.support.bank_calibration_cache import SETTINGS
from tests.support.model_ensemble import (
    LATER_LEVEL,
    SCHEMA,
    SILENT_EXPERT,
    compute_true_logits,
    generate_rows,
)


def test_legitimate_category_absent_from_calibration_takes_no_recall(tmp_path):
    def compute_logits(rows):
        return compute_true_logits(rows) - 20 * (rows[:, 3] == LATER_LEVEL)

    local = StoredLocalModel("", "", None, *generate_rows(10_000, 100, seed=0))
    parts = calibrate_ensemble(
        tmp_path, SETTINGS, {"east": SILENT_EXPERT}, 1, local, "backbone", compute_logits
    )
    model = ScoringModel(
        config=None,
        schema=SCHEMA,
        release={},
        backbone=compute_logits,
        end_layers=lambda backbone, rows: backbone(rows),
        ensemble=parts.build_ensemble(SCHEMA),
    )
    rows, labels = generate_rows(30_000, 2000, seed=1)
    rows[:1000, 3], labels[:1000] = LATER_LEVEL, False

    assert compute_recall(model.compute_logits(rows), labels, 0.001) > 0.7
