"""What inference makes of codes, quantities, times, copies of the label and extreme values."""

import math

import numpy as np
import polars as pl
import pytest

from ringvet.data import inference
from ringvet.data.encoding import encode_column
from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.schema import ENCODED_LIMIT, UNSEEN_INDEX, CategoricalColumn
from ringvet.data.validation import validate_file

ROW_COUNT = 1000
RNG = np.random.default_rng(0)
IS_FRAUD = RNG.random(ROW_COUNT) < 0.05
AMOUNTS = RNG.gamma(2, 25, ROW_COUNT).round(2)
INTEGERS = RNG.integers(0, 300, ROW_COUNT)
SECONDS = 1_767_225_600 + RNG.integers(0, 10**7, ROW_COUNT)
TIMES = pl.from_epoch(pl.Series(SECONDS))


def repeat_values(*values):
    return pl.Series(values).gather(INTEGERS % len(values))


@pytest.fixture
def infer_columns(tmp_path):
    """Return a function that infers a schema from columns, an amount and the label."""

    def infer_frame(columns, suffix="csv", **arguments):
        frame = pl.DataFrame({"amount": AMOUNTS, "fraud": IS_FRAUD} | columns)
        getattr(frame, f"write_{suffix}")(tmp_path / f"bank.{suffix}")
        return infer_schema([tmp_path / f"bank.{suffix}"], "fraud", **arguments)

    return infer_frame


def get_kinds(result):
    return {column.source: column.kind for column in result.schema.columns[1:]}


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_codes_are_categorical(infer_columns, suffix):
    columns = {
        "mcc_cd": repeat_values(5411, 5812, 742),
        "cardBin": repeat_values(411111, 510510, 378282),
        "entry_mode": repeat_values(1, 5, 81),
        "fee_type": repeat_values(1, 2, 3),
        "merchant_id": INTEGERS,
        "merchant_name": [f"Shop {index}" for index in INTEGERS],
        "x0": [f"Lot {index}" for index in INTEGERS],
        "x1": repeat_values("02134", "10001", "94107"),
        "x2": RNG.integers(-(2**63), 2**63, 300)[INTEGERS],
        "x3": repeat_values(*range(2**62, 2**62 + 5)),
        "x4": repeat_values(5411, 5812, 742, 4121, 5999, 7011),
    }
    result = infer_columns(columns, suffix)

    assert get_kinds(result) == dict.fromkeys(columns, "categorical")
    assert len(set(encode_column(columns["x3"], result.schema.columns[-2]))) == 5


def test_quantities_are_numeric_whatever_their_last_word(infer_columns):
    names = ["months_at_address", "logins_num", "credit_index", "accounts_per_phone", "txn_num"]
    names += ["days_since_ref", "id_01", "spend_by_merchant", "dependents_no", "unpaid", "grid"]
    columns = dict.fromkeys(names, INTEGERS) | {
        "amount_cents": [f"{value:09d}" for value in INTEGERS],
        "time_since_open": SECONDS,
        "response_time_ns": SECONDS,
    }

    assert get_kinds(infer_columns(columns)) == dict.fromkeys(columns, "numeric")


def test_personal_details_and_customer_keys_are_left_out(infer_columns):
    names = ["first", "LastName", "address_line_1", "cardholder", "sender_account", "customer_code"]
    columns = {name: [f"v{index}" for index in INTEGERS] for name in names} | {
        "mobile": 7_700_900_000 + INTEGERS,
        "x1": [f"10.20.200.{100 + index % 99}" for index in INTEGERS],
        "x2": [f"user{index}@example.com" for index in INTEGERS],
    }
    result = infer_columns(columns)

    assert list(result.omissions) == list(columns)
    assert all("To include it, use --categorical" in line for line in result.describe_omissions())
    assert get_kinds(infer_columns(columns, categorical=["x2"])) == {"x2": "categorical"}


def test_code_with_three_decimals_is_its_level():
    column = CategoricalColumn(name="mcc", levels=("742", "5000", "5"))

    assert column.encode_values(["742.000", "742,000", "5.000", "7.000"]) == [2, 2, 3, UNSEEN_INDEX]


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("x", IS_FRAUD.astype(int)),
        ("x", np.where(IS_FRAUD, "stolen", "ok")),
        ("x", ~IS_FRAUD ^ (np.arange(ROW_COUNT) < 2)),
        ("x", AMOUNTS * IS_FRAUD),
        ("x", pl.Series(AMOUNTS).set(pl.Series(~IS_FRAUD), None)),
        ("reported_at", TIMES.set(pl.Series(~IS_FRAUD), None)),
        ("LABEL_TIMESTAMP", TIMES),
        ("model_prob", 0.6 * IS_FRAUD + 0.3 * RNG.random(ROW_COUNT)),
        ("outcome", np.where(IS_FRAUD, repeat_values("a", "b"), repeat_values("c", "d"))),
    ],
)
def test_copy_of_the_label_is_left_out(infer_columns, name, values):
    result = infer_columns({name: values})

    assert get_kinds(result) == {}
    assert "label" in result.omissions[name].reason


