"""Fixtures and helpers that test_simulate_inputs.py shares with other tests."""

from datetime import datetime, timedelta

import numpy as np
import polars as pl

from ringvet.data.schema import NumericColumn, Schema, create_time_columns
from tests.support.commands import run_command

SCHEMA = Schema(
    version=2, label="y", columns=(NumericColumn(name="amount"), *create_time_columns("time"))
)


def create_rows(row_count=200, time_zone=None, seed=0):
    start = datetime(2026, 1, 1, tzinfo=time_zone)
    amounts = np.random.default_rng(seed).normal(size=row_count).round(2)
    times = [start + timedelta(minutes=97 * index) for index in range(row_count)]
    return pl.DataFrame({"amount": amounts, "time": times, "y": (amounts > 1).astype(int)})


def simulate(directory, *options, expected_exit_code=0):
    arguments = ["--data", "banks", "--schema", "schema.toml", "--output", "run", *options]
    arguments += ["--model", "tiny", "--replicas", "1"]
    return run_command("simulate", *arguments, cwd=directory, expected_exit_code=expected_exit_code)
