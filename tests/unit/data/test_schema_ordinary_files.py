"""Inference on exports whose names or values invite a wrong guess."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema

ROW_COUNT = 1200
RNG = np.random.default_rng(3)
FRAME = pl.DataFrame({"fraud": RNG.random(ROW_COUNT) < 0.05, "x": RNG.random(ROW_COUNT).round(2)})
AMOUNTS = RNG.lognormal(4, 1, ROW_COUNT).round(2)
INTEGERS = RNG.integers(0, 80, ROW_COUNT)


@pytest.fixture
def infer_column(tmp_path):
    def infer_values(name, values, **other_columns):
        FRAME.with_columns(pl.Series(name, values), **other_columns).write_csv(tmp_path / "a.csv")
        columns = infer_schema([tmp_path / "a.csv"], "fraud").schema.columns
        return {column.name: column for column in columns}[name]

    return infer_values


@pytest.mark.parametrize("pattern", ["BDT {:.0f}", "Rp{:.0f}", "RM{:.2f}", "R {:.2f}", "{:.0f}円"])
def test_amount_in_any_currency_is_numeric(infer_column, pattern):
    column = infer_column("amount", list(map(pattern.format, AMOUNTS)))
    assert 50 <= column.center <= 60


@pytest.mark.parametrize("pattern", ["{:.2f}DR", "Q{:.2f}"])
def test_amount_with_an_unknown_unit_is_an_error(infer_column, pattern):
    with pytest.raises(DataError, match=r'column "amount", row 2: .* is not a number'):
        infer_column("amount", list(map(pattern.format, AMOUNTS)))


@pytest.mark.parametrize("prefix", ["RM", "FR", "TOP"])
@pytest.mark.parametrize("value_count", [4, 80])
def test_code_that_starts_like_a_currency_is_categorical(infer_column, prefix, value_count):
    values = [f"{prefix}{100 + index % value_count}" for index in INTEGERS]
    assert infer_column("desk", values).kind == "categorical"


@pytest.mark.parametrize(
    "name", ["txns_at_merchant", "visits_to_store", "dist_from_branch", "prior_same_country"]
)
def test_count_that_ends_in_the_name_of_a_code_is_numeric(infer_column, name):
    assert infer_column(name, INTEGERS).kind == "numeric"


@pytest.mark.parametrize("name", ["currency_iso", "routing_number", "ship_to_zip", "dist_id"])
def test_integer_code_is_categorical(infer_column, name):
    assert infer_column(name, 800 + INTEGERS % 5).kind == "categorical"


@pytest.mark.parametrize("extreme", [3.4028235e38, -1.7976931348623157e308])
def test_limits_of_floating_point_types_do_not_flatten_the_scale(infer_column, extreme):
    column = infer_column("amount", np.where(INTEGERS < 3, extreme, AMOUNTS))
    assert column.encode_value(500) - column.encode_value(50) > 1


def test_features_are_no_copies_of_a_label_that_is_mostly_true(infer_column):
    assert infer_column("amount", AMOUNTS, fraud=~pl.col("fraud")).kind == "numeric"


@pytest.mark.parametrize("values", [list("ABCDEGHJKLMPRSW"), [f"F{10 + n}" for n in range(40)]])
def test_large_set_of_short_codes_is_hashed(infer_column, values):
    """Such as initials, diagnoses or postal districts."""
    column = infer_column("x7", np.array(values)[INTEGERS % len(values)])
    assert column.levels == ()


@pytest.mark.parametrize("values", [("0", "1"), ("no", "yes")])
@pytest.mark.parametrize(("label", "name"), [("fraud", "T1"), ("y", "0-30")])
def test_label_column_may_be_named_like_a_label_value(tmp_path, label, name, values):
    labels = np.array(values)[(INTEGERS >= 75).astype(int)]
    pl.DataFrame({name: AMOUNTS, "amount": AMOUNTS, label: labels}).write_csv(tmp_path / "a.csv")
    assert infer_schema([tmp_path / "a.csv"], label).schema.label == label


def test_first_customer_with_a_word_as_label_does_not_become_the_column_names(tmp_path):
    labels = np.where(INTEGERS >= 75, "fraud", "legit")
    frame = pl.DataFrame({"name": "Ida Voss", "amount": AMOUNTS, "label": labels})
    frame.write_csv(tmp_path / "a.csv", include_header=False)
    with pytest.raises(DataError, match="Add a header row"):
        infer_schema([tmp_path / "a.csv"], labels[0])


def test_first_customer_does_not_become_the_column_names(tmp_path):
    frame = pl.DataFrame({"name": "Ida Voss", "amount": AMOUNTS, "fraud": INTEGERS // 75})
    frame.write_csv(tmp_path / "a.csv", include_header=False)
    with pytest.raises(DataError, match="Add a header row"):
        infer_schema([tmp_path / "a.csv"], str(frame["fraud"][0]))

    frame.rename({"name": "0", "amount": "1", "fraud": "2"}).write_csv(tmp_path / "a.csv")
    schema = infer_schema([tmp_path / "a.csv"], "2").schema
    assert [column.name for column in schema.columns] == ["0", "1"]
    assert "voss" not in schema.model_dump_json().lower()
