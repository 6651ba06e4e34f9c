"""A Python value is encoded as the same value in a frame, with or without a shortcut."""

import random
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest

from ringvet.data.conversion import ColumnPlan
from ringvet.data.encoding import encode_features
from ringvet.data.errors import CellError, DataError
from ringvet.data.options import InputOptions
from ringvet.data.python_values import create_column
from ringvet.data.row_encoding import ForkedProcessError, RowEncoder
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.data.value_readers import SlowConversionError
from tests.support.format_cases import CASES

LEVELS = ("1", "7", "999", "1000", "400000", "n7", "joe's")
COLUMNS = {
    "number": (NumericColumn(name="x", scale=3, log_threshold=0.1),),
    "flag": (CategoricalColumn(name="x", levels=("n", "y"), code_type="text"),),
    "integer": (CategoricalColumn(name="x", levels=LEVELS, code_type="integer", bucket_count=99),),
    "text": (CategoricalColumn(name="x", levels=LEVELS, code_type="text", bucket_count=99),),
    "untyped": (CategoricalColumn(name="x", levels=LEVELS, bucket_count=99),),
    "time": create_time_columns("x"),
    "hour": create_time_columns("x")[:1],
    "date": create_time_columns("x")[1:],
}


class Code(Enum):
    SEVEN = 7


def create_schema(kind):
    return Schema(version=4, label="y", columns=COLUMNS[kind])


def create_encoder(kind, **options):
    return RowEncoder(create_schema(kind), InputOptions(**options))


def encode_value(encoder, value):
    return encoder.encode_rows([{"x": value}]).values


def assert_same_encoding(kind, encoder, value, column):
    try:
        expected = encode_features(
            encoder.convert_frame(column.to_frame("x"))[0], create_schema(kind)
        )
    except DataError as error:
        with pytest.raises(type(error)):
            encode_value(encoder, value)
    else:
        np.testing.assert_array_equal(encode_value(encoder, value), expected, err_msg=repr(value))


@pytest.mark.parametrize("kind", COLUMNS)
def test_values_of_the_format_table_are_encoded_as_in_a_frame(kind):
    kinds = ("integer", "text") if kind == "untyped" else (kind,)
    for _, values, _, options in (case for case in CASES if case[0] in kinds):
        encoder, column = create_encoder(kind, **options), pl.Series(values)[:4]
        if column.dtype == pl.String or column.dtype.is_numeric():
            for index, value in enumerate(column):
                value = np.float32(value) if value and column.dtype == pl.Float32 else value
                assert_same_encoding(kind, encoder, value, column[[index]])


@pytest.mark.parametrize("kind", ["time", "date"])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"time_zone": "America/Chicago", "timestamp_format": "%d/%m/%Y %H:%M"},
        {"time_zone": "Australia/Lord_Howe", "unmarked_time_zone": "America/Chicago"},
        {"time_zone": "Asia/Kathmandu", "missing_values": ["2026-03-08 02:30:00"]},
    ],
)
def test_times_near_a_change_of_offset_are_encoded_as_in_a_frame(kind, options):
    encoder, generator = create_encoder(kind, **options), random.Random(0)
    days = datetime(2026, 3, 8), datetime(2026, 4, 4), datetime(2026, 11, 1)
    zones = None, UTC, timezone(timedelta(hours=5, minutes=30)), ZoneInfo("America/Chicago")
    times = [day + timedelta(minutes=30 * generator.randrange(48)) for day in days * 12]
    times += [day + timedelta(seconds=seconds) for day in days for seconds in (0.5, 1, 59)]
    for time in [*times, *days, datetime(2026, 3, 8, 2, 30), datetime(2026, 11, 1, 1, 30, fold=1)]:
        value = time.replace(tzinfo=generator.choice(zones))
        precision = generator.choice(["minutes", "seconds", "milliseconds"])
        text = value.isoformat(generator.choice("T "), precision)
        for item in (value, text):
            assert_same_encoding(kind, encoder, item, create_column("x", [item]))


