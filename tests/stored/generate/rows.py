"""Synthetic payments with every kind of column, in the formats that version 1 reads."""

from datetime import datetime

import numpy as np
import polars as pl

BANK_NAMES = ("east", "north", "south", "west")
WEEK_SECONDS = 7 * 24 * 3600


def create_payments(row_count, seed):
    """Fraud is a large amount at night, or a distant purchase with a prepaid card."""
    rng = np.random.default_rng(seed)
    frame = pl.DataFrame(
        {
            "paid_at": rng.integers(0, 6 * WEEK_SECONDS, row_count),
            "amount": rng.lognormal(4, 1.2, row_count).round(2),
            "distance": rng.exponential(30, row_count).round(1),
            "age": np.where(rng.random(row_count) < 0.1, np.nan, rng.integers(18, 90, row_count)),
            "card": rng.choice(["debit", "credit", "prepaid"], row_count, p=[0.4, 0.3, 0.3]),
            "mcc": rng.choice([742, 4511, 5411, 5812], row_count),
            "is_online": rng.random(row_count) < 0.4,
        },
        nan_to_null=True,
    ).with_columns(paid_at=datetime(2024, 3, 4) + pl.duration(seconds="paid_at"))
    is_at_night = (pl.col("amount") > 150) & (pl.col("paid_at").dt.hour() < 6)
    is_distant = (pl.col("distance") > 60) & (pl.col("card") == "prepaid")
    return frame.with_columns(fraud=(is_at_night | is_distant).cast(pl.Int8))


def write_iso_csv(frame, path):
    frame.write_csv(path, datetime_format="%Y-%m-%d %H:%M:%S")


def write_european_csv(frame, path):
    frame.write_csv(path, separator=";", decimal_comma=True, datetime_format="%d.%m.%Y %H:%M:%S")


def write_bank_files(output_directory):
    output_directory.mkdir(parents=True)
    east, north, south, west = (create_payments(1500, seed) for seed in range(4))
    write_iso_csv(east, output_directory / "east.csv")
    write_iso_csv(north, output_directory / "north.csv")
    write_european_csv(south, output_directory / "south.csv")
    west.write_parquet(output_directory / "west.parquet")


def write_scoring_files(output_directory):
    """Write the same rows in each format. A few are clipped, missing or have an unlisted level."""
    output_directory.mkdir(parents=True)
    frame = create_payments(400, seed=100)
    frame = frame.with_columns(
        frame["amount"].scatter([0, 1, 2], [2e6, -35.5, None]),
        frame["distance"].scatter(3, 9000.0),
        frame["card"].scatter([4, 5, 6], ["virtual", None, " DEBIT"]),
        frame["mcc"].scatter(7, 7995),
        frame["paid_at"].scatter(8, None),
        frame["is_online"].scatter(9, None),
    )
    write_iso_csv(frame, output_directory / "iso.csv")
    write_european_csv(frame, output_directory / "european.csv")
    frame.write_parquet(output_directory / "typed.parquet")
    frame.with_columns(pl.col("paid_at").dt.epoch("s")).write_csv(output_directory / "unix.csv")
    frame.write_csv(output_directory / "utc.csv", datetime_format="%Y-%m-%dT%H:%M:%SZ")
