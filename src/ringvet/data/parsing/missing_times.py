"""Entries of missing_values that are timestamps, which match by value and not by spelling."""

import polars as pl

from ringvet.data.options import InputOptions
from ringvet.data.parsing.numeric_times import match_plausible_times
from ringvet.data.parsing.text import strip_text
from ringvet.data.parsing.time_text import (
    combine_fields,
    has_date_directives,
    parse_stated_format,
    split_timestamps,
)
from ringvet.data.parsing.time_zones import extract_offsets


def parse_missing_times(options: InputOptions) -> pl.DataFrame:
    """Return the wall-clock "time" and the "offset" of each timestamp in options.missing_values.

    "matches_undated" is false if it has a date that a value of the column may lack.
    """
    values = pl.Series(options.missing_values, dtype=pl.String)
    parts = []
    if options.timestamp_format:
        times, offsets = parse_stated_format(values, options.timestamp_format)
        columns = {
            "offset": offsets,
            "matches_undated": not has_date_directives(options.timestamp_format),
        }
        parts.append(pl.DataFrame({"time": times, **columns}))
        values = values.filter(times.is_null())
    fields = split_timestamps(strip_text(values))
    offsets = extract_offsets(fields["zone"])
    day_first, month_first = (combine_fields(fields, key) for key in ("day first", "month first"))
    # The other reading of a date such as 01/02/2026 may be that of real transactions.
    is_ambiguous = ((day_first != month_first) & match_plausible_times(day_first)).fill_null(False)
    columns = {"offset": offsets, "matches_undated": fields["date"].is_null()}
    parts += [
        pl.DataFrame({"time": times, **columns}).filter(~is_ambiguous)
        for times in (day_first, month_first)
    ]
    return pl.concat(parts).drop_nulls("time")


def match_missing_times(
    values: pl.Series, times: pl.Series, offsets: pl.Series, missing_times: pl.DataFrame
) -> pl.Series:
    """Return whether each of values, parsed as times and offsets, is in missing_times.

    A value matches by its wall-clock second or, if both state a zone, by its instant.
    """
    if values.dtype == pl.Datetime and offsets.count():
        # Before 1900, a zone's offset is not a whole number of minutes.
        instants = values.dt.convert_time_zone("UTC").dt.replace_time_zone(None)
    else:
        instants = _subtract_offsets(times, offsets)
    missing_instants = _subtract_offsets(missing_times["time"], missing_times["offset"])
    return _match_seconds(times, missing_times["time"]) | _match_seconds(instants, missing_instants)


def _subtract_offsets(times: pl.Series, offsets: pl.Series) -> pl.Series:
    return times - (offsets * 60_000).cast(pl.Duration("ms"))


def _match_seconds(times: pl.Series, other_times: pl.Series) -> pl.Series:
    seconds, other_seconds = (item.dt.epoch("ms") // 1000 for item in (times, other_times))
    return seconds.is_in(other_seconds.drop_nulls().implode()).fill_null(False)
