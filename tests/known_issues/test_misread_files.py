"""Valid values that get the wrong category, and columns that get the wrong kind."""

from contextlib import suppress

import polars as pl
import pytest

from ringvet.data.errors import DataError
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_category_punctuation import read_categories
from tests.unit.test_data_times import read_path
from tests.unit.test_data_uncommon_files import infer_with_column

pytestmark = BROKEN_PROMISE


@pytest.mark.parametrize("fields", [{"levels": ("joe's",)}, {"bucket_count": 256}])
def test_typographic_apostrophe_gives_the_same_category(tmp_path, fields):
    plain, typographic = read_categories(tmp_path, ["joe's", "joe\u2019s"], 2, fields)
    assert plain == typographic, "promise: the same rows as the clean equivalent"


def test_duration_with_an_unknown_name_is_no_time(tmp_path):
    column = infer_with_column(tmp_path, "x7", ["05:30", "12:10"]).schema.columns[-1]
    assert column.kind != "time", "promise: a valid column is classified"


def test_afternoon_without_am_or_pm_is_right_or_refused(tmp_path):
    values = [f"2026-01-17 {hour:02}:{minute:02}:00" for hour in (2, 3, 4) for minute in range(60)]
    pl.DataFrame({"time": values}).write_csv(tmp_path / "bank.csv")
    with suppress(DataError):
        hours = read_path(tmp_path / "bank.csv")[:, 0]
        assert hours.min() == 14, "promise: the same rows as the clean equivalent, or an error"
