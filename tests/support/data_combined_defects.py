"""Fixtures and helpers that test_data_combined_defects.py shares with other tests."""

import polars as pl

from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.model.config import MODEL_PRESETS
from ringvet.settings import LearningSettings
from tests.support import bank_rows
from tests.support.data_checks import (
    PROFILE,
    SCHEMA,
    list_findings,
)

SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
INDEX, TIME, BALANCE = pl.int_range(pl.len()), pl.col("time"), pl.col("balance")


def select_percent(start, end):
    return (INDEX % 100).is_between(start, end, closed="left")


def is_refused(rows, profile=PROFILE):
    return any(is_error for _, _, is_error in list_findings(rows, profile))


def label_rows(legitimate, fraud):
    return pl.concat([legitimate.with_columns(fraud=0), fraud.with_columns(fraud=1)])


def accept_rows(directory, rows):
    config = BankConfig(
        kit_directory=directory,
        state_directory=directory / "state",
        replicas=(ReplicaAddress(name="replica", address="127.0.0.1:1"),),
        data_path=directory / "bank.parquet",
    )
    rows.write_parquet(config.data_path)
    import_configured_files(config, SCHEMA)
    return config


def list_hold_reasons(config, rows):
    rows.write_parquet(config.data_path)
    return bank_rows.list_hold_reasons(config, SCHEMA)
