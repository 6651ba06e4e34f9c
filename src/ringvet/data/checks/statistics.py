"""The statistics of a batch of parsed rows, which are all that the checks read of it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.checks.magnitudes import Histogram, create_histogram
from ringvet.data.encoding import encode_column
from ringvet.data.names import normalize_level
from ringvet.data.schema import (
    ENCODED_LIMIT,
    FIRST_LEVEL_INDEX,
    MISSING_INDEX,
    CategoricalColumn,
    Column,
    NumericColumn,
    Schema,
)
from ringvet.data.schema_growth import collapse_schema
from ringvet.data.sentinels import Sentinel, iterate_sentinels

_MAX_FEW_VALUE_COUNT = 200
_MIN_SPACING = 20


@dataclass(frozen=True)
class NumberStatistics:
    """Shares are of the value_count values that are not missing."""

    column: NumericColumn
    values: NDArray[np.float64]
    value_count: int
    distinct_count: int
    median: float
    high_magnitude: float
    """The 90th percentile of the absolute values."""
    mode: float
    mode_share: float
    is_integral: bool
    clipped_share: float
    histogram: Histogram
    sentinels: tuple[Sentinel, ...]

    @property
    def has_few_values(self) -> bool:
        """True for a few repeated, widely spaced values, such as the sizes of customers' cities."""
        limit = min(_MAX_FEW_VALUE_COUNT, self.value_count * 0.7, abs(self.median) / _MIN_SPACING)
        return self.distinct_count <= limit

    def exclude_values(self, is_excluded: NDArray[np.bool_]) -> "NumberStatistics":
        """Return the statistics of the values for which is_excluded is false."""
        if not is_excluded.any():
            return self
        return _summarize_numbers(pl.Series(self.values[~is_excluded]), self.column)


@dataclass(frozen=True)
class CodeStatistics:
    """The row count of each normalized value, by whether the schema lists it."""

    column: CategoricalColumn
    listed_counts: Counter[str]
    unlisted_counts: Counter[str]

    @property
    def value_count(self) -> int:
        return self.listed_counts.total() + self.unlisted_counts.total()

    def estimate_diversity(self) -> float:
        """Return the effective number of values, 1 / P(two rows agree), at any sample size."""
        counts = [*self.listed_counts.values(), *self.unlisted_counts.values()]
        equal_pair_count = sum(count * (count - 1) for count in counts)
        return self.value_count * (self.value_count - 1) / max(1, equal_pair_count)


@dataclass(frozen=True)
class TimeStatistics:
    """has_hour_feature is false if the schema reads only the weekday."""

    has_hour_feature: bool
    value_count: int
    midnight_share: float
    hour_shares: NDArray[np.float64]
    date_count: int
    time_of_day_count: int
    hour_coverage: NDArray[np.float64]
    """For each hour of the day, its seconds that lie between the first and the last row."""


ColumnStatistics = NumberStatistics | CodeStatistics | TimeStatistics


@dataclass(frozen=True)
class BatchStatistics:
    """columns is keyed by the name of the source column, in the schema's order."""

    row_count: int
    columns: dict[str, ColumnStatistics]
    added_columns: dict[str, "BatchStatistics"] = field(default_factory=dict)
    """For each source that an amendment added, the statistics of the rows that have it."""


def compute_statistics(frame: pl.DataFrame, schema: Schema) -> BatchStatistics:
    """Return the statistics of a frame of parsed source columns, such as FileReader yields."""
    if frame.is_empty():
        return BatchStatistics(0, {})
    if not schema.columns[-1].is_added:
        return _summarize_columns(frame, schema.columns)
    # A level that an amendment added is no unknown code, whether or not the bank trains on it.
    columns, required_names = collapse_schema(schema).columns, schema.required_source_names
    added_columns = {
        name: _summarize_columns(rows, [item for item in columns if item.source == name])
        for name in schema.optional_source_names
        if name in frame and (rows := frame[name].drop_nulls().to_frame()).height
    }
    founding = _summarize_columns(
        frame, [item for item in columns if item.source in required_names]
    )
    return replace(founding, added_columns=added_columns)


def _summarize_columns(frame: pl.DataFrame, features: Sequence[Column]) -> BatchStatistics:
    hour_sources = {item.source for item in features if item.kind == "time" and item.part == "hour"}
    columns: dict[str, ColumnStatistics] = {}
    for name, column in {item.source: item for item in features}.items():
        values = frame[name].drop_nulls()
        if column.kind == "numeric":
            columns[name] = _summarize_numbers(values.cast(pl.Float64).drop_nans(), column)
        elif column.kind == "categorical":
            columns[name] = _summarize_codes(values, column)
        else:
            columns[name] = _summarize_times(values, name in hour_sources)
    return BatchStatistics(frame.height, columns)


def _summarize_numbers(values: pl.Series, column: NumericColumn) -> NumberStatistics:
    numbers = values.to_numpy()
    finite_numbers = numbers[np.isfinite(numbers)]
    sorted_numbers = np.sort(finite_numbers) if len(finite_numbers) else np.zeros(1)
    distinct_values, counts = np.unique(sorted_numbers, return_counts=True)
    clipped_count = (np.abs(encode_column(values, column)) >= ENCODED_LIMIT).sum()
    return NumberStatistics(
        column,
        values=numbers,
        value_count=len(numbers),
        distinct_count=min(len(distinct_values), len(finite_numbers)),
        mode=float(distinct_values[counts.argmax()]),
        mode_share=float(counts.max() / max(1, len(numbers))),
        median=float(sorted_numbers[len(sorted_numbers) // 2]),
        high_magnitude=float(np.quantile(np.abs(sorted_numbers), 0.9, method="higher")),
        is_integral=np.allclose(finite_numbers, finite_numbers.round(), rtol=1e-7),
        clipped_share=float(clipped_count / max(1, len(numbers))),
        histogram=create_histogram(numbers),
        sentinels=tuple(iterate_sentinels(finite_numbers)),
    )


def _summarize_codes(values: pl.Series, column: CategoricalColumn) -> CodeStatistics:
    texts, counts = values.cast(pl.String).alias("value").value_counts().get_columns()
    statistics = CodeStatistics(column, Counter(), Counter())
    for text, count, index in zip(texts, counts, column.encode_values(texts), strict=True):
        if 0 <= index - FIRST_LEVEL_INDEX < len(column.levels):
            statistics.listed_counts[column.levels[int(index) - FIRST_LEVEL_INDEX]] += count
        elif index != MISSING_INDEX:
            statistics.unlisted_counts[normalize_level(text)] += count
    return statistics


def _summarize_times(values: pl.Series, has_hour_feature: bool) -> TimeStatistics:
    divisor = max(1, len(values))
    return TimeStatistics(
        has_hour_feature,
        value_count=len(values),
        midnight_share=float((values.dt.time().to_physical() == 0).sum()) / divisor,
        hour_shares=np.bincount(values.dt.hour().to_numpy(), minlength=24) / divisor,
        date_count=values.dt.date().n_unique(),
        time_of_day_count=values.dt.time().n_unique(),
        hour_coverage=_compute_hour_coverage(values.dt.epoch("s").to_numpy()),
    )


def _compute_hour_coverage(seconds: NDArray[np.int64]) -> NDArray[np.float64]:
    bounds = [[seconds.min()], [seconds.max() + 1]] if len(seconds) else [[0], [86_400]]
    days, day_seconds = np.divmod(bounds, 86_400)
    start, end = 3600.0 * days + (day_seconds - 3600 * np.arange(24)).clip(0, 3600)
    return np.asarray(end - start)
