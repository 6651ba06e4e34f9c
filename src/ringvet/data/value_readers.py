"""Converts single Python values as the converters of data/parsing would.

A polars call takes longer than scoring a row, so the usual values have shortcuts. Any other value
goes through its converter, and the result is cached.
"""

import math
import re
from collections.abc import Callable, Hashable, Iterable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from datetime import date
from decimal import Decimal
from itertools import count
from types import NoneType
from typing import Any

import numpy as np
import polars as pl

from ringvet.data.conversion import SOURCE_NAME, ColumnPlan
from ringvet.data.errors import CellError, DataError, create_cell_error
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.numbers import NumberConverter
from ringvet.data.python_values import create_column, is_long_decimal, simplify_value

_CACHED_VALUE_COUNT = 8192
PREFETCH_ROW_COUNT = 1024
_MAX_PREFETCHED_TABLE_COUNT = 2
"""For so many rows. The table of a shortcut costs more than converting all of them."""
MAX_CACHED_TEXT_LENGTH = 100
_MAX_EXACT_INTEGER = 2**53
ZERO_DIGITS = str.maketrans("123456789", "0" * 9)
_FIVE_DIGITS = str.maketrans("0123456789", "5" * 10)
_NON_DIGITS = re.compile("[^0-9]+")
_LEADING_ZERO = re.compile("[^0-9]*0")
_VALUE_ERRORS = TypeError, ValueError, OverflowError, pl.exceptions.PolarsError
is_slow_path_allowed = ContextVar("is_slow_path_allowed", default=True)


class SlowConversionError(Exception):
    """A value has no shortcut and is not cached, so converting it would take milliseconds."""

    def __init__(self, table_key: Hashable = None) -> None:
        self.table_key = table_key
        """Identifies the absent table, if any. Values with one key need it computed only once."""


def require_slow_path(table_key: Hashable = None) -> None:
    if not is_slow_path_allowed.get():
        raise SlowConversionError(table_key)


class TextCache(dict[Any, Any]):
    """The results of function for recent short texts. A hit runs no Python code."""

    def __init__(self, function: Callable[[Any], Any]) -> None:
        self._function = function

    def __missing__(self, text: str | None) -> Any:
        result = self._function(text)
        if len(self) >= _CACHED_VALUE_COUNT:
            self.clear()
        if not _is_long_text(text):
            self[text] = result
        return result


def _is_long_text(value: object) -> bool:
    return isinstance(value, str | bytes) and len(value) > MAX_CACHED_TEXT_LENGTH


def _is_exact_only_as_text(value: Decimal) -> bool:
    """create_column would give a float for value. A greater exponent would give a huge text."""
    is_bounded = value.is_finite() and abs(value.adjusted()) < MAX_CACHED_TEXT_LENGTH
    return is_bounded and is_long_decimal(value)


def _create_sample(text: str) -> str:
    """Return text with 5 for each digit but a leading zero, which no group of digits may have."""
    sample = text.translate(_FIVE_DIGITS)
    return sample.replace("5", "0", 1) if _LEADING_ZERO.match(text) else sample


def _get_cache_key(value: object) -> object:
    """Return None if value is not cached. Equal values can differ in type, digits, sign or zone."""
    if _is_long_text(value) or getattr(value, "tzinfo", None):
        return None
    if isinstance(value, float | Decimal):
        return repr(value), type(value)
    return (value, type(value)) if isinstance(value, str | bytes | int | date) else None


class ValueReader:
    """Converts the values of one column, one at a time."""

    dtype: pl.DataType

    def __init__(self, plan: ColumnPlan) -> None:
        self._plan, self._name = plan, plan.converter.name
        self._results: dict[object, Any] = {}
        self.functions = TextCache(lambda _: self.convert_value)
        """By a value's type, the fastest equivalent of convert_value, but for OverflowError."""
        self.functions[NoneType] = {None: None}.get

    def warm_up(self) -> None:
        """Do the work that would otherwise delay the first values."""

    def convert_column(self, values: pl.Series | list[Any]) -> pl.Series:
        if isinstance(values, pl.Series):
            return self._plan.convert_column(values)
        converted: list[Any] = []
        for start in range(0, len(values), PREFETCH_ROW_COUNT):
            self.prefetch_values(batch := values[start : start + PREFETCH_ROW_COUNT])
            converted += map(self.convert_value, batch, count(start + 1))
        return pl.Series(converted, dtype=self.dtype)

    def prefetch_values(self, values: Iterable[Any]) -> None:
        """Cache the texts and numbers that have no shortcut, with one call for each type."""
        groups: dict[type, set[Any]] = {str: set(), int: set(), float: set()}
        remaining_table_count = _MAX_PREFETCHED_TABLE_COUNT
        for value in (item for item in values if type(item) in groups and item == item):
            token = is_slow_path_allowed.set(False)
            try:
                result = self._try_shortcut(value)
            except SlowConversionError:
                is_slow_path_allowed.set(True)
                remaining_table_count -= 1
                result = self._try_shortcut(value) if remaining_table_count >= 0 else None
            finally:
                is_slow_path_allowed.reset(token)
            if result is None and _get_cache_key(value) not in self._results:
                groups[type(value)].add(value)
        for group in map(list, filter(None, groups.values())):
            with suppress(DataError, *_VALUE_ERRORS):  # convert_value then names the row.
                self._store_results(group, self._convert_values(group))

    def convert_value(self, value: Any, row_number: int = 1) -> Any:
        if type(value) is not str and (value := simplify_value(value)) is None:
            return None
        if self._results and (result := self._results.get(_get_cache_key(value), self)) is not self:
            return result
        if (result := self._try_shortcut(value)) is not None:
            return result
        try:
            results = self._convert_values([value])
        except CellError as error:
            error.args = (str(error).replace('", row 1: ', f'", row {row_number:,}: ', 1),)
            raise
        except _VALUE_ERRORS as error:
            cause = str(error) if isinstance(error, TypeError) else "cannot be read."
            text = "a huge integer" if type(value) is int else value
            raise create_cell_error(SOURCE_NAME, self._name, row_number, text, cause) from None
        self._store_results([value], results)
        return results[0]

    def _try_shortcut(self, value: Any) -> Any:
        """Return what the converter would, or None to leave value to it."""
        raise NotImplementedError

    def _store_results(self, values: Sequence[Any], results: Sequence[Any]) -> None:
        if len(self._results) >= _CACHED_VALUE_COUNT:
            self._results = {}
        pairs = zip(map(_get_cache_key, values), results, strict=True)
        self._results.update(pair for pair in pairs if pair[0] is not None)

    def _convert_values(self, values: Sequence[Any]) -> list[Any]:
        require_slow_path()
        column = self._plan.convert_column(create_column(self._name, values))
        if column.dtype == pl.Datetime and not column.dt.year().is_between(1, 9999).all():
            raise ValueError("Python has no such year")
        return column.to_list()

    def _probe_values(self, values: Sequence[Any]) -> list[Any] | None:
        try:
            return self._convert_values(values)
        except (DataError, *_VALUE_ERRORS):
            return None


