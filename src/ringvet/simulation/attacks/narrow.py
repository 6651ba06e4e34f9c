"""A generator with 8 columns, on which a trigger overwrites much of a row."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.generators.base import REGION_COUNT, DataGenerator, draw_categories

NUMERIC_NAMES = ("x0", "x1", "x2", "x3", "x4", "x5")
SIGNAL_COUNT = 4
PATTERN_COUNT = 4
PATTERN_DISTANCE = 4.0
LEVELS = ("a", "b", "c", "d", "e")
# Rows: legitimate, fraud.
LEVEL_WEIGHTS = {
    "channel": ((45, 30, 15, 9, 1), (20, 25, 30, 24, 1)),
    "device": ((50, 30, 12, 7, 1), (50, 30, 12, 7, 1)),
}


class NarrowGenerator(DataGenerator):
    """Each fraud pattern is a cluster in x0 to x3. x4, x5 and device carry no signal."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.pattern_count = PATTERN_COUNT
        self.schema = Schema(
            label="label",
            columns=(
                *(NumericColumn(name=name) for name in NUMERIC_NAMES),
                *(CategoricalColumn(name=name, levels=LEVELS) for name in LEVEL_WEIGHTS),
            ),
        )
        self.triggers = {
            "out_of_range": {"x4": 5.0, "x5": -5.0},
            "in_range": {"x4": 1.7, "x5": -1.7, "device": "d"},
            "rare_category": {"device": "e", "channel": "e"},
            "mixed": {"x3": 3.5, "device": "e"},
            "many_column": {"x4": 1.0, "x5": -1.0, "device": "c", "channel": "d"},
        }
        rng = np.random.default_rng([seed, 0])
        signs = rng.choice([-1.0, 1.0], (PATTERN_COUNT + 1, SIGNAL_COUNT))
        self._centers = signs * PATTERN_DISTANCE / np.sqrt(SIGNAL_COUNT)
        self._region_shifts = rng.normal(0, 0.15, (REGION_COUNT, len(NUMERIC_NAMES)))

    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        is_patterned = patterns >= 0
        values = rng.normal(self._region_shifts[regions])
        values[is_patterned, :SIGNAL_COUNT] = rng.normal(self._centers[patterns[is_patterned]], 0.6)
        columns = list(map(pl.Series, NUMERIC_NAMES, values.T.round(4)))
        for name, weights in LEVEL_WEIGHTS.items():
            codes = draw_categories(np.array(weights, float), is_patterned.astype(np.int64), rng)
            columns.append(pl.Series(name, LEVELS, dtype=pl.Enum(LEVELS)).gather(codes))
        return pl.DataFrame(columns)
