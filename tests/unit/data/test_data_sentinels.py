import numpy as np
import pytest

from ringvet.data.sentinels import Sentinel, find_sentinel

RNG = np.random.default_rng(0)
AGES = RNG.integers(18, 90, 1000).astype(float)
RATIOS = RNG.random(1000).round(3)
AMOUNTS = RNG.lognormal(4, 1.5, 1000).round(2)
BALANCES = RNG.normal(0, 2000, 1000).round()


@pytest.mark.parametrize(
    ("numbers", "value", "count"),
    [
        (AGES, -999, 1),
        (AGES, 999, 20),
        (AGES, -1, 20),
        (RATIOS, -999, 900),
        (RATIOS, 99, 20),
        (AMOUNTS, 9999999.99, 3),
        (AMOUNTS, -2147483648, 3),
        (BALANCES, -999, 100),
        (AGES[:0], -9999, 10),
    ],
)
def test_sentinel_is_found(numbers, value, count):
    assert find_sentinel(np.append(numbers, [value] * count)) == Sentinel(value, count)


@pytest.mark.parametrize(
    "numbers",
    [
        np.append(AMOUNTS, [99.99] * 100),
        np.append(AMOUNTS, [999] * 5),
        np.append(BALANCES, [-999, -1, -1, -1]),
        np.append(BALANCES, [-1000] * 300),
        np.append(AGES, [99] * 5),
        RNG.integers(-1, 2, 1000).astype(float),
        np.empty(0),
    ],
)
def test_real_values_are_not_sentinels(numbers):
    assert find_sentinel(numbers) is None


def test_description_names_the_flag():
    assert Sentinel(-999.0, 8).describe(100) == (
        "8% of the values are exactly -999; if that means missing, pass --missing-value -999"
    )
