"""Encoding of typed data frames into the float32 rows that the model reads."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.level_counts import count_founding_columns
from ringvet.data.schema import ENCODED_LIMIT, MISSING_INDEX, Column, Schema

SOURCE_TYPES = {"numeric": pl.Float64(), "categorical": pl.String(), "time": pl.Datetime("ms")}


def encode_features(frame: pl.DataFrame, schema: Schema) -> NDArray[np.float32]:
    """Return [row_count, column_count] encoded values of a frame with parsed source columns."""
    frame = add_absent_sources(frame, schema)
    columns = np.empty((len(schema.columns), frame.height), dtype=np.float32)
    for index, column in enumerate(schema.columns):
        columns[index] = encode_column(frame[column.source], column)
    return np.ascontiguousarray(columns.T)


def add_absent_sources(frame: pl.DataFrame, schema: Schema) -> pl.DataFrame:
    """Return frame with a column of nulls for each added source that it lacks."""
    types = {
        column.source: SOURCE_TYPES[column.kind]
        for column in schema.columns[schema.founding_count :]
        if column.source not in frame
    }
    nulls = [pl.Series(name, dtype=dtype).clear(frame.height) for name, dtype in types.items()]
    return frame.hstack(nulls) if nulls else frame


def pad_rows(rows: NDArray[np.float32], level_counts: Sequence[int]) -> NDArray[np.float32]:
    """Return rows of an earlier schema with missing values in the columns added since."""
    missing = [MISSING_INDEX if count else np.nan for count in level_counts[rows.shape[1] :]]
    return np.hstack([rows, np.tile(np.array(missing, np.float32), (len(rows), 1))])


def list_filled_columns(rows: NDArray[np.float32], level_counts: Sequence[int]) -> list[int]:
    """Return the indexes of the added columns in which one of rows has a value."""
    return [
        index
        for index in range(count_founding_columns(level_counts), rows.shape[1])
        if (rows[:, index] if level_counts[index] else ~np.isnan(rows[:, index])).any()
    ]


def encode_column(values: pl.Series, column: Column) -> NDArray[Any]:
    """Return the encoding of one feature, given the parsed values of its source column."""
    if column.kind == "categorical":
        return map_distinct_values(values, column.encode_values)
    if column.kind == "time":
        is_hour = column.part == "hour"
        values = values.dt.hour() + values.dt.minute() / 60 if is_hour else values.dt.weekday()
    return FeatureScaler([column]).scale_values(values.cast(pl.Float64).to_numpy())


class FeatureScaler:
    """Encodes numbers whose last axis is that of columns. A level's index stays as it is."""

    def __init__(self, columns: Sequence[Column]) -> None:
        parameters = [
            (0, 0, 1, np.inf)
            if item.kind == "categorical"
            else (
                item.log_threshold or 0,
                np.nan if item.is_withheld else item.compress_value(item.center),
                item.scale,
                ENCODED_LIMIT,
            )
            for item in columns
        ]
        thresholds, self._centers, self._scales, self._maximums = np.array(parameters).T.copy()
        self._is_compressed, self._minimums = thresholds > 0, -self._maximums
        self._thresholds = np.where(thresholds, thresholds, 1) if thresholds.any() else None

    # An overflow gives an infinity of the right sign, which is then clipped.
    @np.errstate(over="ignore")
    def scale_values(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        if self._thresholds is not None:
            values = np.where(self._is_compressed, np.arcsinh(values / self._thresholds), values)
        scaled = (values - self._centers) / self._scales
        np.maximum(scaled, self._minimums, out=scaled)
        return np.asarray(np.minimum(scaled, self._maximums, out=scaled))


def map_distinct_values(
    values: pl.Series, convert: Callable[[list[str | None]], list[float]]
) -> NDArray[np.float32]:
    """Return convert's result for each of values, calling it once on the distinct values."""
    if not isinstance(values.dtype, pl.Enum):
        text = values.cast(pl.String)
        return map_distinct_values(text.cast(pl.Enum(text.unique().drop_nulls())), convert)
    table = np.array(convert([*values.dtype.categories, None]), dtype=np.float32)
    return table.take(values.to_physical().cast(pl.Int64).fill_null(-1).to_numpy())
