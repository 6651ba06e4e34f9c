"""Transaction ids, as the text that a file has for them."""

from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import polars as pl

from ringvet.data.canonical_text import (
    CONTROL_PATTERN,
    UUID_BYTE_COUNT,
    canonicalize_column,
    match_rounded_numbers,
)
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch

_Text = TypeVar("_Text", pl.Series, pl.Expr)

_TEXT_MARKER = "'"
_EMPTY_PATTERN = r"^[\s']*(?i:|nan|null|none|\\n|#?n/a|<na>)\s*$"
_ROUNDED_PATTERN = r"^[0-9](?:[.,][0-9]+[eE]\+?|[eE]\+)[0-9]+$"


def parse_ids(batch: RawBatch, names: Sequence[str]) -> pl.DataFrame:
    """Return the columns names as text, without padding or text markers.

    Raises DataError for an unusable id.
    """
    return pl.DataFrame([_parse_id_column(batch, name) for name in names])


def canonicalize_ids(ids: pl.DataFrame) -> pl.DataFrame:
    """Return the result of parse_ids with one text for all spellings of a value."""
    columns = []
    for text in ids:
        # The bytes of a UUID have been read as text if they happen to be valid UTF-8.
        is_binary = (text.str.len_bytes() == UUID_BYTE_COUNT) & text.str.contains("[^ -~]")
        digits = text.cast(pl.Binary).bin.encode("hex") if is_binary.any() else text
        columns.append(canonicalize_column(digits.zip_with(is_binary, text)))
    return pl.DataFrame(columns)


def strip_ids(text: _Text) -> _Text:
    return text.str.strip_chars().str.strip_chars_start(_TEXT_MARKER)


def mark_ids_as_text(ids: pl.DataFrame) -> pl.DataFrame:
    """Prefix each id with an apostrophe, which parse_ids removes.

    Without it, a spreadsheet evaluates =1+1, saves 007 as 7, and rounds an id of over 15 digits.
    """
    return ids.select((_TEXT_MARKER + pl.all()).name.keep())


def reject_empty_ids(batch: RawBatch, name: str) -> None:
    """A row without an id is often a subtotal or a footer."""
    text = batch.get_values(name).cast(pl.String)
    cause = "is not an id. Remove the row if it is no transaction, or change id_columns."
    batch.reject_values(name, text.str.contains(_EMPTY_PATTERN).fill_null(True), cause)


def reject_conflicting_ids(path: Path, index: pl.DataFrame, options: InputOptions) -> None:
    """index has a key for the id, a value_hash and a label for each row of the file path."""
    if index["key"].n_unique() == index.height:
        return
    versions = index.with_row_index("row", 1).unique(["key", "value_hash", "label"], keep="first")
    conflicts = versions.filter(pl.col("key").is_duplicated()).sort("row")
    if conflicts.height:
        first, second = conflicts.filter(pl.col("key").first() == pl.col("key")).head(2).to_dicts()
        subject = "labels" if first["value_hash"] == second["value_hash"] else "values"
        raise DataError(
            f"{path}: data rows {first['row']:,} and {second['row']:,} have the same "
            f"{' and '.join(options.id_columns)}, but different {subject}, and "
            f"{conflicts['key'].n_unique():,} ids in all have such rows. Keep the latest row of "
            "each id, or import it from a later file. If the rows are different transactions, "
            "list more columns in id_columns."
        )


def _parse_id_column(batch: RawBatch, name: str) -> pl.Series:
    reject_empty_ids(batch, name)
    values = batch.get_values(name)
    rounded_cause = "may be a rounded id. Export the column as text or as integers."
    if values.dtype.is_float():
        # pandas stores the integers of a column with a missing value as floats.
        batch.reject_values(name, match_rounded_numbers(values) | (values % 1 != 0), rounded_cause)
        values = values.cast(pl.Int64)
    text = values.cast(pl.String)
    is_binary = (text.str.len_bytes() == UUID_BYTE_COUNT) & text.str.contains(CONTROL_PATTERN)
    text = text.zip_with(is_binary, strip_ids(text))  # Each byte of a UUID counts.
    if values.dtype == pl.Decimal:
        text = text.str.replace(r"\.0+$", "")
    is_rounded = text.str.contains(_ROUNDED_PATTERN) | match_rounded_numbers(text)
    batch.reject_values(name, is_rounded, rounded_cause)
    return text
