"""No value from a bank's file enters a schema, and hashed columns stay usable."""

import re

import numpy as np
import polars as pl
import pytest

from ringvet.data.encoding import encode_column
from ringvet.data.errors import SchemaError
from ringvet.data.inference import infer_schema
from ringvet.data.inference.vocabulary import VocabularyLimits
from ringvet.data.schema import (
    MISSING_INDEX,
    UNSEEN_INDEX,
    CategoricalColumn,
    Schema,
    load_schema,
    save_schema,
)
from ringvet.data.validation import validate_file
from ringvet.vetting.probes import ProbeGrid

ROW_COUNT = 1200


@pytest.fixture
def infer_column(tmp_path):
    """Return a function that infers the column "x7", whose name gives no hint, from values."""

    def infer_values(values, **arguments):
        rng = np.random.default_rng(0)
        frame = pl.DataFrame({"x7": pl.Series(values).gather(np.arange(ROW_COUNT) % len(values))})
        frame = frame.with_columns(fraud=rng.random(ROW_COUNT) < 0.05, y=rng.random(ROW_COUNT))
        frame.write_csv(tmp_path / "bank.csv")
        result = infer_schema([tmp_path / "bank.csv"], "fraud", **arguments)
        save_schema(result.schema, tmp_path / "schema.toml", result.describe_omissions())
        assert load_schema(tmp_path / "schema.toml") == result.schema
        assert result.schema.columns[0].name == "x7"
        return result.schema.columns[0]

    return infer_values


@pytest.mark.parametrize(
    "values",
    [
        [f"{index} Quarry Lane" for index in range(100)],
        ["Marisol Okonkwo", "Tobias Lindqvist"],
        ["Ann", "Eve", "Joe"],
        ["Ben", "Guy", "Dom"],
        ["Li", "Ng"],
        ["JQ", "XW", "KK"],
        ["Cash", "Card", "Okonkwo"],
        ["9021", "1187", "6634"],
        ["12-3-85", "9-11-70"],
        ["DE89370400440532013000", "GB29NWBK60161331926819"],
    ],
)
def test_values_outside_the_public_vocabularies_are_hashed(infer_column, values):
    column = infer_column(values, categorical=["x7"])

    assert column.levels == ()
    assert min(column.encode_values(values)) >= column.first_bucket_index


@pytest.mark.parametrize(
    ("values", "levels"),
    [
        (["US", "DE", "NA", None], ("de", "na", "us")),
        (["EU", "NA", "APAC"], ("apac", "eu", "na")),
        (["usd", "eur"], ("eur", "usd")),
        (["TX", "NY", "OR"], ("ny", "or", "tx")),
        (["0742", "5411"], ("5411", "742")),
        (["742.000", "5411.000"], ("5411", "742")),
        (["M", "F"], ("f", "m")),
        (["CASH_OUT", "Transfer", "NA"], ("cash_out", "transfer")),
    ],
)
def test_public_codes_are_listed(infer_column, values, levels):
    column = infer_column(values, categorical=["x7"])

    assert (column.levels, column.expects_unlisted_values) == (levels, False)
    assert UNSEEN_INDEX not in column.encode_values(values)


def test_codes_of_a_long_list_that_the_file_lacks_get_spare_buckets(infer_column, tmp_path):
    column = infer_column(["TX", "NY", "OR"], categorical=["x7"])
    other_states = ["CA", "WA", "FL", "GA", "OH", "MI"]
    (path := tmp_path / "other.csv").write_text("\n".join(["x7", *other_states * 50]))

    report = validate_file(
        path, Schema(version=4, label="y", columns=(column,)), require_label=False
    )

    indexes = column.encode_values(other_states)
    assert min(indexes) >= column.first_bucket_index
    assert len(set(indexes)) > 3
    assert report.columns[0].unseen_share == 1
    assert infer_column(["M", "F"], categorical=["x7"]).bucket_count is None


