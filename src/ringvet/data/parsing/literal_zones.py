"""A time zone that a timestamp_format spells out, which applies to every value."""

import re
import unicodedata

import polars as pl

from ringvet.data.errors import create_format_error, quote_text
from ringvet.data.format import list_time_zones
from ringvet.data.parsing.time_zones import extract_offsets

DIRECTIVE_PATTERN = re.compile(r"(%[-_0#:.]*[0-9]?[a-zA-Z%+])")
_LITERAL_OFFSET_PATTERN = re.compile(
    r"(?i)(?:(?<![a-z])(?:z|utc|gmt) *[+-]? *|\+ *|-)[0-9]+(?:[:.,h ][0-9]+)*"
    r"|(?<![a-z])(?:z|utc|gmt)(?![a-z])"
)
_TYPOGRAPHIC_SIGNS = str.maketrans("\u2010\u2011\u2012\u2013\u2014\u2212\u00b1", "------+")
# Elsewhere, a hyphen between spaces separates fields.
_SPACED_MINUS_PATTERN = re.compile(r"(%[.0-9]*[MSTRfp] *-) +(?=[0-9]{1,2}:[0-9]{2})")
# No zone is 50 or 75 minutes, or 0.30 or 0.45 hours, past a whole hour.
_MINUTE_SPELLINGS = {
    r"[.,]50?$|[.,h ]30$": ":30",
    r"[.,]75$|[.,h ]45$": ":45",
    r"[.,h ]00?$": ":00",
    r"(:[0-9]{2}):00$": r"\1",
}
# Constant fields that look like an offset: the minutes or seconds of 12-30-00, a fraction of a
# second, and the day of 2026-01-01.
_LITERAL_FIELD_PATTERN = re.compile(
    r"(?:%-?[HI](?:-%M)?(?:-00)+|%S-(?:000)+|%Y-%m-[0-9]{2})(?![0-9:])"
)


def find_literal_zone(timestamp_format: str) -> str | None:
    """Return the IANA name that timestamp_format spells out, such as Europe/Zurich."""
    words = re.findall(r"[A-Za-z][\w/+-]*\w", DIRECTIVE_PATTERN.sub(" ", timestamp_format))
    return next((word for word in words if "/" in word and word in list_time_zones()), None)


def has_zone_abbreviation(timestamp_format: str) -> bool:
    literals = DIRECTIVE_PATTERN.sub(" ", timestamp_format)
    return "%Z" in timestamp_format or bool(re.search(r"\b[A-Z]{2,4}T\b|\bMES?Z\b", literals))


def parse_literal_offset(pattern: str) -> int | None:
    """Return the minutes east of UTC that pattern spells out, or None if it has no offset."""
    literals = unicodedata.normalize("NFKC", pattern).translate(_TYPOGRAPHIC_SIGNS)
    literals = _LITERAL_FIELD_PATTERN.sub("%%", _SPACED_MINUS_PATTERN.sub(r"\1", literals))
    if not (match := _LITERAL_OFFSET_PATTERN.search(DIRECTIVE_PATTERN.sub("%", literals))):
        return None
    zone = re.sub("(?<![0-9]) ", "", match[0])
    for spelling, minutes in _MINUTE_SPELLINGS.items():
        zone = re.sub(spelling, minutes, zone)
    offset: int | None = extract_offsets(pl.Series([zone]))[0]
    # Only a hyphen and digits, such as the year of %d-%m-2026, may be something else.
    if offset is None and not re.fullmatch("-[0-9]+", zone):
        cause = f"{quote_text(match[0])} is not a valid UTC offset. Export it like +05:30."
        raise create_format_error(pattern, cause)
    return offset
