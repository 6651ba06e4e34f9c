"""CSV and other delimited text files.

A block in which every line is one well-formed record goes to the polars reader. Any other block
goes to the strict csv module, because polars pads short rows and gives no line numbers.
"""

import csv
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, islice, tee
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch, Table, validate_column_count
from ringvet.data.tables.layout import SEPARATORS, detect_layout
from ringvet.data.tables.lines import END_OF_FILE_MARK, LineClassifier
from ringvet.data.tables.text_file import (
    MAX_LINE_CHARACTER_COUNT,
    is_utf8,
    iterate_lines,
    open_text,
    reject_mislabelled_utf8,
    validate_line_length,
)

BLOCK_CHARACTER_COUNT = 4 << 20
_LAYOUT_LINE_COUNT = 50
_NO_QUOTING_HINT = f"If quotes are ordinary characters, set {describe_option('quoting', 'none')}."

csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_CHARACTER_COUNT))


class DelimitedTable(Table):
    """Reads one block of text at a time. Every column is text."""

    def __init__(self, path: Path, options: InputOptions, expected_names: Collection[str]) -> None:
        self.path = path
        self.options = options
        self._has_valid_encoding = is_utf8(options.encoding)
        with open_text(path, options.encoding) as file:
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
        self._classifier = LineClassifier(layout)

    def count_rows(self) -> int:
        return sum(
            batch.frame.height
            for batch in self._iterate_blocks({"first": 0}, keep_empty_rows=False)
        )

    def iterate_batches(
        self, names: Sequence[str], keep_empty_rows: bool = False
    ) -> Iterator[RawBatch]:
        indexes = dict(zip(names, self.find_columns(names), strict=True))
        return map(self._validate_encoding, self._iterate_blocks(indexes, keep_empty_rows))

    def _validate_encoding(self, batch: RawBatch) -> RawBatch:
        """Return batch. A wrong encoding matters only once a requested value is not ASCII."""
        if not self._has_valid_encoding and any(
            (values.str.len_bytes() != values.str.len_chars()).any() for values in batch.frame
        ):
            reject_mislabelled_utf8(self.path, self.options.encoding)
            self._has_valid_encoding = True
        return batch

    def _iterate_blocks(self, indexes: dict[str, int], keep_empty_rows: bool) -> Iterator[RawBatch]:
        with open_text(self.path, self.options.encoding) as file:
            following_lines = iterate_lines(file, self.path)
            line_count = len(list(islice(following_lines, self._layout.header_line_number)))
            while text := file.read(BLOCK_CHARACTER_COUNT):
                text = (text + next(iterate_lines(file, self.path), "")).removesuffix("\n")
                lines, first_line_number = pl.Series(text.split("\n")), line_count + 1
                validate_line_length(lines.str.len_chars().to_numpy().max(), self.path)
                is_record = self._classifier.match_records(lines, text)
                is_blank = self._classifier.match_blanks(lines)
                has_literal_quotes = self.options.quoting == "none" and '"' in text
                if (is_record | is_blank).all() and not has_literal_quotes:
                    is_kept = is_record if keep_empty_rows else ~is_blank
                    if not is_kept.all():
                        text = lines.filter(is_kept).str.join("\n").item()
                    batch = self._parse_regular_lines(text, is_kept, line_count, indexes)
                    line_count += len(lines)
                else:
                    batch, line_count = self._parse_irregular_lines(
                        lines, following_lines, line_count, indexes, keep_empty_rows
                    )
                self._reject_total_row(lines.gather(batch.row_numbers - first_line_number), batch)
                if batch.frame.height:
                    yield batch

    def _reject_total_row(self, lines: pl.Series, batch: RawBatch) -> None:
        if (index := self._classifier.find_total_row(lines)) is not None:
            raise DataError(
                f"{self.path}: row {batch.row_numbers[index]:,}: {quote_text(lines[index])} is a "
                "total, not a transaction. Remove the total row."
            )

    def _parse_regular_lines(
        self, text: str, is_kept: pl.Series, line_count: int, indexes: dict[str, int]
    ) -> RawBatch:
        # The generated header keeps polars from stripping anything from the first record.
        header = self._layout.separator.join(map(str, range(self._layout.field_count)))
        frame = pl.read_csv(
            (f"{header}\n{text}\n" if is_kept.any() else header).encode(),
            separator=self._layout.separator,
            columns=[str(index) for index in indexes.values()],
            infer_schema=False,
        )
        frame = frame.select(pl.col(str(index)).alias(name) for name, index in indexes.items())
        return RawBatch(self.path, frame, np.flatnonzero(is_kept.to_numpy()) + line_count + 1)

    def _parse_irregular_lines(
        self,
        lines: pl.Series,
        following_lines: Iterator[str],
        line_count: int,
        indexes: dict[str, int],
        keep_empty_rows: bool,
    ) -> tuple[RawBatch, int]:
        """Parse lines, and as many of following_lines as the last quoted field spans."""
        parsed_lines, raw_lines = tee(chain(lines + "\n", following_lines))
        reader = csv.reader(
            parsed_lines,
            quoting=csv.QUOTE_NONE if self.options.quoting == "none" else csv.QUOTE_MINIMAL,
            delimiter=self._layout.separator,
            skipinitialspace=True,
            strict=True,
        )
        records, row_numbers = [], []
        while reader.line_num < len(lines):
            row_number = line_count + reader.line_num + 1
            try:
                fields = next(reader) or [""]
            except csv.Error as error:
                raise DataError(
                    f"{self.path}: row {row_number:,}: malformed quoting ({error}). Close the "
                    f'quoted field, and write a quote inside it as "". {_NO_QUOTING_HINT}'
                ) from error
            record_lines = list(islice(raw_lines, line_count + reader.line_num + 1 - row_number))
            self._reject_merged_rows(record_lines, row_number)
            is_kept_empty = keep_empty_rows and len(fields) == self._layout.field_count
            if is_kept_empty or "".join(fields).replace(END_OF_FILE_MARK, "").strip():
                self._validate_field_count(fields, row_number)
                records.append([fields[index] or None for index in indexes.values()])
                row_numbers.append(row_number)
        frame = pl.DataFrame(records, dict.fromkeys(indexes, pl.String), orient="row")
        batch = RawBatch(self.path, frame, np.array(row_numbers, dtype=np.int64))
        return batch, line_count + reader.line_num

    def _reject_merged_rows(self, lines: list[str], row_number: int) -> None:
        """Two stray quotes make one valid record of all the rows between them."""
        if len(lines) == 1 or self.options.quoting:
            return
        counts = [line.count(self._layout.separator) + 1 for line in lines if line.strip()]
        if len(counts) > 1 and min(counts) >= len(self.header):
            raise DataError(
                f"{self.path}: row {row_number:,}: a quoted field spans {len(lines):,} lines, each "
                f"of which is also a whole row. {_NO_QUOTING_HINT} If it is one field, set it to "
                '"standard".'
            )

    def _validate_field_count(self, fields: list[str], row_number: int) -> None:
        header_count = len(self.header)
        if len(fields) == self._layout.field_count and not "".join(fields[header_count:]).strip():
            return
        fix = (
            f"Quote values that contain {quote_text(self._layout.separator)}."
            if len(fields) > header_count
            else "Complete the row, or remove it if it is a note, a total or a truncated line."
        )
        expected = (
            f"the header has {header_count}"
            if len(fields) != header_count
            else f"most rows have {self._layout.field_count}"
        )
        raise DataError(f"{self.path}: row {row_number:,}: {len(fields)} fields; {expected}. {fix}")