def test_stray_name_among_public_codes_is_not_listed(infer_column):
    countries = ["US", "DE", "FR", "GB", "JP", "BR", "IN", "MX", "ES", "IT"]
    column = infer_column([*countries, "Marisol Okonkwo"])

    assert column.levels == tuple(sorted(map(str.lower, countries)))
    assert column.encode_value("Marisol Okonkwo") >= column.first_bucket_index


def test_schema_does_not_depend_on_which_customers_the_file_has(infer_column):
    """Apart from one byte, so a dictionary of names has nothing to be checked against."""
    first, second = (infer_column([f"{prefix} {i}" for i in range(30)]) for prefix in ("al", "bo"))

    assert first.model_dump(exclude={"hash_seed"}) == second.model_dump(exclude={"hash_seed"})
    assert max(first.hash_seed, second.hash_seed) < 256


def test_shared_column_lists_frequent_values_and_hashes_the_rest(infer_column, tmp_path):
    values = ["Jane Roe"] * 9 + [f"shop {index % 100}" for index in range(ROW_COUNT - 9)]
    column = infer_column(values, shared=["x7"], limits=VocabularyLimits(max_level_count=60))

    assert (len(column.levels), column.bucket_count) == (60, 60)
    assert "jane" not in (tmp_path / "schema.toml").read_text().lower()
    assert (
        validate_file(tmp_path / "bank.csv", load_schema(tmp_path / "schema.toml")).warnings == ()
    )


@pytest.mark.parametrize("value_count", [2, 5, 14])
def test_values_of_a_small_hashed_column_get_their_own_buckets(infer_column, value_count):
    values = [f"segment {index}" for index in range(value_count)]

    assert len(set(infer_column(values).encode_values(values))) == value_count


def test_spellings_of_one_value_share_a_bucket():
    column = CategoricalColumn(name="x", bucket_count=1000, hash_seed=3)

    for spellings in (["Oak  Inn", " oak inn"], [742, "0742", "742.000"], ["5.000", 5000]):
        assert len(set(column.encode_values(spellings))) == 1
    assert column.encode_values([None, "", "N/A"]) == [MISSING_INDEX] * 3
    assert encode_column(pl.Series([742.0]), column)[0] == column.encode_value("742")


def test_bucket_of_a_value_is_a_stored_format():
    column = CategoricalColumn(name="x", levels=("a",), bucket_count=1000, hash_seed=200)

    assert column.encode_values(["a", "Oak Inn", 742]) == [2, 659, 605]


def test_every_probe_of_a_hashed_column_has_a_description():
    column = CategoricalColumn(name="shop", levels=("a",), bucket_count=2)
    schema = Schema(version=2, label="y", columns=(column,))
    grid = ProbeGrid(schema.level_counts)

    assert [grid.describe_trigger(schema, (probe,)) for probe in range(grid.probe_count)][2:] == [
        "shop = a",
        "shop is in hash bucket 0",
        "shop is in hash bucket 1",
    ]


@pytest.mark.parametrize(
    "values",
    [
        [87654.32] * 9 + [43219.87],
        [40.712776, 40.712901, 40.713388],
        [5551234567.5, 5551234568.5, 5551234579.5],
        [0.0, 0.0, 0.0, 123456.78, 987.65],
    ],
)
def test_numbers_in_the_schema_have_two_significant_digits(infer_column, values):
    column = infer_column(values)

    for number in (column.center, column.scale, column.log_threshold or 0):
        assert len(re.sub(r"\D", "", f"{number:.12e}".partition("e")[0]).rstrip("0")) <= 2
    assert np.all(np.diff(encode_column(pl.Series(sorted(set(values))), column)) > 0)


def test_shared_numeric_column_is_centered_precisely(infer_column):
    column = infer_column([40.712776, 40.712901, 40.713388], shared=["x7"])

    assert column.center == pytest.approx(40.7129, abs=1e-4)


def test_excluded_column_cannot_be_shared(infer_column):
    with pytest.raises(SchemaError, match="named by --share and by"):
        infer_column(["a"], shared=["x7"], excluded=["x7"])
