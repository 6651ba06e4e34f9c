"""Missing values and fixed spellings."""

from collections.abc import Mapping, Sequence
from decimal import Decimal

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.canonical_text import EXPONENT_PATTERN, MAX_UNROUNDED_DIGIT_COUNT
from ringvet.data.encoding import map_distinct_values
from ringvet.data.names import (
    ASCII_PUNCTUATION,
    MISSING_SPELLINGS,
    normalize_level,
)
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch

# A DECIMAL zero has an exponent only from a scale of 7, so 0E-1 is an alphanumeric code.
DECIMAL_ZERO_PATTERN = r"^\s*-?0[eE]-(?:[7-9]|[1-9][0-9]{1,2})\s*$"


def get_values(batch: RawBatch, name: str, options: InputOptions) -> pl.Series:
    """Return column name with its missing_values as null."""
    return mask_missing_values(batch.get_values(name), options.select_column(name).missing_values)


def normalize_punctuation(
    values: pl.Series, options: InputOptions, levels: Sequence[str] = ()
) -> pl.Series:
    """Return the codes of a version 3 schema: text with ASCII quotes and dashes.

    options.missing_values are null, and integers in scientific notation are written in full. So
    that the DECIMAL value 1.000 does not match the level 1000, it is 1 if that is one of levels.
    """
    text = values.cast(pl.String)
    if levels and isinstance(values.dtype, pl.Decimal):
        text = text.replace({f"{key}.000": key for key in map(normalize_level, levels)})
    table = str.maketrans(ASCII_PUNCTUATION)
    return mask_missing_values(
        expand_exponents(text).str.replace_many(ASCII_PUNCTUATION),
        [value.translate(table) for value in options.missing_values],
    )


def expand_exponents(text: pl.Series) -> pl.Series:
    """Return text with each integer in scientific notation written in full."""
    integers = {}
    has_exponent = text.str.contains(f"{EXPONENT_PATTERN}|{DECIMAL_ZERO_PATTERN}")
    for value in text.filter(has_exponent).unique():
        number = Decimal(value.replace(",", "."))
        exact_digit_count = max(MAX_UNROUNDED_DIGIT_COUNT, len(number.as_tuple().digits))
        if number.adjusted() < exact_digit_count and number == int(number):
            integers[value] = str(int(number))
    return text.replace(integers) if integers else text


def mask_missing_values(values: pl.Series, missing_values: Sequence[str]) -> pl.Series:
    if not missing_values:
        return values
    spellings = dict.fromkeys(map(normalize_level, missing_values), 1.0)
    text = values
    if isinstance(values.dtype, pl.Decimal) and values.dtype.scale == 3:
        text = values.cast(pl.String).str.strip_suffix(".000")  # As text, 999.000 may be 999000.
        spellings |= {normalize_level(item.removesuffix(".000")): 1.0 for item in missing_values}
    return values.set(pl.Series(map_spellings(text, spellings) == 1), None)


def lower_text(values: pl.Series) -> pl.Series:
    """Return values as lower-case text without padding."""
    return values.cast(pl.String).str.strip_chars().str.to_lowercase()


def strip_text(values: pl.Series) -> pl.Series:
    """Return lower_text(values), with null for a missing spelling."""
    text = lower_text(values)
    return text.set(text.is_in(list(MISSING_SPELLINGS)).fill_null(False), None)


def map_spellings(values: pl.Series, spellings: Mapping[str, float]) -> NDArray[np.float32]:
    """Return the number that spellings gives for each of values, or NaN."""
    return map_distinct_values(
        values,
        lambda texts: [spellings.get(normalize_level(text or ""), np.nan) for text in texts],
    )
