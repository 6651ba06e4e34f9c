"""A timestamp_format does not bypass the checks of the year, of PM or of the date order."""

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.tables import delimited
from tests.unit.test_data_times import read_path


def read_values(tmp_path, values, pattern):
    pl.DataFrame({"id": 1, "time": values}).write_csv(tmp_path / "bank.csv")
    return read_path(tmp_path / "bank.csv", timestamp_format=pattern).tolist()


@pytest.mark.parametrize("pattern", ["%F %T", "%-Y-%m-%d %T"])
def test_four_digit_year_directive_does_not_read_the_day(tmp_path, pattern):
    values = ["17-01-26 13:30:00", "18-01-26 13:30:00", "19-01-26 13:30:00"]
    assert read_values(tmp_path, values, pattern) == [[13.5, 6], [13.5, 7], [13.5, 1]]


@pytest.mark.parametrize(
    ("value", "pattern"),
    [("17/01/2026 01:30 PM", "%d/%m/%Y %H:%M %Z"), ("2026-01-17 13:30", "%Y-%m-%d %_H:%M")],
)
def test_afternoon_hour_is_read(tmp_path, value, pattern):
    assert read_values(tmp_path, [value], pattern) == [[13.5, 6]]


def test_later_batch_does_not_change_the_date_order(tmp_path, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", 8)
    with pytest.raises(DataError, match=r"row 3: .* earlier rows are month first"):
        read_values(tmp_path, ["01/13/2026 13:30", "02/01/2026 13:30"], "%d/%m/%Y %H:%M")
