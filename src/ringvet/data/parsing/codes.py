"""The values of categorical columns."""

import re
from collections.abc import Sequence
from functools import cached_property

import polars as pl

from ringvet.data.columns import CategoricalColumn
from ringvet.data.encoding import map_distinct_values
from ringvet.data.errors import describe_column_option
from ringvet.data.format import ColumnFormat
from ringvet.data.names import ASCII_PUNCTUATION
from ringvet.data.options import InputOptions
from ringvet.data.parsing.converter import OPEN_FORMAT, Converter, Reading, create_mask
from ringvet.data.parsing.numbers import DECIMAL_FORMATS, DIGIT_PATTERNS, GROUP_CLASSES
from ringvet.data.parsing.text import (
    expand_exponents,
    mask_missing_values,
    normalize_punctuation,
)

_INTEGER_PATTERNS = {
    decimal: rf"^\s*[+-]?{digits}(?:[{decimal}]0+)?\s*$"
    for decimal, digits in DIGIT_PATTERNS.items()
}
_FORMATTED_NUMBER = re.compile(r"[\s+-]*[0-9]+[^0-9a-df-zA-DF-Z]+[0-9][^a-df-zA-DF-Z]*")


class CodeConverter(Converter):
    """Returns text for CategoricalColumn.encode_values. Only an integer code has a format."""

    def __init__(
        self, column: CategoricalColumn, options: InputOptions, schema_version: int
    ) -> None:
        super().__init__(column.name, options)
        self.column, self._schema_version = column, schema_version

    def list_formats(self) -> list[ColumnFormat]:
        if self.column.code_type != "integer":
            return [OPEN_FORMAT]
        separator = self.options.decimal_separator
        return [item for item in DECIMAL_FORMATS if separator in (None, item.decimal_separator)]

    def read_values(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        is_invalid = create_mask(values)
        if self.column.code_type is None:
            values = mask_missing_values(values, self.options.missing_values)
            # Models with an earlier schema were trained on the hashes of the original punctuation.
            if self._schema_version >= 3:
                values = normalize_punctuation(values, self.options, self.column.levels)
            return [Reading(values.cast(pl.String), is_invalid)]
        text = values.cast(pl.String)
        if self.column.code_type == "text" or not text.str.contains(r"[0-9][^0-9]+[0-9]").any():
            return [self._remove_missing(Reading(text, is_invalid))] * len(formats)
        text = expand_exponents(text)
        if values.dtype.is_numeric():
            reading = Reading(text.str.replace(r"\.0+$", ""), is_invalid)
            return [self._remove_missing(reading)] * len(formats)
        matches = {key: text.str.contains(item) for key, item in _INTEGER_PATTERNS.items()}
        is_integer = (matches["."] | matches[","]).fill_null(False)
        readings = []
        for separator in (item.decimal_separator or "." for item in formats):
            digits = text.str.replace(rf"[{separator}]0+\s*$", "")
            digits = digits.str.replace_all(GROUP_CLASSES[separator], "").zip_with(is_integer, text)
            readings.append(self._remove_missing(Reading(digits, is_integer & ~matches[separator])))
        return readings

    def is_verbatim(self, text: str) -> bool:
        """Return True only if text is encoded as read_values's result for it would be."""
        code_type = self.column.code_type
        if not (text.isascii() or (code_type and text.isprintable())):
            return False
        if code_type != "text" and _FORMATTED_NUMBER.fullmatch(text):
            return False
        return not self._missing_keys or self.column.normalize_value(text) not in self._missing_keys

    @cached_property
    def _missing_keys(self) -> set[str]:
        table, values = str.maketrans(ASCII_PUNCTUATION), self.options.missing_values
        ascii_values = (value.translate(table) for value in values)
        return set(map(self.column.normalize_value, (*values, *ascii_values)))

    def _remove_missing(self, reading: Reading) -> Reading:
        if not self.options.missing_values:
            return reading
        normalize, keys = self.column.normalize_value, self._missing_keys
        is_missing = map_distinct_values(
            reading.values, lambda texts: [normalize(text or "") in keys for text in texts]
        )
        return reading.remove_values(pl.Series(is_missing == 1))

    def explain_invalid_value(self, value: pl.Series, column_format: ColumnFormat) -> str:
        return (
            f"is not an integer with the decimal separator {column_format.decimal_separator!r}. "
            "Write the codes as digits only, or set "
            f"{describe_column_option(self.name, 'decimal_separator')}."
        )


def match_integer_codes(text: pl.Series) -> pl.Series:
    """Return whether each of text is an integer under either decimal separator."""
    return expand_exponents(text).str.contains("|".join(_INTEGER_PATTERNS.values()))
