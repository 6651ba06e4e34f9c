"""The daily files behind `ringvet bench year`."""

import polars as pl

from ringvet.simulation.generators import daily
from ringvet.simulation.generators.daily import DailyGenerator

BANK = "bank-000"


def create_generator(seed=1):
    return DailyGenerator(bank_count=3, mean_row_count=1000, day_count=20, seed=seed)


def test_labels_arrive_late_and_the_last_one_is_true():
    generator = create_generator()
    truth = pl.concat(generator.generate_true_rows(BANK, day) for day in range(4))
    days = range(4 + daily.LABEL_DELAY_DAYS)
    labels = pl.concat(generator.generate_labels(BANK, day).with_columns(day=day) for day in days)
    labels = labels.join(truth.select("transaction_id", true_label="is_fraud"), "transaction_id")

    last_labels = labels.sort("day").unique("transaction_id", keep="last")
    assert (last_labels["is_fraud"] == last_labels["true_label"]).all()
    assert 0.9 * truth["is_fraud"].sum() < last_labels["is_fraud"].sum() < truth["is_fraud"].sum()
    assert (labels["is_fraud"] != labels["true_label"]).any()
    assert labels["day"].median() > 5
    assert truth["transaction_id"].is_unique().all()


def test_rows_change_on_the_calendar_days_and_depend_only_on_the_seed():
    generator = create_generator()
    calendar = generator.calendar
    before, after = (generator.generate_rows(BANK, calendar.new_code_day + i) for i in (-1, 0))

    assert set(after.columns) - set(before.columns) == {daily.NEW_COLUMN}
    assert set(after["channel"]) - set(before["channel"]) == {daily.NEW_CODE}
    assert "is_fraud" not in after.columns
    confirmed = generator.generate_labels(BANK, calendar.new_pattern_day)["transaction_id"]
    count = confirmed.str.starts_with(f"{calendar.new_pattern_day}/").sum()
    assert count == daily.CONFIRMED_ROW_COUNT
    assert after.equals(create_generator().generate_rows(BANK, calendar.new_code_day))
    assert not after.equals(create_generator(seed=2).generate_rows(BANK, calendar.new_code_day))
