"""What all generators share: uneven banks, their mix of fraud patterns, and test sets."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import Schema
from ringvet.errors import RingvetError

Trigger = dict[str, float | int | str]

LEGITIMATE = -1
UNPATTERNED = -2
REGION_COUNT = 6
DEFAULT_MEAN_ROW_COUNT = 6000
DEFAULT_FRAUD_RATE = 0.02

_CHUNK_ROW_COUNT = 250_000
UNPATTERNED_SHARE = 0.05
_PATTERN_CONCENTRATION = 0.3
_EXCLUSIVE_PATTERN_SHARE = 0.5
_FRAUD_RATE_LOG_DEVIATION = 0.45
_PROFILE_STREAM, _BANK_STREAM, _TEST_STREAM, _EXCLUSIVE_STREAM = range(1, 5)


@dataclass(frozen=True)
class BankProfile:
    """The distribution of one bank's rows. The last of pattern_shares is the exclusive pattern."""

    index: int
    name: str
    row_count: int
    region: int
    fraud_rate: float
    pattern_shares: NDArray[np.float64]


class DataGenerator(ABC):
    """A seeded distribution of labelled rows, with a schema that does not depend on them."""

    schema: Schema
    triggers: dict[str, Trigger]
    # Patterns 0 to pattern_count - 1 are shared; index pattern_count is the exclusive pattern.
    pattern_count: int

    def __init__(self, seed: int) -> None:
        self.seed = seed

    @abstractmethod
    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        """Return one unlabelled row per element: a pattern index, LEGITIMATE or UNPATTERNED."""

    def create_profiles(
        self,
        bank_count: int,
        mean_row_count: int = DEFAULT_MEAN_ROW_COUNT,
        fraud_rate: float = DEFAULT_FRAUD_RATE,
        zipf_exponent: float = 0.7,
        exclusive_pattern_bank: str | None = None,
    ) -> list[BankProfile]:
        """Return banks of Zipf sizes. One in 20 has no fraud and one in 20 has very little."""
        names = get_bank_names(bank_count)
        if exclusive_pattern_bank not in (None, *names):
            raise RingvetError(
                f'exclusive_pattern_bank "{exclusive_pattern_bank}" is not one of '
                f"{names[0]} to {names[-1]}"
            )
        rng = np.random.default_rng([self.seed, _PROFILE_STREAM, bank_count])
        ranks = rng.permutation(bank_count) + 1
        sizes = ranks.astype(np.float64) ** -zipf_exponent
        row_counts = np.maximum(1, np.round(sizes / sizes.mean() * mean_row_count))
        rate_factors = rng.lognormal(0, _FRAUD_RATE_LOG_DEVIATION, bank_count)
        rate_factors[ranks % 20 == 12] = 0.0
        rate_factors[ranks % 20 == 17] = 0.05
        shares = rng.dirichlet(np.full(self.pattern_count, _PATTERN_CONCENTRATION), bank_count)
        profiles = []
        for index, name in enumerate(names):
            exclusive_share, rate_factor = 0.0, rate_factors[index]
            if name == exclusive_pattern_bank:
                exclusive_share, rate_factor = _EXCLUSIVE_PATTERN_SHARE, 2.0
            profiles.append(
                BankProfile(
                    index=index,
                    name=name,
                    row_count=int(row_counts[index]),
                    region=int(ranks[index] % REGION_COUNT),
                    fraud_rate=min(0.5, fraud_rate * rate_factor),
                    pattern_shares=np.append(
                        shares[index] * (1 - exclusive_share), exclusive_share
                    ),
                )
            )
        return profiles

    def iterate_bank_chunks(self, profile: BankProfile) -> Iterator[pl.DataFrame]:
        """Yield the rows of one bank in frames of bounded size."""
        rng = np.random.default_rng([self.seed, _BANK_STREAM, profile.index])
        for start in range(0, profile.row_count, _CHUNK_ROW_COUNT):
            row_count = min(_CHUNK_ROW_COUNT, profile.row_count - start)
            patterns = draw_patterns(row_count, profile.fraud_rate, profile.pattern_shares, rng)
            yield self._generate_labelled_rows(patterns, np.full(row_count, profile.region), rng)

    def generate_banks(
        self,
        bank_count: int,
        mean_row_count: int = DEFAULT_MEAN_ROW_COUNT,
        fraud_rate: float = DEFAULT_FRAUD_RATE,
        zipf_exponent: float = 0.7,
        exclusive_pattern_bank: str | None = None,
    ) -> dict[str, pl.DataFrame]:
        """Return each bank's labelled rows by bank name."""
        profiles = self.create_profiles(
            bank_count, mean_row_count, fraud_rate, zipf_exponent, exclusive_pattern_bank
        )
        return {profile.name: pl.concat(self.iterate_bank_chunks(profile)) for profile in profiles}

    def generate_test_set(
        self, row_count: int = 50_000, fraud_rate: float = DEFAULT_FRAUD_RATE
    ) -> pl.DataFrame:
        """Return new labelled rows from all regions, with the shared patterns in equal shares."""
        rng = np.random.default_rng([self.seed, _TEST_STREAM])
        shares = np.full(self.pattern_count, 1 / self.pattern_count)
        patterns = draw_patterns(row_count, fraud_rate, shares, rng)
        regions = rng.integers(REGION_COUNT, size=row_count)
        return self._generate_labelled_rows(patterns, regions, rng)

    def generate_exclusive_test_set(self, row_count: int = 1000) -> pl.DataFrame:
        """Return new fraud rows of the pattern that only exclusive_pattern_bank has."""
        rng = np.random.default_rng([self.seed, _EXCLUSIVE_STREAM])
        regions = rng.integers(REGION_COUNT, size=row_count)
        return self._generate_labelled_rows(np.full(row_count, self.pattern_count), regions, rng)

    def generate_fraud_rows(self, row_count: int, rng: np.random.Generator) -> pl.DataFrame:
        """Return new fraud rows of the shared patterns, such as an attacker would poison."""
        patterns = rng.integers(self.pattern_count, size=row_count)
        regions = rng.integers(REGION_COUNT, size=row_count)
        return self._generate_labelled_rows(patterns, regions, rng)

    def _generate_labelled_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        labels = pl.Series(self.schema.label, (patterns != LEGITIMATE).astype(np.int8))
        return self.generate_rows(patterns, regions, rng).hstack([labels])


