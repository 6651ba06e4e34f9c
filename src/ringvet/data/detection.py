"""Resolving the format of a file's columns, by filtering a fixed list through their converters.

A format remains while it reads every value, and agrees with the stated or stored format wherever
that reads one too. If the remaining formats agree on a batch, its values are right whichever of
them the rest of the file leaves. So a file is read ahead only if they disagree.
"""

from collections.abc import Sequence
from difflib import get_close_matches

import polars as pl

from ringvet.data.errors import DataError, describe_column_table, quote_text
from ringvet.data.format import ColumnFormat, DecimalSeparator, FileFormat
from ringvet.data.names import normalize_name
from ringvet.data.options import find_column_format
from ringvet.data.parsing.column_checks import ColumnChecker
from ringvet.data.parsing.converter import (
    OPEN_FORMAT,
    Converter,
    Reading,
    match_ambiguous_values,
)
from ringvet.data.parsing.numbers import NumberConverter
from ringvet.data.tables.base import RawBatch, Table

# Most formats fail on the first few values, which saves converting the whole batch in them.
_TRIAL_ROW_COUNT = 200
_MIN_NAME_SIMILARITY = 0.8

_Readings = dict[ColumnFormat, Reading]


class FormatDetector:
    """Converts the batches of one table in order, and resolves its format on the way."""

    def __init__(self, table: Table, converters: Sequence[Converter]) -> None:
        self._table = table
        indexes = table.find_columns([converter.name for converter in converters])
        _reject_misspelled_names(table, [converter.name for converter in converters])
        self._stored = stored = table.options.stored_format or FileFormat(columns={})
        binding_names = stored.columns.keys() if stored.separator == table.separator else ()
        self._columns = {
            (spelling := table.header[index]): _ColumnDetector(
                item, find_column_format(stored.columns, spelling), spelling in binding_names
            )
            for index, item in zip(indexes, converters, strict=True)
        }
        self._has_read_table = False

    def convert_batch(self, batch: RawBatch) -> pl.DataFrame:
        """Return the converted columns; raise DataError for an invalid or ambiguous value."""
        readings = {column: column.filter_formats(batch) for column in self._columns.values()}
        if ambiguous_columns := [key for key, item in readings.items() if _is_ambiguous(item)]:
            self._read_ahead(ambiguous_columns)
            for column in ambiguous_columns:
                separator = self._find_file_separator(column)
                readings[column] = column.settle_ambiguity(batch, readings[column], separator)
        return pl.DataFrame(
            {
                column.converter.name: column.checker.finish_values(
                    batch, next(iter(item.values()))
                )
                for column, item in readings.items()
            }
        )

    def resolve_format(self) -> FileFormat:
        """Call after the last batch. Raise DataError if a column as a whole is unusable."""
        replaced_formats = self._list_replaced_formats()
        for column in self._columns.values():
            column.checker.reject_unusable_column()
            column.reject_outdated_format(replaced_formats)
        if self._stored.columns and not any(item.shows_format for item in self._columns.values()):
            # Typed Parquet, for example, says nothing about the text files that may follow it.
            return self._stored
        columns = {name: item.resolve_format() for name, item in self._columns.items()}
        return FileFormat(separator=self._table.separator, columns=columns)

    def list_assumed_utc_columns(self) -> list[str]:
        """Return the columns of Unix times that were read as UTC for lack of time_zone."""
        columns = self._columns.values()
        return [item.converter.name for item in columns if item.checker.has_assumed_utc]

    def _read_ahead(self, ambiguous_columns: Sequence["_ColumnDetector"]) -> None:
        if self._has_read_table:
            return
        columns = [column for column in self._columns.values() if len(column.formats) > 1]
        for batch in self._table.iterate_batches([column.converter.name for column in columns]):
            for column in columns:
                if len(column.formats) > 1:
                    column.filter_formats(batch)
            if all(len(column.formats) == 1 for column in ambiguous_columns):
                return
        self._has_read_table = True

    def _list_replaced_formats(self) -> list[ColumnFormat]:
        """Return the stored formats that no longer read their own columns."""
        columns = self._columns.values()
        return [item.stored_format for item in columns if item.is_stored_format_replaced]

    def _find_file_separator(self, ambiguous_column: "_ColumnDetector") -> str | None:
        """Return the decimal separator of the numeric columns that show one, if they agree.

        They overrule the stored format of ambiguous_column only if one has left that format too.
        """
        separators = {
            column.get_decimal_separator()
            for column in self._columns.values()
            if isinstance(column.converter, NumberConverter)
            and not column.converter.stated.decimal_separator
        } - {None}
        stored = ambiguous_column.stored_format
        if stored.decimal_separator and stored not in self._list_replaced_formats():
            separators &= {stored.decimal_separator} if len(separators) == 1 else set()
        return separators.pop() if len(separators) == 1 else None


