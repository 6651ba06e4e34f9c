"""The paired bootstrap of `ringvet bench year`."""

import numpy as np
import pytest
import torch

from ringvet.bench.year.quality import compare_scores, resample_pr_aucs
from ringvet.model.metrics import compute_pr_auc

LABELS = torch.arange(4000) % 20 == 0
NOISE = torch.randn(2, len(LABELS), generator=torch.Generator().manual_seed(0))
SCORES = (NOISE[0] + 2.5 * LABELS).round(decimals=1)


def test_first_sample_equals_the_metric_on_the_drawn_rows_with_ties():
    indexes = np.random.default_rng(0).integers(len(LABELS), size=len(LABELS))

    expected = compute_pr_auc(SCORES[indexes], LABELS[indexes])

    assert resample_pr_aucs(SCORES, LABELS)[0] == pytest.approx(expected)


def test_interval_is_paired():
    assert compare_scores(SCORES, 2 * SCORES, LABELS).gain_interval == (0, 0)
    assert compare_scores(SCORES, SCORES + NOISE[1], LABELS).gain_interval[0] > 0.05
