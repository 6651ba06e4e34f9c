"""The alert rate as a setting. Importable without NumPy."""

from ringvet.errors import RingvetError

DEFAULT_ALERT_RATE = 0.01


class InvalidAlertRateError(RingvetError, ValueError):
    """An alert rate is not a share."""


def validate_alert_rate(alert_rate: float) -> None:
    if not 0 < alert_rate < 1:
        raise InvalidAlertRateError(
            f"alert_rate is {alert_rate}, expected a share between 0 and 1, such as 0.001 for 0.1%"
        )
