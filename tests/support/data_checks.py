"""Fixtures and helpers that test_data_checks.py shares with other tests."""

from datetime import datetime

import numpy as np
import polars as pl

from ringvet.data.checks import check_batch
from ringvet.data.checks.profile import TrainingProfile, create_profile
from ringvet.data.checks.statistics import compute_statistics
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns

SCHEMA = Schema(
    version=2,
    label="fraud",
    columns=(
        *create_time_columns("time"),
        NumericColumn(name="amount", center=30, scale=1.2, log_threshold=5),
        NumericColumn(name="risk", center=35, scale=13),
        NumericColumn(name="age_days", center=460, scale=260),
        NumericColumn(name="balance", center=0, scale=2000),
        NumericColumn(name="population", center=40_000, scale=2, log_threshold=2000),
        CategoricalColumn(name="country", levels=("de", "gb", "us")),
        CategoricalColumn(name="merchant", bucket_count=64),
        CategoricalColumn(name="city", bucket_count=64),
    ),
)
CITY_COUNT, OWN_CITY_COUNT = 100, 4
AMOUNT = pl.col("amount")
EVERY_TENTH = pl.int_range(pl.len()) % 10 == 0


def create_rows(row_count, seed=1, is_fraud=False, city_count=OWN_CITY_COUNT):
    rng = np.random.default_rng(seed)
    cities = rng.integers(city_count, size=row_count)
    seconds = (rng.normal(2 if is_fraud else 14, 3, row_count) % 24 * 3600).astype(int)
    return pl.DataFrame(
        {
            "time": np.datetime64(datetime(2026, 1, 5), "ms") + seconds.astype("timedelta64[s]"),
            "amount": rng.lognormal(6 if is_fraud else 3.4, 1, row_count).round(2),
            "risk": rng.normal(60 if is_fraud else 35, 13, row_count).clip(1, 100).round(1),
            "age_days": rng.integers(10, 900, row_count).astype(float),
            "balance": rng.normal(0, 2000, row_count).round(2),
            "population": np.round(1000 * 1.08**cities),
            "country": rng.choice(["DE", "GB", "US"], row_count),
            "merchant": [f"Miller Shop {index}" for index in rng.integers(300, size=row_count)],
            "city": [f"Springfield {index}" for index in cities],
        }
    )


def profile_rows(legitimate, fraud):
    profile = create_profile(*(compute_statistics(rows, SCHEMA) for rows in (legitimate, fraud)))
    return TrainingProfile.model_validate_json(profile.model_dump_json())


TRAINING_ROWS, FRAUD_ROWS = create_rows(5000, seed=0), create_rows(100, seed=0, is_fraud=True)
PROFILE = profile_rows(TRAINING_ROWS, FRAUD_ROWS)


def list_findings(frame, profile=PROFILE):
    findings = check_batch(compute_statistics(frame, SCHEMA), profile)
    return [(finding.column, finding.cause, finding.is_error) for finding in findings]


def replace_values(name, value, condition=EVERY_TENTH):
    return pl.when(condition).then(value).otherwise(pl.col(name)).alias(name)