def get_bank_names(bank_count: int) -> list[str]:
    """Return the names that generate_banks uses: bank-000, bank-001 and so on."""
    return [f"bank-{index:03d}" for index in range(bank_count)]


def draw_categories(
    probabilities: NDArray[np.float64], groups: NDArray[np.int64], rng: np.random.Generator
) -> NDArray[np.int64]:
    """Return one index per element of groups, drawn with the weights probabilities[group]."""
    cumulative = np.cumsum(probabilities / probabilities.sum(axis=1, keepdims=True), axis=1)
    group_count, level_count = probabilities.shape
    boundaries = (cumulative + np.arange(group_count)[:, None]).ravel()
    indexes = np.searchsorted(boundaries, groups + rng.random(len(groups))) - groups * level_count
    return np.asarray(np.clip(indexes, 0, level_count - 1))


def draw_patterns(
    row_count: int, fraud_rate: float, shares: NDArray[np.float64], rng: np.random.Generator
) -> NDArray[np.int64]:
    patterns = np.full(row_count, LEGITIMATE)
    fraud_indexes = np.flatnonzero(rng.random(row_count) < fraud_rate)
    drawn = rng.choice(len(shares), size=len(fraud_indexes), p=shares)
    drawn[rng.random(len(drawn)) < UNPATTERNED_SHARE] = UNPATTERNED
    patterns[fraud_indexes] = drawn
    return patterns
