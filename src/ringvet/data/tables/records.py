"""Splitting delimited text into records, and the records that are no transactions.

pyarrow accepts malformed quoting and counts records instead of lines, so both are settled here,
before it splits the records into fields.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.errors import DataError, describe_option, quote_text
from ringvet.data.tables.layout import Layout
from ringvet.data.tables.text_file import (
    MAX_LINE_CHARACTER_COUNT,
    iterate_lines,
    validate_line_length,
)

BLOCK_CHARACTER_COUNT = 4 << 20

_QUOTED_FIELD = '"(?:[^"]|"")*"'
_NO_QUOTING_HINT = f"If quotes are ordinary characters, set {describe_option('quoting', 'none')}."
_TOTAL_WORDS = "totals?|totaal|totale|sum|summe|gesamt|gesamtsumme|average|count"
# Unlike "Total", these are never the name of a merchant.
_CERTAIN_TOTAL_WORDS = "grand total|sub-?total|total général|gesamtergebnis|zwischensumme"
TOTAL_WORD_PATTERN = rf"(?i)\b(?:{_TOTAL_WORDS}|{_CERTAIN_TOTAL_WORDS})\b"
_MIN_EMPTY_SHARE_OF_TOTAL_ROW = 1 / 3


class RecordSplitter:
    """No pattern here grows with the number of columns, because polars limits a pattern's size."""

    def __init__(self, path: Path, layout: Layout, quoting: str | None) -> None:
        self._path, self._layout, self._quoting = path, layout, quoting
        self._separator = separator = f"\\x{ord(layout.separator):02x}"
        self._padding = padding = "" if layout.separator == " " else " *"
        self._plain_field = f'{padding}(?:[^" {separator}\\n][^{separator}\\n]*)?'
        field = f"(?:{padding}{_QUOTED_FIELD}{padding}|{self._plain_field})"
        self._record_pattern = f"{field}(?:{separator}{field})*"

    def iterate_blocks(
        self, file: TextIO, keep_empty_rows: bool
    ) -> Iterator[tuple[pl.Series, NDArray[np.int64]]]:
        """Yield the records after the header, without line ends, and the line number of each."""
        lines = iterate_lines(file, self._path)
        for _ in range(self._layout.header_line_number):
            next(lines)
        line_number, rest = self._layout.header_line_number + 1, ""
        while text := file.read(BLOCK_CHARACTER_COUNT):
            text = rest + (text + next(lines, "")).removesuffix("\n") + "\n"
            records, rest = self._split_records(text)
            line_counts = records.str.count_matches("\n", literal=True).to_numpy() + 1
            line_numbers = line_number + np.cumsum(line_counts, dtype=np.int64) - line_counts
            line_number += int(line_counts.sum())
            if len(records):
                validate_line_length(records.str.len_chars().to_numpy().max(), self._path)
                self._reject_merged_rows(records, line_counts, line_numbers)
                self._reject_total_row(records, line_numbers)
                is_kept = ~self._match_blank_records(records, keep_empty_rows)
                if is_kept.any():
                    yield records.filter(is_kept), line_numbers[is_kept.to_numpy()]
            if len(rest) > MAX_LINE_CHARACTER_COUNT:
                break
        if rest:
            raise DataError(
                f"{self._path}: row {line_number:,}: malformed quoting. Close the quoted field, "
                f'and write a quote inside it as "". {_NO_QUOTING_HINT}'
            )

    def _split_records(self, text: str) -> tuple[pl.Series, str]:
        """Return the well-formed records that text starts with, and the text after them."""
        records, rest = pl.Series([text[:-1]]).str.split("\n")[0], ""
        if self._quoting == "none" or '"' not in text:
            return records, rest
        if not records.str.contains(f"^{self._record_pattern}$").all():
            pattern = f"{self._record_pattern}\\n"
            prefix = "".join(pl.Series([text]).str.extract_all(f"^(?:{pattern})+")[0])
            records = pl.Series([prefix]).str.extract_all(pattern)[0].str.strip_suffix("\n")
            rest = text[len(prefix) :]
        if self._padding and records.str.contains(' "', literal=True).any():
            # pyarrow takes a quote after a space for an ordinary character.
            field = f"(?: *({_QUOTED_FIELD}) *|({self._plain_field}))({self._separator}|$)"
            is_padded = records.str.contains(f'(?:^|{self._separator}) +"')
            indexes = is_padded.arg_true()
            records = records.scatter(indexes, records[indexes].str.replace_all(field, "$1$2$3"))
        return records, rest

    def _match_blank_records(self, records: pl.Series, keep_empty_rows: bool) -> pl.Series:
        # Old Windows programs end a file with the character 1A.
        is_blank = records.str.contains(f'^(?:[\\s{self._separator}\\x1a]|"")*$')
        if keep_empty_rows and is_blank.any():
            is_blank &= self._count_fields(records) != self._layout.field_count
        return is_blank

    def _count_fields(self, lines: pl.Series) -> pl.Series:
        return lines.str.count_matches(self._layout.separator, literal=True) + 1

    def _reject_merged_rows(
        self, records: pl.Series, line_counts: NDArray[np.uint32], line_numbers: NDArray[np.int64]
    ) -> None:
        """Two stray quotes make one valid record of all the rows between them."""
        separator, field_count = self._layout.separator, len(self._layout.header)
        for index in () if self._quoting else np.flatnonzero(line_counts > 1).tolist():
            lines = records[index].split("\n")
            counts = [line.count(separator) + 1 for line in lines if line.strip()]
            if len(counts) > 1 and min(counts) >= field_count:
                raise DataError(
                    f"{self._path}: row {line_numbers[index]:,}: a quoted field spans "
                    f"{len(lines):,} lines, each of which is also a whole row. {_NO_QUOTING_HINT} "
                    'If it is one field, set it to "standard".'
                )

    def _reject_total_row(self, records: pl.Series, line_numbers: NDArray[np.int64]) -> None:
        """Reject a record that has a word such as "Total" and otherwise only numbers."""
        separator, field_count = self._separator, len(self._layout.header)
        start, end = f'(?i)^[\\s"{separator}]*', f"(?:{separator}[^\\p{{L}}:]*)$"
        words = f"(?:[^{separator}]* )?(?:{_TOTAL_WORDS}|{_CERTAIN_TOTAL_WORDS})\\b[^{separator}]*"
        indexes = records.str.contains(start + words + end).arg_true()
        if indexes.is_empty():
            return
        candidates = records.gather(indexes)
        fields = candidates.str.replace_all(r'[" ]', "").str.split(self._layout.separator)
        empty_counts = fields.list.head(field_count).list.count_matches("")
        is_total = empty_counts >= _MIN_EMPTY_SHARE_OF_TOTAL_ROW * field_count
        is_total |= candidates.str.contains(f"{start}(?:{_CERTAIN_TOTAL_WORDS})")
        if is_total.any():
            index = indexes.filter(is_total)[0]
            raise DataError(
                f"{self._path}: row {line_numbers[index]:,}: {quote_text(records[index])} is a "
                "total, not a transaction. Remove the total row."
            )
