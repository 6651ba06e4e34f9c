"""Encoding of typed data frames into the float32 rows that the model reads."""

from collections.abc import Callable
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import ENCODED_LIMIT, Column, ScaledColumn, Schema


def encode_features(frame: pl.DataFrame, schema: Schema) -> NDArray[np.float32]:
    """Return [row_count, column_count] encoded values of a frame with parsed source columns."""
    columns = np.empty((len(schema.columns), frame.height), dtype=np.float32)
    for index, column in enumerate(schema.columns):
        columns[index] = encode_column(frame[column.source], column)
    return np.ascontiguousarray(columns.T)


def encode_column(values: pl.Series, column: Column) -> NDArray[Any]:
    """Return the encoding of one feature, given the parsed values of its source column."""
    if column.kind == "categorical":
        return map_distinct_values(values, column.encode_values)
    if column.kind == "time":
        is_hour = column.part == "hour"
        values = values.dt.hour() + values.dt.minute() / 60 if is_hour else values.dt.weekday()
    return _scale_numbers(values.cast(pl.Float64).to_numpy(), column)


# An overflow gives an infinity of the right sign, which is then clipped.
@np.errstate(over="ignore")
def _scale_numbers(values: NDArray[np.float64], column: ScaledColumn) -> NDArray[np.float64]:
    if column.log_threshold:
        values = np.arcsinh(values / column.log_threshold)
    scaled = (values - column.compress_value(column.center)) / column.scale
    return np.clip(scaled, -ENCODED_LIMIT, ENCODED_LIMIT, out=scaled)


def map_distinct_values(
    values: pl.Series, convert: Callable[[list[str | None]], list[float]]
) -> NDArray[np.float32]:
    """Return convert's result for each of values, calling it once on the distinct values."""
    if not isinstance(values.dtype, pl.Enum):
        text = values.cast(pl.String)
        return map_distinct_values(text.cast(pl.Enum(text.unique().drop_nulls())), convert)
    table = np.array(convert([*values.dtype.categories, None]), dtype=np.float32)
    return table.take(values.to_physical().cast(pl.Int64).fill_null(-1).to_numpy())