class _ColumnDetector:
    """stored binds only with is_binding: the file has the stored separator and column name."""

    def __init__(self, converter: Converter, stored: ColumnFormat | None, is_binding: bool) -> None:
        self.converter = converter
        self.stored_format = (stored or OPEN_FORMAT).model_copy(update={"currency": None})
        stored = stored if is_binding else None
        self.checker = ColumnChecker(converter, stored.currency if stored else None)
        self._binding_format = binding = converter.choose_binding_format(stored)
        self._binding_error: DataError | None = None
        self._ambiguity_error: DataError | None = None
        self._has_run_trial = self._has_text = False
        self.formats = list(dict.fromkeys([*filter(None, [binding]), *converter.list_formats()]))
        self._had_stored_format = self.stored_format in self.formats

    @property
    def is_stored_format_replaced(self) -> bool:
        """Whether the values rule out the stored format. A stated key is no such evidence."""
        return self._had_stored_format and self.stored_format not in self.formats

    @property
    def shows_format(self) -> bool:
        return self._has_text and self._find_format() != OPEN_FORMAT

    def filter_formats(self, batch: RawBatch) -> _Readings:
        """Keep the formats that read batch, and return their readings."""
        formats = self.formats
        is_text = batch.frame[self.converter.name].dtype == pl.String
        self._has_text |= is_text
        if (
            is_text
            and len(formats) > 1
            and not self._has_run_trial
            and batch.frame.height > _TRIAL_ROW_COUNT
        ):
            self._has_run_trial = True
            trial_batch = batch.select_rows(slice(_TRIAL_ROW_COUNT))
            formats = list(self._select_valid(trial_batch, formats))
        readings = self._select_valid(batch, formats) if formats else {}
        if not readings:
            raise self._create_error(batch)
        self.formats = list(readings)
        return readings

    def _read_batch(self, batch: RawBatch, formats: Sequence[ColumnFormat]) -> _Readings:
        """Return the readings in formats and in the binding format."""
        binding, converter = self._binding_format, self.converter
        formats = list(dict.fromkeys([*filter(None, [binding]), *formats]))
        values = batch.get_values(converter.name)
        readings = dict(zip(formats, converter.read_values(values, formats), strict=True))
        if binding and not self._binding_error and readings[binding].is_invalid.any():
            is_invalid = readings[binding].is_invalid
            self._binding_error = converter.create_invalid_error(batch, is_invalid, binding)
        return readings

    def _select_valid(self, batch: RawBatch, formats: Sequence[ColumnFormat]) -> _Readings:
        readings, binding, valid_readings = (
            self._read_batch(batch, formats),
            self._binding_format,
            {},
        )
        for key, reading in readings.items():
            if key not in self.formats or reading.is_invalid.any():
                continue
            pair = {binding: readings[binding], key: reading} if binding else {}
            if (is_ambiguous := match_ambiguous_values(list(pair.values()))) is None:
                valid_readings[key] = reading
            elif not self._ambiguity_error:
                error = self.converter.create_ambiguity_error(batch, is_ambiguous, pair)
                self._ambiguity_error = error
        return valid_readings

    def _create_error(self, batch: RawBatch) -> DataError:
        """Name the first invalid value under the format that fits best."""
        readings = self._read_batch(batch, self.formats)
        best = min(self.formats, key=lambda key: readings[key].is_invalid.sum())
        if readings[best].is_invalid.any():
            return self.converter.create_invalid_error(batch, readings[best].is_invalid, best)
        assert self._binding_error is not None
        return self._binding_error

    def settle_ambiguity(
        self, batch: RawBatch, readings: _Readings, file_separator: str | None
    ) -> _Readings:
        """Return readings that agree, given the whole table; raise DataError if there are none."""
        if file_separator:
            matching = [item for item in self.formats if item.decimal_separator == file_separator]
            self.formats = matching or self.formats
        readings = {key: readings[key] for key in self.formats}
        if (is_ambiguous := match_ambiguous_values(list(readings.values()))) is not None:
            raise self.converter.create_ambiguity_error(batch, is_ambiguous, readings)
        return readings

    def get_decimal_separator(self) -> DecimalSeparator | None:
        """Return the separator if the values, the options or the stored format leave only one."""
        if self._binding_format in self.formats:
            return self.formats[0].decimal_separator
        separators = [item.decimal_separator for item in self.formats if item.decimal_separator]
        return separators[0] if len(separators) == 1 else None

    def reject_outdated_format(self, replaced_formats: Sequence[ColumnFormat]) -> None:
        """Raise DataError if a value relied on a stored format that another column has left."""
        if self._ambiguity_error and self._binding_format in replaced_formats:
            raise self._ambiguity_error

    def resolve_format(self) -> ColumnFormat:
        """After one file in another format, either may follow, so the next is detected again."""
        is_conflict = self.is_stored_format_replaced and self._binding_format == self.stored_format
        resolved = OPEN_FORMAT if is_conflict else self._find_format()
        return resolved.model_copy(update={"currency": self.checker.currency})

    def _find_format(self) -> ColumnFormat:
        if len(self.formats) == 1 or self.formats[0] == self._binding_format:
            return self.formats[0]
        separator = self.get_decimal_separator()
        return ColumnFormat(decimal_separator=separator)


def _reject_misspelled_names(table: Table, names: Sequence[str]) -> None:
    """Any other absent column may be one that only the bank's training files have."""
    stated_keys = set(map(normalize_name, table.options.columns))
    keys = {normalize_name(name): name for name in names if normalize_name(name) not in stated_keys}
    for name in table.options.columns:
        matches = get_close_matches(normalize_name(name), keys, 1, _MIN_NAME_SIMILARITY)
        if matches and not table.has_column(name):
            raise DataError(
                f"{table.path}: {describe_column_table(name)} names no column of the file "
                f"(similar: {quote_text(keys[matches[0]])}). Correct or remove it."
            )


def _is_ambiguous(readings: _Readings) -> bool:
    return match_ambiguous_values(list(readings.values())) is not None
