"""Encodes rows of Python values, and frames, as a file with the same values would be encoded."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import count
from operator import call, getitem, itemgetter
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.conversion import SOURCE_NAME, create_plans
from ringvet.data.encoding import FeatureScaler
from ringvet.data.errors import CellError, DataError
from ringvet.data.options import InputOptions
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.numbers import NumberConverter
from ringvet.data.parsing.timestamps import TimeConverter
from ringvet.data.python_values import import_columns, list_present_names
from ringvet.data.schema import CategoricalColumn, Schema, TimeColumn
from ringvet.data.tables.base import find_columns
from ringvet.data.time_reader import TimeReader
from ringvet.data.value_readers import (
    PREFETCH_ROW_COUNT,
    CodeReader,
    NumberReader,
    SlowConversionError,
    TextCache,
    ValueReader,
    is_slow_path_allowed,
)
from ringvet.errors import RingvetError

_CACHED_HEADER_COUNT = 16
_READER_TYPES: dict[type, type[ValueReader]] = {
    NumberConverter: NumberReader,
    CodeConverter: CodeReader,
    TimeConverter: TimeReader,
}


class ForkedProcessError(RingvetError):
    """The threads of polars exist only in the parent process."""


@dataclass(frozen=True)
class EncodedRows:
    """Rows that were read without an error."""

    values: NDArray[np.float32]
    """[row, column of the schema]."""
    converted: list[list[Any]]
    """[row, source column]: a float, a code's text, a local datetime, or None or NaN."""
    rows: Sequence[Mapping[str, Any]]

    def __len__(self) -> int:
        return len(self.values)


class RowEncoder:
    """Thread-safe. Methods raise DataError, and CellError for a value that cannot be read."""

    def __init__(self, schema: Schema, options: InputOptions) -> None:
        self.names, self._schema, self._process_id = schema.source_names, schema, os.getpid()
        plans = create_plans(schema, options)
        self._readers = [_READER_TYPES[type(plan.converter)](plan) for plan in plans]
        self._functions = [reader.functions for reader in self._readers]
        self._feature_count = len(schema.columns)
        self._select_features = _create_getter([self.names.index(x.source) for x in schema.columns])
        self._extractors = [
            (index, _create_extractor(column))
            for index, column in enumerate(schema.columns)
            if column.kind != "numeric"
        ]
        self._scaler = FeatureScaler(schema.columns)
        self._get_selector = lru_cache(_CACHED_HEADER_COUNT)(self._create_selector)

    def encode_rows(
        self, rows: Sequence[Mapping[str, Any]], allow_slow_path: bool = True
    ) -> EncodedRows:
        """Without allow_slow_path, a value that needs polars raises SlowConversionError."""
        self._reject_fork()
        token = is_slow_path_allowed.set(allow_slow_path and len(rows) == 1)
        try:
            converted = list(map(self._convert_row, rows, count(1)))
        except SlowConversionError:
            if not allow_slow_path:
                raise
            is_slow_path_allowed.set(True)
            converted = self._convert_slow_rows(rows)
        finally:
            is_slow_path_allowed.reset(token)
        numbers: list[Any] = []
        for row in converted:
            features = list(self._select_features(row))
            for index, extract in self._extractors:
                features[index] = extract(features[index])
            numbers += features
        values = np.array(numbers, np.float64).reshape(len(rows), self._feature_count)
        return EncodedRows(self._scaler.scale_values(values).astype(np.float32), converted, rows)

    def convert_frame(self, frame: Any) -> tuple[pl.DataFrame, list[pl.Series | list[Any]]]:
        """Return the input of encode_features for any kind of frame, and its raw columns."""
        self._reject_fork()
        columns = import_columns(frame, self._schema, SOURCE_NAME)
        converted = {
            name: reader.convert_column(values)
            for name, reader, values in zip(self.names, self._readers, columns, strict=True)
        }
        return pl.DataFrame(converted), columns

    def create_frame(self, converted: Iterable[Sequence[Any]]) -> pl.DataFrame:
        """Return rows of EncodedRows.converted as the frame that the input checks read."""
        dtypes = {name: item.dtype for name, item in zip(self.names, self._readers, strict=True)}
        return pl.DataFrame(list(converted), dtypes, orient="row").fill_nan(None)

    def select_values(self, row: Mapping[str, Any], number: int = 1) -> tuple[Any, ...]:
        """Return the value of each of names. An error calls the row by number."""
        if not hasattr(row, "keys"):
            raise TypeError(f"row {number} is a {type(row).__name__}, expected a mapping")
        try:
            return self._get_selector(tuple(row.keys()))(row)
        except DataError as error:
            detail = str(error).removeprefix(f"{SOURCE_NAME}: ").replace("The header", "It")
            raise DataError(
                f"{SOURCE_NAME}: row {number:,}: {detail} A missing value is None, or null in JSON."
            ) from None

    def warm_up(self) -> None:
        for reader in self._readers:
            reader.warm_up()

    def _reject_fork(self) -> None:
        if os.getpid() != self._process_id:
            raise ForkedProcessError(
                "a Scorer was created before this process was forked, and polars would deadlock "
                "here. Create the first Scorer after the fork, or use the start method spawn."
            )

    def _create_selector(self, keys: tuple[str, ...]) -> Callable[[Any], tuple[Any, ...]]:
        """The keys match names whatever their case and spacing."""
        names = list_present_names(self._schema, header := list(map(str, keys)))
        select = _create_getter([keys[index] for index in find_columns(SOURCE_NAME, header, names)])
        if len(names) == len(self.names):
            return select
        fill = _create_getter([names.index(name) if name in names else -1 for name in self.names])
        return lambda row: fill((*select(row), None))

    def _convert_slow_rows(self, rows: Sequence[Mapping[str, Any]]) -> list[list[Any]]:
        converted: list[list[Any]] = []
        for start in range(0, len(rows), PREFETCH_ROW_COUNT):
            batch = rows[start : start + PREFETCH_ROW_COUNT]
            columns = zip(*map(self.select_values, batch, count(start + 1)), strict=True)
            for reader, values in zip(self._readers, columns, strict=True):
                reader.prefetch_values(values)
            converted += map(self._convert_row, batch, count(start + 1))
        return converted

    def _convert_row(self, row: Mapping[str, Any], number: int) -> list[Any]:
        values = self.select_values(row, number)
        try:  # For a usual number or code, this runs no Python code.
            return list(map(call, map(getitem, self._functions, map(type, values)), values))
        except (CellError, OverflowError):
            pairs = zip(self._readers, values, strict=True)
        return [reader.convert_value(value, number) for reader, value in pairs]


def _create_getter(keys: Sequence[Any]) -> Callable[[Any], tuple[Any, ...]]:
    return itemgetter(*keys) if len(keys) > 1 else lambda items: (items[keys[0]],)


def _create_extractor(column: CategoricalColumn | TimeColumn) -> Callable[[Any], float | None]:
    """Return the map from a converted value to the number that FeatureScaler reads."""
    if column.kind == "categorical":
        return TextCache(column.create_encoder()).__getitem__
    if column.part == "hour":
        return lambda time: time and time.hour + time.minute / 60
    return lambda time: time and time.isoweekday()
