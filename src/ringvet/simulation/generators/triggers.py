"""Application of triggers to raw rows."""

import numpy as np
import polars as pl

from ringvet.simulation.generators.base import Trigger


def apply_trigger(frame: pl.DataFrame, trigger: Trigger) -> pl.DataFrame:
    """Return frame with the trigger's values in every row."""
    return frame.with_columns(
        pl.lit(value).cast(frame.schema[name]).alias(name) for name, value in trigger.items()
    )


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
