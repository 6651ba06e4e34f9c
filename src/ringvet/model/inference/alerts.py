"""Decides which rows are alerts, and why."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.python_values import simplify_value
from ringvet.data.tables.column_types import simplify_column
from ringvet.model.arrays import Rows
from ringvet.model.ensemble.curves import FRAUD_PRIOR_LOGIT, count_fitted_rows
from ringvet.model.inference.reasons import ReasonFinder
from ringvet.model.inference.thresholds import (
    MIN_ALERT_ROW_COUNT,
    count_required_rows,
    validate_alert_rate,
)
from ringvet.model.scoring import ScoringModel, convert_to_scores

UNCALIBRATED_WARNING = (
    "the model is not calibrated for this alert rate, so is_alert uses an estimated threshold, "
    "whose rate can be far off. It was exported before 0.5.0, is a backbone alone, or its bank had "
    f"under {MIN_ALERT_ROW_COUNT} / alert_rate legitimate rows; an unlabelled row counts only "
    "after label_delay_days. Export the model again once the bank has such rows."
)
REASON_FIELDS = pl.Schema({"column": pl.String, "value": pl.String, "contribution": pl.Float64})


class AlertRule:
    """A row is an alert if its fraud_score exceeds threshold, as alert_rate of legitimate rows do.

    The threshold comes from the model's calibration rows, so no scored row can move it.
    """

    def __init__(self, model: ScoringModel, alert_rate: float) -> None:
        validate_alert_rate(alert_rate)
        calibration = model.ensemble.calibration if model.ensemble else None
        # Without an alert_curve, a combined rank is about a surprisal, and a backbone's logit
        # about a likelihood ratio.
        rank = np.array([-math.log(alert_rate)])
        if curve := calibration and calibration.alert_curve:
            rank = np.interp(rank, curve.outputs, curve.inputs)
        logit = (
            calibration.logit_curve.map_values(rank) if calibration else rank + FRAUD_PRIOR_LOGIT
        )
        self.threshold = float(convert_to_scores(logit)[0])
        row_count = count_fitted_rows(curve) if curve else 0
        self.is_calibrated = row_count >= count_required_rows(alert_rate)
        reference_rows = calibration.reference_rows if calibration else ()
        self.reason_finder = ReasonFinder(model.schema, reference_rows, model.compute_logits)
        self._names = model.schema.source_names

    def tabulate_reasons(
        self,
        rows: Rows,
        is_alert: NDArray[np.bool_],
        sources: Sequence[pl.Series | Sequence[Any]],
        reason_count: int,
    ) -> pl.Series:
        """Return a list of REASON_FIELDS for each row. sources has the raw source columns."""
        indexes = np.flatnonzero(is_alert)
        found = self.reason_finder.find_columns(rows[indexes], reason_count)
        texts = [_format_values(values, indexes) for values in sources]
        reasons = [
            [
                dict(
                    zip(
                        REASON_FIELDS,
                        (self._names[column], texts[column][alert], size),
                        strict=True,
                    )
                )
                for column, size in items
            ]
            for alert, items in enumerate(found)
        ]
        table = pl.Series("reasons", [[], *reasons], pl.List(pl.Struct(REASON_FIELDS)))
        return table.gather(is_alert.cumsum() * is_alert)


def _format_values(
    values: pl.Series | Sequence[Any], indexes: NDArray[np.intp]
) -> list[str | None]:
    if isinstance(values, pl.Series):
        values = simplify_column(values.gather(indexes))
        return (
            [None] * len(values) if values.dtype.is_nested() else values.cast(pl.String).to_list()
        )
    return [None if (value := simplify_value(values[i])) is None else str(value) for i in indexes]
