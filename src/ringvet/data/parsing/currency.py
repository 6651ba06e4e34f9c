"""The currency symbol or code beside an amount."""

import polars as pl
import pycountry

from ringvet.data.errors import describe_column_option, quote_text
from ringvet.data.tables.base import RawBatch

_CODES = "|".join(currency.alpha_3 for currency in pycountry.currencies)
_LOCAL_SYMBOLS = r"(?:kr|fr|rs|rp|руб|грн|лв)\.?|zł|kč|ft|lei|tl|rm|ksh|\br |円|元|원"  # noqa: RUF001
# The cent sign is a unit, not a currency.
CURRENCY_SYMBOL_PATTERN = rf"(?i:[a-z]{{0,3}}[\p{{Sc}}--¢]|{_CODES}|{_LOCAL_SYMBOLS})"
# "INR.1500" is 1500 or 0.15. Only after a dollar sign is the dot always a decimal point.
DOTTED_SYMBOL_PATTERN = r"^[^0-9]*[\p{L}\p{Sc}--$]\.[0-9]"


def remove_symbols(text: pl.Series, stated_symbol: str | None) -> tuple[pl.Series, pl.Series]:
    """Return the amounts without their symbols, and each symbol or null."""
    symbol_pattern = pl.escape_regex(stated_symbol) if stated_symbol else CURRENCY_SYMBOL_PATTERN
    symbols = _extract_symbols(text, symbol_pattern)
    if not stated_symbol and symbols.count():
        is_dotted = text.str.contains(DOTTED_SYMBOL_PATTERN) & ~symbols.str.ends_with(".")
        symbols = symbols.set(is_dotted.fill_null(False), None)
    for symbol in symbols.unique().drop_nulls():
        amounts = text.str.replace(rf"\s*{pl.escape_regex(symbol)}\s*", "")
        # Accounting formats write zero as a symbol and a dash.
        text = amounts.str.replace("^-$", "0").zip_with(symbols.eq_missing(symbol), text)
    return text, symbols


def reject_other_currencies(
    batch: RawBatch, name: str, symbols: pl.Series, symbol: str | None
) -> None:
    """Raise DataError for an amount with another symbol than the stored format's, if it has one."""
    cause = (
        f"does not have the currency {quote_text(symbol)} of"
        if symbol
        else "has a currency, unlike"
    )
    batch.reject_values(
        name,
        symbols.is_not_null() & symbols.ne_missing(symbol),
        f"{cause} the stored format. Convert the amounts or, if only the symbol differs, set "
        f"{describe_column_option(name, 'currency')}.",
    )


def _extract_symbols(text: pl.Series, symbol_pattern: str) -> pl.Series:
    """Digits are collapsed first, since capturing is slow and few distinct shapes remain."""
    shapes = text.str.replace_all("[0-9]+", "0")
    distinct_shapes = shapes.filter(shapes.str.contains(r"[^0,.\-]")).unique()
    if distinct_shapes.is_empty():
        return text.clear(len(text))
    pattern = (
        rf"^[\s(+\-\u2212]*({symbol_pattern})[^\p{{L}}]|[0-9)\-]\s*({symbol_pattern})[\s)\-]*$"
    )
    prefixes, suffixes = distinct_shapes.str.extract_groups(pattern).struct.unnest()
    symbols = prefixes.fill_null(suffixes)
    return shapes.replace_strict(distinct_shapes, symbols, default=None, return_dtype=pl.String)
