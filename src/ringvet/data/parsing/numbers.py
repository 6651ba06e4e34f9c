"""Numbers with either decimal separator, with or without thousands separators."""

from collections.abc import Iterable, Sequence

import numpy as np
import polars as pl

from ringvet.data.errors import describe_option
from ringvet.data.names import BOOLEAN_SPELLINGS
from ringvet.data.options import InputOptions
from ringvet.data.parsing.currency import CURRENCY_SYMBOL_PATTERN, CurrencyRemover
from ringvet.data.parsing.letter_codes import LetterCodeValidator
from ringvet.data.parsing.text import get_values, map_spellings, strip_text
from ringvet.data.tables.base import RawBatch, Table

_GROUP_MARKS = " \N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{THIN SPACE}'\u2019"
_GROUP_CLASSES = {".": f"[,{_GROUP_MARKS}]", ",": f"[.{_GROUP_MARKS}]"}
_NUMBER_PATTERNS = {
    decimal: (
        f"^[+-]?(?:inf|infinity|(?:(?:[0-9]+|[1-9][0-9]{{0,2}}(?:{group}[0-9]{{2,3}})*"
        f"{group}[0-9]{{3}})(?:[{decimal}][0-9]*)?|[{decimal}][0-9]+)(?:e[+-]?[0-9]+)?)$"
    )
    for decimal, group in _GROUP_CLASSES.items()
}
# Valid under both conventions, with values that differ by a factor of 1,000.
_AMBIGUOUS_PATTERN = r"^[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}$"
_AMBIGUITY_CAUSE = (
    "is ambiguous: the file does not show whether the mark separates decimals or "
    f'thousands. Set {describe_option("decimal_separator", ",")}, or ".".'
)
_ZERO_CENTS_PATTERN = r"[0-9]\s*\p{L}*[.,][-\u2212]"
_ZERO_CENTS_CAUSE = (
    "is ambiguous: the dash may be a sign or zero cents. Write a sign before the number, and "
    "cents as digits."
)
_UNIT_PATTERN = rf"{CURRENCY_SYMBOL_PATTERN}|\p{{Sc}}|%|^[a-z]{{3}} | [a-z]{{1,3}}$"


