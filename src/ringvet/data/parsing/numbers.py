"""Numbers with either decimal separator, and truth values, which are read as 1 and 0."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import polars as pl

from ringvet.data.errors import describe_column_option, describe_option
from ringvet.data.format import ColumnFormat
from ringvet.data.names import BOOLEAN_SPELLINGS, MISSING_SPELLINGS
from ringvet.data.parsing.converter import Converter, Reading, create_mask
from ringvet.data.parsing.currency import (
    CURRENCY_SYMBOL_PATTERN,
    DOTTED_SYMBOL_PATTERN,
    remove_symbols,
)
from ringvet.data.parsing.text import lower_text
from ringvet.data.tables.base import RawBatch

DECIMAL_FORMATS = (ColumnFormat(decimal_separator="."), ColumnFormat(decimal_separator=","))

_GROUP_MARKS = " \N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{THIN SPACE}'\u2019"
GROUP_CLASSES = {".": f"[,{_GROUP_MARKS}]", ",": f"[.{_GROUP_MARKS}]"}
DIGIT_PATTERNS = {
    decimal: f"(?:[0-9]+|[1-9][0-9]{{0,2}}(?:{group}[0-9]{{2,3}})*{group}[0-9]{{3}})"
    for decimal, group in GROUP_CLASSES.items()
}
_NUMBER_PATTERNS = {
    decimal: (
        f"^[+-]?(?:inf|infinity|(?:{digits}(?:[{decimal}][0-9]*)?|[{decimal}][0-9]+)"
        "(?:e[+-]?[0-9]+)?)$"
    )
    for decimal, digits in DIGIT_PATTERNS.items()
}
# T beside Y, or F beside N, may be two codes, so a column has one pair of letters.
_TRUTH_FORMATS = tuple(
    ColumnFormat(true_values=("1", "true", "yes", true), false_values=("0", "false", "no", false))
    for true, false in ("tf", "yn")
)
# A dash is an accounting zero as often as it is a missing value.
_DASHES = frozenset({"-", "--", "\N{EN DASH}", "\N{EM DASH}"})
_MISSING_NUMBERS = sorted(MISSING_SPELLINGS - _DASHES)
_ZERO_CENTS_PATTERN = r"[0-9]\s*\p{L}*[.,][-\u2212]"
_SIGN_SUFFIX_PATTERN = r"[0-9] ?(?:cr|dr|db|[cdsh])\.?$|^(?:cr|dr) ?[0-9]"
_UNIT_PATTERN = rf"{CURRENCY_SYMBOL_PATTERN}|\p{{Sc}}|%|^[a-z]{{3}} | [a-z]{{1,3}}$"


@dataclass(frozen=True)
class NumberReading(Reading):
    symbols: pl.Series | None = None
    """The currency of each non-zero amount that has one. None if no amount has."""


class NumberConverter(Converter):
    def list_formats(self) -> list[ColumnFormat]:
        stated, separator = self.stated, self.options.decimal_separator
        if stated.true_values and stated.false_values:
            return [ColumnFormat(true_values=stated.true_values, false_values=stated.false_values)]
        formats = [item for item in DECIMAL_FORMATS if separator in (None, item.decimal_separator)]
        return formats if stated.true_values or stated.false_values else [*formats, *_TRUTH_FORMATS]

    def read_values(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        if values.dtype.is_numeric() and not (self.stated.true_values or self.stated.false_values):
            numbers = values if values.dtype == pl.Float32 else values.cast(pl.Float64)
            reading = NumberReading(_remove_nans(numbers), create_mask(values))
            return [self._remove_missing(reading, self.options.decimal_separator or ".")] * len(
                formats
            )
        text = values.cast(pl.String)
        if self.options.missing_values:
            text = text.set(lower_text(text).is_in(self._missing_texts).fill_null(False), None)
        if len(formats) > 1 and not self.options.missing_values and not self._stated_truths:
            integers = text.cast(pl.Int64, strict=False)
            if integers.null_count() == text.null_count():
                return _read_integers(integers, formats)
        return [
            self._remove_missing(self._read_numbers(text, separator), separator)
            if (separator := item.decimal_separator)
            else _read_truths(text, item)
            for item in formats
        ]

    def _read_numbers(self, text: pl.Series, separator: str) -> NumberReading:
        """Plain numbers need only a cast, which accepts a subset of _NUMBER_PATTERNS, and NaN."""
        plain_text = text
        if separator == ",":
            plain_text = text.str.replace_many([".", ","], ["?", "."])
        numbers, is_invalid = plain_text.cast(pl.Float64, strict=False), create_mask(text)
        symbols = None
        if numbers.null_count() > text.null_count():
            indexes = (numbers.is_null() & text.is_not_null()).arg_true()
            other = self._read_formatted_numbers(text[indexes].str.strip_chars(), separator)
            numbers = numbers.scatter(indexes, other.values)
            is_invalid = is_invalid.scatter(indexes, other.is_invalid)
            if other.symbols is not None and other.symbols.count():
                symbols = text.clear(len(text)).scatter(indexes, other.symbols)
        if truths := self._stated_truths:
            stated = lower_text(text).replace_strict(truths, default=None, return_dtype=pl.Float64)
            numbers, is_invalid = stated.fill_null(numbers), is_invalid & stated.is_null()
        return NumberReading(_remove_nans(numbers), is_invalid, symbols)

    def _read_formatted_numbers(self, text: pl.Series, separator: str) -> NumberReading:
        amounts, symbols = remove_symbols(text, self.stated.currency)
        amounts = _move_signs(amounts.str.to_lowercase())
        is_number = amounts.str.contains(_NUMBER_PATTERNS[separator])
        is_number &= ~text.str.contains(_ZERO_CENTS_PATTERN)
        digits = amounts.set(~is_number, None).str.replace_all(GROUP_CLASSES[separator], "")
        numbers = digits.str.replace(",", ".", literal=True).cast(pl.Float64)
        is_missing = text.str.to_lowercase().is_in(_MISSING_NUMBERS)
        symbols = symbols.set((numbers == 0).fill_null(True), None)
        return NumberReading(numbers, ~is_number & ~is_missing, symbols)

    def _remove_missing(self, reading: NumberReading, separator: str) -> NumberReading:
        """The missing value -9999 may be written "-9,999.00", or be rounded to a Float32."""
        numbers = reading.values
        if self.options.missing_values:
            missing = self._missing_numbers[separator].drop_nulls().cast(numbers.dtype)
            numbers = numbers.set(numbers.is_in(missing.implode()).fill_null(False), None)
        return NumberReading(numbers.cast(pl.Float64), reading.is_invalid, reading.symbols)

    def finish_values(self, batch: RawBatch, reading: Reading) -> pl.Series:
        """Beside decimal commas, the missing value "-1.000" is -1000, but may mean -1."""
        for index, text in enumerate(self.options.missing_values):
            readings = [numbers[index] for numbers in self._missing_numbers.values()]
            if len(set(readings)) > 1:
                fraction, integer = sorted(readings, key=abs)
                batch.reject_values(
                    self.name,
                    reading.values == fraction,
                    f'may be the missing value "{text}", which is ambiguous in this column. In '
                    f'missing_values (flag: --missing-value), write "{text}0" for the decimal '
                    f'fraction or "{integer:.0f}" for the integer.',
                )
        return reading.values

    def list_special_numbers(self) -> set[float]:
        """Return the numbers that the options may give another meaning, also as Float32."""
        texts = pl.Series([*self.options.missing_values, *self._stated_truths], dtype=pl.String)
        if texts.is_empty():
            return set()
        readings = (self._read_formatted_numbers(texts.str.strip_chars(), item) for item in ".,")
        numbers = pl.concat(reading.values for reading in readings).drop_nulls()
        return {*numbers, *numbers.cast(pl.Float32)}

    @cached_property
    def _missing_texts(self) -> list[str]:
        return [value.strip().lower() for value in self.options.missing_values]

    @cached_property
    def _missing_numbers(self) -> dict[str, pl.Series]:
        """missing_values under each separator, or under the other one if only that fits."""
        text = pl.Series(self.options.missing_values, dtype=pl.String).str.strip_chars()
        dot, comma = (self._read_formatted_numbers(text, item).values for item in ".,")
        return {".": dot.fill_null(comma), ",": comma.fill_null(dot)}

    @cached_property
    def _stated_truths(self) -> dict[str, float]:
        return _map_truths(self.stated)

    def explain_invalid_value(self, value: pl.Series, column_format: ColumnFormat) -> str:
        name, text = self.name, lower_text(value)
        if column_format.true_values and (self._stated_truths or text[0] in BOOLEAN_SPELLINGS):
            return (
                f"is not one of the truth values {', '.join(_map_truths(column_format))}. If the "
                "letters are different codes, infer the schema with the column as a category. "
                f"Otherwise set {describe_column_option(name, 'true_values')}, and false_values."
            )
        if text[0] in _DASHES:
            return (
                "is ambiguous: it may be zero or a missing value. For zero, list it in "
                f"{describe_column_option(name, 'false_values')}. Otherwise set "
                f"{describe_option('missing_values', text[0])}."
            )
        amount = lower_text(remove_symbols(value.cast(pl.String).str.strip_chars(), None)[0])
        if text.str.contains(_ZERO_CENTS_PATTERN).all():
            return (
                "is ambiguous: the dash may be a sign or zero cents. Write a sign before the "
                "number, and cents as digits."
            )
        if (
            column_format.decimal_separator
            and not self.stated.currency
            and match_numbers(amount)[0]
        ):
            return (
                f"is not a number with the decimal separator {column_format.decimal_separator!r}. "
                "Use one separator in the whole column; if it has changed, set "
                f"{describe_column_option(name, 'decimal_separator')}."
            )
        if text.str.contains(_SIGN_SUFFIX_PATTERN).all():
            return (
                "is not a number. If the letters mark a debit or a credit, they are a sign: write "
                "it as a minus sign instead of removing them."
            )
        if match_numbers_with_units(text).all() or text.str.contains(r"^\p{Sc}\.")[0]:
            if text.str.contains(DOTTED_SYMBOL_PATTERN).all():
                return (
                    "is ambiguous: the dot may end the currency symbol or be a decimal point. "
                    f"State the symbol as {describe_column_option(name, 'currency')}."
                )
            return "is not a number. Remove the unit, or give all rows the same currency."
        return (
            "is not a number. Correct it or, if it means a missing value, list it in "
            "missing_values under [input] in bank.toml (flag: --missing-value)."
        )


def match_numbers(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a number under either convention."""
    return _move_signs(text).str.contains("|".join(_NUMBER_PATTERNS.values()))


