"""A schema of one timestamp column, and times that span a year."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np

from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema, TimeColumn

ZONE_NAME = "America/Chicago"
SCHEMA = Schema(
    version=2,
    label="y",
    columns=(
        TimeColumn(name="hour", source="time", part="hour", scale=8),
        TimeColumn(name="weekday", source="time", part="weekday", scale=8),
    ),
)
HOUR_SCHEMA = Schema(label="y", columns=SCHEMA.columns[:1])
# They span both changes of daylight saving time.
INSTANTS = [
    datetime(2026, 1, 2, 3, 4, tzinfo=UTC) + index * timedelta(days=2, hours=19, minutes=7)
    for index in range(120)
]
LOCAL_TIMES = [instant.astimezone(ZoneInfo(ZONE_NAME)) for instant in INSTANTS]


def format_times(times, pattern):
    return [f"{time:{pattern}}" for time in times]


def get_features(times):
    return [[time.hour + time.minute / 60, time.isoweekday()] for time in times]


def read_path(path, schema=SCHEMA, **options):
    batches = iterate_batches(path, schema, InputOptions(**options), require_label=False)
    return np.concatenate([rows for rows, _ in batches]) * 8
