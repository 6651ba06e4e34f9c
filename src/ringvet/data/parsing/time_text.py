"""Dates and times in text, in the common formats or in the one that timestamp_format states."""

import re
import unicodedata
from datetime import date

import polars as pl

from ringvet.data.errors import DataError, quote_text
from ringvet.data.options import InputOptions, list_time_zones
from ringvet.data.parsing.numeric_times import UNIX_TIME_FORMAT, convert_epoch_times
from ringvet.data.parsing.time_zones import (
    TIME_DTYPE,
    compute_zone_offsets,
    create_offsets,
    extract_offsets,
)

_ISO_FORMATS = ("%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S")
_ISO_LENGTH = 19
# The end of the year 9999 in every time zone.
_MAX_UNIX_SECONDS = 253_402_387_200
# Seconds from 1973 on.
_EARLY_UNIX_DIGIT_COUNT = 9
# A date matches the first format of an order that parses it, so two-digit years come first.
_DATE_FORMATS_BY_ORDER = {
    "day first": ("%d-%m-%y", "%d-%m-%Y"),
    "month first": ("%m-%d-%y", "%m-%d-%Y"),
}
_UNAMBIGUOUS_DATE_FORMATS = {
    r"^[0-9]{4}-[0-9]{1,2}-[0-9]{1,2}$": "%Y-%m-%d",
    r"^[0-9]{8}$": "%Y%m%d",
    r"^[0-9]{1,2}-[a-z]+-[0-9]{2}$": "%d-%B-%y",
    r"^[0-9]{1,2}-[a-z]+-[0-9]{4}$": "%d-%B-%Y",
    r"^[a-z]+-[0-9]{1,2}-[0-9]{4}$": "%B-%d-%Y",
}
SHORT_DATE_PATTERN = r"^[0-9]{2}-(?:[0-9]{1,2}|[a-z]+)-[0-9]{1,2}$"
_ORDERED_DATE_PATTERN = r"^[0-9]{1,2}-[0-9]{1,2}-(?:[0-9]{2}|[0-9]{4})$"
_TIMESTAMP_PATTERN = (
    r"^(?P<date>[0-9]{8}|[0-9a-z]{1,9}[-/., ]+[0-9a-z]{1,9}[-/., ]+[0-9]{1,4})?"
    r"(?:(?:^|t|,?\s+)(?P<hour>[01]?[0-9]|2[0-3]):(?P<minute>[0-5][0-9])"
    r"(?::(?P<second>[0-6][0-9])(?:[.,][0-9]+)?)?\s*(?P<period>am|pm)?"
    r"\s*(?P<zone>(?:z|utc|gmt)?(?:[+-][01][0-9](?::?[0-5][0-9])?)?))?$"
)
_DIRECTIVE_PATTERN = re.compile(r"(%[-_0#:.]*[0-9]?[a-zA-Z%+])")
_COMPOSITE_DIRECTIVES = {"%+": "%FT%T%.f%z", "%c": "%a %b %e %T %Y", "%r": "%I:%M:%S %p"}
_ZONE_PATTERNS = {"%#z": r"\s*([zZ]|(?i:utc)|[+-][0-9]{2}:?(?:[0-9]{2})?)", "%Z": r"\s*(\S+)"}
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
_LITERAL_PERIOD_PATTERN = re.compile(r"%[MSTRf] *(?:AM|(?i:p\.?m))\b")
# One letter for each field that a directive sets. %j and week numbers give the month and the day.
_FIELDS_BY_DIRECTIVE = {
    directive: fields
    for directives, fields in {
        "YyGg": "y",
        "mbBh": "m",
        "de": "d",
        "jUWV": "md",
        "FDxv": "ymd",
        "HkIl": "H",
        "M": "M",
        "S": "S",
        "R": "HM",
        "TXr": "HMS",
        "sc+": "ymdHMS",
    }.items()
    for directive in directives
}
_DIRECTIVE_HINT = "%m is the month, %M the minute, %S the second and %z the UTC offset."
_DIGIT_COUNTS = {"%Y": 4, "%j": 3} | dict.fromkeys(("%y", "%m", "%d", "%H", "%M", "%S"), 2)


