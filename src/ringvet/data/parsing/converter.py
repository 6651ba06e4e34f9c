"""The interface of the strict converters. A converter has no state, and reads each value alone."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Self

import polars as pl

from ringvet.data.errors import DataError, describe_column_option
from ringvet.data.format import ColumnFormat
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch
from ringvet.data.tables.records import TOTAL_WORD_PATTERN

OPEN_FORMAT = ColumnFormat()


@dataclass(frozen=True)
class Reading:
    """A column under one format. values is null where a value is missing or invalid."""

    values: pl.Series
    is_invalid: pl.Series

    def match_differences(self, other: "Reading") -> pl.Series:
        """Return where both readings are valid, and differ."""
        return self.values.ne_missing(other.values) & ~(self.is_invalid | other.is_invalid)

    def remove_values(self, is_removed: pl.Series) -> Self:
        return replace(self, values=self.values.set(is_removed.fill_null(False), None))


class Converter(ABC):
    """Converts column name. options holds the file's keys, with those of the column applied."""

    def __init__(self, name: str, options: InputOptions) -> None:
        self.name = name
        self.stated = options.get_column_format(name)
        self.options = options.select_column(name)

    @abstractmethod
    def list_formats(self) -> list[ColumnFormat]:
        """Return the fixed list of formats, without those that the options exclude."""

    def choose_binding_format(self, stored: ColumnFormat | None) -> ColumnFormat | None:
        """Return the format whose reading of a value no other format may contradict."""
        stored = stored and stored.model_copy(update={"currency": None})
        return stored if stored in self.list_formats() else None

    @abstractmethod
    def read_values(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        """Return the reading of values under each of formats."""

    @abstractmethod
    def explain_invalid_value(self, value: pl.Series, column_format: ColumnFormat) -> str:
        """Return the rest of a sentence that starts with the one item of value."""

    def finish_values(self, batch: RawBatch, reading: Reading) -> pl.Series:
        """Return the feature values of a valid reading; raise DataError for an unusable one."""
        return reading.values

    def create_invalid_error(
        self, batch: RawBatch, is_invalid: pl.Series, column_format: ColumnFormat
    ) -> DataError:
        value = batch.frame[self.name].filter(is_invalid).head(1)
        if value.cast(pl.String).str.contains(TOTAL_WORD_PATTERN).any():
            cause = "marks a total, not a transaction. Remove the total row."
        else:
            cause = self.explain_invalid_value(value, column_format)
        return batch.create_error(self.name, is_invalid, cause)

    def create_ambiguity_error(
        self, batch: RawBatch, is_ambiguous: pl.Series, readings: dict[ColumnFormat, Reading]
    ) -> DataError:
        index = is_ambiguous.arg_true()[0]
        valid = {key: item for key, item in readings.items() if not item.is_invalid[index]}
        formats: dict[str, ColumnFormat] = {}
        for column_format, reading in valid.items():
            formats.setdefault(describe_value(reading.values[[index]]), column_format)
        descriptions = [f"{value} with {item.describe_keys()}" for value, item in formats.items()]
        key = next(iter(next(iter(valid)).model_dump()))
        return batch.create_error(
            self.name,
            is_ambiguous,
            f"is ambiguous: it is {', or '.join(descriptions)}. Set "
            f"{describe_column_option(self.name, key)}"
            f"{', or timestamp_format' * (key == 'date_order')}.",
        )


def match_ambiguous_values(readings: Sequence[Reading]) -> pl.Series | None:
    """Return where two of readings differ, or None if that is nowhere."""
    is_ambiguous = None
    for index, reading in enumerate(readings):
        for other in readings[:index]:
            if other is not reading and (differences := reading.match_differences(other)).any():
                is_ambiguous = differences if is_ambiguous is None else is_ambiguous | differences
    return is_ambiguous


def create_mask(values: pl.Series) -> pl.Series:
    """Return false for each of values."""
    return pl.Series([False]).new_from_index(0, len(values))


def describe_value(value: pl.Series) -> str:
    if value.has_nulls():
        return "a missing value"
    if value.dtype == pl.Datetime:
        return str(value.dt.to_string("%F %R")[0])
    return str(value[0]).removesuffix(".0")
