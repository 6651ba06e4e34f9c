"""Classifying a block of delimited lines without splitting them into fields."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.names import MISSING_SPELLINGS
from ringvet.data.tables.captions import CAPTIONS, GROUP_CAPTIONS
from ringvet.data.tables.layout import Layout

END_OF_FILE_MARK = "\x1a"


class LineClassifier:
    """No pattern here grows with the number of columns, because polars limits a pattern's size."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._separator = escaped = f"\\x{ord(layout.separator):02x}"
        field = f'(?:"(?:[^"]|"")*"|[^"{escaped}]*)'
        self._quoting_pattern = f"^{field}(?:{escaped}{field})*$"
        self._blank_pattern = f'^(?:[\\s{escaped}{END_OF_FILE_MARK}]|"")*$'
        missing = "|".join(map(pl.escape_regex, sorted(MISSING_SPELLINGS)))
        missing_field = f'[\\s"]*(?:{missing})[\\s"]*{escaped}'
        prefix = f'[\\s"]*(?:[^{escaped}]* )?'
        self._caption_pattern = (
            f"(?i)^(?:(?:{missing_field})*{prefix}(?:{CAPTIONS})"
            f"|(?:{missing_field}|[^a-z:])*{prefix}(?:{GROUP_CAPTIONS}))"
        )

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

    def match_captions(self, lines: pl.Series) -> pl.Series:
        """Return whether each line's first text has a word such as "Total"."""
        return lines.str.contains(self._caption_pattern)

    def _count_separators(self, text: str) -> NDArray[np.uint32]:
        """Return the number of separators outside quotes in each line of text."""
        data = np.frombuffer(f"\n{text}".encode(), np.uint8)
        is_separator = data == ord(self._layout.separator)
        if '"' in text:
            is_separator &= ~np.logical_xor.accumulate(data == ord('"'))
        line_starts = np.flatnonzero(data == ord("\n"))
        return np.add.reduceat(is_separator.view(np.uint8), line_starts, dtype=np.uint32)
