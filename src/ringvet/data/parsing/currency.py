"""Amounts that are all written with the same currency symbol or code."""

import polars as pl
import pycountry

from ringvet.data.errors import quote_text
from ringvet.data.tables.base import RawBatch

_CODES = "|".join(currency.alpha_3 for currency in pycountry.currencies)
_LOCAL_SYMBOLS = r"(?:kr|fr|rs|rp|руб|грн|лв)\.?|zł|kč|ft|lei|tl|rm|ksh|\br |円|元|원"  # noqa: RUF001
# The cent sign is a unit, not a currency.
CURRENCY_SYMBOL_PATTERN = rf"(?i:[a-z]{{0,3}}[\p{{Sc}}--¢]|{_CODES}|{_LOCAL_SYMBOLS})"
_CURRENCY_PATTERN = (
    rf"^[\s(+\-\u2212]*({CURRENCY_SYMBOL_PATTERN})[^\p{{L}}]"
    rf"|[0-9)\-]\s*({CURRENCY_SYMBOL_PATTERN})[\s)\-]*$"
)
_DOTTED_PREFIX_PATTERN = r"^[^0-9]*[\p{L}\p{Sc}]\.[0-9]+[\s)\-]*$"


class CurrencyRemover:
    """Removes from one column the symbol of its first non-zero value, if that has one."""

    def __init__(self) -> None:
        self._symbol: str | None = None
        self._is_decided = False
        self._fraction_lengths: set[int] = set()
        self._padded_fraction_lengths: set[int] = set()

    def remove_symbol(self, batch: RawBatch, values: pl.Series) -> pl.Series:
        """Raise DataError for a non-zero amount with another symbol, or with none."""
        if values.dtype != pl.String or (self._is_decided and self._symbol is None):
            return values
        is_nonzero = values.str.contains("[1-9]")
        if not self._is_decided:
            self._is_decided = is_nonzero.any()
            examples = values.filter(is_nonzero).head(1) if self._is_decided else values
            self._symbol = next(iter(_extract_symbols(examples).drop_nulls()), None)
        if self._symbol is None:
            return values
        has_symbol = _extract_symbols(values).eq_missing(self._symbol)
        batch.reject_values(
            values.name,
            is_nonzero & ~has_symbol,
            f"does not have the currency {quote_text(self._symbol)} of the rows above it. Convert "
            "all amounts to one currency.",
        )
        if not self._symbol.endswith("."):
            self._reject_abbreviation_dots(batch, values, is_nonzero)
        amounts = values.str.replace(rf"\s*{pl.escape_regex(self._symbol)}\s*", "")
        # Accounting formats write zero as a symbol and a dash.
        amounts = amounts.set(has_symbol & amounts.str.contains(r"^\s*-\s*$"), "0")
        return amounts.zip_with(has_symbol, values)

    def _reject_abbreviation_dots(
        self, batch: RawBatch, values: pl.Series, is_nonzero: pl.Series
    ) -> None:
        """Reject RM.1500 beside RM.25: no format pads a fraction beyond its minimum length."""
        has_dot = is_nonzero & values.str.contains(_DOTTED_PREFIX_PATTERN)
        if not has_dot.any():
            return
        digits = values.filter(has_dot).str.replace_all("[^0-9]", "")
        lengths = digits.str.len_bytes()
        self._fraction_lengths.update(lengths)
        self._padded_fraction_lengths.update(lengths.filter(digits.str.contains("^[1-9].+0$")))
        if max(self._padded_fraction_lengths, default=0) > min(self._fraction_lengths):
            raise batch.create_error(
                values.name,
                has_dot,
                "is ambiguous: the dot may end the currency symbol or be a decimal point. Remove "
                "the symbol's dot, or write 0 before the decimal point.",
            )


def _extract_symbols(values: pl.Series) -> pl.Series:
    """Digits are collapsed first, since capturing is slow and few distinct shapes remain."""
    shapes = values.str.replace_all("[0-9]+", "0")
    distinct_shapes = shapes.unique().drop_nulls()
    groups = distinct_shapes.str.extract_groups(_CURRENCY_PATTERN).struct.unnest()
    symbols = groups.select(pl.coalesce(pl.all())).to_series()
    return shapes.replace_strict(distinct_shapes, symbols, default=None, return_dtype=pl.String)
