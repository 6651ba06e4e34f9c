"""A format is resolved once, and later files and frames are read in it or refused."""

import subprocess
import sys
from datetime import UTC, date, datetime

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.format import ColumnFormat
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.row_encoding import RowEncoder
from ringvet.data.schema import NumericColumn, Schema, create_time_columns
from ringvet.data.tables import records

SCHEMA = Schema(
    version=4,
    label="y",
    columns=(
        NumericColumn(name="amount"),
        NumericColumn(name="count"),
        create_time_columns("day")[1],
    ),
)
TRAINING_TEXT = "amount,count,day,y\n$1.250.000,3,17/01/2026,0\n$479.700,4,05/01/2026,1\n"


@pytest.fixture(params=[1, 1 << 20], ids=["one_line_per_block", "one_block"])
def read_text(request, tmp_path, monkeypatch):
    monkeypatch.setattr(records, "BLOCK_CHARACTER_COUNT", request.param)

    def write_and_read(text, options):
        (tmp_path / "bank.csv").write_text(text)
        reader = FileReader(tmp_path / "bank.csv", SCHEMA, options)
        rows = [row for batch in reader.iterate_batches() for row in batch.features.rows()]
        return rows, reader.resolved_format

    return write_and_read


@pytest.fixture
def options(read_text):
    return InputOptions().attach_format(read_text(TRAINING_TEXT, InputOptions())[1])


def test_resolved_format_covers_every_column(options):
    assert options.stored_format.separator == ","
    assert options.stored_format.columns == {
        "amount": ColumnFormat(decimal_separator=",", currency="$"),
        "count": ColumnFormat(),
        "day": ColumnFormat(date_order="dmy"),
    }


def test_ambiguous_row_needs_the_stored_format(read_text, options):
    text = "day,count,amount,note\n02/01/2026,1.200,479.700,a\n"
    rows, resolved_format = read_text(text, options)
    assert rows == [(479_700, 1200, datetime(2026, 1, 2))]
    count_format = {"count": ColumnFormat(decimal_separator=",")}
    assert resolved_format.columns == options.stored_format.columns | count_format
    with pytest.raises(DataError, match="is ambiguous"):
        read_text(text, InputOptions())


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("lines", "message"),
    [
        (["479.700,1,2026-01-02", "12.50,1,2026-01-02"], '"12.50" is not a number with the dec'),
        (
            ["5,1,01/02/2026", "5,1,01/17/2026"],
            '"01/17/2026" is not a date with date_order = "dmy"',
        ),
        (["€5,1,2026-01-02"], 'does not have the currency "\\$" of the stored format'),
    ],
)
def test_other_rows_never_change_a_stored_reading(read_text, options, lines, message, step):
    with pytest.raises(DataError, match=message):
        read_text("\n".join(["amount,count,day", *lines[::step]]), options)


def test_file_that_nowhere_contradicts_the_stored_format_is_read(read_text, options):
    rows, resolved_format = read_text("amount,count,day\n12.50,1,01/17/2026\n", options)
    assert rows == [(12.5, 1, datetime(2026, 1, 17))]
    # Neither order is stored, since the next file may be of either kind.
    with pytest.raises(DataError, match='"01/02/2026" is ambiguous'):
        read_text("amount,count,day\n5,1,01/02/2026\n", options.attach_format(resolved_format))


@pytest.mark.parametrize("header", ["amount;count;day", "Amount,count,day"])
def test_other_columns_alone_do_not_overrule_a_stored_separator(read_text, options, header):
    row = header[6].join(["479.700", "5.0", "2026-01-02"])
    with pytest.raises(DataError, match=r'"479\.700" is ambiguous'):
        read_text(f"{header}\n{row}\n", options)


def test_changed_separator_of_one_column_unbinds_the_others(read_text):
    text = "amount;count;day\n12.50;0.125;2026-01-02\n"
    options = InputOptions().attach_format(read_text(text, InputOptions())[1])
    changed_text = "amount;count;day\n12,50;1,125;2026-01-02\n"
    with pytest.raises(DataError, match='"1,125" is ambiguous'):
        read_text(changed_text, options)
    assert read_text(changed_text.replace(";", "\t"), options)[0][0][:2] == (12.5, 1.125)


