"""Valid values that get the wrong category, and columns that get the wrong kind."""

import pytest

from ringvet.data.schema import CategoricalColumn
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_data_uncommon_files import infer_with_column

pytestmark = BROKEN_PROMISE


@pytest.mark.parametrize("fields", [{"levels": ("joe's",)}, {"bucket_count": 256}])
def test_typographic_apostrophe_gives_the_same_category(fields):
    column = CategoricalColumn(name="shop", **fields)
    plain, typographic = column.encode_values(["joe's", "joe\u2019s"])
    assert plain == typographic, "promise: the same rows as the clean equivalent"


def test_duration_with_an_unknown_name_is_no_time(tmp_path):
    column = infer_with_column(tmp_path, "x7", ["05:30", "12:10"]).schema.columns[-1]
    assert column.kind != "time", "promise: a valid column is classified"
