"""Converting rows in memory with a stored format. No value depends on another row."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.errors import CellError
from ringvet.data.format import ColumnFormat
from ringvet.data.options import InputOptions, find_column_format
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.converter import (
    OPEN_FORMAT,
    Converter,
    Reading,
    create_mask,
    match_ambiguous_values,
)
from ringvet.data.parsing.currency import reject_other_currencies
from ringvet.data.parsing.lost_times import reject_dates_without_time
from ringvet.data.parsing.numbers import NumberConverter, NumberReading
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.parsing.time_zones import UtcTimesError
from ringvet.data.parsing.timestamps import TimeConverter
from ringvet.data.schema import Schema
from ringvet.data.tables.base import RawBatch
from ringvet.data.tables.column_types import reject_impossible_times, simplify_column

SOURCE_NAME = Path("rows")


def create_converters(schema: Schema, options: InputOptions) -> list[Converter]:
    """Return the converter of each of schema.source_names."""
    converters: dict[str, Converter] = {}
    for column in schema.columns:
        name = column.source
        if column.kind == "numeric":
            converters[name] = NumberConverter(name, options)
        elif column.kind == "categorical":
            converters.setdefault(name, CodeConverter(column, options, schema.version))
        else:
            times = (item for item in schema.columns if item.kind == "time")
            parts = {item.part for item in times if item.source == name}
            # Models with a version 1 schema were trained on the UTC hours of Unix times.
            converters[name] = TimeConverter(name, options, parts, schema.version == 1)
    return list(converters.values())


def create_plans(schema: Schema, options: InputOptions) -> list["ColumnPlan"]:
    """Return the plan of each of schema.source_names."""
    stored_columns = options.stored_format.columns if options.stored_format else {}
    return [
        ColumnPlan(converter, find_column_format(stored_columns, converter.name))
        for converter in create_converters(schema, options)
    ]


class ColumnPlan:
    """Converts one typed or text column. It is immutable.

    A value is read in the stated or stored format of its column. ISO 8601 times and truth values
    are read too. Without such a format, all formats that fit the value must agree.
    """

    def __init__(self, converter: Converter, stored: ColumnFormat | None) -> None:
        self.converter = converter
        self._currency = converter.stated.currency or (stored.currency if stored else None)
        self._is_currency_known = bool(self._currency) or stored is not None
        self.formats = converter.list_formats()
        self._binding_format = binding = converter.choose_binding_format(stored)
        if binding is not None:
            others: Sequence[ColumnFormat] = [
                item for item in self.formats if item.true_values and item != binding
            ]
            self.formats = [
                binding,
                *([OPEN_FORMAT] if isinstance(converter, TimeConverter) else others),
            ]

    def convert_column(self, values: pl.Series) -> pl.Series:
        frame = simplify_column(values.alias(self.converter.name)).to_frame(self.converter.name)
        batch = RawBatch(SOURCE_NAME, frame, np.arange(frame.height) + 1)
        reject_impossible_times(batch)
        try:
            return self._convert_values(batch)
        except UtcTimesError as cause:
            error = CellError(str(cause))
            error.column = self.converter.name
            raise error from None

    def match_readable_values(self, values: pl.Series) -> pl.Series:
        """Return where a format reads one of values without an ambiguity."""
        readings = self.converter.read_values(values, self.formats)
        is_readable = create_mask(values)
        for reading in readings:
            is_readable |= ~reading.is_invalid
        is_ambiguous = None if self._binding_format else match_ambiguous_values(readings)
        return is_readable if is_ambiguous is None else is_readable & ~is_ambiguous

    def _convert_values(self, batch: RawBatch) -> pl.Series:
        converter, values = self.converter, batch.get_values(self.converter.name)
        readings = converter.read_values(values, self.formats)
        is_ambiguous = None if self._binding_format else match_ambiguous_values(readings)
        if is_ambiguous is not None:
            by_format = dict(zip(self.formats, readings, strict=True))
            raise converter.create_ambiguity_error(batch, is_ambiguous, by_format)
        if not readings[0].is_invalid.any():
            return self._finish_values(batch, readings[0])
        results, is_read = [], create_mask(values)
        for reading in readings:
            results.append(
                self._finish_values(batch, reading.remove_values(is_read | reading.is_invalid))
            )
            is_read |= ~reading.is_invalid
        if not is_read.all():
            raise converter.create_invalid_error(batch, ~is_read, self.formats[0])
        return pl.select(pl.coalesce(results)).to_series()

    def _finish_values(self, batch: RawBatch, reading: Reading) -> pl.Series:
        converter = self.converter
        symbols = reading.symbols if isinstance(reading, NumberReading) else None
        if symbols is not None and self._is_currency_known:
            reject_other_currencies(batch, converter.name, symbols, self._currency)
        if isinstance(converter, TimeConverter) and "hour" in converter.parts:
            assert isinstance(reading, TimeReading)
            reject_dates_without_time(batch, converter.name, reading)
        return converter.finish_values(batch, reading)
