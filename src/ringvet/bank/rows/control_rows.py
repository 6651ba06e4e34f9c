"""Finds the control rows that are probably fraud which nobody has reported yet."""

from collections.abc import Sequence

import lightgbm
import numpy as np
from numpy.typing import NDArray

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.local_model import MIN_CLASS_ROW_COUNT

SUSPECT_SHARE_FACTOR = 3
"""Times the fraud rate: the share of the control rows that is left out."""
MAX_SUSPECT_SHARE = 0.25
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
    """Return which of rows most resemble the fraud of settled, which must have no recent fraud.

    Trained as legitimate, they would contradict the patterns that the bank already knows.
    """
    if not len(rows) or min(settled.fraud_count, settled.legitimate_count) < MIN_CLASS_ROW_COUNT:
        return np.zeros(len(rows), np.bool_)
    values, labels = settled.get_spaced_rows(_CLASS_ROW_COUNT, _CLASS_ROW_COUNT)
    categorical = np.flatnonzero(level_counts).tolist()
    table = lightgbm.Dataset(values.numpy(), labels.numpy(), categorical_feature=categorical)
    scores = np.asarray(
        lightgbm.train(_TREE_PARAMETERS, table, _TREE_COUNT).predict(rows, num_threads=1)
    )
    share = min(MAX_SUSPECT_SHARE, SUSPECT_SHARE_FACTOR * settled.fraud_count / settled.row_count)
    return np.asarray(scores > np.quantile(scores, 1 - share))
