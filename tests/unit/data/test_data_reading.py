"""A file as a bank saves it gives the same rows as a clean file, or an error with its location."""

from contextlib import suppress

import numpy as np
import polars as pl
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.data.errors import DataError
from ringvet.data.loading import count_rows, iterate_batches
from ringvet.data.options import InputOptions
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.data.tables import parquet, records

SCHEMA = Schema(
    label="is_fraud",
    columns=(
        NumericColumn(name="amount", scale=1000),
        CategoricalColumn(name="merchant_code", levels=("742", "5411", "online")),
        *create_time_columns("time"),
    ),
)
COLUMNS = {
    "id": ["a", "b", "c"],
    "amount": ["1234.5", "", "-20"],
    "merchant_code": ["742", "5411", ""],
    "time": ["2026-01-05 18:00:00", "2026-01-18 00:00:00", "2026-02-03 13:30:00"],
    "is_fraud": ["0", "1", "0"],
}
# amount, merchant_code, hour, weekday and the label.
EXPECTED = [[1.2345, 2, 1, -1.5, 0], [np.nan, 3, -2, 1.5, 1], [-0.02, 0, 0.25, -1, 0]]


def format_csv(separator=",", quote_style="necessary", **columns):
    frame = pl.DataFrame(COLUMNS | columns).select(pl.all().replace("", None))
    return frame.write_csv(separator=separator, quote_style=quote_style)


def read_file(path, schema=SCHEMA, **options):
    batches = iterate_batches(path, schema, InputOptions(**options), require_label=True)
    return torch.cat([torch.column_stack(batch) for batch in batches]).numpy()


@pytest.fixture
def read_text(tmp_path):
    def write_and_read(text, **options):
        path = tmp_path / "bank.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return read_file(path, **options)

    return write_and_read


@pytest.fixture(params=[1, 1 << 20], ids=["one_line_per_block", "one_block"])
def block_size(request, monkeypatch):
    monkeypatch.setattr(records, "BLOCK_CHARACTER_COUNT", request.param)


CLEAN = format_csv()
VARIANTS = {
    "clean": CLEAN,
    "semicolons": format_csv(";"),
    "tabs": format_csv("\t"),
    "pipes": format_csv("|"),
    "all_quoted": format_csv(quote_style="always"),
    "bom_and_crlf": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "carriage_returns": CLEAN.replace("\n", "\r"),
    "no_final_newline": CLEAN.rstrip(),
    "padded_fields": CLEAN.replace(",", " , "),
    "trailing_separators": CLEAN.replace("\n", ",\n"),
    "header_case": CLEAN.replace("merchant_code", " Merchant Code ").replace("amount", "AMOUNT"),
    "title_rows": "Transactions, January\nExported 2026-02-04,,,,\n\n" + CLEAN,
    "blank_rows": CLEAN.replace("\n", "\n\n,,,,\n"),
    "column_order": pl.DataFrame(dict(reversed(COLUMNS.items()))).write_csv(),
    "multiline_extra_column": format_csv(note=['two\nlines, "quoted"', "", "\n\n"]),
    "bare_quote": format_csv(quote_style="never", id=['5" tablet', "b", '7" tablet']),
    "decimal_commas": format_csv(";", amount=["1234,5", "", "-20,00"]),
    "dot_thousands": format_csv(";", amount=["1.234,50", "", "-20"]),
    "comma_thousands": format_csv(amount=["1,234.50", "", "(20.00)"]),
    "space_thousands": format_csv(";", amount=["1\u202f234,5", "", "20-"]),
    "exponents": format_csv(amount=["1.2345E+03", "NaN", "\u221220"]),
    "missing_spellings": format_csv(
        amount=["1234.5", "N/A", "-20"], merchant_code=["742", "5411", "NULL"]
    ),
    "codes_as_floats": format_csv(merchant_code=["742.0", "5411.0", "nan"]),
    "codes_with_zeros": format_csv(merchant_code=["0742", "5,411", ""]),
    "boolean_labels": format_csv(is_fraud=["FALSE", "True", "false"]),
    "yes_no_labels": format_csv(is_fraud=["no", " Yes", "N"]),
    "float_labels": format_csv(is_fraud=["0.0", "1.0", "0.0"]),
    "offsets": format_csv(
        time=["2026-01-05T18:00:00+01:00", "2026-01-18T00:00:00.250+05:30", "2026-02-03T13:30-0500"]
    ),
    "day_first": format_csv(time=["05.01.2026 18:00", "18.01.2026 00:00", "03.02.2026 13:30"]),
    "month_first": format_csv(time=["1/5/26 6:00 PM", "1/18/26 12:00 AM", "2/3/26 1:30 PM"]),
    "month_names": format_csv(
        time=["05-Jan-2026 18:00", "January 18, 2026 00:00", "3 Feb 26 13:30"]
    ),
    "repeated_header": CLEAN.replace(
        "\nc,", "\n\ufeff" + CLEAN.partition("\n")[0].upper() + "\nc,"
    ),
    "space_before_quotes": format_csv(quote_style="always", id=["a, b", "b", "c"]).replace(
        '","', '", "'
    ),
    "end_of_file_mark": CLEAN + "\x1a",
    "utf_16": CLEAN.encode("utf-16"),
}