@pytest.mark.parametrize(
    ("kind", "expected", "values"),
    [
        ("number", 12.5, ["12.5", Decimal("12.50"), np.float32(12.5), np.float64(12.5)]),
        ("number", 1.0, [True, np.True_, 1, np.uint8(1), "yes"]),
        ("number", None, [float("nan"), np.float32("nan"), Decimal("NaN"), "", "N/A"]),
        ("number", 1e300, [float("inf"), 10**30, Decimal("1e400")]),
        ("integer", "7", [7, 7.0, np.int16(7), Decimal("7.00"), "007", Code.SEVEN, b"7"]),
        ("text", None, [float("nan"), np.float64("nan"), ""]),
        ("flag", "y", [True, 1, np.True_, "Yes"]),
        ("date", "2026-01-17", [date(2026, 1, 17), np.datetime64("2026-01-17")]),
        ("time", None, [float("nan"), np.datetime64("NaT", "ns")]),
        (
            "time",
            "17/01/2026 14:05",
            [
                "2026-01-17T14:05:09",
                "2026-01-17T20:05:09.123Z",
                datetime(2026, 1, 17, 14, 5),
                datetime(2026, 1, 17, 21, 5, tzinfo=ZoneInfo("Europe/Paris")),
                np.datetime64("2026-01-17T14:05", "ns"),
            ],
        ),
    ],
)
def test_python_types_of_one_value_have_one_encoding(kind, expected, values):
    encoder = create_encoder(kind, time_zone="America/Chicago", date_order="dmy")
    for value in values:
        actual = encode_value(encoder, value)
        np.testing.assert_array_equal(actual, encode_value(encoder, expected), err_msg=repr(value))


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("number", "twelve"),
        ("number", "1,234"),
        ("number", [1.0]),
        ("number", datetime(2026, 1, 1)),
        pytest.param("number", 10**5000, id="huge"),
        ("text", {"a": 1}),
        pytest.param("text", "\ud800", id="surrogate"),
        ("time", "2026-02-30T10:00:00"),
        ("time", "2026-01-17T10:00:00Z"),
        ("time", "0000-01-17T10:00:00"),
        ("time", date(2026, 1, 17)),
        ("time", 1_800_000_000),
        ("time", True),
    ],
)
def test_unreadable_value_names_its_column_and_row(kind, value):
    with pytest.raises(CellError, match='column "x", row 2: ') as error:
        create_encoder(kind).encode_rows([{"x": None}, {"x": value}])

    assert error.value.column == "x"


@pytest.mark.parametrize("stored", [{}, {"decimal_separator": "."}, {"currency": "$"}])
def test_currency_that_the_stored_format_lacks_is_refused(stored):
    stored_format = {"columns": {"x": stored}}
    encoder = create_encoder("number", stored_format=stored_format)
    stated = create_encoder(
        "number", stored_format=stored_format, columns={"x": {"currency": "JPY"}}
    )

    with pytest.raises(CellError, match=r'row 2: "1200 JPY" .*currency'):
        encoder.encode_rows([{"x": "12.5"}, {"x": "1200 JPY"}])
    with pytest.raises(CellError, match=r'row 2: "1200 JPY" .*currency'):
        encoder.convert_frame(pl.DataFrame({"x": ["12.5", "1200 JPY"]}))
    assert stated.encode_rows([{"x": "1200 JPY"}, {"x": "7"}]).converted == [[1200], [7]]


def test_keys_match_without_case_and_extra_keys_are_ignored():
    encoder = create_encoder("number")

    assert encoder.encode_rows([{" X": 2, "note": [], 3: 4}]).converted == [[2.0]]
    with pytest.raises(DataError, match='row 1: no column "x"'):
        encoder.encode_rows([{"y": 2}])
    with pytest.raises(DataError, match='both named "x"'):
        encoder.encode_rows([{"x": 2, "X": 3}])


def test_usual_values_need_no_slow_path():
    encoder = create_encoder("time", time_zone="America/Chicago")
    with pytest.raises(SlowConversionError):
        encoder.encode_rows([{"x": "2026-01-17T10:00:00.5Z"}], allow_slow_path=False)
    encoder.encode_rows([{"x": "2026-01-17T10:00:00.5Z"}])
    rows = [{"x": "2026-01-02T00:00:00.000Z"}, {"x": "2026-01-31T00:00:17.25Z"}]

    converted = encoder.encode_rows(rows, allow_slow_path=False).converted

    assert converted == [[datetime(2026, 1, 1, 18)], [datetime(2026, 1, 30, 18, 0, 17)]]


@pytest.mark.parametrize("convert_time", [str, datetime.fromisoformat])
def test_times_of_one_month_await_the_same_table(convert_time):
    encoder, keys = create_encoder("time"), []
    encoder.encode_rows([{"x": convert_time("2026-01-17T10:00:00")}])

    for text in ("2026-02-01T00:00:01", "2026-02-03T11:12:13", "2026-03-01T00:00:01"):
        with pytest.raises(SlowConversionError) as error:
            encoder.encode_rows([{"x": convert_time(text)}], allow_slow_path=False)
        keys.append(error.value.table_key)

    assert None not in keys and keys[0] == keys[1] != keys[2]


def test_repeated_warm_up_converts_nothing(monkeypatch):
    """A server warms up for each model. Without a time zone, a time in UTC is refused."""
    encoder, now = create_encoder("time"), datetime(2026, 1, 31)
    clock = type("Clock", (datetime,), {"now": staticmethod(lambda: now)})
    monkeypatch.setattr("ringvet.data.time_reader.datetime", clock)
    encoder.warm_up()
    monkeypatch.setattr(ColumnPlan, "convert_column", lambda *_: pytest.fail("it was called"))

    encoder.warm_up()

    rows = [{"x": "2026-02-20T10:00:00"}]
    assert encoder.encode_rows(rows, False).converted == [[datetime(2026, 2, 20, 10)]]