def test_separating_column_that_may_be_real_is_kept_with_a_warning(infer_columns):
    columns = {"amount": AMOUNTS + 1000 * IS_FRAUD, "copy": IS_FRAUD, "x": AMOUNTS + 50 * IS_FRAUD}
    result = infer_columns(columns, numeric=["copy"])

    assert result.omissions == {}
    assert [warning.split(":")[0] for warning in result.warnings] == [
        'column "amount"',
        'column "copy"',
    ]


def test_label_agreement_accounts_for_the_oversampled_fraud(infer_columns, monkeypatch):
    monkeypatch.setattr(inference, "SAMPLE_ROW_COUNT", 250)

    assert infer_columns({"x": IS_FRAUD | (np.arange(ROW_COUNT) % 40 == 0)}).omissions == {}


def test_fraud_above_the_legitimate_range_is_not_clipped_with_it(infer_columns):
    amounts = np.where(IS_FRAUD & (INTEGERS < 100), 220 + INTEGERS * 5, AMOUNTS.clip(max=219))
    column = infer_columns({"amount": amounts}).schema.columns[0]

    assert column.encode_value(220) < 2
    assert column.encode_value(220) + 1 < column.encode_value(400) < ENCODED_LIMIT


def test_one_extreme_fraud_row_does_not_flatten_the_usual_values(infer_columns):
    amounts = AMOUNTS.copy()
    amounts[IS_FRAUD.nonzero()[0][:5]] = 1e12
    column = infer_columns({"amount": amounts}).schema.columns[0]

    assert column.encode_value(100) - column.encode_value(10) > 0.5


def test_column_without_signal_is_attenuated_only_beside_a_strong_one(infer_columns):
    rng = np.random.default_rng(1)
    is_fraud = rng.random(8000) < 0.25
    noise, rare, strong = rng.normal(size=(3, 8000))
    rare[is_fraud & (rng.random(8000) < 0.03)] = 3
    columns = {"amount": noise, "fraud": is_fraud, "rare": rare}

    for shift, expected_scales in ((1, [2, 1, 1]), (0, [1, 1, 1])):
        schema = infer_columns(columns | {"x": strong + shift * is_fraud}).schema
        assert [item.scale for item in schema.columns] == pytest.approx(expected_scales, rel=0.1)


def test_sentinel_is_reported_and_does_not_set_the_scale(infer_columns):
    result = infer_columns({"ratio": np.where(INTEGERS < 180, -999, RNG.random(ROW_COUNT))})
    column = result.schema.columns[1]

    assert "--missing-value -999" in result.warnings[0]
    assert column.encode_value(1) - column.encode_value(0) > 1


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "values",
    [
        (1.7e308, -1.7e308, 0.0),
        (1.7e308, 1.6e308),
        (5e-324, 1e-320, 0.0),
        (1e-300, 1.0, 1e300),
        (1e-90, 2e-90, 3e-90, 4e-90, 5e-90, 1e99),
        (math.inf, -math.inf, 1.5, 2.5),
        (math.inf, math.nan),
        ("1e999", "2.5", "9" * 400),
    ],
)
def test_extreme_numbers_have_a_finite_encoding(infer_columns, tmp_path, values):
    schema = infer_columns({"x": repeat_values(*values)}, numeric=["x"]).schema
    infer_columns({"x": repeat_values(*values)})

    assert validate_file(tmp_path / "bank.csv", schema).row_count == ROW_COUNT
    for value in (-1.7e308, 0.0, 1.7e308):
        encoded_value = encode_column(pl.Series([value]), schema.columns[1])[0]
        assert abs(encoded_value) <= ENCODED_LIMIT
        assert schema.describe_value(1, encoded_value).startswith("x ")


@pytest.mark.parametrize("name", ["timestamp", "x"])
@pytest.mark.parametrize("pattern", ["%Y%m%d%H%M%S", "%d%b%Y:%H:%M:%S", "%y%m%d%H%M"])
def test_timestamp_format_selects_the_time_columns(infer_columns, name, pattern):
    columns = {name: TIMES.dt.to_string(pattern), "count": INTEGERS}
    result = infer_columns(columns, options=InputOptions(timestamp_format=pattern))

    assert [item.name for item in result.schema.columns[1:]] == [
        f"{name}.hour",
        f"{name}.weekday",
        "count",
    ]