@pytest.mark.usefixtures("block_size")
@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_gives_the_same_rows_as_the_clean_file(read_text, tmp_path, variant):
    np.testing.assert_allclose(read_text(VARIANTS[variant]), EXPECTED, rtol=1e-6)
    assert count_rows(tmp_path / "bank.csv", SCHEMA) == 3


AMBIGUOUS_DATES = ["05/01/2026 18:00", "04/01/2026 00:00", "03/02/2026 13:30"]
INVALID_FILES = {
    'column "amount", row 3: "12,50 EUR" has a currency': format_csv(
        amount=["1", "12,50 EUR", "2"]
    ),
    'column "amount", row 4: "twelve" is not': format_csv(amount=["1", "2.5", "twelve"]),
    'column "amount", row 4: "2,5" .* decimal separator': format_csv(amount=["1.5", "3.5", "2,5"]),
    'row 2: "1.234" is ambiguous.*decimal_separator': format_csv(";", amount=["1.234", "5", "6"]),
    'row 3: "1,234" is ambiguous': format_csv(amount=["5", "1,234", "6"]),
    'column "is_fraud", row 3: "2" is not a label': format_csv(is_fraud=["0", "2", "0"]),
    'column "is_fraud", row 4: an empty value': format_csv(is_fraud=["0", "1", ""]),
    'column "time", row 2: .* ambiguous.*timestamp_format': format_csv(time=AMBIGUOUS_DATES),
    'row 2: "2026-02-30 10:00:00" is not a valid': format_csv(time=["2026-02-30 10:00:00"] * 3),
    "row 2: .* has no time of day": format_csv(time=["2026-01-05"] * 3),
    "row 5 repeats the header with the columns in another order": CLEAN
    + ",".join(reversed(COLUMNS)),
    "row 3: .* is a total": format_csv(
        id=["a", "TOTAL (1 row):", "c"], merchant_code=["", "", ""], time=["", "", ""]
    ),
    "row 2: malformed quoting": CLEAN.replace("\na", '\n"a"x'),
    "row 4: malformed quoting": CLEAN.removesuffix("0\n") + '"0',
    "row 3: 6 fields": CLEAN.replace("\n", ",\n").replace(",1,", ",1,x"),
    "row 2: .* has no date": format_csv(time=["10:30"] * 3),
    "row 2: 6 fields; the header has 5": CLEAN.replace("1234.5", "1,234.5"),
    "row 4: 3 fields; the header has 5": CLEAN[: CLEAN.rindex(",2026")],
    "row 3: malformed quoting": CLEAN.replace("\nb", '\n"b'),
    'no column "amount" .similar: "amont"': CLEAN.replace("amount", "amont"),
    'columns 2 and 6 are both named "amount"': format_csv(Amount=["1", "2", "3"]),
    'row 8: "x" is not a number': "Title\n\n"
    + format_csv(id=["a\n\n", "b", "c"], amount=["1.5", "2", "x"]),
    "not utf-8 text.*encoding": CLEAN.replace("\nb", "\né").encode("cp1252"),
    "the file is empty": "\n\n",
    "has one column. Set the field separator": format_csv("~"),
}


