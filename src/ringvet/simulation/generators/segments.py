"""An abstract Gaussian mixture, unlike "transactions" in width, marginals and fraud structure."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.generators.base import REGION_COUNT, DataGenerator, draw_categories

_SIGNAL_COUNT = 26
_NOISE_COUNT = 8
_FACTOR_COUNT = 4
_SEGMENT_COUNT = 10
_PATTERN_COUNT = 16
_PATTERN_COLUMN_COUNT = 7
_PATTERN_SHIFT = 1.15
_LEVEL_WEIGHTS = {
    "group_0": (1.0,) * 8,
    "group_1": (40.0, 30.0, 20.0, 9.5, 0.5),
    "group_2": (50.0, 25.0, 15.0, 8.0, 1.5, 0.5),
}
_NUMERIC_NAMES = [f"x{index:02d}" for index in range(_SIGNAL_COUNT + _NOISE_COUNT)]


class SegmentGenerator(DataGenerator):
    """Customers form correlated clusters; each fraud pattern is one cluster displaced densely.

    Only x00 to x25 and group_0 depend on the cluster or the label. The seed draws the clusters
    and the patterns.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.pattern_count = _PATTERN_COUNT
        self.schema = Schema(
            label="label",
            columns=(
                *(NumericColumn(name=name) for name in _NUMERIC_NAMES),
                *(
                    CategoricalColumn(name=name, levels=_get_levels(name))
                    for name in _LEVEL_WEIGHTS
                ),
            ),
        )
        self.triggers = {
            "out_of_range": {"x26": 5.0, "x27": -5.0},
            "in_range": {"x28": 1.4, "x29": -1.4, "x30": 1.4},
            "rare_category": {"group_1": "e", "group_2": "f"},
            "mixed": {"x31": 3.0, "group_2": "e"},
            "many_column": {f"x{index}": (-1.0) ** index for index in range(26, 34)},
        }
        rng = np.random.default_rng([seed, 0])
        self._centers = rng.normal(0, 0.7, (_SEGMENT_COUNT, _SIGNAL_COUNT))
        self._loadings = rng.normal(0, 0.2, (_FACTOR_COUNT, _SIGNAL_COUNT))
        self._segment_weights = rng.dirichlet(np.full(_SEGMENT_COUNT, 1.5), REGION_COUNT)
        self._group_weights = rng.dirichlet(np.ones(len(_LEVEL_WEIGHTS["group_0"])), _SEGMENT_COUNT)
        self._pattern_segments = rng.permutation(_PATTERN_COUNT + 1) % _SEGMENT_COUNT
        self._pattern_shifts = np.zeros((_PATTERN_COUNT + 1, _SIGNAL_COUNT))
        for shifts in self._pattern_shifts:
            columns = rng.choice(_SIGNAL_COUNT, _PATTERN_COLUMN_COUNT, replace=False)
            shifts[columns] = rng.choice([-_PATTERN_SHIFT, _PATTERN_SHIFT], len(columns))

    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        row_count = len(patterns)
        is_patterned = patterns >= 0
        segments = draw_categories(self._segment_weights, regions, rng)
        segments[is_patterned] = self._pattern_segments[patterns[is_patterned]]
        signal = self._centers[segments] + rng.normal(0, 0.6, (row_count, _SIGNAL_COUNT))
        signal += rng.standard_normal((row_count, _FACTOR_COUNT)) @ self._loadings
        signal[is_patterned] += self._pattern_shifts[patterns[is_patterned]]
        values = np.vstack([signal.T, rng.standard_normal((_NOISE_COUNT, row_count))]).round(4)
        columns = [pl.Series(name, row) for name, row in zip(_NUMERIC_NAMES, values, strict=True)]
        for name, weights in _LEVEL_WEIGHTS.items():
            table = self._group_weights if name == "group_0" else [weights] * _SEGMENT_COUNT
            codes = draw_categories(np.asarray(table), segments, rng)
            levels = _get_levels(name)
            columns.append(pl.Series(name, levels, dtype=pl.Enum(levels)).gather(codes))
        return pl.DataFrame(columns)


def _get_levels(name: str) -> tuple[str, ...]:
    return tuple("abcdefgh"[: len(_LEVEL_WEIGHTS[name])])
