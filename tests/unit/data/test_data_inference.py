"""Schema inference, the schema file, and validation of a file against a schema."""

import numpy as np
import polars as pl
import pytest

from ringvet.data import inference
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError, SchemaError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.schema import load_schema
from ringvet.data.tables import records
from ringvet.data.validation import validate_file

ROW_COUNT = 2000
RNG = np.random.default_rng(0)
INDEXES = np.arange(ROW_COUNT)
SECONDS = 1_767_225_600 + np.sort(RNG.integers(0, 10**7, ROW_COUNT))
TIMES = pl.from_epoch(pl.Series(SECONDS))

NUMERIC = {
    "amount": RNG.lognormal(4, 2, ROW_COUNT).round(2),
    "amount_cents": np.sort(RNG.choice(10**7, ROW_COUNT, replace=False)),
    "x1": RNG.choice(10**6, ROW_COUNT, replace=False),
    "x2": RNG.normal(1e6, 0.01, ROW_COUNT),
    "x3": RNG.normal(0, 1e-9, ROW_COUNT),
    "balance": RNG.standard_t(1.5, ROW_COUNT) * 1000,
    "refund": RNG.lognormal(3, 1.5, ROW_COUNT) * (RNG.random(ROW_COUNT) < 0.1),
    "risk_index": RNG.integers(0, 100, ROW_COUNT),
    "is_foreign": RNG.choice(["Yes", "no"], ROW_COUNT),
    "version": np.full(ROW_COUNT, 3),
}
CATEGORICAL = {
    "channel": RNG.choice(["web", "pos", "atm"], ROW_COUNT),
    "mcc": RNG.choice([742, 5411, 5812], ROW_COUNT),
    "deviceTypeId": RNG.integers(0, 4, ROW_COUNT),
    "term": RNG.choice(["12 m", "36 m"], ROW_COUNT),
    "source": ["core"] * ROW_COUNT,
}
OMITTED = {
    "transaction_id": RNG.permutation(ROW_COUNT) * 7,
    "CustomerID": RNG.integers(0, 100, ROW_COUNT),
    "bank_id": INDEXES % 2,
    "custid": RNG.integers(0, 500, ROW_COUNT),
    "account": [f"A{index % 150}" for index in INDEXES],
    "x4": RNG.permutation(ROW_COUNT) + 5000,
    "sequence": INDEXES * 10,
    "x5": RNG.integers(4 * 10**15, 5 * 10**15, 300)[INDEXES % 300],
    "memo": [f"payment {index}" for index in INDEXES],
    "unused": pl.Series([None] * ROW_COUNT, dtype=pl.String),
}
FRAME = pl.DataFrame({**NUMERIC, **CATEGORICAL, **OMITTED, "fraud": INDEXES % 50 == 0})


@pytest.fixture
def write_file(tmp_path):
    def write_frame(frame, name="bank.csv", **arguments):
        write = frame.write_csv if name.endswith(".csv") else frame.write_parquet
        write(tmp_path / name, **arguments)
        return tmp_path / name

    return write_frame


@pytest.mark.parametrize("name", ["bank.csv", "bank.parquet"])
def test_quantities_and_codes_are_features_and_identifiers_are_not(write_file, name):
    result = infer_schema([write_file(FRAME, name)], "fraud")

    kinds = {column.name: column.kind for column in result.schema.columns}
    assert kinds == dict.fromkeys(NUMERIC, "numeric") | dict.fromkeys(CATEGORICAL, "categorical")
    assert list(result.omissions) == list(OMITTED)
    assert (result.row_count, result.fraud_count) == (ROW_COUNT, 40)


def test_scaling_spreads_every_distribution_and_clips_little(write_file):
    frame = FRAME.with_columns(pl.col("is_foreign") == "Yes")
    schema = infer_schema([write_file(frame)], "fraud").schema
    rows = encode_features(frame, schema)[:, : len(NUMERIC)]

    deviations = np.delete(rows.std(axis=0), list(NUMERIC).index("version"))
    assert np.all((deviations > 0.25) & (deviations < 1.5))
    assert np.all((np.abs(rows) == 4).mean(axis=0) < 0.005)


def test_european_file_gives_the_same_schema(write_file):
    european_path = write_file(FRAME, "european.csv", separator=";", decimal_comma=True)
    assert infer_schema([european_path], "fraud") == infer_schema([write_file(FRAME)], "fraud")


