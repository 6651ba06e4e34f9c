"""A schema that grows, and rows in which the added column and level carry a signal."""

import numpy as np
import polars as pl

from ringvet.data.schema import NumericColumn

DEVICE_RISK = NumericColumn(name="device_risk")
NEW_CHANNEL = "wallet"


def add_device_risk_and_wallet(schema):
    """Return schema as its file would be after an operator's edit."""
    columns = [
        item.model_copy(update={"levels": (*item.levels, NEW_CHANNEL)})
        if item.name == "channel"
        else item
        for item in schema.columns
    ]
    return schema.model_copy(update={"columns": (*columns, DEVICE_RISK)})


def add_new_pattern(frame, seed, share=0.01):
    """Relabel random rows as fraud that only device_risk or the new channel tells apart."""
    generator = np.random.default_rng(seed)
    draws = generator.random(frame.height)
    is_risky, is_wallet = pl.Series(draws < share), pl.Series(draws > 1 - share / 2)
    risk = generator.normal(size=frame.height).clip(max=2) + 3.5 * is_risky.to_numpy()
    return frame.with_columns(
        channel=pl.when(is_wallet).then(pl.lit(NEW_CHANNEL)).otherwise(pl.col("channel").cast(str)),
        device_risk=pl.Series(risk).round(2),
        is_fraud=(pl.col("is_fraud").cast(bool) | is_risky | is_wallet).cast(int),
    )
