"""The values of categorical columns."""

import re
from collections.abc import Sequence
from functools import cached_property

import polars as pl

from ringvet.data.canonical_text import (
    CANONICAL_SCHEMA_VERSION,
    canonicalize_column,
    canonicalize_text,
    is_rounded_text,
    match_rounded_numbers,
)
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
_DECIMAL_PATTERNS = {
    decimal: rf"^\s*[+-]?{digits}(?:[{decimal}][0-9]+)?\s*$"
    for decimal, digits in DIGIT_PATTERNS.items()
}
_FORMATTED_NUMBER = re.compile(r"[\s+-]*[0-9]+[^0-9a-df-zA-DF-Z]+[0-9][^a-df-zA-DF-Z]*")


class CodeConverter(Converter):
    """Returns text for CategoricalColumn.encode_values. Only a numeric code has a format."""

    def __init__(
        self, column: CategoricalColumn, options: InputOptions, schema_version: int
    ) -> None:
        super().__init__(column.name, options)
        self.column, self._schema_version = column, schema_version
        self.is_canonical = schema_version >= CANONICAL_SCHEMA_VERSION
        self._is_numeric = column.code_type in ("integer", "decimal")
        self._strips_zeros = column.code_type == "decimal"
        # Earlier schemas read 1.2E+17 as any other text, unless the codes are integers.
        self._rejects_rounded_text = self.is_canonical or column.code_type == "integer"

    def list_formats(self) -> list[ColumnFormat]:
        if not self._is_numeric:
            return [OPEN_FORMAT]
        separator = self.options.decimal_separator
        return [item for item in DECIMAL_FORMATS if separator in (None, item.decimal_separator)]

    def read_values(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        readings = self._read_codes(values, formats)
        if not (is_rounded := self._match_rounded_codes(values)).any():
            return readings
        is_rounded &= readings[0].values.is_not_null()
        return [
            Reading(item.values, item.is_invalid | is_rounded).remove_values(is_rounded)
            for item in readings
        ]

    def is_rounded(self, text: str) -> bool:
        return self._rejects_rounded_text and is_rounded_text(text)

    def canonicalize_code(self, text: str) -> str:
        """Return the text that read_values gives for text, if that is verbatim."""
        return canonicalize_text(text, self._strips_zeros) if self.is_canonical else text

    def _match_rounded_codes(self, values: pl.Series) -> pl.Series:
        is_checked = self._rejects_rounded_text or values.dtype.is_float()
        return match_rounded_numbers(values) if is_checked else create_mask(values)

    def _read_codes(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        is_invalid = create_mask(values)
        if self.column.code_type is None:
            values = mask_missing_values(values, self.options.missing_values)
            # Models with an earlier schema were trained on the hashes of the original punctuation.
            if self._schema_version >= 3:
                values = normalize_punctuation(values, self.options, self.column.levels)
            return [Reading(self._canonicalize_codes(values.cast(pl.String)), is_invalid)]
        text = values.cast(pl.String)
        if not self._is_numeric or not text.str.contains(r"[0-9][^0-9]+[0-9]").any():
            return [self._create_reading(text, is_invalid)] * len(formats)
        text = expand_exponents(text)
        if values.dtype.is_numeric():
            return [self._create_reading(text.str.replace(r"\.0+$", ""), is_invalid)] * len(formats)
        patterns = _DECIMAL_PATTERNS if self._strips_zeros else _INTEGER_PATTERNS
        matches = {key: text.str.contains(item) for key, item in patterns.items()}
        is_number = (matches["."] | matches[","]).fill_null(False)
        readings = []
        for separator in (item.decimal_separator or "." for item in formats):
            digits = text.str.replace(rf"[{separator}]0+\s*$", "")
            digits = digits.str.replace_all(GROUP_CLASSES[separator], "")
            digits = digits.str.replace(",", ".").zip_with(is_number, text)
            readings.append(self._create_reading(digits, is_number & ~matches[separator]))
        return readings

    def is_verbatim(self, text: str) -> bool:
        """Return True only if canonicalize_code(text) is encoded as read_values's result is."""
        code_type = self.column.code_type
        if not (text.isascii() or (code_type and text.isprintable())):
            return False
        if code_type != "text" and _FORMATTED_NUMBER.fullmatch(text):
            return False
        return not self.is_missing(text)

    def is_missing(self, text: str) -> bool:
        """Return whether text is one of missing_values."""
        keys = self._missing_keys
        return bool(keys) and self.column.normalize_value(self.canonicalize_code(text)) in keys

    @cached_property
    def _missing_keys(self) -> set[str]:
        table, values = str.maketrans(ASCII_PUNCTUATION), self.options.missing_values
        ascii_values = (value.translate(table) for value in values)
        texts = (*values, *ascii_values)
        return set(map(self.column.normalize_value, map(self.canonicalize_code, texts)))

    def _canonicalize_codes(self, text: pl.Series) -> pl.Series:
        return canonicalize_column(text, self._strips_zeros) if self.is_canonical else text

    def _create_reading(self, text: pl.Series, is_invalid: pl.Series) -> Reading:
        reading = Reading(self._canonicalize_codes(text), is_invalid)
        if not self.options.missing_values:
            return reading
        normalize, keys = self.column.normalize_value, self._missing_keys
        is_missing = map_distinct_values(
            reading.values, lambda texts: [normalize(text or "") in keys for text in texts]
        )
        return reading.remove_values(pl.Series(is_missing == 1))

    def explain_invalid_value(self, value: pl.Series, column_format: ColumnFormat) -> str:
        if self._match_rounded_codes(value).any():
            return "may be a rounded code. Pass the column as text or as integers."
        kind = "a number" if self._strips_zeros else "an integer"
        return (
            f"is not {kind} with the decimal separator {column_format.decimal_separator!r}. "
            "Write the codes as digits only, or set "
            f"{describe_column_option(self.name, 'decimal_separator')}."
        )


def match_integer_codes(text: pl.Series) -> pl.Series:
    """Return whether each of text is an integer under either decimal separator."""
    return expand_exponents(text).str.contains("|".join(_INTEGER_PATTERNS.values()))
