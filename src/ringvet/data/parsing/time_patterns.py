"""A timestamp_format as one anchored regular expression.

The strptime of polars is not strict: it takes 26 for %Y and 215 for %H%M, and ignores %Z.
"""

import re
from collections import Counter
from functools import lru_cache

import polars as pl

from ringvet.data.errors import create_format_error, quote_text
from ringvet.data.parsing.literal_zones import (
    DIRECTIVE_PATTERN,
    find_literal_zone,
    has_zone_abbreviation,
    parse_literal_offset,
)
from ringvet.data.parsing.numeric_times import (
    TIME_NUMBER_PATTERN,
    convert_unix_times,
    parse_time_numbers,
)
from ringvet.data.parsing.time_fields import (
    MONTH_PATTERN,
    PERIOD_PATTERN,
    WEEKDAY_PATTERN,
    TimeReading,
    build_dates,
    build_day_milliseconds,
    combine_times,
    expand_years,
)
from ringvet.data.parsing.time_zones import (
    compute_zone_offsets,
    create_offsets,
    extract_offsets,
    is_local_zone,
)

UNIX_TIME_FORMAT = "%s"

_EXPANSIONS = {
    "%+": "%Y-%m-%dT%H:%M:%S%.f%z",
    "%c": "%a %b %e %H:%M:%S %Y",
    "%r": "%I:%M:%S %p",
    "%F": "%Y-%m-%d",
    "%v": "%e-%b-%Y",
    "%R": "%H:%M",
    **dict.fromkeys(("%T", "%X"), "%H:%M:%S"),
    **dict.fromkeys(("%D", "%x"), "%m/%d/%y"),
}
# By the directive's letter: its field, and its number of digits or its pattern.
_FIELDS: dict[str, tuple[str, int | str]] = {
    "Y": ("year", 4),
    "y": ("year", 2),
    "m": ("month", 2),
    **dict.fromkeys("bBh", ("month", MONTH_PATTERN)),
    **dict.fromkeys("de", ("day", 2)),
    "j": ("ordinal", 3),
    "G": ("week_year", 4),
    "V": ("week", 2),
    "u": ("weekday", 1),
    **dict.fromkeys("HkIl", ("hour", 2)),
    "M": ("minute", 2),
    "S": ("second", 2),
    **dict.fromkeys("pP", ("period", PERIOD_PATTERN)),
    **dict.fromkeys("aA", ("weekday_name", WEEKDAY_PATTERN)),
    "s": ("unix_time", TIME_NUMBER_PATTERN),
    "z": ("offset", "z|utc|[+-][0-9]{2}(?::?[0-9]{2})?"),
    "Z": ("zone", r"[a-z+-][\w/+:-]*"),
}
_DATE_FIELD_SETS = ({"year", "month", "day"}, {"year", "ordinal"}, {"week_year", "week", "weekday"})
_DIRECTIVE_HINT = "%m is the month, %M the minute, %S the second and %z the UTC offset."
_LITERAL_PERIOD_PATTERN = re.compile(r"%[MSf] *(?:AM|(?i:p\.?m))\b")


