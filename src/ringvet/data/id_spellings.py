"""The other texts under which one part of an id may have been hashed.

A store holds only keyed hashes, so an earlier spelling can be found only by trying it.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache, partial
from itertools import product

import polars as pl

from ringvet.data.canonical_text import DECIMAL_PATTERN, TIMESTAMP_PATTERN, UUID_PATTERN
from ringvet.data.parsing.ids import strip_ids

WRITTEN, CANONICAL = pl.col("written"), pl.col("canonical")
"""The columns that a Spelling reads: the text of parse_ids, and that of canonicalize_ids."""

_MAX_SCALE, _MAX_PADDED_WIDTH = 38, 20
# 7.1 and 7.1000 may be two values of a counter, but 7.100000000 is a number.
_MIN_DECIMAL_SCALE = 9
_MAX_COMMON_SCALE = 4
_KIND_PATTERNS = {
    "uuid": UUID_PATTERN,
    "integer": "-?[0-9]+",
    "short_decimal": rf"-?[0-9]+\.[0-9]{{1,{_MIN_DECIMAL_SCALE - 1}}}",
    "decimal": DECIMAL_PATTERN,
    "instant": r"[0-9-]{10} [0-9:.]{8,}\+00:00",
    "timestamp": TIMESTAMP_PATTERN,
}
_UTC_SPELLINGS = ("+00:00", "Z", "+0000", "+00", " UTC")
_FRACTION_DIGIT_COUNTS, _PARQUET_DIGIT_COUNTS = (0, 3, 6, 7, 9), (3, 6, 9)


@dataclass(frozen=True, eq=False)
class Spelling:
    expression: pl.Expr
    is_common: bool = False
    is_ambiguous: bool = False
    """Whether the two texts may also be two ids, as 007 and 7 may."""


def classify_ids(canonical: pl.Expr) -> pl.Expr:
    """Return the argument of list_spellings for each value."""
    kinds = (
        pl.when(canonical.str.contains(f"^(?:{pattern})$")).then(pl.lit(kind))
        for kind, pattern in _KIND_PATTERNS.items()
    )
    return pl.coalesce(*kinds, pl.lit("text"))


@cache
def list_spellings(kind: str, has_canonical_keys: bool, is_store_canonical: bool) -> list[Spelling]:
    """The first is the text that a new id is hashed in."""
    if has_canonical_keys:
        return [Spelling(CANONICAL, is_common=True), *_iterate_similar_texts(kind)]
    equal = list_equal_spellings(kind)
    if is_store_canonical:
        equal = [equal[0], Spelling(CANONICAL, is_common=True)]
    return [*equal, *_iterate_similar_texts(kind)]


@cache
def list_equal_spellings(kind: str) -> list[Spelling]:
    """Return the text as written, and the others that no different id has among its spellings."""
    return [Spelling(strip_ids(WRITTEN), is_common=True), *_iterate_equal_texts(kind)]


def _iterate_equal_texts(kind: str) -> Iterator[Spelling]:
    """Yield the texts that have one canonical text."""
    if kind == "uuid":
        digits, upper = CANONICAL.str.replace_all("-", ""), CANONICAL.str.to_uppercase()
        binary = digits.map_elements(_decode_uuid, pl.String)
        yield from (Spelling(item, True) for item in (CANONICAL, upper, strip_ids(binary)))
        yield from map(Spelling, (digits, digits.str.to_uppercase()))
        yield from (Spelling("{" + item + "}") for item in (CANONICAL, upper))
    elif kind == "integer":
        yield Spelling(CANONICAL, is_common=True)
        for scale in range(1, _MAX_SCALE + 1):
            yield Spelling(CANONICAL + "." + "0" * scale, is_common=scale == 1)
    elif kind == "timestamp":
        yield Spelling(CANONICAL, is_common=True)
        yield from _iterate_times(CANONICAL, pl.lit(""), is_common=True)
    elif kind == "instant":
        zone = WRITTEN.str.extract(TIMESTAMP_PATTERN, 5).str.replace("Z|UTC", "+00")
        hours, minutes = zone.str.head(3), zone.str.slice(3).str.strip_prefix(":").str.zfill(2)
        yield from _iterate_times(WRITTEN, hours + ":" + minutes, is_common=True)
        yield from _iterate_times(WRITTEN, hours + minutes)
        for utc_spelling in _UTC_SPELLINGS:
            yield from _iterate_times(CANONICAL, pl.lit(utc_spelling))


def _iterate_similar_texts(kind: str) -> Iterator[Spelling]:
    """Yield the texts with another canonical text that may still name the same transaction."""
    create: Callable[..., Spelling] = partial(Spelling, is_ambiguous=True)
    if kind == "integer":
        digits = CANONICAL.str.replace("^0+([0-9])", "$1")
        yield create(digits, is_common=True)
        yield from (create(digits.str.zfill(width)) for width in range(2, _MAX_PADDED_WIDTH + 1))
    elif kind in ("short_decimal", "decimal"):
        whole, fraction = (CANONICAL.str.extract(DECIMAL_PATTERN, index) for index in (1, 2))
        for scale in range(1, _MAX_SCALE + 1):
            text = whole + "." + fraction.str.strip_chars_end("0").str.pad_end(scale, "0")
            is_ambiguous = kind == "short_decimal" and scale < _MIN_DECIMAL_SCALE
            yield Spelling(text, scale <= _MAX_COMMON_SCALE, is_ambiguous)
    elif kind in ("timestamp", "instant"):
        zone = pl.lit("+00:00" if kind == "timestamp" else "")
        yield from (create(item.expression) for item in _iterate_times(CANONICAL, zone))
    elif kind == "text":
        ungrouped = CANONICAL.str.extract(r"^\+?([0-9]{1,3}(?:[,' ]?[0-9]{3})*)$")
        yield create(ungrouped.str.replace_all("[^0-9]", ""), is_common=True)
        yield create(CANONICAL.str.to_lowercase(), is_common=True)
        yield create(CANONICAL.str.to_uppercase(), is_common=True)


def _iterate_times(text: pl.Expr, zone: pl.Expr, is_common: bool = False) -> Iterator[Spelling]:
    date, minute, second, fraction = (text.str.extract(TIMESTAMP_PATTERN, i) for i in range(1, 5))
    time = minute.fill_null("00:00") + second.fill_null(":00")
    fraction = fraction.fill_null("").str.strip_chars_end("0")
    for separator, digit_count in product(" T", _FRACTION_DIGIT_COUNTS):
        suffix = ("." + fraction.str.pad_end(digit_count, "0")).str.strip_suffix(".")
        is_parquet_text = separator == " " and digit_count in _PARQUET_DIGIT_COUNTS
        is_probed = is_common and (is_parquet_text or not digit_count)
        yield Spelling(date + separator + time + suffix + zone, is_probed)


def _decode_uuid(digits: str) -> str:
    """Return the text of a UUID that is read as bytes, which may happen to be valid UTF-8."""
    try:
        return bytes.fromhex(digits).decode()
    except UnicodeDecodeError:
        return digits
