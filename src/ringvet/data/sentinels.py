"""Numbers such as -999 that a file uses in place of a missing value."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

_NINES = [
    10.0**digit_count - offset for digit_count in range(2, 16) for offset in (1, 0.1, 0.01)
] + [10.0**digit_count - 2 for digit_count in range(3, 10)]
_INTEGER_LIMITS = [2.0**bit_count - offset for bit_count in (15, 16, 31, 32) for offset in (0, 1)]
_MAGNITUDES = np.round([*_NINES, *_INTEGER_LIMITS, 888, 8888, 777, 7777, 2.0**63], 2)
# These are also the most frequent real amounts in a signed column, so a spike is no evidence.
_ROUND_CANDIDATES = -(10.0 ** np.arange(1, 10))
_CANDIDATES = np.concatenate([_MAGNITUDES, -_MAGNITUDES, [-1, -9], _ROUND_CANDIDATES])
# Smaller candidates, such as -1 and 99.99, are also common as real values.
_MIN_DISTINCTIVE_MAGNITUDE = 998
_MIN_OTHER_DISTINCT_COUNT = 10
_MIN_REPEAT_COUNT = 3
_MIN_GAP_RATIO, _MIN_SINGLE_GAP_RATIO = 2.0, 10.0
_MIN_SPIKE_SHARE = 0.02
_MIN_SPIKE_RATIO = 5


@dataclass(frozen=True)
class Sentinel:
    """A conventional placeholder that occurs count times, apart from the column's other values."""

    value: float
    count: int
    is_ambiguous: bool = False
    """A rare spike, or nearly isolated: only the training rows can show that it is not real."""

    @property
    def is_round(self) -> bool:
        return self.value in _ROUND_CANDIDATES

    @property
    def is_placeholder(self) -> bool:
        """True for a value such as -999, which is neither a price nor a round amount."""
        return self.value <= -_MIN_DISTINCTIVE_MAGNITUDE and not self.is_round

    def describe(self, row_count: int) -> str:
        text = f"{self.value:.15g}"
        return (
            f"{format_share(self.count / row_count)} of the values are exactly {text}; if that "
            f"means missing, pass --missing-value {text}"
        )


def format_share(share: float) -> str:
    return f"{share:.0%}" if share >= 0.01 else "under 1%"


def find_sentinel(numbers: NDArray[np.float64]) -> Sentinel | None:
    """Return the most frequent unambiguous sentinel among the finite values of one column."""
    return next((item for item in iterate_sentinels(numbers) if not item.is_ambiguous), None)


def iterate_sentinels(numbers: NDArray[np.float64]) -> Iterator[Sentinel]:
    """Yield every sentinel among the finite values of one column, the most frequent first."""
    values, counts = np.unique(numbers, return_counts=True)
    is_candidate = np.isin(values, _CANDIDATES)
    other_values, other_counts = values[~is_candidate], counts[~is_candidate]
    for count, value in sorted(zip(counts[is_candidate], values[is_candidate], strict=True))[::-1]:
        neighbour_count = other_counts[np.abs(other_values / value - 1) < 0.01].sum()
        is_spike = (
            abs(value) >= _MIN_DISTINCTIVE_MAGNITUDE
            and value not in _ROUND_CANDIDATES
            and count >= _MIN_SPIKE_RATIO * max(1, neighbour_count)
        )
        is_frequent = count >= _MIN_SPIKE_SHARE * len(numbers)
        outlier_count = other_counts[other_values / value > 1 / _MIN_GAP_RATIO].sum()
        is_nearly_isolated = _MIN_SPIKE_RATIO * max(1, outlier_count) <= count < len(numbers)
        if (is_spike and is_frequent) or _is_isolated(value, count, other_values):
            yield Sentinel(float(value), int(count))
        elif is_spike or is_nearly_isolated:
            yield Sentinel(float(value), int(count), is_ambiguous=True)


def _is_isolated(value: float, count: int, other_values: NDArray[np.float64]) -> bool:
    """Return whether value lies beyond other_values, with a gap or with the opposite sign."""
    if (other_values / value > 1 / _MIN_GAP_RATIO).any():
        return False
    if value <= -_MIN_DISTINCTIVE_MAGNITUDE:
        return True
    is_varied = len(other_values) >= _MIN_OTHER_DISTINCT_COUNT
    if is_varied and np.abs(other_values).max() * _MIN_SINGLE_GAP_RATIO <= value:
        return True
    return count >= _MIN_REPEAT_COUNT and (is_varied or abs(value) >= _MIN_DISTINCTIVE_MAGNITUDE)
