"""The alert rate as a setting. Importable without NumPy."""

from ringvet.errors import RingvetError

DEFAULT_ALERT_RATE = 0.01
MIN_ALERT_ROW_COUNT = 10
"""A threshold that fewer calibration rows exceed is only an estimate."""


class InvalidAlertRateError(RingvetError, ValueError):
    """An alert rate is not a share."""


def count_required_rows(alert_rate: float) -> int:
    """Return the number of legitimate rows that calibrate a threshold for alert_rate."""
    return round(MIN_ALERT_ROW_COUNT / alert_rate)


def validate_alert_rate(alert_rate: float) -> None:
    if not 0 < alert_rate < 1:
        raise InvalidAlertRateError(
            f"alert_rate is {alert_rate}, expected a share between 0 and 1, such as 0.001 for 0.1%"
        )
