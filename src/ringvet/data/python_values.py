"""Turns the values and frames of a Python caller into the columns that ColumnPlan reads."""

from collections.abc import Callable, Sequence
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Any
from uuid import UUID

import numpy as np
import polars as pl
import pyarrow

from ringvet.data.format import list_time_zones
from ringvet.data.names import normalize_name
from ringvet.data.schema import Schema
from ringvet.data.tables.base import find_columns
from ringvet.data.tables.column_types import import_array

_PANDAS_MISSING_TYPE_NAMES = ("NAType", "NaTType")
_MAX_INTEGER = 2**63 - 1
_MAX_DECIMAL_DIGIT_COUNT = 38


def simplify_value(value: object) -> object:
    """Return a missing value as None, and a wrapped one as the built-in type that it stands for."""
    if isinstance(value, Enum):
        return simplify_value(value.value)
    if isinstance(value, np.datetime64 | np.timedelta64):
        is_fine = np.datetime_data(value.dtype)[0] not in ("Y", "M", "W", "D")
        converted = (value.astype(f"{value.dtype.kind}8[us]") if is_fine else value).item()
        return str(value) if isinstance(converted, int) else converted  # Outside Python's years.
    if isinstance(value, np.floating):  # A float32 may be a missing value that was rounded.
        return None if np.isnan(value) else value if isinstance(value, np.float32) else float(value)
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, Decimal):
        return value if value.is_finite() else None if value.is_nan() else float(value)
    if isinstance(value, float):
        return None if value != value else float(value)
    if type(value).__name__ in _PANDAS_MISSING_TYPE_NAMES:
        return None
    if isinstance(value, datetime):
        return datetime.combine(value.date(), value.timetz())
    return str(value) if isinstance(value, str | UUID) else value


def create_column(name: str, values: Sequence[Any]) -> pl.Series:
    """Return values, which simplify_value returned and which have one type and time zone.

    Raises TypeError or ValueError if no column can hold them.
    """
    value = values[0]
    if isinstance(value, datetime) and value.tzinfo is not None:
        zone = getattr(value.tzinfo, "key", None) or getattr(value.tzinfo, "zone", None)  # pytz
        if zone in list_time_zones():
            utc_times = pl.Series(name, [item.astimezone(UTC) for item in values])
            return utc_times.dt.convert_time_zone(zone)
        # polars would convert a fixed offset to UTC, which loses the local hour.
        values = [item.isoformat() for item in values]
    elif isinstance(value, np.float32):
        return pl.Series(name, np.array(values))
    elif isinstance(value, int) and max(map(abs, values)) > _MAX_INTEGER:
        values = list(map(str, values))
    elif isinstance(value, Decimal):
        if is_long_decimal(value):
            values = list(map(float, values))
    elif not isinstance(value, str | bytes | int | float | date | time | timedelta):
        raise TypeError(f"has the type {type(value).__name__}, which is not a single value.")
    return pl.Series(name, values)


def is_long_decimal(value: Decimal) -> bool:
    """Return whether the finite value may not fit the decimal type of polars."""
    _, digits, exponent = value.as_tuple()
    return len(digits) + abs(int(exponent)) > _MAX_DECIMAL_DIGIT_COUNT


def list_present_names(schema: Schema, header: Sequence[str]) -> list[str]:
    """Return the sources to read: the required ones, and the optional ones that header has."""
    keys = set(map(normalize_name, header))
    optional_names = (name for name in schema.optional_source_names if normalize_name(name) in keys)
    return [*schema.required_source_names, *optional_names]


def import_columns(frame: Any, schema: Schema, source: Path) -> list[pl.Series | list[Any]]:
    """Return the source columns of a polars, pandas or Arrow frame.

    A column of Python objects of several types is a list. Raises DataError for an absent column
    that schema requires.
    """
    import_column: Callable[[int], pl.Series | list[Any]]
    if isinstance(frame, pl.DataFrame):
        header, import_column = frame.columns, partial(_import_polars_column, frame)
    elif hasattr(frame, "iloc") and hasattr(frame, "columns"):
        header = list(map(str, frame.columns))
        import_column = partial(_import_pandas_column, frame, schema.version)
    elif hasattr(frame, "__arrow_c_stream__"):
        table = pyarrow.table(frame)
        header = table.column_names
        import_column = lambda index: _import_arrow_column(table[index], schema.version)  # noqa: E731
    else:
        raise TypeError(
            f"frame is a {type(frame).__name__}, expected a polars or pandas DataFrame or an Arrow "
            "table. Pass a list of mappings to score_rows."
        )
    names = list_present_names(schema, header)
    columns = dict(zip(names, map(import_column, find_columns(source, header, names)), strict=True))
    nulls = pl.Series(dtype=pl.String).clear(len(columns[names[0]]))
    return [columns.get(name, nulls) for name in schema.source_names]


def _import_polars_column(frame: pl.DataFrame, index: int) -> pl.Series | list[Any]:
    column = frame.to_series(index)
    return column.to_list() if column.dtype == pl.Object else column


def _import_pandas_column(frame: Any, schema_version: int, index: int) -> pl.Series | list[Any]:
    column = frame.iloc[:, index]
    if column.dtype == object and column.dropna().map(type).unique().tolist() not in ([], [str]):
        return list(column)  # Arrow would give all values the type and the zone of the first.
    try:
        return _import_arrow_column(pyarrow.array(column, from_pandas=True), schema_version)
    except (pyarrow.ArrowException, TypeError, ValueError):
        return list(column)


def _import_arrow_column(
    array: pyarrow.Array | pyarrow.ChunkedArray, schema_version: int
) -> pl.Series:
    is_dictionary = pyarrow.types.is_dictionary(array.type)
    if is_dictionary and array.type.value_type == pyarrow.string_view():  # Arrow cannot decode it.
        array = array.cast(pyarrow.dictionary(array.type.index_type, pyarrow.large_string()))
    if isinstance(array, pyarrow.ChunkedArray):
        array = array.combine_chunks()
    return import_array(array.dictionary_decode() if is_dictionary else array, schema_version)
