"""The interface that the file formats share."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from difflib import get_close_matches
from pathlib import Path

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

    def reject_values(self, name: str, is_invalid: pl.Series, cause: str) -> None:
        """Raise DataError for the first cell of column name at which is_invalid is true."""
        if is_invalid.any():
            raise self.create_error(name, is_invalid, cause)

    def create_error(self, name: str, is_invalid: pl.Series, cause: str) -> DataError:
        """Return the error that reject_values raises; is_invalid must contain a true value."""
        index = is_invalid.arg_true()[0]
        row_number = int(self.row_numbers[index])
        values = self.frame[name][[index]]
        if values.dtype == pl.Datetime:  # Python has no year 0.
            values = values.dt.to_string("%F %T%.f")
        return create_cell_error(self.path, name, row_number, values[0], cause)

    def select_first_row(self, name: str, is_selected: pl.Series) -> "RawBatch | None":
        """Return column name of the first row at which is_selected is true, for a later error."""
        if not is_selected.any():
            return None
        index = is_selected.arg_true()[0]
        return RawBatch(self.path, self.frame[name][[index]].to_frame(), self.row_numbers[[index]])


class Table(ABC):
    """One file whose header has been read."""

    path: Path
    options: InputOptions
    header: Sequence[str]
    # None if the format has no field separator.
    separator: str | None

    @abstractmethod
    def iterate_batches(
        self, names: Sequence[str], keep_empty_rows: bool = False
    ) -> Iterator[RawBatch]:
        """Yield all rows in order, in non-empty batches whose columns are named as in names.

        A CSV row of separators only is skipped unless keep_empty_rows.
        """

    @abstractmethod
    def count_rows(self) -> int:
        """Return the number of data rows."""

    def find_columns(self, names: Sequence[str]) -> list[int]:
        """Return the header index of each of names; raise DataError unless there is exactly one."""
        indexes: dict[str, list[int]] = {}
        for index, name in enumerate(self.header):
            indexes.setdefault(normalize_name(name), []).append(index)
        keys = [normalize_name(name) for name in names]
        absent = [name for name, key in zip(names, keys, strict=True) if key not in indexes]
        if absent:
            similar = get_close_matches(normalize_name(absent[0]), indexes.keys() - set(keys), 1)
            hint = f" (similar: {quote_text(similar[0])})" if similar else ""
            raise DataError(
                f"{self.path}: no column {_list_names(absent)}{hint}. The header has "
                f"{_list_names(self.header)}. Add or rename the column."
            )
        for name, key in zip(names, keys, strict=True):
            if len(indexes[key]) > 1:
                numbers = " and ".join(str(index + 1) for index in indexes[key])
                raise DataError(
                    f'{self.path}: columns {numbers} are both named "{name}" (case and spacing '
                    "are ignored). Remove or rename one."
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
