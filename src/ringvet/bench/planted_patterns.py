"""New fraud patterns for any data: legitimate rows in which a few columns have other values."""

from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.random import Generator
from scipy.special import ndtr

from ringvet.data.schema import Schema

POOL_SIZE = 2000
MIN_MATCH_RATE, MAX_MATCH_RATE = 1e-4, 1.5e-3
"""The share of legitimate rows that lie in a random pattern's ranges."""
BANK_COLUMNS = ("state", "city_pop")
"""Sparkov is split by these, so a pattern in them would exist at one bank only."""
_CARD_TESTING_RANGES = {
    "amt": (1, 4),
    "minutes_since_last": (1, 5),
    "count_24h": (3, 12),
    "amount": (1, 4),
    "seconds_since_previous": (60, 300),
    "transaction_count_24h": (3, 12),
}


@dataclass(frozen=True)
class PlantedPattern:
    name: str
    pools: dict[str, pl.Series]
    """For each column of the pattern, the values to draw from."""

    def create_rows(
        self, frame: pl.DataFrame, label: str, row_count: int, rng: Generator
    ) -> pl.DataFrame:
        """Return fraud rows whose other columns are those of frame's legitimate rows."""
        legitimate = frame.filter(pl.col(label) == 0)
        rows: pl.DataFrame = legitimate[
            rng.permutation(np.arange(max(row_count, legitimate.height)))[:row_count]
            % legitimate.height
        ]
        return rows.with_columns(
            *(
                pool[rng.integers(len(pool), size=row_count)].cast(frame.schema[name]).alias(name)
                for name, pool in self.pools.items()
            ),
            pl.lit(1, frame.schema[label]).alias(label),
        )


def create_card_testing(schema: Schema, rng: Generator) -> PlantedPattern:
    """Amounts of 1 to 4, minutes apart, for Sparkov and for the transactions generator."""
    pools = {
        name: pl.Series(rng.uniform(*limits, POOL_SIZE).round(2 if name.startswith("am") else 0))
        for name, limits in _CARD_TESTING_RANGES.items()
        if name in schema.source_names
    }
    return PlantedPattern("card testing", pools)


def create_range_pattern(
    schema: Schema, legitimate: pl.DataFrame, rng: Generator
) -> PlantedPattern:
    """Two to four columns, each in a range or with one or two levels."""
    columns = [c for c in schema.columns if c.kind != "time" and c.name not in BANK_COLUMNS]
    while True:
        masks = {}
        for index in rng.choice(len(columns), rng.integers(2, 5), replace=False):
            values = legitimate[columns[index].name]
            if columns[index].kind == "categorical":
                levels = values.drop_nulls().unique().sort()
                levels = levels[rng.integers(len(levels), size=rng.integers(1, 3))]
                masks[values.name] = values.is_in(levels.implode()).fill_null(False)
            else:
                width = rng.uniform(0.03, 0.25)
                start = rng.choice([0, 1 - width, rng.uniform(0, 1 - width)])
                low, high = (values.quantile(min(1, item)) for item in (start, start + width))
                masks[values.name] = values.is_between(low, high).fill_null(False)
        if MIN_MATCH_RATE < np.all(list(masks.values()), axis=0).mean() < MAX_MATCH_RATE:
            pools = {name: legitimate[name].filter(mask) for name, mask in masks.items()}
            return PlantedPattern("ranges", pools)


def create_bell_pattern(schema: Schema, legitimate: pl.DataFrame, rng: Generator) -> PlantedPattern:
    """Four numeric columns, each normal around 1.5 to 2 deviations from its median."""
    names = [c.name for c in schema.columns if c.kind == "numeric" and c.name not in BANK_COLUMNS]
    pools = {}
    for name in rng.choice(names, 4, replace=False):
        values = legitimate[name].drop_nulls().sort()
        ranks = ndtr(rng.normal(rng.choice([-1, 1]) * rng.uniform(1.5, 2), 0.4, POOL_SIZE))
        pools[str(name)] = values[(ranks * (len(values) - 1)).astype(np.int64)]
    return PlantedPattern("bells", pools)
