"""Card and transfer transactions with named, unscaled columns."""

from datetime import datetime

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.simulation.generators.base import REGION_COUNT, DataGenerator, draw_categories
from ringvet.simulation.generators.transaction_catalog import (
    CATEGORIES,
    EXCLUSIVE_PATTERN,
    FRAUD_PATTERNS,
    QUANTITIES,
    TRIGGERS,
    Quantity,
)

_LATENT_NAMES = (*QUANTITIES, "hour")
_CORRELATIONS = (
    ("average_amount_30d", "amount", 0.35),
    ("credit_limit", "account_age_days", 0.2),
    ("account_balance", "customer_age", 0.2),
    ("seconds_since_previous", "transaction_count_24h", -0.3),
)
_PATTERN_DEVIATION = 0.4
_REGION_SHIFT_DEVIATION = 0.2
_REGION_LEVEL_LOG_DEVIATION = 0.35
_MISSING_LEVEL_RATE = 0.01
_UNLISTED_LEVEL_RATE = 0.004
# Values that occur in the rows but not in the schema.
_UNLISTED_LEVELS = {"merchant_category": ("8299", "742"), "merchant_country": ("NZ", "KE")}
_FIRST_DAY = np.datetime64(datetime(2026, 1, 5), "ms")
_DAY_COUNT = 91


class TransactionGenerator(DataGenerator):
    """Each fraud pattern is a conjunction of values that are common taken one at a time."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.schema = _create_schema()
        self.triggers = {name: dict(values) for name, values in TRIGGERS.items()}
        self.pattern_count = len(FRAUD_PATTERNS)
        rng = np.random.default_rng([seed, 0])
        self._region_shifts = rng.normal(
            0, _REGION_SHIFT_DEVIATION, (len(_LATENT_NAMES), REGION_COUNT)
        )
        self._level_weights = {
            name: np.array(list(weights.values()))
            * rng.lognormal(0, _REGION_LEVEL_LOG_DEVIATION, (REGION_COUNT, len(weights)))
            for name, weights in CATEGORIES.items()
        }

    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        row_count = len(patterns)
        noise = rng.standard_normal((len(_LATENT_NAMES), row_count))
        latents = dict(zip(_LATENT_NAMES, noise + self._region_shifts[:, regions], strict=True))
        for name, other, weight in _CORRELATIONS:
            latents[name] = weight * latents[other] + np.sqrt(1 - weight**2) * latents[name]
        codes = {
            name: draw_categories(weights, regions, rng)
            for name, weights in self._level_weights.items()
        }
        for pattern_index, pattern in enumerate((*FRAUD_PATTERNS.values(), EXCLUSIVE_PATTERN)):
            indexes = np.flatnonzero(patterns == pattern_index)
            for name, mean in pattern.means.items():
                latents[name][indexes] = rng.normal(mean, _PATTERN_DEVIATION, len(indexes))
            for name, levels in pattern.levels.items():
                choices = [list(CATEGORIES[name]).index(level) for level in levels]
                codes[name][indexes] = rng.choice(choices, len(indexes))
        return pl.DataFrame(
            [
                pl.Series("transaction_id", rng.integers(10**14, 10**15, row_count)),
                _create_timestamps(latents["hour"], rng),
                *(_create_quantities(name, latents[name], rng) for name in QUANTITIES),
                *(_create_levels(name, codes[name], rng) for name in CATEGORIES),
            ]
        )


def _create_schema() -> Schema:
    return Schema(
        label="is_fraud",
        columns=(
            *create_time_columns("timestamp"),
            *(_create_numeric_column(name, quantity) for name, quantity in QUANTITIES.items()),
            *(
                CategoricalColumn(name=name, levels=tuple(weights))
                for name, weights in CATEGORIES.items()
            ),
        ),
    )


def _create_numeric_column(name: str, quantity: Quantity) -> NumericColumn:
    return NumericColumn(
        name=name,
        center=quantity.median - quantity.offset,
        scale=quantity.log_deviation * (1.25 if quantity.offset else 1.0),
        log_threshold=quantity.offset or quantity.median / 100,
    )


def _create_timestamps(latent: NDArray[np.float64], rng: np.random.Generator) -> pl.Series:
    hours = 24 / (1 + np.exp(-0.3 - 0.95 * latent))
    seconds = rng.integers(_DAY_COUNT, size=len(latent)) * 86400 + (hours * 3600).astype(np.int64)
    return pl.Series("timestamp", _FIRST_DAY + seconds.astype("timedelta64[s]"))


def _create_quantities(
    name: str, latent: NDArray[np.float64], rng: np.random.Generator
) -> pl.Series:
    quantity = QUANTITIES[name]
    values = quantity.median * np.exp(quantity.log_deviation * latent) - quantity.offset
    values = np.maximum(quantity.minimum, values).round(quantity.decimals)
    if quantity.missing_rate:
        values[rng.random(len(values)) < quantity.missing_rate] = np.nan
    series = pl.Series(name, values, nan_to_null=True)
    return series if quantity.decimals > 0 else series.cast(pl.Int64)


def _create_levels(name: str, codes: NDArray[np.int64], rng: np.random.Generator) -> pl.Series:
    unlisted = _UNLISTED_LEVELS.get(name, ())
    levels = [*CATEGORIES[name], *unlisted]
    draws = rng.random(len(codes))
    if unlisted:
        indexes = np.flatnonzero(draws > 1 - _UNLISTED_LEVEL_RATE)
        codes[indexes] = rng.integers(len(CATEGORIES[name]), len(levels), len(indexes))
    codes[draws < _MISSING_LEVEL_RATE] = len(levels)
    return pl.Series(name, [*levels, None], dtype=pl.Enum(levels)).gather(codes)
