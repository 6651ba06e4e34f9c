"""A bank's own boosted trees, which never leave it."""

from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Literal, Self

import numpy as np
from numpy.typing import NDArray

from ringvet.data.encoding import list_filled_columns
from ringvet.data.level_counts import count_founding_columns
from ringvet.data.split import hash_rows
from ringvet.errors import RingvetError
from ringvet.model.arrays import Array, convert_like, convert_to_numpy
from ringvet.protocol.document import Document

if TYPE_CHECKING:
    from ringvet.data.dataset import Dataset
    from ringvet.model.inference.trees import Forest

FOLD_COUNT = 4
MIN_CLASS_ROW_COUNT = 10
MAX_CLASS_VALUE_COUNT = 12_000_000
"""Rows times columns of one class that training reads. It bounds time and memory."""
MAX_LEVEL_COUNT = 128
"""Trees memorise a column in which more levels occur, so they leave it to the other parts."""
TREE_COUNT = 150
_MARGIN = 0.01
"""In encoded units. It keeps a clipped value apart from the calibrated range."""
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

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            model = cls(_StoredModel.model_validate_json(data))
            _ = model._forest
        except (ValueError, LookupError, RecursionError, OverflowError) as error:
            raise InvalidLocalModelError(f"the local model is corrupt: {error!r}") from error
        return model

    def to_bytes(self) -> bytes:
        return self._stored.to_bytes()

    def compute_logits(self, rows: Array) -> Array:
        """Return the mean logit of the folds' boosters."""
        logits = self._forest.compute_logits(self._select_columns(rows))
        return convert_like(logits.sum(1) / logits.shape[1] - self._stored.prior_logit, rows)

    def compute_held_out_logits(self, rows: Array) -> Array:
        """Return each row's logit from the booster that cannot have trained on it."""
        values = self._select_columns(rows)
        folds = _assign_folds(values, len(self._stored.folds))
        logits = self._forest.compute_logits(values)[np.arange(len(values)), folds]
        return convert_like(logits - self._stored.prior_logit, rows)

    def _select_columns(self, rows: Array) -> NDArray[np.float32]:
        """Leave out the columns that were added to the schema after this model's training."""
        return convert_to_numpy(rows)[:, : self._forest.column_count]

    @cached_property
    def _forest(self) -> "Forest":
        from ringvet.model.inference.trees import Forest  # Training does not need Numba.

        return Forest(self._stored.folds)


def train_local_model(
    dataset: "Dataset",
    level_counts: Sequence[int],
    thread_count: int = 1,
    calibration_rows: NDArray[np.float32] | None = None,
) -> LocalModel | None:
    """Return None if dataset has under MIN_CLASS_ROW_COUNT rows of a class, or all in one fold.

    The trees do not split a numeric column outside its range in the legitimate calibration_rows.
    By a growing counter, they would otherwise score all later rows like the last few days.
    """
    import lightgbm  # Scoring does not need it.

    if min(dataset.fraud_count, dataset.legitimate_count) < MIN_CLASS_ROW_COUNT:
        return None
    row_limit = MAX_CLASS_VALUE_COUNT // (founding_count := count_founding_columns(level_counts))
    rows, labels = (item.numpy() for item in dataset.get_spaced_rows(row_limit, row_limit))
    # An added column without values must not change the folds or the columns that trees draw.
    column_count = max(list_filled_columns(rows, level_counts), default=founding_count - 1) + 1
    rows, counts = rows[:, :column_count], np.array(level_counts[:column_count])
    folds = _assign_folds(rows, FOLD_COUNT)
    if min(len(np.unique(folds[labels == label])) for label in (False, True)) < 2:
        return None
    for column in np.flatnonzero(counts > MAX_LEVEL_COUNT):
        if len(np.unique(rows[:, column])) > MAX_LEVEL_COUNT:
            rows[:, column] = 0
    if calibration_rows is not None and len(calibration_rows):
        for column in np.flatnonzero(counts == 0):
            values = calibration_rows[:, column]
            minimum, maximum = np.fmin.reduce(values), np.fmax.reduce(values)
            if not np.isnan(minimum):
                rows[:, column] = rows[:, column].clip(minimum - _MARGIN, maximum + _MARGIN)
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
