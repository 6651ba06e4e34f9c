"""The values that each numeric column can take in a real transaction."""

import math

import torch
from torch import Tensor

from ringvet.data.columns import RANGE_TOLERANCE
from ringvet.data.schema import ENCODED_LIMIT, Column, Schema

TIME_RANGES = {"hour": (0, 24 - 1 / 60), "weekday": (1, 7)}
INTEGER_TOLERANCE = 0.01


class ValueDomain:
    """Limits that follow from the kind of a column, not from the range that a bank has seen.

    A time part has its calendar range. A column is non-negative, a fraction or an integer if all
    of rows say so. An amount of any size therefore remains possible.
    """

    def __init__(self, schema: Schema, rows: Tensor) -> None:
        limits = [_infer_limits(*item) for item in zip(schema.columns, rows.T, strict=True)]
        self._minimums, self._maximums, self._origins, self._steps = torch.tensor(limits).T

    def list_ranges(self) -> tuple[tuple[float, float], ...]:
        """Return each column's finite minimum and maximum."""
        limits = torch.stack([self._minimums, self._maximums], 1).nan_to_num()
        return tuple(map(tuple, limits.tolist()))

    def project_values(self, values: Tensor, columns: Tensor | slice = slice(None)) -> Tensor:
        """Return the nearest possible values. columns has the column of each last-axis index."""
        origins, steps = self._origins[columns], self._steps[columns]
        rounded = origins + ((values - origins) / steps).round() * steps
        # The encoder clips, so ENCODED_LIMIT stands for every integer beyond it.
        values = rounded.where((steps > 0) & (values.abs() < ENCODED_LIMIT), values)
        return values.clamp(self._minimums[columns], self._maximums[columns])


def _infer_limits(column: Column, values: Tensor) -> tuple[float, float, float, float]:
    """Return, encoded: the minimum, the maximum, one integer, and the step to the next or 0."""
    if column.kind == "categorical":
        return -math.inf, math.inf, 0.0, 0.0
    values = values[~values.isnan()]
    minimum, maximum = -ENCODED_LIMIT, ENCODED_LIMIT
    zero, one = column.encode_value(0), column.encode_value(1)
    origin = (round(column.center) - column.center) / column.scale
    if column.kind == "time":
        minimum, maximum = map(column.encode_value, TIME_RANGES[column.part])
        is_integer = column.part == "weekday"
    else:
        offsets = (values - origin) * column.scale
        errors = (offsets - offsets.round())[values.abs() < ENCODED_LIMIT].abs()
        is_integer = len(errors) > 0 and float(errors.max()) < INTEGER_TOLERANCE
        if len(values) and values.min() > zero - RANGE_TOLERANCE:
            minimum = zero
            is_inside = (values > zero + RANGE_TOLERANCE) & (values < one - RANGE_TOLERANCE)
            # A column of zeros and ones may be a count of rare events.
            if values.max() < one + RANGE_TOLERANCE and is_inside.any():
                maximum = one
    has_step = is_integer and not column.log_threshold
    return minimum, maximum, origin, has_step / column.scale
