"""Encoding of typed data frames into the float32 rows that the model reads."""

from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import (
    ENCODED_LIMIT,
    MISSING_INDEX,
    CategoricalColumn,
    Column,
    ScaledColumn,
    Schema,
)


def encode_features(frame: pl.DataFrame, schema: Schema) -> NDArray[np.float32]:
    """Return [row_count, column_count] encoded values of a frame with parsed source columns."""
    columns = np.empty((len(schema.columns), frame.height), dtype=np.float32)
    for index, column in enumerate(schema.columns):
        columns[index] = encode_column(frame[column.source], column)
    return np.ascontiguousarray(columns.T)


def encode_column(values: pl.Series, column: Column) -> NDArray[Any]:
    """Return the encoding of one feature, given the parsed values of its source column."""
    if column.kind == "categorical":
        return _encode_levels(values, column)
    if column.kind == "time":
        is_hour = column.part == "hour"
        values = values.dt.hour() + values.dt.minute() / 60 if is_hour else values.dt.weekday()
    return _scale_numbers(values.cast(pl.Float64).to_numpy(), column)


def _scale_numbers(values: NDArray[np.float64], column: ScaledColumn) -> NDArray[np.float64]:
    if column.log_threshold:
        values = np.arcsinh(values / column.log_threshold)
    scaled = (values - column.compress_value(column.center)) / column.scale
    return np.clip(scaled, -ENCODED_LIMIT, ENCODED_LIMIT, out=scaled)


def _encode_levels(values: pl.Series, column: CategoricalColumn) -> NDArray[Any]:
    if isinstance(values.dtype, pl.Enum):
        table = np.array([*column.encode_values(values.dtype.categories), MISSING_INDEX])
        return table[values.to_physical().cast(pl.Int64).fill_null(-1).to_numpy()]
    text = values.cast(pl.String)
    return _encode_levels(text.cast(pl.Enum(text.drop_nulls().unique())), column)