@pytest.mark.parametrize("pattern", ["%Y%m%d%H%M%S", "%d.%m.%Y %Hh%M"])
def test_time_in_an_unknown_format_names_the_flag(infer_columns, pattern):
    result = infer_columns({"timestamp": TIMES.dt.to_string(pattern)})

    assert "--timestamp-format" in result.describe_omissions()[0]


def test_digits_in_the_range_of_unix_time_need_the_name_of_a_time(infer_columns):
    columns = dict.fromkeys(["phone_at_signup", "timestamp_id", "x", "seen"], SECONDS)

    options = InputOptions(timestamp_format="%s")

    assert get_kinds(infer_columns(columns, times=["seen"], options=options)) == {"seen": "time"}


def test_time_that_contradicts_the_timestamp_format_names_the_row(infer_columns):
    options = InputOptions(timestamp_format="%Y%d%m%H%M%S")

    with pytest.raises(DataError, match=r"row \d+: .* does not match timestamp_format"):
        infer_columns({"timestamp": TIMES.dt.to_string("%Y%m%d%H%M%S")}, options=options)


def test_calendar_digits_in_the_range_of_unix_time_are_refused(infer_columns):
    with pytest.raises(DataError, match=r"may be Unix time.*--timestamp-format"):
        infer_columns({"timestamp": TIMES.dt.to_string("%y%m%d%H%M")})


def test_amounts_with_one_currency_symbol_are_numeric(infer_columns):
    columns = {"x1": [f"${value}" for value in AMOUNTS], "x2": repeat_values("$5", "$10.50")}

    assert get_kinds(infer_columns(columns)) == {"x1": "numeric", "x2": "numeric"}


def test_constant_columns_of_one_file_separate_the_values_of_other_banks(infer_columns):
    values = {
        "provider": ["ProviderId_4", "ProviderId_1", "ProviderId_6"],
        "currency": ["UGX", "KES", "USD"],
        "is_foreign": [0, 1],
        "limit": [123456, 500, 1_000_000, 50_000_000],
    }
    schema = infer_columns({name: repeat_values(items[0]) for name, items in values.items()}).schema

    assert [column.name for column in schema.columns[1:]] == list(values)
    for column in schema.columns[1:]:
        assert len(set(map(column.encode_value, values[column.name]))) == len(values[column.name])
    for private_value in ("providerid_4", "ugx", "123"):
        assert private_value not in schema.model_dump_json().lower()


def test_constant_export_metadata_is_left_out_and_other_constants_are_named(infer_columns):
    metadata = {"batch_id": "EXP-1041", "SourceFile": "march.csv", "extract_no": 1041}
    values = metadata | {"card_on_file": 1, "provider": "north"}

    result = infer_columns({name: repeat_values(value) for name, value in values.items()})

    assert get_kinds(result) == {"card_on_file": "numeric", "provider": "categorical"}
    assert list(result.omissions) == list(metadata)
    constant_warnings = [item for item in result.warnings if "it is constant" in item]
    assert [item.split('"')[1] for item in constant_warnings] == ["card_on_file", "provider"]


def test_column_with_one_value_in_several_files_is_left_out(tmp_path):
    paths = [tmp_path / "north.csv", tmp_path / "south.csv"]
    for path in paths:
        constants = {"provider": path.stem, "currency": "UGX", "fee": 5}
        pl.DataFrame({"amount": AMOUNTS, "fraud": IS_FRAUD} | constants).write_csv(path)
    result = infer_schema(paths, "fraud")

    assert get_kinds(result) == {"provider": "categorical"}
    assert [item.flag for item in result.omissions.values()] == ["--categorical", "--numeric"]


def test_part_of_a_counter_is_left_out_in_any_order(infer_columns):
    rng = np.random.default_rng(1)
    dense_counter = rng.choice(5 * ROW_COUNT, ROW_COUNT, replace=False)
    counters = {
        "PolicyNumber": rng.choice(10**6, ROW_COUNT),
        "police": dense_counter,
        "oversampled": np.where(IS_FRAUD, dense_counter % 3, dense_counter),
    }
    quantities = {f"v{size}": rng.integers(0, size, ROW_COUNT) for size in (10**3, 10**4, 10**7)}
    quantities["logins_num"] = INTEGERS
    assert get_kinds(infer_columns(counters | quantities)) == dict.fromkeys(quantities, "numeric")


@pytest.mark.parametrize(
    "amounts", [AMOUNTS, np.random.default_rng(1).lognormal(4, 1.5, ROW_COUNT)]
)
def test_file_without_fraud_leaves_room_for_the_amounts_of_other_banks(infer_columns, amounts):
    (column,) = infer_columns({"amount": amounts, "fraud": [0] * ROW_COUNT}).schema.columns
    assert column.encode_value(50 * amounts.max()) < ENCODED_LIMIT
