"""Any large shift of a column is named, whatever caused it."""

import polars as pl
import pytest

from ringvet.data.checks import check_batch
from ringvet.data.checks.statistics import compute_statistics
from tests.support.data_checks import (
    AMOUNT,
    PROFILE,
    SCHEMA,
    create_rows,
    list_findings,
    replace_values,
)


def select_tenths(count):
    return pl.int_range(pl.len()) % 10 < count


@pytest.mark.parametrize(
    ("expression", "expected_detail"),
    [
        (replace_values("amount", 0, select_tenths(3)), "30% of the values are 0, against 0%"),
        (replace_values("amount", 0, select_tenths(8)), "80% of the values are 0, against 0%"),
        (replace_values("risk", 35, select_tenths(5)), "50% are exactly 35, against"),
        (AMOUNT * 3, "have moved away from those of the training rows"),
        (pl.col("balance").abs(), "have moved away from those of the training rows"),
        (pl.lit("DE").alias("country"), '100% are "de", against 3'),
        (replace_values("merchant", pl.lit("Miller Shop 7"), select_tenths(6)), "60% are"),
        (replace_values("time", pl.col("time").dt.replace(hour=9), select_tenths(5)), "in hour 9"),
        (pl.datetime(2026, 3, 2, 9).alias("time"), "100% are in hour 9"),
    ],
)
def test_shifted_column_is_the_only_one_that_is_named(expression, expected_detail):
    rows = create_rows(2000).with_columns(expression)

    (finding,) = check_batch(compute_statistics(rows, SCHEMA), PROFILE)

    assert (finding.column, finding.is_error) == (expression.meta.output_name(), False)
    assert expected_detail in finding.detail


@pytest.mark.parametrize("row_count", [200, 5000])
@pytest.mark.parametrize("fraud_share", [0, 0.3, 1])
@pytest.mark.parametrize("seed", [2, 3, 4])
def test_any_mixture_of_the_classes_is_no_shift(row_count, fraud_share, seed):
    fraud_count = round(fraud_share * row_count)
    rows = create_rows(row_count, seed).slice(fraud_count)
    fraud_rows = create_rows(row_count, seed, is_fraud=True).head(fraud_count)

    assert list_findings(pl.concat([rows, fraud_rows])) == []


@pytest.mark.parametrize("other_row_count", [0, 30, 200])
def test_three_payments_just_under_a_round_limit_are_scored(other_row_count):
    rows = create_rows(3 + other_row_count)
    rows = rows.with_columns(replace_values("amount", 9999, pl.int_range(pl.len()) < 3))

    assert not any(is_error for _, _, is_error in list_findings(rows))


def test_three_placeholders_in_a_column_that_is_not_money_are_an_error():
    rows = create_rows(50)
    rows = rows.with_columns(replace_values("age_days", 99_999, pl.int_range(pl.len()) < 3))

    assert list_findings(rows) == [("age_days", "sentinel", True)]


@pytest.mark.parametrize("start_hour", [9, 13])
def test_file_of_two_hours_is_no_shift(start_hour):
    times = pl.datetime(2026, 3, 2, start_hour) + pl.duration(seconds=12 * pl.int_range(pl.len()))

    assert list_findings(create_rows(600).with_columns(time=times)) == []
