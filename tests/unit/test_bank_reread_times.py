"""Rows whose times an earlier release misread get no second privacy budget."""

from datetime import datetime, timedelta

import polars as pl
import pytest

from ringvet.bank import training_jobs
from ringvet.data.columns import create_time_columns
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.protocol.document import compute_digest
from tests.unit import test_bank_privacy_budget as budget_tests
from tests.unit.test_bank_privacy_budget import LATER_ROWS, NEW_ROWS, OLD_ROWS, Bank

HOUR_COLUMN, WEEKDAY_COLUMN = create_time_columns("time")
INDEXES = pl.int_range(pl.len())
TIMES = pl.lit(datetime(2026, 1, 5)) + pl.duration(minutes=(pl.col("x") * 1e6).cast(pl.Int64))
DATES = TIMES.dt.truncate("1d").dt.replace_time_zone("UTC")


def compute_released_key(options: InputOptions) -> str:
    return compute_digest(options.model_dump_json(exclude_defaults=True).encode())


def insert_placeholders(placeholder: datetime) -> pl.Expr:
    return pl.when(INDEXES < 2).then(placeholder).otherwise(TIMES)


@pytest.mark.parametrize(
    ("columns", "options", "misread_times", "times"),
    [
        (
            (HOUR_COLUMN, WEEKDAY_COLUMN, *create_time_columns("settled")),
            {"missing_values": ["1900-01-01"]},
            insert_placeholders(datetime(1900, 1, 8)),
            insert_placeholders(datetime(1900, 1, 1)),
        ),
        (
            (HOUR_COLUMN, WEEKDAY_COLUMN),
            {"timestamp_format": "@%s", "time_zone": "America/Chicago"},
            pl.format("@{}", TIMES.dt.epoch("s") + 6 * 3600),
            pl.format("@{}", TIMES.dt.epoch("s")),
        ),
        ((WEEKDAY_COLUMN,), {"time_zone": "America/Chicago"}, DATES - timedelta(days=1), DATES),
    ],
    ids=["missing_time", "unix_time", "utc_date"],
)
def test_corrected_reading_gives_no_new_budget(
    tmp_path, monkeypatch, columns, options, misread_times, times
):
    """The current reader gives for misread_times what 0.3.0 gave for times."""
    schema = Schema(version=2, label="fraud", columns=(*budget_tests.SCHEMA.columns, *columns))
    settings = budget_tests.SETTINGS.model_copy(update={"data_schema": schema})
    monkeypatch.setattr(budget_tests, "SETTINGS", settings)
    bank = Bank(tmp_path)
    misread_rows = OLD_ROWS.with_columns(time=misread_times, settled=misread_times)
    old_rows, new_rows, later_rows = (
        rows.with_columns(time=times, settled=times) for rows in (OLD_ROWS, NEW_ROWS, LATER_ROWS)
    )
    with monkeypatch.context() as patch:
        patch.setattr(training_jobs, "compute_encoding_key", compute_released_key)
        bank.load_rows(misread_rows, name="bank.parquet", **options)

    bank.load_rows(old_rows, new_rows, name="bank.parquet", **options)
    bank.load_rows(old_rows, new_rows, later_rows, name="bank.parquet", **options)

    assert len(bank.class_counts) >= 2
    assert len({row[:2] for row in bank.trained_rows}) == len(bank.trained_rows)