class TimePattern:
    """Fields without a separator between them have their full width."""

    def __init__(self, timestamp_format: str) -> None:
        self._format = timestamp_format
        expanded = DIRECTIVE_PATTERN.sub(
            lambda match: _EXPANSIONS.get(match[0], match[0]), timestamp_format
        ).replace(".%f", "%.f")
        tokens = [token for token in DIRECTIVE_PATTERN.split(expanded) if token]
        self._field_counts: Counter[str] = Counter()
        neighbours = zip(["", *tokens[:-1]], tokens, [*tokens[1:], ""], strict=True)
        self._pattern = f"^{''.join(self._translate_token(*items) for items in neighbours)}$"
        self._validate_directives(expanded, tokens)
        widths = [_get_digit_count(token) for token in tokens]
        self._digit_count = sum(widths) if all(widths) else None
        fields = self._field_counts.keys() | ({"day"} if "%m-01" in expanded else set())
        self._has_date = any(names <= fields for names in (*_DATE_FIELD_SETS, {"unix_time"}))
        self._literal_zone = find_literal_zone(timestamp_format)
        self._has_zone_field = not fields.isdisjoint(("offset", "zone", "unix_time"))
        self._literal_offset = (
            None
            if self._has_zone_field or self._literal_zone
            else parse_literal_offset(timestamp_format)
        )

    def _translate_token(self, previous_token: str, token: str, next_token: str) -> str:
        if not DIRECTIVE_PATTERN.fullmatch(token) or token == "%%":
            words = re.split(r"\s+", token.lower().replace("%%", "%"))
            return r"\s+".join(map(pl.escape_regex, words))
        if token[-1] == "f":
            digits = f"[0-9]{{{token[-2]}}}" if token[-2].isdigit() else "[0-9]+"
            return rf"(?:\.{digits})?" if "." in token else digits
        if token[-1] not in _FIELDS:
            raise create_format_error(self._format, f"{quote_text(token)} is not supported.")
        name, pattern = _FIELDS[token[-1]]
        if isinstance(pattern, int):
            is_adjacent = _is_digit_token(previous_token, -1) or _is_digit_token(next_token, 0)
            is_fixed = is_adjacent or name.endswith("year")
            pattern = f"[0-9]{{{pattern if is_fixed else 1},{pattern}}}"
        self._field_counts[name] += 1
        padding = " ?" if token[-1] in "ekl" or "_" in token else ""
        return f"{padding}(?P<{name}{self._field_counts[name]}>{pattern})"

    def _validate_directives(self, expanded: str, tokens: list[str]) -> None:
        """Raise DataError for a format that could match a value and misread it."""
        letters = "".join(token[-1] for token in tokens if DIRECTIVE_PATTERN.fullmatch(token))
        if re.search("(?<![HkIl])M(?![HkIl])", letters):
            cause = f"%M is not next to the hour. {_DIRECTIVE_HINT}"
        elif re.search("(?<!M)S(?!M)", letters) or re.search("%-?[HIkl]:%-?m", expanded):
            cause = f"it has no %M after the hour. {_DIRECTIVE_HINT}"
        elif _LITERAL_PERIOD_PATTERN.search(expanded):
            cause = "AM or PM is literal text. Write %p for it, and %I for the hour."
        elif re.search("[Il]", letters) and "period" not in self._field_counts:
            cause = "%I needs %p, for AM or PM."
        elif not self._field_counts:
            cause = "it has no directive, such as %Y."
        else:
            return
        raise create_format_error(self._format, cause)

    def read_times(self, text: pl.Series) -> TimeReading:
        """Read strip_text's result. A time without a date is on 1970-01-01."""
        if self._digit_count:
            # In a numeric column, 0502261430 has become 502261430 or 502261430.0.
            digits = text.str.replace(r"[.,]0+$", "").str.zfill(self._digit_count)
            text = digits.zip_with(digits.str.contains("^[0-9]+$"), text)
        fields, is_match = self._extract_fields(text)
        offsets = create_offsets(text, self._literal_offset)
        if zone_field := next((name for name in ("offset", "zone") if name in fields), None):
            offsets = extract_offsets(fields[zone_field])
        if is_unix_time := "unix_time" in fields:
            offsets = offsets.fill_null(0)
            times = convert_unix_times(parse_time_numbers(fields["unix_time"]))
            times += (offsets * 60_000).cast(pl.Duration("ms"))
        else:
            absent = text.clear(len(text))
            names = ("hour", "minute", "second", "period")
            clock = pl.DataFrame({name: fields.get(name, absent) for name in names})
            times = combine_times(self._build_dates(fields, absent), build_day_milliseconds(clock))
            if self._literal_zone and not self._has_zone_field:
                offsets = compute_zone_offsets(times, self._literal_zone)
        times = times.set(~is_match, None)
        return TimeReading(
            times,
            text.is_not_null() & times.is_null(),
            offsets,
            has_date=None if self._has_date else times.is_null(),
            has_time=None if is_unix_time or "hour" in fields else times.is_null(),
            is_unix_time=is_unix_time and "offset" not in fields,
            has_local_zone=is_local_zone(self._literal_zone),
            has_zone_abbreviation=has_zone_abbreviation(self._format),
            has_period="period" in fields,
        )

    def _extract_fields(self, text: pl.Series) -> tuple[dict[str, pl.Series], pl.Series]:
        """Return each field, and whether a value matches and its repeated fields are equal."""
        groups = text.str.extract_groups(self._pattern).struct.unnest()
        fields = {name: groups[f"{name}1"] for name in self._field_counts}
        is_match = groups.to_series().is_not_null()
        for name, count in self._field_counts.items():
            for index in range(2, count + 1):
                is_match &= _compare_fields(name, fields[name], groups[f"{name}{index}"])
        if "zone" in fields:
            is_match &= ~fields["zone"].str.contains(f"^{PERIOD_PATTERN}$")
        return fields, is_match.fill_null(False)

    def _build_dates(self, fields: dict[str, pl.Series], absent: pl.Series) -> pl.Series:
        year, one = fields.get("year", absent.fill_null("1970")), absent.fill_null("1")
        if "day" not in fields and "ordinal" in fields:
            return (expand_years(year) + "-" + fields["ordinal"]).str.to_date("%Y-%j", strict=False)
        if "day" not in fields and fields.keys() >= _DATE_FIELD_SETS[2]:
            text = fields["week_year"] + "-" + fields["week"] + "-" + fields["weekday"]
            return text.str.to_date("%G-%V-%u", strict=False)
        return build_dates(year, fields.get("month", one), fields.get("day", one))


@lru_cache(maxsize=64)
def compile_time_pattern(timestamp_format: str) -> TimePattern:
    return TimePattern(timestamp_format)


def _compare_fields(name: str, first: pl.Series, second: pl.Series) -> pl.Series:
    if name == "month":
        year, day = (first.clear(len(first)).fill_null(item) for item in ("1970", "1"))
        return build_dates(year, first, day) == build_dates(year, second, day)
    if name == "year":
        return expand_years(first) == expand_years(second)
    return first.str.strip_chars_start("0") == second.str.strip_chars_start("0")


def _get_digit_count(token: str) -> int:
    """Return the width of a numeric directive, and 0 for any other token."""
    if not DIRECTIVE_PATTERN.fullmatch(token):
        return 0
    width = _FIELDS.get(token[-1], ("", ""))[1]
    return width if isinstance(width, int) else 0


def _is_digit_token(token: str, index: int) -> bool:
    """Return whether the text that token matches has a digit at index, which is 0 or -1."""
    if DIRECTIVE_PATTERN.fullmatch(token):
        return bool(_get_digit_count(token) or re.fullmatch("%[0-9]?f", token))
    return bool(token) and token[index].isdigit()
