"""Checks of a timestamp column."""

import numpy as np

from ringvet.data.checks.findings import (
    MIN_ERROR_ROW_COUNT,
    InputFinding,
    compute_lower_bound,
    is_empty_column_error,
    is_mostly_empty,
    select_explanation,
)
from ringvet.data.checks.profile import TimeProfile
from ringvet.data.checks.statistics import TimeStatistics

_MIN_MIDNIGHT_EXCESS = 0.15
_MIN_FIXED_TIME_DATE_COUNT = 5
_MIN_SHIFT_ROW_COUNT = 1000
_MIN_SHIFT_HOURS = 3
# Total variation distances of the hours from the training rows', as they are and after the shift.
_MIN_DISTANCE, _MAX_RESIDUAL_SHARE = 0.1, 0.4


def check_times_of_day(name: str, times: TimeStatistics) -> InputFinding | None:
    """Report dates that were given a fixed time, which daylight saving may turn into two."""
    if not times.has_hour_feature or times.time_of_day_count > 2:
        return None
    if times.date_count < _MIN_FIXED_TIME_DATE_COUNT or times.value_count < MIN_ERROR_ROW_COUNT:
        return None
    detail = f"the rows of {times.date_count:,} dates have a fixed time; export the time of day"
    return InputFinding(cause="time", column=name, detail=detail, affected_share=1)


def compare_lost_times(
    name: str, times: TimeStatistics, profile: TimeProfile
) -> InputFinding | None:
    """Report midnight or another fixed time in place of the time of day."""
    if not times.has_hour_feature or times.value_count < MIN_ERROR_ROW_COUNT:
        return None
    # A conversion to another time zone turns midnight into another fixed time.
    if finding := check_times_of_day(name, times):
        hour_share = (np.array(profile.hour_shares) @ (times.hour_shares > 0)).max()
        is_error = is_empty_column_error(1, hour_share, times.value_count)
        finding = finding.model_copy(update={"is_error": is_error})
    share, training_share = times.midnight_share, profile.midnight_share
    if compute_lower_bound(share, times.value_count) <= training_share + _MIN_MIDNIGHT_EXCESS:
        return finding
    midnight = InputFinding(
        cause="time",
        column=name,
        detail=f"{share:.0%} of the times are exactly midnight; export the time of day",
        affected_share=share,
        is_error=is_empty_column_error(share, training_share, times.value_count),
    )
    return select_explanation(midnight, finding)


def compare_times(name: str, times: TimeStatistics, profile: TimeProfile) -> InputFinding | None:
    """Report hours that, without excess midnights, match the training rows' only after a shift."""
    midnight_excess = max(0.0, times.midnight_share - profile.midnight_share)
    is_lost = is_mostly_empty(midnight_excess, 0) or check_times_of_day(name, times)
    if is_lost or not times.has_hour_feature:
        return None
    hour_shares = (times.hour_shares - midnight_excess * np.eye(24)[0]) / (1 - midnight_excess)
    shifted_shares = np.array([np.roll(hour_shares, -hours) for hours in range(24)])
    differences = shifted_shares[:, None] - np.array(profile.hour_shares)
    # Averaging over three hours removes most of the noise of a small class.
    differences = sum(np.roll(differences, hours, axis=2) for hours in (-1, 0, 1)) / 3
    distances = np.abs(differences).sum(axis=2).min(axis=1) / 2
    hours = (int(distances.argmin()) + 12) % 24 - 12
    if (
        times.value_count < _MIN_SHIFT_ROW_COUNT
        or abs(hours) < _MIN_SHIFT_HOURS
        or distances[0] < _MIN_DISTANCE
        or distances.min() > _MAX_RESIDUAL_SHARE * distances[0]
    ):
        return None
    detail = f"the times are shifted by {hours:+} hours from the training rows; check the time zone"
    return InputFinding(cause="time", column=name, detail=detail, affected_share=1)
