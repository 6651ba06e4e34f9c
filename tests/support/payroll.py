"""Banks with payroll rows, which resemble fraud in every number and are legitimate."""

import numpy as np
import polars as pl

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema

SHIFTS = {"amount": 2.4, "count": 2.4, "distance": 1.2}
CHANNEL = CategoricalColumn(name="channel", levels=("card", "online", "payroll"))
SCHEMA = Schema(label="y", columns=(*(NumericColumn(name=name) for name in SHIFTS), CHANNEL))


def generate_bank(seed, payroll_share, row_count=20_000, payroll_fraud_share=0.0):
    """1% of the rows are fraud, and payroll_fraud_share of those have the channel payroll."""
    rng = np.random.default_rng(seed)
    kinds = rng.choice(3, row_count, p=[0.99 - payroll_share, 0.01, payroll_share])
    columns = {name: rng.normal(shift * (kinds > 0)) for name, shift in SHIFTS.items()}
    is_payroll = (kinds == 2) | (kinds == 1) & (rng.random(row_count) < payroll_fraud_share)
    channels = np.where(is_payroll, "payroll", rng.choice(CHANNEL.levels[:2], row_count))
    return pl.DataFrame(columns | {"channel": channels, "y": (kinds == 1).astype(int)})


def create_dataset(frame, schema=SCHEMA):
    return Dataset.from_tensors(*encode_frame(frame, schema))
