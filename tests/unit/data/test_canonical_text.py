"""A code has one text in every format, and earlier schemas keep theirs."""

import json
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import numpy as np
import polars as pl
import pyarrow
import pytest
from pyarrow import parquet

from ringvet.data.dataset import encode_frame
from ringvet.data.errors import CellError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.row_encoding import RowEncoder
from ringvet.data.schema import CategoricalColumn, Schema

OPTIONS = InputOptions()
SHOP = UUID("996ad860-2a9a-5c8b-b1c3-0f1e2d3c4b5a")
TIME = datetime(2026, 1, 1, 9, 0, 0, 120_000)
INSTANT = TIME.replace(tzinfo=UTC)
LONG_ZEROS = "0" * 38
CASES = {
    "uuid": (
        "text",
        str(SHOP),
        [SHOP, str(SHOP).upper(), SHOP.hex, f"{{{SHOP}}}", SHOP.bytes],
        [(SHOP.bytes, pyarrow.uuid()), (SHOP.bytes, pyarrow.binary(16))],
    ),
    "uuid_of_utf8_bytes": (
        "text",
        str(UUID(int=10)),
        [UUID(int=10), UUID(int=10).bytes],
        [(UUID(int=10).bytes, pyarrow.uuid()), (UUID(int=10).bytes, pyarrow.binary(16))],
    ),
    "timestamp": (
        "text",
        "2026-01-01 09:00:00.12",
        [TIME, np.datetime64(TIME), TIME.isoformat(), "2026-01-01 09:00:00.120"],
        [(TIME, pyarrow.timestamp(unit)) for unit in ("ms", "us", "ns")],
    ),
    "instant": (
        "text",
        "2026-01-01 09:00:00.12+00:00",
        [
            INSTANT.astimezone(timezone(timedelta(hours=1))),
            "2026-01-01T09:00:00.120Z",
            "2026-01-01T03:00:00.12-0600",
        ],
        [(INSTANT, pyarrow.timestamp("us", zone)) for zone in ("UTC", "Asia/Tokyo", "+05:30")],
    ),
    "date": (
        "text",
        "2026-01-01",
        [date(2026, 1, 1), datetime(2026, 1, 1), "2026-01-01T00:00"],
        [(date(2026, 1, 1), pyarrow.date32()), (datetime(2026, 1, 1), pyarrow.timestamp("ns"))],
    ),
    "integer_among_text": (
        "text",
        "742",
        [742, 742.0, np.float32(742), Decimal("742.00"), "742.0"],
        [(742, item) for item in (pyarrow.int32(), pyarrow.float64(), pyarrow.decimal256(76, 38))],
    ),
    "zero": ("text", "0", [0, -0.0], [(0, pyarrow.decimal256(76, 38))]),
    "long_integer": (
        "integer",
        str(10**17 + 1),
        [10**17 + 1, Decimal(f"{10**17 + 1}.{LONG_ZEROS}")],
        [(10**17 + 1, item) for item in (pyarrow.int64(), pyarrow.decimal256(76, 38))],
    ),
    "decimal": (
        "decimal",
        "12.5",
        [12.5, Decimal("12.50"), Decimal(f"12.5{LONG_ZEROS}"), "12.5000"],
        [
            (Decimal("12.5"), item)
            for item in (pyarrow.decimal128(9, 2), pyarrow.decimal256(76, 38))
        ],
    ),
}


def create_schema(code_type, version=5, levels=()):
    column = CategoricalColumn(name="shop", code_type=code_type, levels=levels, bucket_count=9973)
    return Schema(version=version, label="y", columns=(column,))


def write_table(directory, values, arrow_type):
    table = pyarrow.table({"shop": pyarrow.array(values, arrow_type), "y": [0] * len(values)})
    parquet.write_table(table, directory / "rows.parquet")
    return directory / "rows.parquet"


def write_csv(directory, values):
    pl.DataFrame({"shop": values, "y": 0}).write_csv(directory / "rows.csv")
    return directory / "rows.csv"


def read_codes(path, schema, options=OPTIONS):
    [batch] = FileReader(path, schema, options).iterate_batches()
    return batch.features["shop"].to_list()


def convert_value(value, schema, options=OPTIONS):
    return RowEncoder(schema, options).encode_rows([{"shop": value}]).converted[0][0]


@pytest.mark.parametrize("case", CASES)
def test_code_has_one_text_in_every_format(tmp_path, case):
    code_type, expected, values, typed_values = CASES[case]
    schema = create_schema(code_type)
    texts = [expected, *(value for value in values if isinstance(value, str))]

    assert read_codes(write_csv(tmp_path, texts), schema) == [expected] * len(texts)
    for value in (expected, *values):
        assert convert_value(value, schema) == expected, repr(value)
    for value, arrow_type in typed_values:
        path = write_table(tmp_path, [value, None], arrow_type)
        frame, _ = RowEncoder(schema, OPTIONS).convert_frame(parquet.read_table(path))
        assert read_codes(path, schema) == frame["shop"].to_list() == [expected, None], arrow_type


