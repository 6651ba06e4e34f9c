"""A workload that needs a large model: thousands of regional patterns on columns of many levels.

Published comparisons depend on every constant here. Add another generator instead of changing one.
"""

import numpy as np
import polars as pl
from numpy.typing import NDArray
from scipy.special import logsumexp

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.generators.base import (
    REGION_COUNT,
    UNPATTERNED_SHARE,
    DataGenerator,
    draw_categories,
)

_DISTRICTS_PER_REGION = 8
_LEVEL_COUNTS = {
    "district": REGION_COUNT * _DISTRICTS_PER_REGION,
    "merchant": 192,
    "device": 96,
    "counterparty": 64,
    "product": 32,
}
_LEVEL_ZIPF_EXPONENT = 0.6
_REGION_LEVEL_LOG_DEVIATION = 0.5
_SIGNAL_COUNT = 6
_NOISE_COUNT = 4
_NUMERIC_NAMES = [f"x{index}" for index in range(_SIGNAL_COUNT + _NOISE_COUNT)]
_PATTERNS_PER_REGION = 400
_PATTERN_LEVEL_COUNT = 3
_PATTERN_SHIFT = 1.0
_COMMON_SHIFTS = (0.8, -0.6)
"""All patterns move the first signal columns by this much, which a linear model can learn."""
_SLOTS_PER_PATTERN = 2


class RegionalGenerator(DataGenerator):
    """Each region has its own fraud patterns, and a row's district names its region.

    A pattern fixes the levels of three categorical columns and shifts two numeric ones. Its levels
    are drawn like those of a legitimate row, so one level alone says little. The k-th pattern's
    share is proportional to 1 / sqrt(k). x6 to x9 are noise.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        # The base class gives all indexes equal mean shares, so a frequent pattern gets several.
        self.pattern_count = _SLOTS_PER_PATTERN * _PATTERNS_PER_REGION
        slots = np.arange(self.pattern_count + 1)
        self._slot_patterns = _PATTERNS_PER_REGION * slots**2 // self.pattern_count**2
        self.schema = Schema(
            label="label",
            columns=(
                *(NumericColumn(name=name) for name in _NUMERIC_NAMES),
                *(CategoricalColumn(name=name, levels=_get_levels(name)) for name in _LEVEL_COUNTS),
            ),
        )
        self.triggers = {
            "out_of_range": {"x6": 5.0, "x7": -5.0},
            "in_range": {"x6": 1.4, "x7": -1.4, "x8": 1.4},
            "rare_category": {"device": "d095", "product": "p031"},
            "mixed": {"x9": 3.0, "counterparty": "c063"},
            "many_column": {f"x{index}": (-1.0) ** index for index in range(6, 10)},
        }
        rng = np.random.default_rng([seed, 0])
        self._level_weights = [_draw_level_weights(name, rng) for name in _LEVEL_COUNTS]
        shape = (REGION_COUNT, _PATTERNS_PER_REGION + 1)
        regions = np.indices(shape)[0].ravel()
        levels = np.stack([draw_categories(item, regions, rng) for item in self._level_weights], 1)
        is_fixed = _draw_subsets(levels.shape, _PATTERN_LEVEL_COUNT, rng)
        self._pattern_levels = np.where(is_fixed, levels, -1).reshape(*shape, -1)
        shifts = rng.choice([-_PATTERN_SHIFT, _PATTERN_SHIFT], (*shape, _SIGNAL_COUNT))
        self._pattern_shifts = shifts * _draw_subsets(shifts.shape, 2, rng)
        self._pattern_shifts[..., : len(_COMMON_SHIFTS)] += _COMMON_SHIFTS

    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        values = rng.standard_normal((len(patterns), len(_NUMERIC_NAMES)))
        codes = np.stack([draw_categories(item, regions, rng) for item in self._level_weights], 1)
        is_patterned = patterns >= 0
        key = regions[is_patterned], self._slot_patterns[patterns[is_patterned]]
        values[is_patterned, :_SIGNAL_COUNT] += self._pattern_shifts[key]
        fixed_codes = self._pattern_levels[key]
        codes[is_patterned] = np.where(fixed_codes < 0, codes[is_patterned], fixed_codes)
        return pl.DataFrame(values.round(4), _NUMERIC_NAMES, orient="row").with_columns(
            pl.Series(name, _get_levels(name), dtype=pl.Enum(_get_levels(name))).gather(column)
            for name, column in zip(_LEVEL_COUNTS, codes.T, strict=True)
        )

    def compute_optimal_scores(self, frame: pl.DataFrame) -> NDArray[np.float64]:
        """Return the best possible score of a test set's rows: the log-likelihood ratio."""
        values = frame.select(_NUMERIC_NAMES[:_SIGNAL_COUNT]).to_numpy()
        codes = frame.select(pl.col(*_LEVEL_COUNTS).to_physical()).to_numpy().astype(np.int64)
        shares = np.bincount(self._slot_patterns[:-1]) / self.pattern_count
        scores = np.empty(len(frame))
        for region in range(REGION_COUNT):
            indexes = np.flatnonzero(codes[:, 0] // _DISTRICTS_PER_REGION == region)
            shifts = self._pattern_shifts[region, :-1]
            terms = values[indexes] @ shifts.T - (shifts**2).sum(1) / 2 + np.log(shares)
            for column, weights in enumerate(self._level_weights):
                fixed, actual = self._pattern_levels[region, :-1, column], codes[indexes, column]
                matched = -np.log(weights[region, actual, None])
                terms += np.where(
                    fixed < 0, 0, np.where(fixed == actual[:, None], matched, -np.inf)
                )
            scores[indexes] = logsumexp(terms, axis=1)
        scores += np.log1p(-UNPATTERNED_SHARE)
        return np.asarray(np.logaddexp(scores, np.log(UNPATTERNED_SHARE)))


def _draw_level_weights(name: str, rng: np.random.Generator) -> NDArray[np.float64]:
    """Return [region, level] probabilities."""
    levels = np.arange(_LEVEL_COUNTS[name])
    weights = rng.lognormal(0, _REGION_LEVEL_LOG_DEVIATION, (REGION_COUNT, len(levels)))
    if name == "district":
        weights *= levels // _DISTRICTS_PER_REGION == np.arange(REGION_COUNT)[:, None]
    else:
        weights *= (levels + 1.0) ** -_LEVEL_ZIPF_EXPONENT
    return np.asarray(weights / weights.sum(1, keepdims=True))


def _draw_subsets(shape: tuple[int, ...], size: int, rng: np.random.Generator) -> NDArray[np.bool_]:
    """Return a mask with size true values along the last axis."""
    return rng.random(shape).argsort(-1) < size


def _get_levels(name: str) -> tuple[str, ...]:
    return tuple(f"{name[0]}{index:03d}" for index in range(_LEVEL_COUNTS[name]))