def test_codes_of_different_types_are_merged_across_files(write_file):
    paths = [
        write_file(FRAME.with_columns(extra=pl.col("amount")), "a.parquet"),
        write_file(FRAME.with_columns(pl.col("mcc").cast(pl.Float64)).rename(str.upper), "b.csv"),
        write_file(FRAME.with_columns(pl.col("mcc").cast(pl.String).str.zfill(4)), "c.csv"),
        write_file(FRAME.clear(), "d.csv"),
    ]
    result = infer_schema(paths, "Fraud")

    [column] = [column for column in result.schema.columns if column.name == "mcc"]
    assert column.levels == ("5411", "5812", "742")
    assert result.omissions["extra"].reason == "b.csv does not have it"


@pytest.mark.parametrize(
    ("values", "parts"),
    [
        (TIMES, ["hour", "weekday"]),
        (TIMES.dt.to_string("%d.%m.%Y %H:%M"), ["hour", "weekday"]),
        (TIMES.dt.date(), ["weekday"]),
        (TIMES.dt.time(), ["hour"]),
    ],
)
@pytest.mark.parametrize("name", ["bank.csv", "bank.parquet"])
def test_timestamps_become_the_parts_that_vary(write_file, values, parts, name):
    path = write_file(FRAME.select("fraud", created_at=pl.Series(values)), name)
    schema = infer_schema([path], "fraud").schema

    assert [column.part for column in schema.columns] == parts
    assert validate_file(path, schema, InputOptions(time_zone="UTC")).warnings == ()


def test_explicit_choices_override_the_inferred_kinds(write_file):
    schema = infer_schema(
        [write_file(FRAME)],
        "fraud",
        categorical=["risk_index", "is_foreign"],
        numeric=["version"],
        excluded=["amount"],
    ).schema

    kinds = {column.name: column.kind for column in schema.columns}
    assert (kinds["risk_index"], kinds["version"]) == ("categorical", "numeric")
    assert "amount" not in kinds
    assert schema.encode_value("is_foreign", "TRUE") == schema.encode_value("is_foreign", "yes")


@pytest.mark.parametrize(
    ("amounts", "message"),
    [
        (
            pl.when(pl.col("amount") > 50)
            .then(pl.col("amount").cast(pl.String))
            .otherwise(pl.lit("void")),
            '.*"void"',
        ),
        (pl.format("{} km", "amount"), "row 2: .* Remove the unit"),
        (pl.col("amount").cast(pl.String).shift(-1, fill_value="oops"), 'row 2,001: "oops"'),
    ],
)
def test_damaged_amounts_are_reported_instead_of_left_out(write_file, amounts, message):
    with pytest.raises(DataError, match=f'column "amount", {message}'):
        infer_schema([write_file(FRAME.with_columns(amount=amounts))], "fraud")


def test_sample_covers_the_whole_of_a_sorted_file(write_file, monkeypatch):
    monkeypatch.setattr(inference, "SAMPLE_ROW_COUNT", 300)
    monkeypatch.setattr(records, "BLOCK_CHARACTER_COUNT", 1000)
    frame = FRAME.select("fraud", "channel", "sequence").with_columns(pl.col("channel").sort())
    result = infer_schema([write_file(frame)], "fraud")

    assert [column.levels for column in result.schema.columns] == [("atm", "pos", "web")]


@pytest.mark.parametrize(
    ("arguments", "error", "message"),
    [
        ({"label": "frod"}, DataError, 'no column "frod"'),
        ({"label": "channel"}, DataError, "is not a label"),
        ({"label": "fraud", "categorical": ["absent"]}, DataError, 'no column "absent"'),
        ({"label": "fraud", "categorical": ["fraud"]}, SchemaError, "more than one"),
        ({"label": "fraud", "excluded": [*NUMERIC, *CATEGORICAL]}, SchemaError, "no column is"),
    ],
)
def test_invalid_arguments_are_named(write_file, arguments, error, message):
    with pytest.raises(error, match=message):
        infer_schema([write_file(FRAME)], **arguments)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("version = 6", "version"),
        ('label = "y"\n[[columns]]\nname = "x"\nkind = "numeric"\nscale = 0', "scale"),
        ('label = "y"\n[[columns]]\nname = "Y"\nkind = "numeric"', "also listed as a feature"),
        ("label = ", "not a UTF-8 TOML file"),
    ],
)
def test_invalid_schema_file_names_the_field(tmp_path, text, message):
    (tmp_path / "schema.toml").write_text(text)
    with pytest.raises(SchemaError, match=message):
        load_schema(tmp_path / "schema.toml")


def test_validation_warns_about_other_units_and_codes(write_file):
    schema = infer_schema([write_file(FRAME)], "fraud").schema
    frame = FRAME.with_columns(pl.col("x1") * 100, pl.col("mcc") + 1, fraud=0)
    report = validate_file(write_file(frame), schema)

    assert report.ignored_columns == tuple(OMITTED)
    assert [warning.split(":")[0] for warning in report.warnings] == [
        'column "x1"',
        'column "mcc"',
        "no row is labelled as fraud",
    ]
