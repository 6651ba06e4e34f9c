"""Conversion of written times to the clock in which the hour and the weekday are taken."""

import re

import polars as pl

from ringvet.data.errors import DataError, describe_option
from ringvet.data.names import normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch

TIME_DTYPE = pl.Datetime("ms")

_ZONE_HINT = describe_option("time_zone", "America/Chicago")
_UTC_WORD_PATTERN = r"(?i)^[(\[]?(?:z|utc|gmt)[)\]]?$"
_OFFSET_PATTERN = r"(?i)^[(\[]?(?:z|utc|gmt)?([+-])([01]?[0-9]):?([0-5][0-9])?[)\]]?$"
_UTC_ZONE_PATTERN = re.compile("(?:Etc/)?(?:UTC|UCT|GMT[+-]?0?|Greenwich|Universal|Zulu)")


class UtcTimesError(DataError):
    """A column holds times in UTC, and the options do not say what the local time is."""


def extract_offsets(text: pl.Series) -> pl.Series:
    """Return the minutes east of UTC of each zone in text, such as Z or GMT+1, or null."""
    sign, hours, minutes = text.str.extract_groups(_OFFSET_PATTERN).struct.unnest()
    magnitudes = hours.cast(pl.Int64) * 60 + minutes.cast(pl.Int64).fill_null(0)
    offsets = magnitudes * (1 - 2 * (sign == "-").cast(pl.Int64))
    return offsets.set((text.str.contains(_UTC_WORD_PATTERN)).fill_null(False), 0)


def split_zoned_times(values: pl.Series) -> tuple[pl.Series, pl.Series]:
    """Return the wall-clock times of a Datetime column, and their offsets or null."""
    times = values.dt.replace_time_zone(None).cast(TIME_DTYPE)
    if getattr(values.dtype, "time_zone", None) is None:
        return times, create_offsets(times, None)
    return times, (values.dt.base_utc_offset() + values.dt.dst_offset()).dt.total_minutes()


def is_local_zone(zone: str | None) -> bool:
    """Return whether zone names a place, whose offset of 0 in winter does not mean UTC."""
    return zone is not None and not _UTC_ZONE_PATTERN.fullmatch(zone)


def compute_zone_offsets(times: pl.Series, zone: str) -> pl.Series:
    """Return the minutes east of UTC of wall-clock times in zone."""
    return (times - _convert_zone(times, zone, "UTC")).dt.total_minutes()


def create_offsets(times: pl.Series, minutes: int | None) -> pl.Series:
    return pl.repeat(minutes, len(times), dtype=pl.Int64, eager=True)


def convert_times(
    batch: RawBatch,
    name: str,
    times: pl.Series,
    offsets: pl.Series,
    options: InputOptions,
    has_local_zone: bool,
) -> pl.Series:
    """Return wall-clock times with offsets as local times or, for one of utc_columns, in UTC."""
    is_utc_column = normalize_name(name) in map(normalize_name, options.utc_columns)
    target_zone = "UTC" if is_utc_column else options.time_zone
    unmarked_zone = options.unmarked_time_zone or options.time_zone
    is_unmarked = times.is_not_null() & offsets.is_null()
    if options.unmarked_time_zone and target_zone is None:
        cause = f"is in unmarked_time_zone, and the model needs the local hour. Set {_ZONE_HINT}."
        batch.reject_values(name, is_unmarked, cause)
    if unmarked_zone is None and target_zone is not None:
        cause = f"states no time zone, but the model takes this column in UTC. Set {_ZONE_HINT}."
        batch.reject_values(name, is_unmarked, cause)
    if target_zone is None:
        is_utc = times.is_not_null() & (offsets == 0)
        if is_utc.any() and not has_local_zone:
            cause = (
                f"is a time in UTC, and the model needs the bank's local hour. Set {_ZONE_HINT}, "
                'or "UTC" if the bank has always used UTC hours.'
            )
            raise UtcTimesError(str(batch.create_error(name, is_utc, cause)))
        return times
    utc_times = _convert_zone(
        times - (offsets * 60_000).cast(pl.Duration("ms")), "UTC", target_zone
    )
    if not is_unmarked.any():
        return utc_times
    assert unmarked_zone is not None
    return _convert_zone(times, unmarked_zone, target_zone).zip_with(is_unmarked, utc_times)


def reject_foreign_abbreviations(
    batch: RawBatch, name: str, times: pl.Series, offsets: pl.Series, options: InputOptions
) -> None:
    """An abbreviation such as CST fits several zones, so it can only confirm the stated one."""
    if (zone := options.unmarked_time_zone or options.time_zone) is None:
        return
    # The hour that daylight saving repeats has both abbreviations.
    instants = pl.concat(
        times.dt.replace_time_zone(zone, ambiguous=choice, non_existent="null")
        for choice in ("earliest", "latest")
    )
    abbreviations = map(pl.escape_regex, instants.dt.to_string("%Z").unique().drop_nulls())
    pattern = f"(?i)(?:^|[^a-z])(?:{'|'.join(abbreviations)})(?:$|[^a-z])"
    batch.reject_values(
        name,
        times.is_not_null()
        & offsets.is_null()
        & ~batch.frame[name].cast(pl.String).str.contains(pattern),
        f"has a zone abbreviation that is not that of {zone}. Name the zone that it stands for "
        f"with {describe_option('unmarked_time_zone', 'America/Chicago')}, or export UTC offsets.",
    )


def _convert_zone(times: pl.Series, source_zone: str, target_zone: str) -> pl.Series:
    if source_zone == target_zone:
        return times

    def attach_zone(local_times: pl.Series) -> pl.Series:
        return local_times.dt.replace_time_zone(
            source_zone, ambiguous="earliest", non_existent="null"
        )

    # A time in the hour that daylight saving skips was written by a clock not yet moved forward.
    zoned_times = attach_zone(times).fill_null(attach_zone(times.dt.offset_by("1h")))
    return zoned_times.dt.convert_time_zone(target_zone).dt.replace_time_zone(None)
