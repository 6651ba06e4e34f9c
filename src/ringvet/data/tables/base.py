"""The interface that the file formats share."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from difflib import get_close_matches
from pathlib import Path
from types import MappingProxyType

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.errors import DataError, create_cell_error, quote_text
from ringvet.data.names import normalize_name
from ringvet.data.options import InputOptions

MAX_COLUMN_COUNT = 10_000

_MAX_LISTED_NAME_COUNT = 8


@dataclass(frozen=True)
class RawBatch:
    """Unparsed rows. A row number is a line number in CSV and counts from 1 in Parquet."""

    path: Path
    frame: pl.DataFrame
    row_numbers: NDArray[np.int64]
    parts: Sequence[tuple[int, Path]] = ()
    """For a directory: each part, after the number of rows that precede it."""

    def select_rows(self, indexes: slice) -> "RawBatch":
        return replace(self, frame=self.frame[indexes], row_numbers=self.row_numbers[indexes])

    def get_values(self, name: str) -> pl.Series:
        """Return column name; raise DataError if it holds lists or structs."""
        values = self.frame[name]
        if values.dtype.is_nested():
            self.reject_values(name, values.is_not_null(), "is not a single value. Flatten it.")
            return pl.Series(name, [None] * len(values), dtype=pl.String)
        return values

    def reject_values(self, name: str, is_invalid: pl.Series, cause: str) -> None:
        """Raise DataError for the first cell of column name at which is_invalid is true."""
        if is_invalid.any():
            raise self.create_error(name, is_invalid, cause)

    def create_error(self, name: str, is_invalid: pl.Series, cause: str) -> DataError:
        """Return the error that reject_values raises; is_invalid must contain a true value."""
        index = is_invalid.arg_true()[0]
        row_number = int(self.row_numbers[index])
        offset, path = [(0, self.path), *(item for item in self.parts if item[0] < row_number)][-1]
        values = self.frame[name][[index]]
        if values.dtype == pl.Datetime:  # Python has no year 0.
            values = values.dt.to_string("%F %T%.f")
        return create_cell_error(path, name, row_number - offset, values.to_list()[0], cause)

    def select_first_row(self, name: str, is_selected: pl.Series) -> "RawBatch | None":
        """Return column name of the first row at which is_selected is true, for a later error."""
        if not is_selected.any():
            return None
        index = is_selected.arg_true()[0]
        frame = self.frame[name][[index]].to_frame()
        return replace(self, frame=frame, row_numbers=self.row_numbers[[index]])


class Table(ABC):
    """One file whose header has been read."""

    path: Path
    options: InputOptions
    header: Sequence[str]
    # None if the format has no field separator.
    separator: str | None
    # Why a column of the header is not in every row that may be scored, by normalized name.
    unusable_columns: Mapping[str, str] = MappingProxyType({})

    reads_ahead = False
    """Whether each stage of splitting a text file has a thread, and works one block ahead."""

    @abstractmethod
    def iterate_batches(
        self,
        names: Sequence[str],
        keep_empty_rows: bool = False,
        optional_names: Collection[str] = (),
    ) -> Iterator[RawBatch]:
        """Yield all rows in order, in non-empty batches whose columns are named as in names.

        A CSV row of separators only is skipped unless keep_empty_rows. A part of a directory may
        lack the columns in optional_names, which are then null.
        """

    @abstractmethod
    def count_rows(self) -> int:
        """Return the number of data rows."""

    def list_part_headers(self) -> list[tuple[Path, Sequence[str]]]:
        """Return the path and the header of each file."""
        return [(self.path, self.header)]

    def has_column(self, name: str) -> bool:
        return normalize_name(name) in map(normalize_name, self.header)

    def find_columns(self, names: Sequence[str]) -> list[int]:
        """Return the header index of each of names; raise DataError unless there is exactly one."""
        return find_columns(self.path, self.header, names)


def find_columns(path: Path, header: Sequence[str], names: Sequence[str]) -> list[int]:
    indexes: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        indexes.setdefault(normalize_name(name), []).append(index)
    keys = [normalize_name(name) for name in names]
    absent = [name for name, key in zip(names, keys, strict=True) if key not in indexes]
    if absent:
        similar = get_close_matches(normalize_name(absent[0]), indexes.keys() - set(keys), 1)
        hint = f" (similar: {quote_text(similar[0])})" if similar else ""
        raise DataError(
            f"{path}: no column {_list_names(absent)}{hint}. The header has "
            f"{_list_names(header)}. Add or rename the column."
        )
    for name, key in zip(names, keys, strict=True):
        if len(indexes[key]) > 1:
            numbers = " and ".join(str(index + 1) for index in indexes[key])
            raise DataError(
                f'{path}: columns {numbers} are both named "{name}" (case and spacing are '
                "ignored). Remove or rename one."
            )
    return [indexes[key][0] for key in keys]


def validate_column_count(column_count: int, path: Path) -> None:
    if column_count > MAX_COLUMN_COUNT:
        raise DataError(
            f"{path}: {column_count:,} columns; the limit is {MAX_COLUMN_COUNT:,}. Remove the "
            "columns that are not features."
        )


def _list_names(names: Sequence[str]) -> str:
    text = ", ".join(quote_text(name) for name in names[:_MAX_LISTED_NAME_COUNT])
    hidden_count = len(names) - _MAX_LISTED_NAME_COUNT
    return f"{text} and {hidden_count} more" if hidden_count > 0 else text