def test_typed_file_keeps_the_stored_format(options, tmp_path):
    frame = pl.DataFrame({"amount": [1.5], "count": [1], "day": [date(2026, 1, 2)]})
    frame.write_parquet(tmp_path / "day.parquet")
    reader = FileReader(tmp_path / "day.parquet", SCHEMA, options)
    assert len(list(reader.iterate_batches())) == 1
    assert reader.resolved_format == options.stored_format


@pytest.mark.parametrize("header", ["amount;count;day", "Amount,count,day"])
def test_file_from_another_program_is_detected_again(read_text, options, header):
    row = header[6].join(["479.700", "", "2026-01-02"])
    if header[6] == ",":  # The stored format of "count" would still decide for the file.
        header = header.title()
    with pytest.raises(DataError, match=r'"479\.700" is ambiguous'):
        read_text(f"{header}\n{row}\n", options)


def test_stated_key_overrides_the_stored_format(read_text, options):
    options = options.apply_overrides(InputOptions(decimal_separator=".", date_order="mdy"))
    rows = read_text("amount,count,day\n479.700,1,01/02/2026\n", options)[0]
    assert rows == [(479.7, 1, datetime(2026, 1, 2))]


def test_ambiguous_column_follows_the_other_columns_even_in_later_rows(read_text):
    text = "amount;count;day\n1.250;1;2026-01-02\n2.500;{};2026-01-02\n"
    assert read_text(text.format("0,5"), InputOptions())[0][0][0] == 1250
    assert read_text(text.format("0.5"), InputOptions())[0][0][0] == 1.25


def test_format_of_a_misspelled_column_is_an_error(read_text):
    options = InputOptions(columns={"amout": ColumnFormat(decimal_separator=",")})
    with pytest.raises(DataError, match=r'input\.columns\.amout.*similar: "amount"'):
        read_text(TRAINING_TEXT, options)


def test_frame_may_hold_typed_values_and_iso_times(options):
    converter = RowEncoder(SCHEMA, options.apply_overrides(InputOptions(time_zone="UTC")))
    for amount, day in [
        (479_700, date(2026, 1, 2)),
        (479_700.0, datetime(2026, 1, 2, tzinfo=UTC)),
        ("479.700", "2026-01-02T00:00:00Z"),
        ("$479.700", "02/01/2026"),
    ]:
        frame = pl.DataFrame([{"amount": amount, "count": None, "day": day, "note": [1]}])
        assert converter.convert_frame(frame)[0].rows() == [(479_700, None, datetime(2026, 1, 2))]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"amount": "12.50"}, "decimal separator"),
        ({"amount": "€5"}, "currency"),
        ({"amount": [1]}, "not a single value"),
        ({"day": "01/17/2026"}, "date_order"),
        ({"day": 1768656600}, "is a number"),
    ],
)
def test_frame_is_refused_in_any_other_format(options, fields, message):
    frame = pl.DataFrame([{"amount": 1, "count": 1, "day": "2026-01-02"} | fields])
    with pytest.raises(DataError, match=f"row 1: .*{message}"):
        RowEncoder(SCHEMA, options).convert_frame(frame)


def test_frame_without_a_stored_format_takes_no_hint_from_other_rows():
    converter = RowEncoder(SCHEMA, InputOptions())
    frame = pl.DataFrame({"amount": ["0,5", "0.5", "1.250"], "count": 1, "day": "17/01/2026"})
    assert converter.convert_frame(frame[:2])[0]["amount"].to_list() == [0.5, 0.5]
    with pytest.raises(DataError, match=r'row 3: "1\.250" is ambiguous'):
        converter.convert_frame(frame)[0]


def test_options_without_the_later_keys_keep_their_stored_bytes():
    assert InputOptions().to_bytes() == (
        b'{"decimal_separator":null,"encoding":"utf-8-sig","fraud_values":[],'
        b'"legitimate_values":[],"missing_values":[],"separator":null,"time_zone":null,'
        b'"timestamp_format":null,"unmarked_time_zone":null,"utc_columns":[]}'
    )


def test_importing_the_package_changes_no_global_state():
    code = """
import csv, importlib, os, pkgutil, polars, pyarrow, scipy.stats, torch
import ringvet
def get_state():
    return dict(os.environ), csv.field_size_limit(), polars.Config.state(), pyarrow.cpu_count()
state = get_state()
import ringvet.data
for module in pkgutil.walk_packages(ringvet.data.__path__, "ringvet.data."):
    importlib.import_module(module.name)
assert get_state() == state
"""
    subprocess.run([sys.executable, "-c", code], check=True)
