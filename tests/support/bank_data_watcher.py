"""Fixtures and helpers that test_bank_data_watcher.py shares with other tests."""

import asyncio

import numpy as np
import polars as pl
import pytest

from ringvet.bank import doctor
from ringvet.bank.rows import data_watcher
from ringvet.bank.rows.data_watcher import DataWatcher
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings

SCHEMA = Schema(label="fraud", columns=(NumericColumn(name="amount"), NumericColumn(name="age")))
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])


def generate_rows(row_count):
    rng = np.random.default_rng(row_count)
    amount, age = rng.lognormal(3, 1, row_count).round(2), rng.integers(18, 80, row_count)
    return pl.DataFrame({"amount": amount, "age": age, "fraud": rng.random(row_count) < 0.1})


OLD_ROWS, NEW_ROWS = generate_rows(1000), generate_rows(1200)
CENT_ROWS = NEW_ROWS.with_columns((pl.col("amount") * 100).round())


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(data_watcher, "POLL_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(doctor, "load_bank_settings", lambda _: SETTINGS)
    OLD_ROWS.write_csv(tmp_path / "bank.csv")
    return BankConfig(
        kit_directory=tmp_path,
        state_directory=tmp_path / "state",
        replicas=(ReplicaAddress(name="replica", address="127.0.0.1:1"),),
        data_path=tmp_path / "bank.csv",
    )


def replace_file(config, text):
    (path := config.data_path.with_name("new.csv")).write_text(text)
    path.replace(config.data_path)


def run_watcher(config, run_scenario=None):
    """Return the row count and whether the file was rejected, for the attempt at the start.

    run_scenario receives an asynchronous function that returns the same for the next attempt.
    """

    async def run_tasks():
        attempts = asyncio.Queue()
        watcher = DataWatcher(
            config,
            SCHEMA,
            lambda rows: rows and rows.create_dataset().row_count,
            lambda *result: attempts.put_nowait(result),
        )
        await watcher.load_data()
        first_result = attempts.get_nowait()
        if run_scenario:
            async with asyncio.timeout(60):
                await run_until_first_completes(watcher.run(), run_scenario(attempts.get))
        return first_result

    return asyncio.run(run_tasks())