class NumberParser:
    """Parses the numeric columns of one table.

    Each column's decimal separator is taken from its values that are valid under only one
    convention. A column without such values follows the other columns if they agree.
    """

    def __init__(self, table: Table, names: Sequence[str]) -> None:
        self._table = table
        self._names = names
        self._has_scanned_table = False
        given = table.options.decimal_separator
        self._separators: dict[str, str] = dict.fromkeys(names, given) if given else {}
        self._currencies = {name: CurrencyRemover() for name in names}
        self._letter_codes = {name: LetterCodeValidator(table, name) for name in names}
        stated = strip_text(pl.Series(table.options.missing_values, dtype=pl.String)).drop_nulls()
        self._missing_texts = stated.to_list()
        # As a code, 9.999 equals 9999. So such text is compared as it is written, or as a number.
        spellings = stated.filter(~stated.str.contains(_AMBIGUOUS_PATTERN))
        self._spelling_options = InputOptions(missing_values=tuple(spellings))
        self._missing_numbers = {item: _parse_stated_numbers(stated, item) for item in ".,"}
        self._ambiguous_texts = stated.filter(stated.str.contains(_AMBIGUOUS_PATTERN))

    def parse_columns(self, batch: RawBatch) -> list[pl.Series]:
        """Return the columns as Float64; raise DataError for an invalid or ambiguous value."""
        columns = [self._prepare_column(batch, name) for name in self._names]
        self._detect_separators(columns)
        columns = [self._parse_column(batch, values) for values in columns]
        columns = [
            self._remove_missing(numbers, self._choose_missing_separator(batch, numbers))
            for numbers in columns
        ]
        for text in self._ambiguous_texts:
            for numbers in columns:
                self._reject_decimal_reading(batch, numbers, text)
        return columns

    def _choose_missing_separator(self, batch: RawBatch, numbers: pl.Series) -> str | None:
        """Return the file's decimal separator if it decides whether "9.999" matches a 9999."""
        for text in self._ambiguous_texts if numbers.name not in self._separators else ():
            is_match = numbers == float(text.replace(".", "").replace(",", ""))
            if not is_match.any():
                continue
            if separator := self._find_file_separator(numbers.name):
                return separator
            if "." in text and self._table.separator not in (",", None):
                cause = f'may be the missing value "{text}", which {_AMBIGUITY_CAUSE}'
                raise batch.create_error(numbers.name, is_match, cause)
        return None

    def _reject_decimal_reading(self, batch: RawBatch, numbers: pl.Series, text: str) -> None:
        """Beside decimal commas, the missing value text "-1.000" is -1000, but may mean -1."""
        integer = text.replace(".", "").replace(",", "")
        batch.reject_values(
            numbers.name,
            numbers == float(text.replace(",", ".")),
            f'may be the missing value "{text}", which is ambiguous in this column. In '
            f'missing_values (flag: --missing-value), write "{text}0" for the decimal fraction '
            f'or "{integer}" for the integer.',
        )

    def _prepare_column(self, batch: RawBatch, name: str) -> pl.Series:
        values = batch.frame[name]
        if not values.dtype.is_numeric():
            values = self._remove_missing_text(batch, name)
        elif values.dtype == pl.Float32:  # It holds 999999999 as 1e9.
            values = self._remove_missing(values)
        if values.dtype == pl.String:
            batch.reject_values(name, values.str.contains(_ZERO_CENTS_PATTERN), _ZERO_CENTS_CAUSE)
        values = self._currencies[name].remove_symbol(batch, values)
        # Integers never show a decimal separator, so they would be searched in every batch.
        if name not in self._separators and values.dtype == pl.String:
            integers = values.cast(pl.Int64, strict=False)
            if integers.null_count() == values.null_count():
                return integers
        return values

    def _remove_missing_text(self, batch: RawBatch, name: str) -> pl.Series:
        values = get_values(batch, name, self._spelling_options)
        if not self._missing_texts or batch.frame[name].dtype != pl.String:
            return values
        text = strip_text(batch.frame[name]).fill_null("")
        values = batch.frame[name].zip_with(text.str.contains(_AMBIGUOUS_PATTERN), values)
        return values.set(text.is_in(self._missing_texts), None)

    def _remove_missing(self, numbers: pl.Series, separator: str | None = None) -> pl.Series:
        """The missing value -9999 may be written "-9,999.00" or "($9,999)"."""
        missing = self._missing_numbers[separator or self._separators.get(numbers.name, ".")]
        if missing.is_empty():
            return numbers
        is_missing = numbers.is_in(missing.cast(numbers.dtype).implode())
        return numbers.set(is_missing.fill_null(False), None)

    def _parse_column(self, batch: RawBatch, values: pl.Series) -> pl.Series:
        name = values.name
        if values.dtype.is_numeric():
            return values.cast(pl.Float64)
        values = values.cast(pl.String)
        separator = self._separators.get(name) or self._choose_separator(batch, values)
        if (numbers := _cast_plain_numbers(values, separator)) is not None:
            return numbers
        text = _move_signs(strip_text(values))
        is_invalid = ~text.str.contains(_NUMBER_PATTERNS[separator])
        if is_invalid.any():
            truths = map_spellings(text, BOOLEAN_SPELLINGS)
            if np.isnan(truths).sum() == text.null_count():
                self._letter_codes[name].reject_conflicts(batch)
                return pl.Series(name, truths, dtype=pl.Float64)
            value = text.filter(is_invalid).head(1)
            raise batch.create_error(name, is_invalid, _explain_invalid_number(value, separator))
        return _cast_grouped_numbers(text, separator)

    def _detect_separators(self, columns: Iterable[pl.Series]) -> None:
        for values in columns:
            name = values.name
            if name in self._separators or values.dtype != pl.String:
                continue
            text = _move_signs(strip_text(values.filter(values.str.contains("[.,]"))))
            if text.is_empty():
                continue
            text = text.filter(~text.str.contains(_AMBIGUOUS_PATTERN))
            counts = {
                separator: text.str.contains(pattern).sum()
                for separator, pattern in _NUMBER_PATTERNS.items()
            }
            if any(counts.values()):
                self._separators[name] = max(counts, key=counts.__getitem__)

    def _choose_separator(self, batch: RawBatch, values: pl.Series) -> str:
        """Return the decimal separator of a column whose own values have not shown it so far."""
        if not values.str.contains("[.,]").any():
            return "."
        text = _move_signs(strip_text(values))
        is_ambiguous = text.str.contains(_AMBIGUOUS_PATTERN)
        if not is_ambiguous.any():
            return "."
        if separator := self._find_file_separator(values.name):
            return separator
        has_comma = text.filter(is_ambiguous).str.contains(",").any()
        if not self._separators and not has_comma and self._table.separator in (",", None):
            return "."
        raise batch.create_error(values.name, is_ambiguous, _AMBIGUITY_CAUSE)

    def _find_file_separator(self, column_name: str) -> str | None:
        """Return the separator that the whole column shows, or else all columns that show one."""
        if not self._has_scanned_table:
            self._has_scanned_table = True
            for other_batch in self._table.iterate_batches(self._names):
                self._detect_separators(
                    self._prepare_column(other_batch, name) for name in self._names
                )
        separators = set(self._separators.values())
        return separators.pop() if len(separators) == 1 else self._separators.get(column_name)


