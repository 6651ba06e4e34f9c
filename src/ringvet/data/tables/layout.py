"""Finding the separator and the header among the first lines of a delimited file."""

import csv
import re
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass

from ringvet.data.names import MISSING_SPELLINGS, normalize_name

SEPARATORS = (",", ";", "\t", "|")

_MIN_SPARSE_ROW_NUMBER_COUNT = 3
_YEAR_OR_DATE_PATTERN = re.compile(r"(?:19|20)\d\d|\d+[-/.]\d+[-/.]\d+")


@dataclass(frozen=True)
class Layout:
    """The separator, the header, and how many fields each data row has."""

    separator: str
    header: tuple[str, ...]
    header_line_number: int
    field_count: int
    matched_name_count: int
    skipped_row_number: int | None
    """The line of a row above the header that has numbers where a data row has them."""


def detect_layout(
    lines: Sequence[str], separators: Sequence[str], expected_names: Collection[str]
) -> Layout | None:
    """Return the layout whose header has most of expected_names, or None if lines are blank."""
    keys = {normalize_name(name) for name in expected_names}
    layouts = [_find_header(lines, separator, keys) for separator in separators]
    return max(
        (layout for layout in layouts if layout),
        key=lambda layout: (layout.matched_name_count, len(layout.header)),
        default=None,
    )


def _find_header(lines: Sequence[str], separator: str, keys: set[str]) -> Layout | None:
    records = []
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    # Malformed quoting is reported with its row number when the rows are read. A field beyond
    # the csv module's size limit ends the search too.
    with suppress(csv.Error):
        for fields in reader:
            if any(field.strip() for field in fields):
                records.append((reader.line_num, fields))
    if not records:
        return None
    [(field_count, _)] = Counter(len(fields) for _, fields in reversed(records)).most_common(1)

    def rank_record(record: tuple[int, list[str]]) -> tuple[int, bool]:
        names = [normalize_name(field) for field in record[1] if field.strip()]
        # A title row is narrower than the table, or is padded to its width with empty fields.
        return len(keys.intersection(names)), len(names) > field_count / 2

    line_number, fields = max(records, key=rank_record)
    header = [field.strip() for field in fields[: _count_unpadded_fields(fields)]]
    matched_name_count = rank_record((line_number, fields))[0]
    field_count = max(field_count, len(header))
    shapes = {number: list(map(is_number_or_time, row)) for number, row in records}
    row_shapes = [shape for number, shape in shapes.items() if number > line_number and any(shape)]
    widths = {number: _count_unpadded_fields(row) for number, row in records}
    min_width = min((width for number, width in widths.items() if number > line_number), default=0)
    rows = [row for number, row in records if number > line_number]
    skipped = (
        number
        for number, row in records
        if number < line_number
        and (
            (shapes[number] in row_shapes and widths[number] >= min_width)
            or _is_incomplete_row(row, rows)
        )
    )
    return Layout(
        separator, tuple(header), line_number, field_count, matched_name_count, next(skipped, None)
    )


def _is_incomplete_row(fields: Sequence[str], rows: Sequence[Sequence[str]]) -> bool:
    """Return whether fields is like one of rows, apart from missing values, and unlike a title."""
    kinds = list(map(_classify_field, fields))
    numbers = [field.strip() for field in fields if is_number_or_time(field)]
    if len(numbers) <= 1 and all(map(_YEAR_OR_DATE_PATTERN.fullmatch, numbers)):
        return False
    if kinds.count(None) >= len(kinds) / 2 and len(numbers) < _MIN_SPARSE_ROW_NUMBER_COUNT:
        return False
    return any(
        all(kind in (None, _classify_field(field)) for kind, field in zip(kinds, row, strict=True))
        for row in rows
        if len(row) == len(fields)
    )


def _classify_field(field: str) -> str | None:
    if field.strip().lower() in MISSING_SPELLINGS:
        return None
    if not is_number_or_time(field):
        return "text"
    return "time" if re.search(r"\d[-/:]\d|\d\.\d\d?\.\d", field) else "number"


def _count_unpadded_fields(fields: Sequence[str]) -> int:
    """Return the number of fields up to the last non-empty one, which must exist."""
    return max(index for index, field in enumerate(fields, 1) if field.strip())


def is_number_or_time(text: str) -> bool:
    """Return whether text has a digit, and no letter but those of an ISO 8601 time."""
    return bool(re.search(r"\d", text)) and not re.search(r"[^\W\dTZ]", text)
