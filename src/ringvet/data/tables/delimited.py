"""CSV and other delimited text files."""

from collections.abc import Collection, Generator, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import TypeVar

import numpy as np
import polars as pl
import pyarrow
from numpy.typing import NDArray
from pyarrow import csv

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.names import normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch, Table, validate_column_count
from ringvet.data.tables.layout import SEPARATORS, detect_layout
from ringvet.data.tables.records import RecordSplitter
from ringvet.data.tables.text_file import (
    choose_encoding,
    iterate_lines,
    open_text,
    reject_utf8_cells,
)

_LAYOUT_LINE_COUNT = 50

Item = TypeVar("Item")


class DelimitedTable(Table):
    """Reads one block of text at a time. Every column is text."""

    def __init__(self, path: Path, options: InputOptions, expected_names: Collection[str]) -> None:
        self.path = path
        self.options = options
        self._encoding = choose_encoding(path, options.encoding)
        with open_text(path, self._encoding) as file:
            lines = list(islice(iterate_lines(file, path), _LAYOUT_LINE_COUNT))
        separators = [options.separator] if options.separator else SEPARATORS
        layout = detect_layout(lines, separators, expected_names)
        if layout is None:
            raise DataError(f"{path}: the file is empty. It needs a header row and data rows.")
        if expected_names and not layout.matched_name_count and len(layout.header) == 1:
            raise DataError(
                f"{path}: the header {quote_text(layout.header[0])} has one column. Set the field "
                f"separator, for example {describe_option('separator', ';')}."
            )
        if layout.skipped_row_number and layout.matched_name_count:
            raise DataError(
                f"{path}: row {layout.skipped_row_number} looks like a transaction, but the column "
                f"names were found below it, in row {layout.header_line_number}. Check the names "
                "that were given, such as --label, or move the header to the top."
            )
        validate_column_count(layout.field_count, path)
        self._layout = layout
        self.header = layout.header
        self.separator = layout.separator

    def count_rows(self) -> int:
        return sum(batch.frame.height for batch in self._iterate_blocks({"first": 0}, False))

    def iterate_batches(
        self,
        names: Sequence[str],
        keep_empty_rows: bool = False,
        optional_names: Collection[str] = (),
    ) -> Iterator[RawBatch]:
        indexes = dict(zip(names, self.find_columns(names), strict=True))
        for batch in self._schedule_stage(self._iterate_blocks(indexes, keep_empty_rows)):
            reject_utf8_cells(batch, self._encoding)
            yield batch

    def _iterate_blocks(
        self, indexes: Mapping[str, int], keep_empty_rows: bool
    ) -> Iterator[RawBatch]:
        splitter = RecordSplitter(self.path, self._layout, self.options.quoting)
        # Most rows may end in more separators than the header.
        padding_indexes = range(len(self.header), self._layout.field_count)
        with (
            open_text(self.path, self._encoding) as file,
            closing(self._schedule_stage(splitter.iterate_blocks(file, keep_empty_rows))) as blocks,
        ):
            for records, row_numbers in blocks:
                is_row = ~self._match_headers(records, row_numbers)
                if not is_row.any():
                    continue
                records, row_numbers = records.filter(is_row), row_numbers[is_row.to_numpy()]
                fields = self._split_fields(
                    records, row_numbers, {*indexes.values(), *padding_indexes}
                )
                for index in padding_indexes:
                    for row_index in fields[str(index)].str.contains(r"\S").arg_true().head(1):
                        raise self._create_count_error(row_numbers[row_index], index + 1)
                columns = {name: fields[str(index)] for name, index in indexes.items()}
                yield RawBatch(self.path, pl.DataFrame(columns), row_numbers)

    def _schedule_stage(self, items: Iterator[Item]) -> Generator[Item, None, None]:
        if not self.reads_ahead:
            yield from items
            return
        with ThreadPoolExecutor(1, "reading") as executor:
            future = executor.submit(next, items, None)
            while (item := future.result()) is not None:
                future = executor.submit(next, items, None)
                yield item

    def _match_headers(self, records: pl.Series, row_numbers: NDArray[np.int64]) -> pl.Series:
        """Return which records repeat the header, as in files that were concatenated."""
        is_header = pl.repeat(False, len(records), eager=True)
        keys = [key for name in self.header if (key := normalize_name(name))]
        if len(keys) < 2:
            return is_header
        is_candidate = ~is_header
        for key in (keys[0], keys[-1], max(keys, key=len)):
            pattern = "[ _-]+".join(map(pl.escape_regex, key.split("_")))
            if not (is_candidate := is_candidate & records.str.contains(f"(?i){pattern}")).any():
                return is_header
        for index in is_candidate.arg_true():
            fields = records[index].replace('"', "").split(self._layout.separator)
            other_keys = list(filter(None, map(normalize_name, fields)))
            is_header[index] = other_keys == keys
            if other_keys != keys and sorted(other_keys) == sorted(keys):
                raise DataError(
                    f"{self.path}: row {row_numbers[index]:,} repeats the header with the columns "
                    "in another order. Split the file there."
                )
        return is_header

    def _split_fields(
        self, records: pl.Series, row_numbers: NDArray[np.int64], indexes: Collection[int]
    ) -> pl.DataFrame:
        """Return the fields at indexes, named by their index. An empty field is null."""
        invalid_rows: list[csv.InvalidRow] = []

        def record_invalid_row(row: csv.InvalidRow) -> str:
            invalid_rows.append(row)
            return "error"

        # The empty first line keeps pyarrow from taking a first character for a byte-order mark.
        data = pl.concat([pl.Series([""]), records.alias("")]).str.join("\n").cast(pl.Binary)[0]
        names = list(map(str, indexes))
        try:
            table = csv.read_csv(
                pyarrow.BufferReader(data),
                csv.ReadOptions(
                    column_names=list(map(str, range(self._layout.field_count))),
                    block_size=len(data) + 1,
                    use_threads=False,
                ),
                csv.ParseOptions(
                    delimiter=self._layout.separator,
                    quote_char=False if self.options.quoting == "none" else '"',
                    newlines_in_values=True,
                    invalid_row_handler=record_invalid_row,
                ),
                csv.ConvertOptions(
                    include_columns=names,
                    column_types=dict.fromkeys(names, pyarrow.string()),
                    null_values=[""],
                    strings_can_be_null=True,
                    check_utf8=False,
                ),
            )
        except pyarrow.ArrowInvalid as error:
            row = invalid_rows[0]
            raise self._create_count_error(
                row_numbers[row.number - 1], row.actual_columns
            ) from error
        return pl.DataFrame(table)

    def _create_count_error(self, row_number: int, field_count: int) -> DataError:
        header_count = len(self.header)
        fix = (
            f"Quote values that contain {quote_text(self._layout.separator)}."
            if field_count > header_count
            else "Complete the row, or remove it if it is a note, a total or a truncated line."
        )
        expected = (
            f"the header has {header_count}"
            if field_count != header_count
            else f"most rows have {self._layout.field_count}"
        )
        return DataError(
            f"{self.path}: row {row_number:,}: {field_count} fields; {expected}. {fix}"
        )