def test_use_after_a_fork_fails_instead_of_hanging(monkeypatch):
    encoder = create_encoder("number")
    monkeypatch.setattr("os.getpid", lambda: -1)

    with pytest.raises(ForkedProcessError, match="after the fork"):
        encode_value(encoder, 1.0)


@pytest.mark.parametrize("separator", [None, ".", ","])
def test_decimal_text_is_encoded_as_in_a_frame(separator):
    encoder = create_encoder("number", decimal_separator=separator, missing_values=["-9,5"])
    for text in ("1.5", "0.125", "1.234", "12.3456", "-9.5", "1234.567", "007"):
        for value in (text, text.replace(".", ",")):
            assert_same_encoding("number", encoder, value, pl.Series([value]))


def test_values_without_a_shortcut_are_converted_together(monkeypatch):
    encoder, calls = create_encoder("number"), []
    rows = [{"x": f"{index}e3"} for index in range(1500)]
    convert_column = ColumnPlan.convert_column
    monkeypatch.setattr(
        ColumnPlan, "convert_column", lambda *items: calls.append(1) or convert_column(*items)
    )

    assert encoder.encode_rows(rows).converted == [[1000 * index] for index in range(1500)]
    assert len(calls) == 2
    with pytest.raises(CellError, match="row 1,502"):
        encoder.encode_rows([*rows, {"x": "7e4"}, {"x": "7e"}])


def assert_fast_and_right(kind, encoder, values, damaged_values):
    """values need no slow path once rows like them were read. No text is read differently."""
    rows, frame = [{"x": value} for value in values], pl.DataFrame({"x": values})
    for row in rows[::2]:
        encoder.encode_rows([row])
    for reader in encoder._readers:
        reader._results.clear()

    encoded = encoder.encode_rows(rows[1::2], allow_slow_path=False)

    expected = encode_features(encoder.convert_frame(frame)[0], create_schema(kind))
    np.testing.assert_array_equal(encoded.values, expected[1::2])
    for value in damaged_values:
        assert_same_encoding(kind, encoder, value, pl.Series([value]))


def replace_random_digit(text, generator):
    index = generator.choice([index for index, item in enumerate(text) if item.isdigit()])
    return text[:index] + generator.choice("0123456789") + text[index + 1 :]


@pytest.mark.parametrize("kind", ["time", "date"])
@pytest.mark.parametrize(
    ("spelling", "options"),
    [
        ("{:%d/%m/%Y %H:%M}", {"stored_format": {"columns": {"x": {"date_order": "dmy"}}}}),
        ("{:%-m/%-d/%y %-I:%M:%S %p}", {"date_order": "mdy"}),
        ("{:%d %b %Y %H:%M:%S.%f +0530}", {}),
        ("{:%Y-%m-%dT%H:%M:%S-05:00}", {}),
        ("{:%Y-%j %Hh%M}", {"timestamp_format": "%Y-%j %Hh%M"}),
        (lambda time: int(f"{time:%Y%m%d%H%M%S}"), {"timestamp_format": "%Y%m%d%H%M%S"}),
        (lambda time: int(time.timestamp()), {"timestamp_format": "%s"}),
        (lambda time: f"{time.timestamp() * 1000:.0f}", {"timestamp_format": "%s"}),
        (
            lambda time: time.timestamp() / 86_400 + 25_569,
            {"epoch": "1899-12-30", "epoch_unit": "days"},
        ),
    ],
)
def test_each_format_of_a_time_has_a_shortcut(kind, spelling, options):
    generator, zones = random.Random(0), {"unmarked_time_zone": "America/Chicago"}
    encoder = create_encoder(kind, time_zone="Asia/Kathmandu", **zones, **options)
    start = datetime(2026, 3, 1, tzinfo=UTC)  # Chicago changes its offset on the 8th.
    times = [start + timedelta(seconds=generator.uniform(0, 2e6)) for _ in range(400)]
    values = list(map(getattr(spelling, "format", spelling), times))
    damaged = [replace_random_digit(str(value), generator) for value in values[:15]]
    midnight = getattr(spelling, "format", spelling)(start + timedelta(days=7))

    assert_fast_and_right(kind, encoder, values, [*damaged, midnight])


@pytest.mark.parametrize(
    ("kind", "spelling"),
    [
        ("number", "{:,.2f}"),
        ("number", "({:,.3f})"),
        ("number", "-{:,.0f} €"),
        ("integer", "{:,.0f}.00"),
    ],
)
@pytest.mark.parametrize("separator", ".,")
def test_each_format_of_a_number_has_a_shortcut(kind, spelling, separator):
    generator, table = random.Random(0), str.maketrans(".,", ",." if separator == "," else ".,")
    encoder = create_encoder(kind, decimal_separator=separator, missing_values=["-9999"])
    values = [spelling.format(10 ** generator.uniform(0, 7)).translate(table) for _ in range(600)]
    damaged = [replace_random_digit(value, generator) for value in values[:30]]
    damaged += [spelling.format(x).translate(table).replace("1", "0") for x in (1234, 9999, 0)]

    assert_fast_and_right(kind, encoder, values, damaged)
