"""Classifying a block of delimited lines without splitting them into fields."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.tables.layout import Layout

END_OF_FILE_MARK = "\x1a"

_TOTAL_WORDS = "totals?|totaal|totale|sum|summe|gesamt|gesamtsumme|average|count"
# Unlike "Total", these are never the name of a merchant.
_CERTAIN_TOTAL_WORDS = "grand total|sub-?total|total général|gesamtergebnis|zwischensumme"
_MIN_EMPTY_SHARE_OF_TOTAL_ROW = 1 / 3


class LineClassifier:
    """No pattern here grows with the number of columns, because polars limits a pattern's size."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._separator = escaped = f"\\x{ord(layout.separator):02x}"
        field = f'(?:"(?:[^"]|"")*"|[^"{escaped}]*)'
        self._quoting_pattern = f"^{field}(?:{escaped}{field})*$"
        self._blank_pattern = f'^(?:[\\s{escaped}{END_OF_FILE_MARK}]|"")*$'

    def match_blanks(self, lines: pl.Series) -> pl.Series:
        return lines.str.contains(self._blank_pattern)

    def match_records(self, lines: pl.Series, text: str) -> pl.Series:
        """Return whether each line is one well-formed record; text is lines joined by newlines.

        The result is undefined for the lines after one that has an unclosed quote.
        """
        layout = self._layout
        is_record = pl.Series(self._count_separators(text) == layout.field_count - 1)
        if '"' in text:
            is_record &= lines.str.contains(self._quoting_pattern)
        if padding := layout.separator * (layout.field_count - len(layout.header)):
            is_record &= lines.str.ends_with(padding)
        return is_record

    def find_total_row(self, lines: pl.Series) -> int | None:
        """Return the index of a line that has a word such as "Total" and otherwise only numbers."""
        separator = self._separator
        start, end = f'(?i)^[\\s"{separator}]*', f"(?:{separator}[^\\p{{L}}:]*)$"
        words = f"(?:[^{separator}]* )?(?:{_TOTAL_WORDS}|{_CERTAIN_TOTAL_WORDS})\\b[^{separator}]*"
        indexes = lines.str.contains(start + words + end).arg_true()
        candidates = lines.gather(indexes)
        fields = candidates.str.replace_all(r'[" ]', "").str.split(self._layout.separator)
        empty_counts = fields.list.head(len(self._layout.header)).list.count_matches("")
        is_total = empty_counts >= _MIN_EMPTY_SHARE_OF_TOTAL_ROW * len(self._layout.header)
        is_total |= candidates.str.contains(f"{start}(?:{_CERTAIN_TOTAL_WORDS})")
        return int(indexes.filter(is_total)[0]) if is_total.any() else None

    def _count_separators(self, text: str) -> NDArray[np.uint32]:
        """Return the number of separators outside quotes in each line of text."""
        data = np.frombuffer(f"\n{text}".encode(), np.uint8)
        is_separator = data == ord(self._layout.separator)
        if '"' in text:
            is_separator &= ~np.logical_xor.accumulate(data == ord('"'))
        line_starts = np.flatnonzero(data == ord("\n"))
        return np.add.reduceat(is_separator.view(np.uint8), line_starts, dtype=np.uint32)