def match_numbers(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a number under either convention."""
    return _move_signs(text).str.contains("|".join(_NUMBER_PATTERNS.values()))


def match_numbers_with_units(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a number with a currency or unit."""
    bare_text = text.str.replace_all(rf"\s*(?:{_UNIT_PATTERN})", "").str.strip_chars()
    return text.str.contains(_UNIT_PATTERN) & match_numbers(bare_text)


def _parse_stated_numbers(text: pl.Series, separator: str) -> pl.Series:
    """Return the numbers among text, with the decimal separator of a column where both fit."""
    other = "." if separator == "," else ","
    fits, fits_other = (text.str.contains(_NUMBER_PATTERNS[item]) for item in (separator, other))
    numbers = _cast_grouped_numbers(text.filter(fits), separator)
    return numbers.append(_cast_grouped_numbers(text.filter(fits_other & ~fits), other))


def _cast_grouped_numbers(text: pl.Series, separator: str) -> pl.Series:
    digits = text.str.replace_all(_GROUP_CLASSES[separator], "")
    return digits.str.replace(",", ".", literal=True).cast(pl.Float64)


def _cast_plain_numbers(values: pl.Series, separator: str) -> pl.Series | None:
    """Return values as Float64 if each is digits with at most a sign, fraction and exponent."""
    if separator == ",":
        if values.str.contains(".", literal=True).any():
            return None
        values = values.str.replace(",", ".", literal=True)
    numbers = values.cast(pl.Float64, strict=False)
    if numbers.null_count() == values.null_count():
        return numbers
    return numbers if strip_text(values.filter(numbers.is_null())).is_null().all() else None


def _move_signs(text: pl.Series) -> pl.Series:
    """Rewrite "(5)", "5-" and a typographic minus sign as "-5"."""
    text = text.str.replace("\N{MINUS SIGN}", "-", literal=True)
    if not text.str.contains("[)-]$").any():
        return text
    return text.str.replace(r"^\((.+)\)$|^(.+)-$", "-${1}${2}")


def _explain_invalid_number(value: pl.Series, separator: str) -> str:
    if match_numbers(value).all():
        other = "." if separator == "," else ","
        return (
            f'is not a number with the decimal separator "{separator}". Use one separator in the '
            f"whole column; if it is the other, set {describe_option('decimal_separator', other)}."
        )
    if match_numbers_with_units(value).all():
        return "is not a number. Remove the unit, or give all rows the same currency."
    return (
        "is not a number. Correct it or, if it means a missing value, list it in missing_values "
        "under [input] in bank.toml (flag: --missing-value)."
    )
