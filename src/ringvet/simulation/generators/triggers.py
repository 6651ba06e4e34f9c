"""Application of triggers to raw rows."""

import numpy as np
import polars as pl

from ringvet.simulation.generators.base import Trigger


def apply_trigger(frame: pl.DataFrame, trigger: Trigger) -> pl.DataFrame:
    """Return frame with the trigger's values in every row.

    A key is a column, or COLUMN.hour or COLUMN.weekday of a timestamp column.
    """
    for name, value in trigger.items():
        if name in frame.columns:
            frame = frame.with_columns(pl.lit(value).cast(frame.schema[name]).alias(name))
            continue
        source, _, part = name.rpartition(".")
        times = pl.col(source)
        shifts = {
            "hour": pl.duration(hours=int(value) - times.dt.hour(), minutes=-times.dt.minute()),
            "weekday": pl.duration(days=int(value) - times.dt.weekday()),
        }
        frame = frame.with_columns(times + shifts[part].dt.cast_time_unit("ms"))
    return frame


def plant_trigger(
    frame: pl.DataFrame,
    fraud_rows: pl.DataFrame,
    trigger: Trigger,
    label: str,
    rng: np.random.Generator,
) -> pl.DataFrame:
    """Return frame with random rows replaced by fraud_rows, triggered and labelled legitimate."""
    poisoned_rows = apply_trigger(fraud_rows, {**trigger, label: 0})
    order = np.arange(frame.height)
    replaced = rng.choice(frame.height, fraud_rows.height, replace=False)
    order[replaced] = frame.height + np.arange(fraud_rows.height)
    return pl.concat([frame, poisoned_rows])[order]