class NumberReader(ValueReader):
    dtype = pl.Float64()

    def __init__(self, plan: ColumnPlan) -> None:
        super().__init__(plan)
        assert isinstance(plan.converter, NumberConverter)
        self._special_numbers = plan.converter.list_special_numbers()
        self._reads_numbers = self._probe_values([2.5]) == [2.5]
        if self._reads_numbers and not self._special_numbers:
            self.functions.update({float: float, int: float})
        self._formats = TextCache(self._find_float_format)

    def _find_float_format(self, sample: str) -> str | None:
        """Return the format that turns the digits of a text like sample into its float."""
        digits = _NON_DIGITS.sub("", sample)
        if not digits or re.search("[0-9.,][eE][+-]?[0-9]", sample):
            return None
        formats = (f"{sign}%se-{count}" for count in range(len(digits) + 1) for sign in "+-")
        results = self._probe_values([sample])
        return next((item for item in formats if results == [float(item % digits)]), None)

    def _try_shortcut(self, value: Any) -> float | None:
        kind = type(value)
        if kind is int:
            is_plain = self._reads_numbers and -_MAX_EXACT_INTEGER < value < _MAX_EXACT_INTEGER
        elif kind is str:
            is_plain = not _is_long_text(value) and (
                pattern := self._formats[_create_sample(value)]
            )
            value = pattern % _NON_DIGITS.sub("", value) if is_plain and pattern else value
        elif kind is float or kind is np.float32:
            is_plain = self._reads_numbers and not math.isnan(value)
        else:
            is_plain = kind is Decimal and self._reads_numbers and value.is_finite()
        return None if not is_plain or float(value) in self._special_numbers else float(value)


class CodeReader(ValueReader):
    dtype = pl.String()

    def __init__(self, plan: ColumnPlan) -> None:
        super().__init__(plan)
        assert isinstance(plan.converter, CodeConverter)
        self._converter = plan.converter
        self._is_verbatim = TextCache(plan.converter.is_verbatim)
        self._has_integers = plan.converter.column.code_type == "integer"
        self._digit_counts = TextCache(self._count_code_digits)
        self.functions.update({x: TextCache(self.convert_value).__getitem__ for x in (str, int)})

    def _try_shortcut(self, value: Any) -> str | None:
        kind = type(value)
        is_integer = kind is int or (kind is float and self._has_integers and value.is_integer())
        if is_integer and 0 < abs(value) < 1e11:
            value = str(int(value))
        elif kind is Decimal and self._converter.is_canonical and _is_exact_only_as_text(value):
            value = self._converter.canonicalize_code(f"{value:f}")
            return None if self._converter.is_missing(value) else value
        elif kind is not str or self._converter.is_rounded(value):
            return None
        elif self._has_integers and not (self._is_verbatim[value] or _is_long_text(value)):
            stem = value.rstrip("0")  # Zeros may be decimals, which no other digit may be.
            digit_count = self._digit_counts[_create_sample(stem) + value[len(stem) :]]
            value = _NON_DIGITS.sub("", value)[:digit_count] if digit_count else value
        return self._converter.canonicalize_code(value) if self._is_verbatim[value] else None

    def _count_code_digits(self, sample: str) -> int:
        """Return how many digits of a formatted integer like sample are its code, or 0."""
        digits = _NON_DIGITS.sub("", sample)
        if "e" in sample.lower() or digits[:1] != "5":
            return 0
        (code,) = self._probe_values([sample]) or [None]
        return len(code) if code and digits.startswith(code) else 0
