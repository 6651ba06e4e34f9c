"""A bank's own boosted trees, which never leave it."""

from collections.abc import Sequence
from typing import Literal, Self

import lightgbm
import numpy as np
import torch
from numpy.typing import NDArray
from pydantic import ValidationError
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.split import hash_rows
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document

FOLD_COUNT = 4
MIN_CLASS_ROW_COUNT = 10
MAX_CLASS_VALUE_COUNT = 12_000_000
"""Rows times columns of one class that training reads. It bounds time and memory."""
MAX_LEVEL_COUNT = 128
"""Trees memorise a column in which more levels occur, so they leave it to the other parts."""
TREE_COUNT = 150
_TREE_PARAMETERS = {
    "objective": "binary",
    "num_leaves": 15,
    "learning_rate": 0.1,
    "lambda_l2": 2,
    "feature_fraction": 0.7,
    "max_delta_step": 2,
    "min_data_in_leaf": 10,
    "min_data_per_group": 20,
    "deterministic": True,
    "force_col_wise": True,
    "verbose": -1,
}


class InvalidLocalModelError(RingvetError):
    """A serialized local model is corrupt or of an unknown version."""


class _StoredModel(Document):
    version: Literal[1] = 1
    prior_logit: float
    folds: tuple[str, ...]


class LocalModel:
    """One booster for each fold of the rows. Its logits are log-likelihood ratios.

    A row's values choose its fold, so the bank can calibrate on rows that it trained on.
    """

    def __init__(self, stored: _StoredModel) -> None:
        self._stored = stored
        self._boosters = [lightgbm.Booster(model_str=text) for text in stored.folds]

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            return cls(_StoredModel.model_validate_json(data))
        except (ValidationError, lightgbm.basic.LightGBMError) as error:
            raise InvalidLocalModelError(f"the local model is corrupt: {error}") from error

    def to_bytes(self) -> bytes:
        return self._stored.to_bytes()

    def compute_logits(self, rows: Tensor) -> Tensor:
        """Return the mean logit of the folds' boosters."""
        logits = [self._predict_logits(booster, rows.numpy()) for booster in self._boosters]
        return torch.stack(logits).mean(0)

    def compute_held_out_logits(self, rows: Tensor) -> Tensor:
        """Return each row's logit from the booster that cannot have trained on it."""
        values, logits = rows.numpy(), torch.empty(len(rows), dtype=torch.float64)
        folds = _assign_folds(values, len(self._boosters))
        for fold, booster in enumerate(self._boosters):
            logits[folds == fold] = self._predict_logits(booster, values[folds == fold])
        return logits

    def _predict_logits(self, booster: lightgbm.Booster, values: NDArray[np.float32]) -> Tensor:
        if not len(values):
            return torch.empty(0, dtype=torch.float64)
        logits = booster.predict(values, raw_score=True, num_threads=torch.get_num_threads())
        return torch.as_tensor(logits) - self._stored.prior_logit


def train_local_model(
    dataset: Dataset, level_counts: Sequence[int], thread_count: int = 1
) -> LocalModel | None:
    """Return None if dataset has under MIN_CLASS_ROW_COUNT rows of a class, or all in one fold."""
    if min(dataset.fraud_count, dataset.legitimate_count) < MIN_CLASS_ROW_COUNT:
        return None
    row_limit = MAX_CLASS_VALUE_COUNT // len(level_counts)
    rows, labels = (item.numpy() for item in dataset.get_spaced_rows(row_limit, row_limit))
    folds, counts = _assign_folds(rows, FOLD_COUNT), np.array(level_counts)
    if min(len(np.unique(folds[labels == label])) for label in (False, True)) < 2:
        return None
    for column in np.flatnonzero(counts > MAX_LEVEL_COUNT):
        if len(np.unique(rows[:, column])) > MAX_LEVEL_COUNT:
            rows[:, column] = 0
    parameters = _TREE_PARAMETERS | {"num_threads": thread_count}
    categorical = np.flatnonzero(counts).tolist()
    table = lightgbm.Dataset(rows, labels, categorical_feature=categorical, params=parameters)
    texts = [
        lightgbm.train(
            parameters, table.subset(np.flatnonzero(folds != fold).tolist()), TREE_COUNT
        ).model_to_string()
        for fold in range(FOLD_COUNT)
    ]
    prior_logit = np.log(labels.sum() / (~labels).sum())
    return LocalModel(_StoredModel(prior_logit=prior_logit, folds=tuple(texts)))


def _assign_folds(rows: NDArray[np.float32], fold_count: int) -> NDArray[np.uint64]:
    return (hash_rows(rows) >> np.uint64(40)) % np.uint64(fold_count)
