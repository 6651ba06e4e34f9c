"""A small export with every part, whose fraud is of two planted patterns."""

from datetime import datetime, timedelta

import numpy as np
import polars as pl
import torch

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.data.dataset import open_dataset
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.model.ensemble.ensemble import fit_ensemble, select_calibration_rows
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.training import train_expert
from ringvet.model.export import SerializedEnsemble, export_model, load_parts
from ringvet.simulation.planning import plan_learning

CHANNELS = ("pos", "web", "atm", "phone", "=cmd")
SCHEMA = Schema(
    version=4,
    label="is_fraud",
    columns=(
        NumericColumn(name="amount", center=30, log_threshold=1),
        NumericColumn(name="distance", center=10, scale=5),
        NumericColumn(name="age", center=45, scale=15),
        CategoricalColumn(name="channel", levels=CHANNELS, code_type="text"),
        CategoricalColumn(name="merchant", bucket_count=16, code_type="integer"),
        *create_time_columns("time"),
    ),
)
PATTERN_COLUMNS = {1: {"amount", "channel"}, 2: {"distance", "time"}}


def generate_frame(row_count, seed):
    """pattern 1 is a large amount in the last channel, and 2 a long distance at night."""
    generator = np.random.default_rng(seed)
    patterns = generator.choice(3, row_count, p=[0.97, 0.015, 0.015])
    hours = np.where(patterns == 2, 3, generator.normal(13, 5, row_count).astype(int) % 24)
    minutes = 1440 * generator.integers(90, size=row_count) + 60 * hours + 7
    channels = generator.choice(5, row_count, p=[0.4, 0.3, 0.15, 0.1, 0.05])
    ages = generator.normal(45, 15, row_count).clip(18).round()
    return pl.DataFrame(
        {
            "id": [f"{index:05}" for index in range(row_count)],
            "amount": generator.lognormal(3.4 + 2 * (patterns == 1), 0.7).round(2),
            "distance": np.abs(generator.normal(10 + 11 * (patterns == 2), 4)),
            "age": pl.Series(np.where(generator.random(row_count) < 0.1, np.nan, ages)),
            "channel": np.array(CHANNELS)[np.where(patterns == 1, 4, channels)],
            "merchant": generator.integers(1000, size=row_count),
            "time": [datetime(2026, 1, 1) + timedelta(minutes=int(item)) for item in minutes],
            "is_fraud": patterns > 0,
            "pattern": patterns,
        }
    ).fill_nan(None)


def export_trained_model(directory, seed=0, row_count=20_000, has_distinct_experts=False):
    """Write an export of a backbone, 3 experts and a local model to directory / "model"."""
    directory.mkdir(exist_ok=True)
    generate_frame(row_count, seed).write_parquet(directory / "bank.parquet")
    dataset = open_dataset(directory / "bank.parquet", SCHEMA, directory / "cache")
    settings, counts = plan_learning([row_count], SCHEMA)[0], SCHEMA.level_counts
    training = settings.training.model_copy(update={"min_step_count": 60, "max_step_count": 60})
    ring = train_plain_ring(settings.model, training, counts, [dataset], 2, seed)
    experts = dict.fromkeys("abc", train_expert(dataset, counts, settings.ensemble))
    if has_distinct_experts:
        experts = {x: train_expert(dataset, counts, settings.ensemble, seed=ord(x)) for x in "cab"}
    local_model = train_local_model(dataset, counts).to_bytes()
    rows, labels = select_calibration_rows(dataset)
    with torch.no_grad():
        logits = create_scorer(settings.model, ring.release, ring.end_layers[0])(rows)
    parts = load_parts(experts, local_model, SCHEMA)
    fitted = fit_ensemble(rows, labels, logits, *parts, settings.ensemble, 1, SCHEMA)
    ensemble = SerializedEnsemble(experts, local_model, fitted.calibration)
    arguments = settings.model, SCHEMA, ring.release, ring.end_layers[0], {"checkpoint_id": 7}
    export_model(directory / "model", *arguments, ensemble=ensemble)
    return directory / "model"
