"""A workload on which trees and the backbone catch different fraud, and the experts are weak."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.simulation.generators.base import DataGenerator

_CORRELATED_COUNT, _FACTOR_COUNT, _RESIDUAL_DEVIATION = 8, 3, 0.25
_INDEPENDENT_COUNT, _NOISE_COUNT = 4, 3
_NUMERIC_NAMES = [
    f"x{index:02d}" for index in range(_CORRELATED_COUNT + _INDEPENDENT_COUNT + _NOISE_COUNT)
]
_CHANNELS, _CHANNEL_SHARES = tuple("abcde"), (0.4, 0.3, 0.2, 0.095, 0.005)
_BAND_PATTERN_COUNT, _RESIDUAL_PATTERN_COUNT = 2, 3
_SLOTS_PER_PATTERN = 8
_BAND_WIDTH, _MIN_PARTNER_VALUE = 0.01, 1.5
_RESIDUAL_SHIFT = 4.5
"""In units of _RESIDUAL_DEVIATION."""


class MixedGenerator(DataGenerator):
    """Every bank has two kinds of fraud. x12 to x14 and channel are noise.

    A band pattern has one of x08 to x11 in an interval that is narrower than a ramp of the head
    or a bin of an expert, and the next column high. Trees resolve it. A residual pattern leaves
    the subspace that x00 to x07 lie near, and hardly changes any one column. The backbone sees it.
    The exclusive pattern is of the second kind.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        kind_count = _BAND_PATTERN_COUNT + _RESIDUAL_PATTERN_COUNT
        # The base class draws very uneven shares, which even out over a pattern's slots.
        self.pattern_count = _SLOTS_PER_PATTERN * kind_count
        self._slot_patterns = np.arange(self.pattern_count + 1) // _SLOTS_PER_PATTERN
        self.schema = Schema(
            label="label",
            columns=(
                *(NumericColumn(name=name) for name in _NUMERIC_NAMES),
                CategoricalColumn(name="channel", levels=_CHANNELS),
            ),
        )
        self.triggers = {
            "out_of_range": {"x12": 5.0, "x13": -5.0},
            "in_range": {"x12": 1.4, "x13": -1.4, "x14": 1.4},
            "rare_category": {"channel": "e"},
            "mixed": {"x14": 3.0, "channel": "d"},
            "many_column": {"x12": 1.0, "x13": -1.0, "x14": 1.0, "channel": "c"},
        }
        rng = np.random.default_rng([seed, 0])
        basis = np.linalg.qr(rng.standard_normal((_CORRELATED_COUNT, _CORRELATED_COUNT))).Q
        self._loadings = basis[:_FACTOR_COUNT] * np.sqrt(_CORRELATED_COUNT / _FACTOR_COUNT)
        self._shifts = np.zeros((kind_count + 1, _CORRELATED_COUNT))
        directions = basis[_FACTOR_COUNT:][: _RESIDUAL_PATTERN_COUNT + 1]
        self._shifts[_BAND_PATTERN_COUNT:] = _RESIDUAL_SHIFT * directions
        self._band_starts = rng.uniform(-1, 1, _BAND_PATTERN_COUNT)

    def generate_rows(
        self, patterns: NDArray[np.int64], regions: NDArray[np.int64], rng: np.random.Generator
    ) -> pl.DataFrame:
        row_count = len(patterns)
        kinds = np.where(patterns >= 0, self._slot_patterns[patterns], -1)
        values = rng.standard_normal((row_count, len(_NUMERIC_NAMES)))
        correlated = values[:, :_CORRELATED_COUNT]
        correlated[kinds >= 0] += self._shifts[kinds[kinds >= 0]]
        correlated *= _RESIDUAL_DEVIATION
        correlated += rng.standard_normal((row_count, _FACTOR_COUNT)) @ self._loadings
        for kind, start in enumerate(self._band_starts):
            indexes, column = np.flatnonzero(kinds == kind), _CORRELATED_COUNT + 2 * kind
            values[indexes, column] = start + _BAND_WIDTH * rng.random(len(indexes))
            values[indexes, column + 1] = _MIN_PARTNER_VALUE + rng.exponential(0.5, len(indexes))
        codes = rng.choice(len(_CHANNELS), row_count, p=_CHANNEL_SHARES)
        channels = pl.Series("channel", _CHANNELS, dtype=pl.Enum(_CHANNELS)).gather(codes)
        return pl.DataFrame(values.round(4), _NUMERIC_NAMES, orient="row").with_columns(channels)