def match_timestamps(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a date, a time of day, or both."""
    fields = split_timestamps(text)
    day_first, month_first = (parse_dates(fields["date"], key) for key in _DATE_FORMATS_BY_ORDER)
    return fields["hour"].is_not_null() | day_first.is_not_null() | month_first.is_not_null()


def match_timestamp_format(values: pl.Series, options: InputOptions) -> pl.Series:
    """Return whether each of values, as get_values gives them, matches timestamp_format."""
    if not options.timestamp_format:
        return pl.repeat(False, len(values), eager=True)
    return parse_stated_format(values, options.timestamp_format)[0].is_not_null()


def parse_stated_format(values: pl.Series, timestamp_format: str) -> tuple[pl.Series, pl.Series]:
    """Return the wall-clock times, null where a value does not match, and their UTC offsets."""
    text = values.cast(pl.String).str.strip_chars()
    if timestamp_format == UNIX_TIME_FORMAT:
        return convert_epoch_times(text), create_offsets(text, 0)
    fields = _list_fields(timestamp_format)
    has_repeated_field = len(set(fields)) < len(fields)
    _validate_time_directives(timestamp_format, fields)
    pattern = timestamp_format
    for directive, expansion in _COMPOSITE_DIRECTIVES.items():
        pattern = pattern.replace(directive, expansion)
    pattern = re.sub("%:?z", "%#z", pattern).replace(".%f", "%.f")
    directives = re.findall("%.", pattern)
    if "".join(directives) == pattern and set(directives) <= _DIGIT_COUNTS.keys():
        # In a numeric column, 0502261430 has become 502261430 or 502261430.0.
        digit_count = sum(map(_DIGIT_COUNTS.__getitem__, directives))
        text = text.str.replace(r"\.0$", "")
        text = text.str.zfill(digit_count).zip_with(text.str.contains("^[0-9]+$"), text)
    if UNIX_TIME_FORMAT in directives:
        text = _convert_to_unix_seconds(text, pattern)
    if "%H" in directives and "%M" not in directives:
        text, pattern = text + " 00", f"{pattern} %M"
    try:
        times = text.str.to_datetime(pattern, time_unit="ms", strict=False)
    except pl.exceptions.PolarsError as error:
        raise _create_format_error(timestamp_format, str(error).partition("\n")[0]) from error
    if has_repeated_field:
        # The fast parser of polars keeps a field's last value. %% selects the one that compares.
        consistent_times = (text + "%").str.to_datetime(f"{pattern}%%", strict=False)
        if consistent_times.count() < times.count():
            value = text.filter(times.is_not_null() & consistent_times.is_null())[0]
            cause = f"it reads one field twice, and {quote_text(value)} has two values for it."
            raise _create_format_error(timestamp_format, f"{cause} {_DIRECTIVE_HINT}")
    offsets = _read_stated_offsets(text, times, pattern)
    if times.dtype != TIME_DTYPE:
        times = times.dt.replace_time_zone(None) + (offsets * 60_000).cast(pl.Duration("ms"))
    if match := re.search(
        "((?:%[-_0]?[CYymdejFDxvGgVUWuw]|[0-9])*)%[-_0]?([HIkl])(%M(?:%S)?)", pattern
    ):
        # polars reads 215 as 21:05, and a leap second as the next minute.
        padded_pattern = f"{match[1]}{'%H' if match[2] in 'Hk' else '%I'}{match[3]}"
        actual, expected = (
            " " + item.str.replace_all("[^0-9]", " ")
            for item in (text, times.dt.to_string(padded_pattern))
        )
        is_padded = actual.str.contains(pl.lit(expected), literal=True) | text.str.contains("5960")
        times = times.set(~is_padded.fill_null(True), None)
    # %Y would read the year 26 in 05/01/26.
    if "%Y" in directives:
        times = times.set((times.dt.year() < 100).fill_null(False), None)
    elif re.search("%[-_0]?[YGFv]", pattern):  # The year 0001 is a common placeholder.
        is_short = (times.dt.year() < 100) & ~text.str.contains("0001")
        times = times.set(is_short.fill_null(False), None)
    # %Z matches any word, and would discard PM.
    if "%Z" in directives and not re.search("%[pP]", pattern):
        times = times.set(text.str.contains(r"(?i)[0-9]\s*p\.?m\b").fill_null(False), None)
    return times, offsets


def _convert_to_unix_seconds(text: pl.Series, pattern: str) -> pl.Series:
    """Return text with the number at pattern's %s in seconds, or null if its unit is unknown."""
    before, _, after = map(_create_format_regex, pattern.partition(UNIX_TIME_FORMAT))
    groups = text.str.extract_groups(rf"^({before}\s*)([+-]?[0-9]+)({after})$")
    prefix, number, suffix = groups.struct.unnest()
    written = number.cast(pl.Int64, strict=False)
    seconds = convert_epoch_times(number).dt.epoch("s")
    # Plain numbers that are never Unix times, such as day numbers, are not the format's target.
    has_unix_times = seconds.count() or (number.str.len_bytes() == _EARLY_UNIX_DIGIT_COUNT).any()
    if has_unix_times or not text.cast(pl.Float64, strict=False).count():
        # Outside the years in which its magnitude gives the unit, a number follows the others.
        limit = _MAX_UNIX_SECONDS if (seconds == written).all() else 0
        seconds = seconds.fill_null(written.set((written.abs() > limit).fill_null(False), None))
    return prefix + seconds.cast(pl.String) + suffix


def _create_format_regex(pattern: str) -> str:
    """Return a regular expression without groups, in which a directive matches any word."""
    return "".join(
        r"\s*\S*?" if index % 2 else r"\s*".join(map(pl.escape_regex, token.split(" ")))
        for index, token in enumerate(_DIRECTIVE_PATTERN.split(pattern))
    )


def has_date_directives(timestamp_format: str) -> bool:
    """Return whether timestamp_format gives a whole date. polars fills in 1 for an absent field."""
    return set(_list_fields(timestamp_format.replace("%m-01", "%m-%d"))) >= set("ymd")


def find_stated_date_order(timestamp_format: str) -> str | None:
    """Return the order of day and month, unless timestamp_format starts with the year."""
    fields = re.sub("[HMS]", "", _list_fields(timestamp_format.replace("%D", "%m/%d/%y")))
    return {"dmy": "day first", "mdy": "month first"}.get(fields)


def _list_fields(timestamp_format: str) -> str:
    directives = _DIRECTIVE_PATTERN.findall(timestamp_format)
    return "".join(_FIELDS_BY_DIRECTIVE.get(directive[-1], "") for directive in directives)


def _validate_time_directives(timestamp_format: str, fields: str) -> None:
    """Raise DataError for a format that polars would apply, but that misreads the time."""
    if re.search("(?<!H)M(?!H)", fields):
        cause = f"%M is not next to the hour. {_DIRECTIVE_HINT}"
    elif re.search("(?<!M)S(?!M)", fields) or re.search("%-?[HIkl]:%-?m", timestamp_format):
        cause = f"it has no %M after the hour. {_DIRECTIVE_HINT}"
    elif _LITERAL_PERIOD_PATTERN.search(timestamp_format):
        cause = "AM or PM is literal text. Write %p for it, and %I for the hour."
    else:
        return
    raise _create_format_error(timestamp_format, cause)


def _create_format_error(timestamp_format: str, cause: str) -> DataError:
    return DataError(f"timestamp_format {quote_text(timestamp_format)}: {cause}")


def find_literal_zone(timestamp_format: str) -> str | None:
    """Return the IANA name that timestamp_format spells out, such as Europe/Zurich."""
    words = re.findall(r"[A-Za-z][\w/+-]*\w", _DIRECTIVE_PATTERN.sub(" ", timestamp_format))
    return next((word for word in words if "/" in word and word in list_time_zones()), None)


def has_zone_abbreviation(timestamp_format: str) -> bool:
    literals = _DIRECTIVE_PATTERN.sub(" ", timestamp_format)
    return "%Z" in timestamp_format or bool(re.search(r"\b[A-Z]{2,4}T\b|\bMES?Z\b", literals))


def _read_stated_offsets(text: pl.Series, times: pl.Series, pattern: str) -> pl.Series:
    """Take the zone from its position in pattern, since the -15 of a date looks like an offset."""
    tokens = _DIRECTIVE_PATTERN.split(pattern)
    if directive := next((item for item in _ZONE_PATTERNS if item in tokens), None):
        before, _, after = map(_create_format_regex, pattern.partition(directive))
        return extract_offsets(text.str.extract(f"^{before}{_ZONE_PATTERNS[directive]}{after}$"))
    if UNIX_TIME_FORMAT in tokens:
        return create_offsets(text, 0)
    if zone := find_literal_zone(pattern):
        return compute_zone_offsets(times, zone)
    return create_offsets(text, _parse_literal_offset(pattern))


def _parse_literal_offset(pattern: str) -> int | None:
    """Return the minutes east of UTC that pattern spells out, or None if it has no offset."""
    literals = unicodedata.normalize("NFKC", pattern).translate(_TYPOGRAPHIC_SIGNS)
    literals = _LITERAL_FIELD_PATTERN.sub("%%", _SPACED_MINUS_PATTERN.sub(r"\1", literals))
    if not (match := _LITERAL_OFFSET_PATTERN.search(_DIRECTIVE_PATTERN.sub("%", literals))):
        return None
    zone = re.sub("(?<![0-9]) ", "", match[0])
    for spelling, minutes in _MINUTE_SPELLINGS.items():
        zone = re.sub(spelling, minutes, zone)
    offset: int | None = extract_offsets(pl.Series([zone]))[0]
    # Only a hyphen and digits, such as the year of %d-%m-2026, may be something else.
    if offset is None and not re.fullmatch("-[0-9]+", zone):
        cause = f"{quote_text(match[0])} is not a valid UTC offset. Export it like +05:30."
        raise _create_format_error(pattern, cause)
    return offset


def parse_iso_text(values: pl.Series) -> pl.Series | None:
    """Return the times if all of values are like 2026-01-31 14:05:00, which is the common case."""
    if values.dtype == pl.String and (values.str.len_bytes() == _ISO_LENGTH).all():
        for iso_format in _ISO_FORMATS:
            times = values.str.to_datetime(iso_format, time_unit="ms", strict=False, cache=False)
            if times.null_count() == values.null_count():
                return times
    return None


def split_timestamps(text: pl.Series) -> pl.DataFrame:
    """Return the text of the date, hour, minute, second, period and zone of each value."""
    fields = text.str.extract_groups(_TIMESTAMP_PATTERN).struct.unnest()
    return fields.with_columns(pl.col("date").str.replace_all("[-/., ]+", "-"))


def combine_fields(fields: pl.DataFrame, date_order: str) -> pl.Series:
    """Return the wall-clock times of split_timestamps' result; a time alone is on 1970-01-01."""
    hour, minute, second = (pl.col(name).cast(pl.Int32) for name in ("hour", "minute", "second"))
    afternoon_hours = (pl.col("period") == "pm").cast(pl.Int32) * 12
    is_contradictory = ((hour > 12) & (pl.col("period") == "am")).fill_null(False)
    hour = (hour % 12 + afternoon_hours).fill_null(hour)
    time = pl.time(hour.fill_null(0), minute.fill_null(0), second.fill_null(0).clip(0, 59))
    has_only_time = pl.col("hour").is_not_null() & pl.col("date").is_null()
    dates = parse_dates(fields["date"], date_order)
    day = pl.when(has_only_time).then(pl.date(1970, 1, 1)).otherwise(dates)
    return fields.select(pl.when(~is_contradictory).then(day.dt.combine(time, "ms"))).to_series()


def parse_dates(dates: pl.Series, order: str) -> pl.Series:
    distinct_dates = dates.unique().drop_nulls()
    formats = [
        *_UNAMBIGUOUS_DATE_FORMATS.items(),
        *((_ORDERED_DATE_PATTERN, date_format) for date_format in _DATE_FORMATS_BY_ORDER[order]),
    ]
    parsed = pl.coalesce(
        pl.when(distinct_dates.str.contains(pattern)).then(
            distinct_dates.str.to_date(date_format, strict=False)
        )
        for pattern, date_format in formats
    )
    parsed_dates = pl.select(parsed).to_series()
    return dates.replace_strict(distinct_dates, parsed_dates, default=None, return_dtype=pl.Date)


def select_short_dates(dates: pl.Series) -> pl.Series:
    """Return the distinct dates whose first and last field may each be a two-digit year."""
    return dates.filter(dates.str.contains(SHORT_DATE_PATTERN)).unique()


def may_start_with_year(short_dates: pl.Series) -> bool:
    """Return whether YY-MM-DD explains all of short_dates at least as well as DD-MM-YY."""
    fields = short_dates.str.split("-")
    year_first = parse_dates(fields.list.reverse().list.join("-"), "day first")
    day_first = parse_dates(short_dates, "day first")
    # A value that is invalid in both orders is reported by itself.
    has_last_year = day_first.is_not_null() | parse_dates(short_dates, "month first").is_not_null()
    if (year_first.is_null() & has_last_year).any() or not year_first.count():
        return False
    # The dates of a file differ in more days than years.
    first_count, last_count = fields.list.first().n_unique(), fields.list.last().n_unique()
    if last_count > first_count:
        return True
    today = date.today()
    year_first_days, day_first_days = (
        (item - today).dt.total_days().abs().to_numpy().max() for item in (year_first, day_first)
    )
    # One day's 17-01-26 is undecided. 17-Jan-26 is customary, unless 26 January 2017 is nearer.
    is_undecided = last_count == first_count and not short_dates.str.contains("[a-z]").any()
    is_possible = (year_first.dt.year() <= today.year + 1).all()
    return bool(year_first_days < day_first_days or (is_undecided and is_possible))


def detect_date_order(dates: pl.Series) -> str | None:
    null_counts = {key: parse_dates(dates, key).null_count() for key in _DATE_FORMATS_BY_ORDER}
    if len(set(null_counts.values())) == 1:
        return None
    return min(null_counts, key=null_counts.__getitem__)
