"""Scoring rows that are not encoded, or that have several values outside a bank's ranges."""

import pytest
import torch

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.scoring import ScoringModel
from tests.support.model_ensemble import SCHEMA
from tests.support.model_unusual_rows import create_non_negative_ensemble


@pytest.mark.parametrize(
    "row", [[912.4, 0, 0, 2], [0, 0, 0, 2.5], [0, 0, 0, 52], [0, 0, 0, torch.nan], [0, 0, 0]]
)
@pytest.mark.parametrize("method", [ScoringModel.compute_scores, ScoringModel.compute_part_scores])
def test_unencoded_rows_are_rejected(method, row):
    ensemble = create_non_negative_ensemble()
    model = ScoringModel(MODEL_PRESETS["tiny"], SCHEMA, {}, None, None, ensemble=ensemble)

    assert model.compute_scores(torch.tensor([[4, torch.nan, -4, 51]])).isfinite().all()
    with pytest.raises(ValueError, match=r"iterate_batches\(.*model\.input_options"):
        method(model, torch.tensor([row], dtype=torch.float32))


@pytest.mark.parametrize("rows", [{"amount": 1}, [[0.0] * 4]])
@pytest.mark.parametrize("method", [ScoringModel.compute_scores, ScoringModel.compute_part_scores])
def test_rows_that_are_no_tensor_are_rejected(method, rows):
    ensemble = create_non_negative_ensemble()
    model = ScoringModel(MODEL_PRESETS["tiny"], SCHEMA, {}, None, None, ensemble=ensemble)

    with pytest.raises(ValueError, match="expected a Tensor"):
        method(model, rows)


def test_out_of_range_trigger_cannot_hide_an_out_of_range_value():
    def compute_backdoored_logits(rows):
        return 10.0 * ((rows[:, 0] < -1) & (rows[:, 1] > -1))

    rows = torch.tensor([[-3.0, 1, 1, 2], [-3, -3, 1, 2], [-3, -3, -3, 2], [1, -3, -3, 2]])
    logits = create_non_negative_ensemble().evaluate_part(compute_backdoored_logits, rows)
    assert logits.tolist() == [10, 10, 10, 0]