@pytest.mark.parametrize(
    ("value", "arrow_type", "expected"),
    [
        (SHOP.bytes, pyarrow.uuid(), SHOP.hex),
        (str(SHOP), pyarrow.string(), str(SHOP)),
        (TIME, pyarrow.timestamp("us"), "2026-01-01 09:00:00.120000"),
        (INSTANT, pyarrow.timestamp("us", "+05:30"), "2026-01-01T14:30:00+05:30"),
        (742.0, pyarrow.float64(), "742.0"),
        (742, pyarrow.decimal256(76, 38), f"742.{LONG_ZEROS}"),
    ],
)
def test_version_4_keeps_the_text_that_its_models_hashed(tmp_path, value, arrow_type, expected):
    path, schema = write_table(tmp_path, [value], arrow_type), create_schema("text", 4)
    frame, _ = RowEncoder(schema, OPTIONS).convert_frame(parquet.read_table(path))

    assert read_codes(path, schema) == frame["shop"].to_list() == [expected]


def test_decimal_code_has_a_decimal_separator(tmp_path):
    schema = create_schema("decimal")
    assert read_codes(write_csv(tmp_path, ["0,25", "1.250,50"]), schema) == ["0.25", "1250.5"]
    assert convert_value("0,250", schema) == "0.25"
    with pytest.raises(CellError, match="ambiguous"):
        read_codes(write_csv(tmp_path, ["1,250"]), schema)


def test_parsed_frame_is_encoded_like_its_file():
    frame, schema = pl.DataFrame({"shop": [742.0], "y": 0}), create_schema("text", levels=("742",))
    assert encode_frame(frame, schema)[0].tolist() == [[schema.columns[0].encode_value("742")]]


def test_text_codes_keep_their_leading_and_trailing_zeros(tmp_path):
    codes = ["007", "1.10", "4E15", "2026-13-45T00:00Z"]
    assert read_codes(write_csv(tmp_path, codes), create_schema("text")) == codes


@pytest.mark.parametrize(
    ("values", "arrow_type", "expected"),
    [
        (["0.25", "1.50"], pyarrow.string(), "decimal"),
        ([0.25, 1.5, 2.0], pyarrow.float64(), "decimal"),
        (["1.2", "1.10"], pyarrow.string(), "text"),
        (["1.2", "beta"], pyarrow.string(), "text"),
    ],
)
def test_inference_tells_decimals_from_versions(tmp_path, values, arrow_type, expected):
    path = write_table(tmp_path, values * 50, arrow_type)
    assert infer_schema([path], "y", categorical=["shop"]).schema.columns[0].code_type == expected


def test_inferred_levels_are_canonical(tmp_path):
    path = write_table(tmp_path, [SHOP.bytes, UUID(int=10).bytes] * 50, pyarrow.uuid())
    schema = infer_schema([path], "y", shared=["shop"]).schema
    assert schema.columns[0].levels == (str(UUID(int=10)), str(SHOP))


def test_level_that_no_value_could_match_is_refused():
    with pytest.raises(ValueError, match=f'write level "{SHOP.hex}" as "{SHOP}"'):
        create_schema("text", levels=(SHOP.hex,))
    with pytest.raises(ValueError, match="needs version = 5"):
        create_schema("decimal", 4)


def test_missing_value_matches_in_every_spelling(tmp_path):
    options, schema = InputOptions(missing_values=("0" * 32,)), create_schema("text")
    path = write_table(tmp_path, [UUID(int=0).bytes], pyarrow.uuid())
    assert (
        read_codes(path, schema, options) == [convert_value(UUID(int=0), schema, options)] == [None]
    )


@pytest.mark.parametrize(
    ("version", "code_type"), [(3, None), (4, "integer"), (4, "text"), (5, "integer"), (5, "text")]
)
@pytest.mark.parametrize("value", [json.loads("123456789012345678.0"), np.float32(2**24 + 2)])
def test_float_that_has_lost_digits_is_refused(tmp_path, version, code_type, value):
    schema, values = create_schema(code_type, version), np.array([value])
    for read_value in (
        lambda: convert_value(value, schema),
        lambda: RowEncoder(schema, OPTIONS).convert_frame(pl.DataFrame({"shop": values})),
        lambda: read_codes(write_table(tmp_path, values, None), schema),
    ):
        with pytest.raises(CellError, match=r'column "shop", row 1: .* may be a rounded code'):
            read_value()


@pytest.mark.parametrize(("version", "code_type"), [(4, "integer"), (5, "integer"), (5, "text")])
@pytest.mark.parametrize("text", ["1.2345678901234568e+17", "1.23457E+14", "9007199254740994.0"])
def test_text_of_a_rounded_number_is_refused(tmp_path, version, code_type, text):
    schema = create_schema(code_type, version)
    with pytest.raises(CellError, match=r"row 3: .* may be a rounded code"):
        read_codes(write_csv(tmp_path, ["742", text]), schema)
    with pytest.raises(CellError, match="may be a rounded code"):
        convert_value(text, schema)


def test_exact_float_and_large_placeholder_are_read(tmp_path):
    options, schema = InputOptions(missing_values=("1e+30",)), create_schema("integer")
    path = write_table(tmp_path, [2.0**53 - 1, 1e30], pyarrow.float64())
    assert read_codes(path, schema, options) == [str(2**53 - 1), None]
