"""One comparison of every column's distribution with the training rows', whatever moved it.

A column is divided into cells: numeric bins, levels or hours. The rows are expected to be a mixture
of the two classes, with one share of fraud in all columns.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ringvet.data.checks.findings import LARGE_ROW_COUNT, InputFinding, compute_lower_bound
from ringvet.data.checks.magnitudes import describe_bin, expand_histogram
from ringvet.data.checks.profile import (
    MIN_CLASS_ROW_COUNT,
    CodeProfile,
    NumberProfile,
    TimeProfile,
    TrainingProfile,
)
from ringvet.data.checks.statistics import (
    BatchStatistics,
    CodeStatistics,
    NumberStatistics,
    TimeStatistics,
)
from ringvet.data.errors import quote_text

MIN_MOVED_SHARE = 0.25
"""The total variation distance, beyond sampling noise, from which a column is named."""
_FRAUD_SHARES = np.linspace(0, 1, 21)[:, None]
_NOISE_FACTOR = np.sqrt(2 / np.pi) / 2
"""Half of a normal variable's mean absolute value, in standard deviations."""

Shares = NDArray[np.float64]


@dataclass(frozen=True)
class _Cells:
    """class_shares has a row for legitimate rows and, if the bank had enough, one for fraud."""

    column: str
    shares: Shares
    class_shares: Shares
    value_count: int
    describe_cell: Callable[[int], str]

    def compute_mixtures(self) -> Shares:
        legitimate, fraud = self.class_shares[[0, -1]]
        return np.asarray((1 - _FRAUD_SHARES) * legitimate + _FRAUD_SHARES * fraud)

    def compute_distances(self) -> Shares:
        """Return the distance from each mixture, less what sampling both sides would give."""
        mixtures = self.compute_mixtures()
        # The smallest share of a class is at least one over its row count.
        row_shares = self.class_shares.min(axis=1, where=self.class_shares > 0, initial=1)
        row_shares = row_shares.clip(max=1 / MIN_CLASS_ROW_COUNT)[:, None]
        class_variances = self.class_shares * (1 - self.class_shares) * row_shares
        variances = (
            mixtures * (1 - mixtures) / self.value_count
            + (1 - _FRAUD_SHARES) ** 2 * class_variances[0]
            + _FRAUD_SHARES**2 * class_variances[-1]
        )
        noise = _NOISE_FACTOR * np.sqrt(variances.clip(min=0)).sum(axis=1)
        return np.asarray((self.shares - mixtures).clip(min=0).sum(axis=1) - noise)


def find_shifted_columns(batch: BatchStatistics, profile: TrainingProfile) -> list[InputFinding]:
    """Return a warning for each column that no mixture of the classes explains."""
    divisions = [
        cells
        for name in batch.columns
        for cells in _divide_column(name, batch, profile)
        if cells.value_count >= LARGE_ROW_COUNT
    ]
    if not divisions:
        return []
    distances = np.array([cells.compute_distances() for cells in divisions])
    # The square root lets many columns that fit outweigh one that a defect makes resemble fraud.
    mixture_index = np.sqrt(distances.clip(min=0) + 0.01).sum(axis=0).argmin()
    findings: dict[str, InputFinding] = {}
    for cells, distance in zip(divisions, distances[:, mixture_index], strict=True):
        if distance > 0 and compute_lower_bound(distance, cells.value_count) > MIN_MOVED_SHARE:
            findings.setdefault(cells.column, _report_shift(cells, mixture_index))
    return list(findings.values())


def _report_shift(cells: _Cells, mixture_index: np.intp) -> InputFinding:
    expected = cells.compute_mixtures()[mixture_index]
    excess = (cells.shares - expected).clip(min=0)
    index, moved_share = int(excess.argmax()), min(1.0, float(excess.sum()))
    detail = (
        f"{moved_share:.0%} of the values have moved away from those of the training rows; "
        f"{cells.shares[index]:.0%} are {cells.describe_cell(index)}, against {expected[index]:.0%}"
    )
    return InputFinding(
        cause="distribution", column=cells.column, detail=detail, affected_share=moved_share
    )


def _divide_column(name: str, batch: BatchStatistics, profile: TrainingProfile) -> Iterator[_Cells]:
    statistics = batch.columns[name]
    count = statistics.value_count

    def divide_in_two(share: float, training_share: float, description: str) -> _Cells:
        """For a cell that the profile bounds only from above."""
        expected = min(share, training_share)
        shares, class_shares = np.array([share, 1 - share]), np.array([[expected, 1 - expected]])
        return _Cells(name, shares, class_shares, count, lambda _: description)

    match statistics, profile.columns[name].values if count else None:
        case NumberStatistics() as numbers, NumberProfile() as number_profile:
            value = f"exactly {numbers.mode:.15g}"
            yield divide_in_two(numbers.mode_share, number_profile.max_mode_share, value)
            # A few customers' city sizes do not show the column's distribution.
            if not number_profile.has_few_values:
                class_shares = np.array(list(map(expand_histogram, number_profile.histograms)))
                yield _Cells(name, numbers.histogram, class_shares, count, describe_bin)
            # The schema's scale resolves a column whose spread is narrower than a bin.
            clipped_share = profile.max_clipped_shares.get(name, 1)
            yield divide_in_two(numbers.clipped_share, clipped_share, "outside the scaled range")
        case CodeStatistics() as codes, CodeProfile() as code_profile:
            # A forced recovery may have undone the amendment that added one of those levels.
            indexes = code_profile.frequent_level_indexes
            if code_profile.level_shares and max(indexes, default=-1) < len(codes.column.levels):
                yield _divide_levels(codes, code_profile)
            # Two rows agree at least as often as both have the most frequent code.
            code, code_count = (codes.listed_counts + codes.unlisted_counts).most_common(1)[0]
            max_share = max(1, code_profile.diversity) ** -0.5
            yield divide_in_two(code_count / count, max_share, quote_text(code))
        case TimeStatistics(has_hour_feature=True) as times, TimeProfile() as time_profile:
            class_shares = _restrict_hours(np.array(time_profile.hour_shares), times)
            yield _Cells(name, times.hour_shares, class_shares, count, "in hour {}".format)


def _restrict_hours(class_shares: Shares, times: TimeStatistics) -> Shares:
    """Return the shares to expect in the file's period, which may be only part of a day."""
    weights = class_shares * times.hour_coverage
    totals = weights.sum(axis=1, keepdims=True)
    # One time in every row is a lost time, not a short period.
    has_period = (totals > 0) & (times.time_of_day_count > 1)
    return np.asarray(np.divide(weights, totals, out=class_shares.copy(), where=has_period))


def _divide_levels(codes: CodeStatistics, profile: CodeProfile) -> _Cells:
    """Each frequent level of the training rows is a cell, and all other values share the last."""
    levels = [codes.column.levels[index] for index in profile.frequent_level_indexes]
    shares = np.array([codes.listed_counts[level] / codes.value_count for level in levels])
    class_shares = np.array(profile.level_shares).reshape(len(profile.level_shares), len(levels))
    return _Cells(
        codes.column.name,
        np.append(shares, max(0.0, 1 - shares.sum())),
        np.column_stack([class_shares, (1 - class_shares.sum(axis=1)).clip(min=0)]),
        codes.value_count,
        lambda index: quote_text(levels[index]) if index < len(levels) else "rare or new codes",
    )
