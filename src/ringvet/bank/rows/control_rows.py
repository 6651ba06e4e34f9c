"""Finds the control rows that are probably fraud which nobody has reported yet."""

from collections.abc import Sequence

import lightgbm
import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.local_model import MIN_CLASS_ROW_COUNT

CERTAIN_PROBABILITY = 0.9
"""A row above it is always drawn, so that no clear case of a known pattern is contradicted."""
_ESTIMATION_STEP_COUNT = 30
_CLASS_ROW_COUNT = 20_000
_TREE_COUNT = 40
_TREE_PARAMETERS = {
    "objective": "binary",
    "num_leaves": 8,
    "learning_rate": 0.2,
    "max_delta_step": 2,
    "lambda_l2": 2,
    "num_threads": 1,
    "deterministic": True,
    "force_col_wise": True,
    "verbose": -1,
}


def mask_suspect_rows(
    rows: NDArray[np.float32], settled: Dataset, level_counts: Sequence[int]
) -> NDArray[np.bool_]:
    """Draw each of rows with its probability of being fraud like that of settled.

    Trained as legitimate, unreported fraud would contradict the patterns that the bank knows. To
    draw more rows than that would teach that a recent row which resembles fraud always is.
    settled must have no recent fraud.
    """
    if not len(rows) or min(settled.fraud_count, settled.legitimate_count) < MIN_CLASS_ROW_COUNT:
        return np.zeros(len(rows), np.bool_)
    values, labels = settled.get_spaced_rows(_CLASS_ROW_COUNT, _CLASS_ROW_COUNT)
    categorical = np.flatnonzero(level_counts).tolist()
    table = lightgbm.Dataset(values.numpy(), labels.numpy(), categorical_feature=categorical)
    booster = lightgbm.train(_TREE_PARAMETERS, table, _TREE_COUNT)
    logits = np.asarray(booster.predict(rows, raw_score=True, num_threads=1))
    log_ratios = logits - logit(labels.numpy().mean())
    # Expectation-maximisation of the share of unreported fraud, which is at most that of all fraud.
    share = max_share = settled.fraud_count / settled.row_count
    for _ in range(_ESTIMATION_STEP_COUNT):
        probabilities = expit(log_ratios + logit(share))
        share = min(max_share, probabilities.mean())
    draws = np.random.default_rng(0).random(len(rows))
    return np.asarray(probabilities > draws.clip(max=CERTAIN_PROBABILITY))
