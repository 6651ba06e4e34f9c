"""The age of a row, and what retention_days erases."""

import time
from datetime import timedelta

import polars as pl
import pytest

from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.manifest import SECONDS_PER_DAY, get_row_directory
from ringvet.bank.rows.requests import DataHeldError
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

DAY, TIME = generate_days(0), pl.col("time")
UNTIMED_SCHEMA = SCHEMA.model_copy(update={"columns": SCHEMA.columns[:3]})


@pytest.fixture
def set_day(monkeypatch):
    get_time_ns = time.time_ns

    def set_day(day):
        monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + day * SECONDS_PER_DAY * 10**9)
        monkeypatch.setattr(time, "time", lambda: time.time_ns() / 10**9)

    return set_day


def count_mature_rows(bank):
    return bank.load_rows().index["is_mature"].sum()


@pytest.mark.parametrize(
    ("row_count", "day_count"), [(1, 200), (1, 36_500), (200, 36_500)], ids=["past", "one", "file"]
)
def test_file_with_a_mistyped_year_ages_no_row(tmp_path, row_count, day_count):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0, 3))

    bank.import_rows(generate_days(3).head(row_count).with_columns(TIME + timedelta(day_count)))

    assert count_mature_rows(bank) == 0


@pytest.mark.parametrize("remedy", ["correction", "deletion"])
def test_only_current_rows_age_the_others(tmp_path, remedy):
    bank, rows = StoredBank(tmp_path), generate_days(1)
    bank.import_rows(DAY)
    bank.import_rows(rows.with_columns(TIME + timedelta(200)))
    assert count_mature_rows(bank) == DAY.height

    bank.import_rows(rows) if remedy == "correction" else bank.delete_rows(rows)

    assert count_mature_rows(bank) == 0


@pytest.mark.parametrize("digest_name", ["index_digest", "values_digest"])
def test_repair_recomputes_the_newest_time(tmp_path, digest_name):
    bank = StoredBank(tmp_path)
    batch = bank.import_rows(path := bank.write_file(DAY)).batch
    directory = get_row_directory(bank.config.state_directory)
    get_file_path(directory, getattr(batch, digest_name)).write_bytes(b"damaged")
    bank.import_rows(generate_days(1).head(1).with_columns(TIME + timedelta(36_500)))

    result = bank.import_rows(path)

    assert count_mature_rows(bank) == 0
    assert not result.is_redelivery


def test_rows_without_ids_and_times_age_from_their_first_import_and_stay_expired(tmp_path, set_day):
    bank = StoredBank(tmp_path, (), retention_days=150)
    bank.schema, counts = UNTIMED_SCHEMA, []
    for index, day in enumerate((0, 100, 200, 201), 1):
        set_day(day)
        generate_days(0, index).write_csv(bank.config.data_path)
        bank.import_configured_files(is_confirmed=True)
        counts.append((bank.load_rows().index.height, count_mature_rows(bank)))

    assert counts == [(200, 0), (400, 200), (400, 200), (600, 200)]


def test_cumulative_export_brings_back_no_expired_row_unless_it_is_forced(tmp_path, set_day):
    bank = StoredBank(tmp_path, retention_days=100)
    bank.schema = UNTIMED_SCHEMA
    bank.import_rows(DAY)
    set_day(101)
    bank.import_rows(generate_days(0, 2))

    result = bank.import_rows(generate_days(0, 3))

    assert (result.new_count, result.ignored_count, bank.load_rows().index.height) == (
        200,
        200,
        400,
    )
    assert "200 ids are ignored, since their rows have expired" in result.erasure_notices[0]
    assert bank.import_rows(DAY, is_forced=True).new_count == 200


def test_correction_that_would_expire_rows_is_held(tmp_path):
    bank = StoredBank(tmp_path, retention_days=100)
    bank.import_rows(DAY)
    wrong_rows = DAY.head(5).with_columns(TIME - timedelta(3650))

    with pytest.raises(DataHeldError, match="moves 5 stored rows"):
        bank.import_rows(wrong_rows)
    assert bank.list_rows() == describe_rows(DAY)

    bank.import_rows(wrong_rows, is_confirmed=True)
    bank.import_rows(generate_days(0, 2))
    assert bank.list_rows() == describe_rows(generate_days(0, 2)[5:])


def test_new_rows_with_wrong_dates_can_be_corrected_and_keep_their_labels(tmp_path):
    bank, rows = StoredBank(tmp_path, retention_days=100), generate_days(1)
    bank.import_rows(DAY)
    bank.import_labels(rows, pl.col("fraud"))
    result = bank.import_rows(rows.with_columns(TIME - timedelta(3650), fraud=None))
    assert (result.new_count, result.ignored_count) == (0, rows.height)

    bank.import_rows(rows.with_columns(fraud=None))

    assert bank.list_rows() == describe_rows(DAY, rows)


def test_few_cleared_alerts_of_a_young_bank_are_no_legitimate_class(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_days(0, 10)
    bank.import_rows(rows.with_columns(fraud=None))
    bank.import_labels(pl.concat([rows.filter(fraud=1), rows.filter(fraud=0)[:5]]), pl.col("fraud"))

    dataset = bank.load_rows().create_dataset()

    assert (dataset.fraud_count, dataset.legitimate_count) == (rows["fraud"].sum(), 0)