@pytest.mark.usefixtures("block_size")
@pytest.mark.parametrize("message", INVALID_FILES)
def test_invalid_file_is_reported_with_location_and_cause(read_text, message):
    with pytest.raises(DataError, match=f"bank.csv: .*{message}"):
        read_text(INVALID_FILES[message])


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (format_csv("~"), {"separator": "~"}),
        (CLEAN.encode("utf-16-le"), {"encoding": "utf-16-le"}),
        (format_csv(amount=["1234.5", "-999.0", "-20"]), {"missing_values": ["-999"]}),
        (
            format_csv(time=AMBIGUOUS_DATES),
            {"timestamp_format": "%d/%m/%Y %H:%M"},
        ),
    ],
)
def test_option_makes_a_rejected_file_readable(read_text, text, options):
    np.testing.assert_allclose(read_text(text, **options), EXPECTED, rtol=1e-6)


def test_timestamp_format_without_a_time_is_rejected_if_the_hour_is_a_feature(read_text):
    with pytest.raises(DataError, match="has no time of day"):
        read_text(format_csv(time=["05/01/2026"] * 3), timestamp_format="%d/%m/%Y")


@pytest.mark.parametrize(
    "change",
    [
        pl.col("amount").cast(pl.Float32),
        pl.col("amount").cast(pl.Decimal(10, 2)),
        pl.col("amount").cast(pl.String),
        pl.col("amount").fill_null(float("nan")),
        pl.col("merchant_code").cast(pl.Float64).fill_null(float("nan")),
        pl.col("merchant_code").cast(pl.String).cast(pl.Categorical),
        pl.col("merchant_code").cast(pl.String).cast(pl.Binary),
        pl.col("time").dt.replace_time_zone("America/Chicago"),
        pl.col("is_fraud").cast(pl.Boolean),
        pl.concat_list("amount").alias("ignored_list"),
    ],
    ids=str,
)
def test_parquet_types_give_the_same_rows(tmp_path, monkeypatch, change):
    monkeypatch.setattr(parquet, "_BATCH_CELL_COUNT", 8)
    path = tmp_path / "bank [1].parquet"
    pl.read_csv(CLEAN.encode(), try_parse_dates=True).with_columns(change).write_parquet(path)
    np.testing.assert_allclose(read_file(path), EXPECTED, rtol=1e-6)


def test_corrupt_parquet_file_is_reported(tmp_path):
    path = tmp_path / "bank.parquet"
    path.write_text(CLEAN)
    with pytest.raises(DataError, match="not a readable Parquet file"):
        read_file(path)


@pytest.mark.usefixtures("block_size")
def test_prediction_input_needs_no_label_and_keeps_rows_without_values(tmp_path):
    path = tmp_path / "input.csv"
    path.write_text("amount,merchant_code,time\n1000,unlisted,\n,,\n\n2000,Online,\n")
    batches = list(iterate_batches(path, SCHEMA, require_label=False))

    assert all(labels is None for _, labels in batches)
    rows = torch.cat([rows for rows, _ in batches])
    np.testing.assert_array_equal(rows[:, :2], [[1, 1], [np.nan, 0], [2, 4]])


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.text(alphabet='a,;" \n\té', max_size=6), min_size=3, max_size=3))
def test_text_in_an_ignored_column_never_changes_the_rows(tmp_path_factory, notes):
    path = tmp_path_factory.getbasetemp() / "notes.csv"
    path.write_text(format_csv(id=notes), encoding="utf-8")
    np.testing.assert_allclose(read_file(path), EXPECTED, rtol=1e-6)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.integers(0, len(CLEAN)), st.integers(0, 5), st.text('019,;."\n -:/eT\ufeff', max_size=5))
def test_damaged_file_raises_only_data_errors(tmp_path_factory, start, length, replacement):
    path = tmp_path_factory.getbasetemp() / "damaged.csv"
    path.write_text(CLEAN[:start] + replacement + CLEAN[start + length :], encoding="utf-8")
    with suppress(DataError):
        read_file(path)
