"""The one text of a UUID, a timestamp or a number, whichever program wrote it."""

import re
from datetime import UTC, datetime
from decimal import Decimal

import polars as pl

CANONICAL_SCHEMA_VERSION = 5
"""From this schema version, codes and ids are hashed in their canonical text."""
MAX_UNROUNDED_DIGIT_COUNT = 11
"""Spreadsheets round longer integers, so zeros that only an exponent gives are not real digits."""

_HEX = "[0-9a-fA-F]"
UUID_PATTERN = (
    rf"\{{?({_HEX}{{8}})-?({_HEX}{{4}})-?({_HEX}{{4}})-?({_HEX}{{4}})-?({_HEX}{{12}})\}}?"
)
TIMESTAMP_PATTERN = (
    r"([0-9]{4}-[0-9]{2}-[0-9]{2})"
    r"(?:[T ]([0-9]{2}:[0-9]{2})(:[0-9]{2})?(?:\.([0-9]+))? ?(Z|UTC|[+-][0-9]{2}(?::?[0-9]{2})?)?)?"
)
"""The groups are the date, the hour and minute, the second, its fraction, and the zone."""
DECIMAL_PATTERN = r"(-?[0-9]+)\.([0-9]+)"
# Without a decimal mark or the exponent's sign, 4E05 is an alphanumeric code.
EXPONENT_PATTERN = r"^\s*-?[0-9](?:[.,][0-9]{1,20}[eE][+-]?|[eE]\+)[0-9]{1,3}\s*$"
# From 1e16, Python and polars print a float with an exponent.
_PRINTED_FLOAT_PATTERN = rf"{EXPONENT_PATTERN}|^\s*-?9[0-9]{{15}}\.0\s*$"
UUID_BYTE_COUNT = 16
CONTROL_PATTERN = r"[\x00-\x08\x0e-\x1f\x7f]"
"""Shows that a text is the bytes of a UUID, which happen to be valid UTF-8."""
_CANONICAL_UUID_PATTERN = r"^[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}$"
_MAX_EXACT_FLOAT32, _MAX_EXACT_FLOAT64 = 2**24, 2**53

_UUID, _TIMESTAMP, _DECIMAL = map(re.compile, (UUID_PATTERN, TIMESTAMP_PATTERN, DECIMAL_PATTERN))
_PRINTED_FLOAT, _CONTROL = map(re.compile, (_PRINTED_FLOAT_PATTERN, CONTROL_PATTERN))


def canonicalize_text(text: str, strips_zeros: bool = False) -> str:
    """Return a UUID in lower case with hyphens, an ISO 8601 time in one form, and 7.00 as 7.

    With strips_zeros, 1.10 becomes 1.1. Any other text is returned unchanged.
    """
    value = text.strip()
    # NUL also pads a text of fixed width.
    if _CONTROL.search(text.rstrip("\0")) and len(content := text.encode()) == UUID_BYTE_COUNT:
        value = content.hex()
    if match := _UUID.fullmatch(value):
        return "-".join(match.groups()).lower()
    if match := _DECIMAL.fullmatch(value):
        if not (fraction := match[2].rstrip("0")):
            return "0" if match[1] == "-0" else match[1]
        return f"{match[1]}.{fraction}" if strips_zeros else text
    if match := _TIMESTAMP.fullmatch(value):
        return _format_timestamp(match) or text
    return text


def _format_timestamp(match: re.Match[str]) -> str | None:
    """An instant is written in UTC. Midnight without a zone is a date, as pandas writes it."""
    date, minute, second, fraction, zone = match.groups("")
    time = f"{date} {minute or '00:00'}{second or ':00'}"
    fraction = f".{fraction}".rstrip("0").rstrip(".")
    if not zone:
        return (time + fraction).removesuffix(" 00:00:00")
    try:
        instant = datetime.fromisoformat(time + zone.replace("UTC", "Z")).astimezone(UTC)
    except (ValueError, OverflowError):
        return None
    return f"{instant.replace(tzinfo=None)}{fraction}+00:00"


def canonicalize_column(values: pl.Series, strips_zeros: bool = False) -> pl.Series:
    """Return canonicalize_text of each of values, which may have any type that is not nested."""
    text = values.cast(pl.String)
    pattern = rf"^\s*(?:{UUID_PATTERN}|{DECIMAL_PATTERN}|{TIMESTAMP_PATTERN})\s*$|{CONTROL_PATTERN}"
    candidates = text.filter(text.str.contains(pattern))
    candidates = candidates.filter(~candidates.str.contains(_CANONICAL_UUID_PATTERN)).unique()
    if candidates.is_empty():
        return text
    results = pl.Series([canonicalize_text(item, strips_zeros) for item in candidates.to_list()])
    return text.replace(candidates, results)


def is_rounded_text(text: str) -> bool:
    """Return whether text is an integer that a float or a spreadsheet has rounded."""
    if not _PRINTED_FLOAT.match(text):
        return False
    number = Decimal(text.replace(",", "."))
    exact_digit_count = max(MAX_UNROUNDED_DIGIT_COUNT, len(number.as_tuple().digits))
    return bool(number) and (
        abs(number) >= _MAX_EXACT_FLOAT64 or number.adjusted() >= exact_digit_count
    )


def match_rounded_numbers(values: pl.Series) -> pl.Series:
    """Return where values has a float, or the text of one, that may have lost digits."""
    if values.dtype.is_float():
        limit = _MAX_EXACT_FLOAT64 if values.dtype == pl.Float64 else _MAX_EXACT_FLOAT32
        return (values.is_finite() & (values.abs() >= limit)).fill_null(False)
    text = values if values.dtype == pl.String else values.clear(len(values)).cast(pl.String)
    candidates = text.filter(text.str.contains(_PRINTED_FLOAT_PATTERN)).unique()
    return text.is_in(list(filter(is_rounded_text, candidates))).fill_null(False)
