"""Typographic quotes and dashes in categories."""

import polars as pl
import pytest

from ringvet.data.dataset import encode_frame
from ringvet.data.names import ASCII_PUNCTUATION, normalize_level
from ringvet.data.schema import MISSING_INDEX, UNSEEN_INDEX, CategoricalColumn, Schema
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.category_punctuation import read_categories
from tests.support.data_uncommon_files import infer_with_column, read_encoded_rows

ASCII_VALUES = ["joe's", 'the "oak" inn', "north - south"]
TYPOGRAPHIC_VALUES = ["joe\u2019s", "the \u201coak\u201d inn", "north \u2013 south"]


@pytest.mark.parametrize("fields", [{"levels": tuple(ASCII_VALUES)}, {"bucket_count": 4096}])
def test_both_forms_have_one_index(tmp_path, fields):
    indexes = read_categories(tmp_path, ASCII_VALUES + TYPOGRAPHIC_VALUES, 3, fields)
    assert indexes[:3] == indexes[3:]
    assert len(set(indexes) - {MISSING_INDEX, UNSEEN_INDEX}) == 3


@pytest.mark.parametrize("version", [2, 3])
def test_frame_and_file_have_one_encoding(tmp_path, version):
    column = CategoricalColumn(name="shop", bucket_count=4096)
    frame = pl.DataFrame({"shop": TYPOGRAPHIC_VALUES, "y": 0})
    rows, _ = encode_frame(frame, Schema(version=version, label="y", columns=(column,)))
    expected = read_categories(tmp_path, TYPOGRAPHIC_VALUES, version, {"bucket_count": 4096})
    assert rows[:, 0].tolist() == expected


def test_both_forms_give_one_inferred_schema_and_the_same_rows(tmp_path):
    schemas, rows = [], []
    for values in (ASCII_VALUES, TYPOGRAPHIC_VALUES, ASCII_VALUES + TYPOGRAPHIC_VALUES):
        schemas.append(infer_with_column(tmp_path, "shop", values).schema)
        rows.append(read_encoded_rows(tmp_path / "bank.csv", schemas[0]).tobytes())
    assert schemas[0].columns[-1].name == "shop"
    assert len(set(schemas)) == len(set(rows)) == 1


@pytest.mark.parametrize("missing_values", [ASCII_VALUES, TYPOGRAPHIC_VALUES])
def test_missing_value_matches_both_forms(tmp_path, missing_values):
    values = ASCII_VALUES + TYPOGRAPHIC_VALUES
    indexes = read_categories(tmp_path, values, 3, {}, missing_values=missing_values)
    assert indexes == [MISSING_INDEX] * 6


@pytest.mark.parametrize("version", [1, 2])
def test_earlier_schema_keeps_its_encoding(tmp_path, version):
    values = ASCII_VALUES + TYPOGRAPHIC_VALUES
    assert read_categories(tmp_path, values, version, {"levels": values}) == [2, 3, 4, 5, 6, 7]


def test_no_character_becomes_typographic_in_an_inferred_level():
    text = " ".join(map(chr, range(0x20000))).translate(str.maketrans(ASCII_PUNCTUATION))
    assert ASCII_PUNCTUATION.keys().isdisjoint(normalize_level(text))


def test_level_that_no_value_can_match_is_refused():
    column = CategoricalColumn(name="shop", levels=tuple(TYPOGRAPHIC_VALUES))
    with pytest.raises(ValueError, match=r'"shop": write level "joe.s" with ASCII quotes'):
        Schema(version=3, label="y", columns=(column,))


@pytest.mark.parametrize("fields", [{"levels": ("742",)}, {"bucket_count": 4096}])
@pytest.mark.parametrize("dtype", [pytest.param(pl.String, marks=BROKEN_PROMISE), pl.Decimal(6, 3)])
def test_missing_value_matches_a_code_with_three_decimals(tmp_path, fields, dtype):
    expected = read_categories(tmp_path, ["742", None], 3, fields)
    values = pl.Series(["742.000", "999.000"]).cast(dtype)
    actual = read_categories(tmp_path, values, 3, fields, missing_values=("999",))
    assert actual == expected, "promise: a file gives the rows of its clean equivalent"


@pytest.mark.parametrize("version", [2, 3])
def test_missing_value_with_three_decimals_matches_a_decimal_code(tmp_path, version):
    fields = {"levels": ("742", "999")}
    expected = read_categories(tmp_path, ["742", None], version, fields)
    values = pl.Series(["742.000", "999.000"]).cast(pl.Decimal(6, 3))
    actual = read_categories(tmp_path, values, version, fields, missing_values=("999.000",))
    assert actual == expected


@pytest.mark.parametrize(
    ("dtype", "levels"),
    [
        (pl.Decimal(10, 3), ("1", "1000")),
        pytest.param(pl.Decimal(10, 3), ("1000",), marks=BROKEN_PROMISE),
        pytest.param(pl.String, ("1", "1000"), marks=BROKEN_PROMISE),
    ],
)
def test_code_with_three_decimals_is_not_a_thousands_group(tmp_path, dtype, levels):
    expected = read_categories(tmp_path, ["1", "1000", None], 3, {"levels": levels})
    values = pl.Series(["1.000", "1000.000", None]).cast(dtype)
    actual = read_categories(tmp_path, values, 3, {"levels": levels})
    assert actual == expected, "promise: a file gives the rows of its clean equivalent"
    schema = Schema(version=3, label="y", columns=(CategoricalColumn(name="shop", levels=levels),))
    rows, _ = encode_frame(pl.DataFrame({"shop": values, "y": 0}), schema)
    assert rows[:, 0].tolist() == expected


@pytest.mark.parametrize("fields", [{"levels": ("9000",)}, {"bucket_count": 4096}])
def test_code_with_a_thousands_separator_is_not_a_missing_value(tmp_path, fields):
    expected = read_categories(tmp_path, ["9.000", None], 3, fields)
    assert read_categories(tmp_path, ["9.000", "9"], 3, fields, missing_values=("9",)) == expected
