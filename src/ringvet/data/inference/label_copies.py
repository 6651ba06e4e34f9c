"""Columns that predict the label too well to have been known when the transaction was made."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import ArrayLike, NDArray

from ringvet.data.inference.column_names import ColumnName
from ringvet.data.inference.samples import FileSample

_MIN_AGREEMENT = 0.9
_MAX_FRAUD_SHARE = 0.75
# With fewer rows of a class, some column of a wide file agrees by chance.
_MIN_CLASS_ROW_COUNT = 3
_MIN_MEAN_LEVEL_ROW_COUNT = 3


@dataclass(frozen=True)
class LabelMatch:
    """is_copy is false if the column may be a legitimate, very strong feature."""

    description: str
    is_copy: bool


class LabelCopyDetector:
    """Judges a rule by its agreement: the lower of its precision and recall in all rows."""

    def __init__(self, label: str, samples: Sequence[FileSample]) -> None:
        self._label = label
        is_fraud = np.concatenate([sample.is_fraud for sample in samples])
        self._is_testable = min(is_fraud.sum(), (~is_fraud).sum()) >= _MIN_CLASS_ROW_COUNT
        weights = np.concatenate([_compute_row_weights(sample) for sample in samples])
        # If most rows are fraud, so are most rows of any rule.
        self._is_testable &= np.average(is_fraud, weights=weights) < _MAX_FRAUD_SHARE
        self._rows = pl.DataFrame({"fraud": weights * is_fraud, "legitimate": weights * ~is_fraud})

    def find_match(self, values: pl.Series) -> LabelMatch | None:
        """Return how values predict the label. They are parsed numbers, or else text."""
        if not self._is_testable:
            return None
        groups = self._rows.with_columns(value=values).group_by("value").sum().sort("value")
        fraud, legitimate = groups["fraud"].to_numpy(), groups["legitimate"].to_numpy()
        is_fraud_value = fraud > legitimate
        # A value in one row predicts that row, so only values that repeat count as levels.
        has_levels = groups.height * _MIN_MEAN_LEVEL_ROW_COUNT <= len(values)
        has_levels &= is_fraud_value.sum() * _MIN_MEAN_LEVEL_ROW_COUNT <= fraud.sum()
        usual = legitimate.argmax()
        total = fraud.sum()
        if _agrees(total - fraud[usual], legitimate.sum() - legitimate[usual], total):
            if groups.height == 2:
                return LabelMatch(f'it equals the label "{self._label}"', is_copy=True)
            description = f'it separates the label "{self._label}" by varying only in fraud'
            return LabelMatch(description, is_copy=True)
        if values.dtype.is_numeric():
            is_match = any(
                _agrees(fraud[::step].cumsum(), legitimate[::step].cumsum(), total)
                for step in (1, -1)
            )
        else:
            is_match = has_levels and _agrees(
                fraud[is_fraud_value].sum(), legitimate[is_fraud_value].sum(), total
            )
        if not is_match:
            return None
        description = f'it separates the label "{self._label}" almost perfectly'
        return LabelMatch(description, is_copy=ColumnName.parse(values.name).is_outcome)


def _agrees(true_positives: ArrayLike, false_positives: ArrayLike, fraud_total: float) -> bool:
    """Return whether some rule, given by its weighted counts, reaches _MIN_AGREEMENT."""
    denominators = np.maximum(np.add(true_positives, false_positives), fraud_total)
    return bool(np.any(np.divide(true_positives, denominators) >= _MIN_AGREEMENT))


def _compute_row_weights(sample: FileSample) -> NDArray[np.float64]:
    """Return the number of the file's rows that each sampled row stands for."""
    class_counts = np.array([sample.row_count - sample.fraud_count, sample.fraud_count])
    sampled_counts = np.maximum(1, np.bincount(sample.is_fraud, minlength=2))
    return np.take(class_counts / sampled_counts, sample.is_fraud.astype(np.int64))
