"""The time of a bank's newest transaction, from which the ages of its rows are measured."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.history import History, resolve_versions
from ringvet.bank.rows.manifest import SECONDS_PER_DAY
from ringvet.data.schema import Schema

MAX_OUTLIER_SHARE = 0.01
MAX_STORED_OUTLIER_COUNT = 100
"""A large bank's first day after an outage is under MAX_OUTLIER_SHARE of its rows."""
_MAX_GAP_SECONDS = 27 * SECONDS_PER_DAY


def has_time_column(schema: Schema) -> bool:
    return any(column.kind == "time" for column in schema.founding_schema.columns)


def find_newest_time(seconds: NDArray[np.int64], max_outlier_count: int) -> int:
    """Skip the last max_outlier_count times if they follow a long gap, as a mistyped year does."""
    start = len(seconds) - 1 - max_outlier_count
    tail = np.sort(np.partition(seconds, start)[start:])
    gap_indexes = np.flatnonzero(np.diff(tail) > _MAX_GAP_SECONDS)
    return int(tail[gap_indexes[0] if len(gap_indexes) else -1])


def find_newest_row_time(history: History) -> int | None:
    """Return None if no current row has a transaction time.

    A time over a day after the row's import is an outlier, unless most are, as in generated data.
    """
    if not has_time_column(history.schema):
        return None
    names = ("key", "value_hash", "kind", "is_forced", "batch", "unix_seconds")
    rows = resolve_versions(history.events.select(names))
    clocks = pl.Series([batch.clock_unix_seconds for batch in history.batches], dtype=pl.Int64)
    limits = [batch.read_unix_nanoseconds // 10**9 + SECONDS_PER_DAY for batch in history.batches]
    rows = rows.select(
        "unix_seconds",
        clock=clocks.gather(rows["batch"]),
        limit=pl.Series(limits, dtype=pl.Int64).gather(rows["batch"]),
    ).drop_nulls()
    if rows.is_empty():
        return None
    # The clock of a batch is without the outliers of its own file.
    seconds = np.minimum(rows["unix_seconds"].to_numpy(), rows["clock"].to_numpy())
    if (is_past := seconds <= rows["limit"].to_numpy()).mean() >= 0.5:
        seconds = seconds[is_past]
    outlier_count = min(int(MAX_OUTLIER_SHARE * len(seconds)), MAX_STORED_OUTLIER_COUNT)
    return find_newest_time(seconds, outlier_count)
