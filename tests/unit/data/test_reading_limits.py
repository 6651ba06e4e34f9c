"""Files with the bytes of a valid file that means something else (docs/threat-model.md).

Each test asserts the bound: what is misread, and the option or the size at which it no longer is.
"""

from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from tests.support.category_exponents import read_codes
from tests.support.category_punctuation import read_categories
from tests.support.data_times import SCHEMA, format_times, read_path
from tests.support.data_uncommon_files import infer_with_column
from tests.support.data_whole_rows import FRAME, ROW_COUNT


def test_subtotal_without_a_caption_is_refused_by_its_id_and_changes_no_other_row(tmp_path):
    frame = FRAME.with_row_index("id")
    frame.write_csv(path := tmp_path / "bank.csv")
    schema = infer_schema([path], "y").schema
    expected = read_path(path, schema)
    pl.concat(
        [frame[:300], frame[:300].select("amount").sum(), frame[300:]], how="diagonal"
    ).write_csv(path)

    np.testing.assert_array_equal(np.delete(read_path(path, schema), 300, axis=0), expected)
    with pytest.raises(DataError, match="row 302: an empty value is not an id"):
        read_path(path, schema, id_columns=["id"])


def test_integer_codes_with_an_unknown_name_need_the_categorical_flag(tmp_path):
    assert infer_with_column(tmp_path, "resp", [5, 14, 51]).schema.columns[-1].kind == "numeric"
    schema = infer_schema([tmp_path / "bank.csv"], "y", categorical=["resp"]).schema
    assert len(np.unique(read_path(tmp_path / "bank.csv", schema)[:ROW_COUNT, -1])) == 3


def test_lost_pm_is_refused_only_if_the_file_also_has_mornings(tmp_path):
    def read_hours(hours):
        times = [datetime(2026, 1, 17, hour, minute) for hour in hours for minute in range(1, 60)]
        pl.DataFrame({"time": format_times(times, "%F %I:%M")}).write_csv(tmp_path / "bank.csv")
        return set(read_path(tmp_path / "bank.csv")[:, 0].astype(int).tolist())

    assert read_hours([14, 15, 16]) == {2, 3, 4}
    with pytest.raises(DataError, match="lost AM or PM"):
        read_hours([10, 11, 14, 15, 16])


def test_swapped_day_and_month_are_refused_once_a_file_reaches_the_13th(tmp_path):
    def read_days(pattern, day_count, options):
        times = [datetime(2026, 3, 1, 13, 30) + timedelta(days=day) for day in range(day_count)]
        pl.DataFrame({"time": format_times(times, pattern)}).write_csv(tmp_path / "bank.csv")
        reader = FileReader(tmp_path / "bank.csv", SCHEMA, options)
        [batch] = reader.iterate_batches()
        return batch.features["time"].dt.day().to_list(), reader.resolved_format

    options = InputOptions().attach_format(read_days("%d/%m/%Y %R", 20, InputOptions())[1])
    assert read_days("%m/%d/%Y %R", 12, options)[0] == [3] * 12
    with pytest.raises(DataError, match="date_order"):
        read_days("%m/%d/%Y %R", 13, options)


@pytest.mark.parametrize(("version", "level_count"), [(2, 2), (3, 1)])
def test_only_early_schemas_keep_typographic_marks_and_exponents(tmp_path, version, level_count):
    shops = read_categories(tmp_path, ["joe's", "joe\u2019s"], version, {"bucket_count": 256})
    assert len(set(shops)) == level_count
    assert len(set(read_codes(tmp_path, ["4e+05", "400000"], version))) == level_count