def match_numbers_with_units(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a number with a currency or unit."""
    bare_text = text.str.replace_all(rf"\s*(?:{_UNIT_PATTERN})", "").str.strip_chars()
    return text.str.contains(_UNIT_PATTERN) & match_numbers(bare_text)


def _remove_nans(numbers: pl.Series) -> pl.Series:
    """fill_nan runs a query, which takes longer than all else that a single row needs."""
    return numbers.fill_nan(None) if math.isnan(numbers.sum()) else numbers


def _read_integers(integers: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
    """Integers show no format, so a column of them keeps several formats in every batch."""
    numbers = NumberReading(integers.cast(pl.Float64), create_mask(integers))
    if all(item.decimal_separator for item in formats):
        return [numbers] * len(formats)
    is_other = ~integers.is_between(0, 1).fill_null(True)
    truths = NumberReading(numbers.values, is_other) if is_other.any() else numbers
    return [numbers if item.decimal_separator else truths for item in formats]


def _read_truths(text: pl.Series, column_format: ColumnFormat) -> NumberReading:
    text = lower_text(text)
    numbers = text.replace_strict(_map_truths(column_format), default=None, return_dtype=pl.Float64)
    is_missing = text.is_in(_MISSING_NUMBERS).fill_null(True)
    return NumberReading(numbers, numbers.is_null() & ~is_missing)


def _map_truths(column_format: ColumnFormat) -> dict[str, float]:
    spellings = {1.0: column_format.true_values, 0.0: column_format.false_values}
    truths = {item.strip().lower(): value for value, items in spellings.items() for item in items}
    # A boolean column arrives as these two words.
    return truths and {"true": 1.0, "false": 0.0} | truths


def _move_signs(text: pl.Series) -> pl.Series:
    """Rewrite "(5)", "5-" and a typographic minus sign as "-5"."""
    text = text.str.replace("\N{MINUS SIGN}", "-", literal=True)
    if not text.str.contains("[)-]$").any():
        return text
    return text.str.replace(r"^\((.+)\)$|^(.+)-$", "-${1}${2}")
