"""Currencies, labels, total rows and extreme numbers give the right value or a named cause."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.data.tables import delimited

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount"),))

pytestmark = pytest.mark.usefixtures("block_size")


@pytest.fixture(params=[1, 1 << 20], ids=["one_line_per_block", "one_block"])
def block_size(request, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", request.param)


@pytest.fixture
def read_columns(tmp_path):
    def write_and_read(columns, schema=SCHEMA, suffix="csv", **options):
        """Return the amounts and the labels; a label is read only if columns has "y"."""
        path = tmp_path / f"bank.{suffix}"
        getattr(pl.DataFrame(columns), f"write_{suffix}")(path)
        reader = FileReader(path, schema, InputOptions(**options))
        frames, labels = zip(*reader.iterate_frames("y" in columns), strict=True)
        labels = np.concatenate(labels).tolist() if "y" in columns else None
        return pl.concat(frames)["amount"].to_list(), labels

    return write_and_read


@pytest.mark.parametrize(
    "amounts",
    [
        ["0", "$1,234.50", "NA", "-$20.00"],
        ["$0.00", "$1234.5", "NA", "$-20"],
        [" $ -   ", " $ 1,234.50 ", "NA", " $ (20.00)"],
        ["US$0", "US$1,234.50", "NA", "(US$20)"],
        ["0,00 €", "1.234,50\N{NO-BREAK SPACE}€", "NA", "-20,00 €"],
        ["BDT 0", "BDT 1,234.50", "NA", "BDT -20"],
        ["RM0", "RM1,234.50", "NA", "-RM20"],
        ["R 0", "R 1 234,50", "NA", "-R 20"],
        ["0円", "1,234.5円", "NA", "-20円"],
        ["0 руб.", "1 234,50 руб.", "NA", "-20 руб."],  # noqa: RUF001
        ["R$ 0,00", "R$ 1.234,50", "NA", "-R$ 20,00"],
        ["CHF 0.00", "CHF 1'234.50", "NA", "CHF -20"],
        ["0 kr.", "1 234,50 kr.", "NA", "20- kr."],
        ["0USD", "1234.5USD", "NA", "-20USD"],
    ],
    ids=lambda amounts: amounts[1],
)
def test_uniform_currency_is_removed(read_columns, amounts):
    assert read_columns({"amount": amounts})[0] == [0, 1234.5, None, -20]


@pytest.mark.parametrize("prefix", ["Ksh.", "INR.", "-RM.", "₹.", "€."])
@pytest.mark.parametrize("amounts", [[1500, 25], [25, 150]])
def test_dot_after_a_currency_is_not_read_as_a_decimal_point(read_columns, prefix, amounts):
    with pytest.raises(DataError, match="the dot may end the currency symbol"):
        read_columns({"amount": [f"{prefix}{amount}" for amount in amounts]})


@pytest.mark.parametrize(
    ("amounts", "expected"),
    [
        (["USD.50", "USD12.50", "USD.5", "USD.00"], [0.5, 12.5, 0.5, 0]),
        (["KWD.150", "KWD.025", "KWD.0"], [0.15, 0.025, 0]),
        (["$.125", "$.5"], [0.125, 0.5]),
        (["Rs.1500", "Rs.25"], [1500, 25]),
    ],
)
def test_fractions_and_dotted_symbols_are_read(read_columns, amounts, expected):
    assert read_columns({"amount": amounts})[0] == expected


@pytest.mark.parametrize("amounts", [["$5", "€6"], ["$5", "C$6"], ["5 EUR", "6"]])
def test_second_currency_is_refused(read_columns, amounts):
    with pytest.raises(DataError, match=r"row 3: .*currency"):
        read_columns({"amount": amounts})


@pytest.mark.parametrize("amount", ["5¢", "5%", "5 CR"])
def test_uniform_unit_is_refused(read_columns, amount):
    with pytest.raises(DataError, match=r"row 2: .*Remove the unit"):
        read_columns({"amount": [amount] * 2})


def test_missing_number_is_recognised_in_any_format(read_columns):
    amounts = ["$1.50", "-$9,999.00", "($9,999.00)"]
    assert read_columns({"amount": amounts}, missing_values=["-9999"])[0] == [1.5, None, None]


def test_extreme_numbers_are_read(read_columns):
    amounts = ["1e308", "1.7e308", "9" * 400, "-1e999", "1e-999", str(2**64)]
    expected = [1e308, 1.7e308, np.inf, -np.inf, 0, 2.0**64]
    assert read_columns({"amount": amounts})[0] == expected


@pytest.mark.parametrize(
    ("labels", "options"),
    [
        (["N", "F", "N"], {"fraud_values": ["F"]}),
        (["-1", "1", "-1.0"], {"fraud_values": ["1"]}),
        (["1", "0", "1"], {"fraud_values": ["0"]}),
        (["Not Fraud", "Fraud", "not fraud"], {"fraud_values": ["fraud"]}),
        (["Not Fraud", "Fraud", "not fraud"], {"legitimate_values": ["Not Fraud"]}),
        (["ok", "lost", "paid"], {"fraud_values": ["lost"], "legitimate_values": ["ok", "paid"]}),
        ([None, "X", None], {"fraud_values": ["X"], "legitimate_values": [""]}),
        (["0", "1", "0"], {"missing_values": ["0"]}),
        (["f", "t", "false"], {}),
    ],
)
def test_labels_follow_the_named_values(read_columns, labels, options):
    assert read_columns({"amount": [1, 2, 3], "y": labels}, **options)[1] == [0, 1, 0]


@pytest.mark.parametrize(
    ("labels", "options", "message"),
    [
        (["N", "N", "F"], {}, 'row 4: "F" is ambiguous.*--fraud-value'),
        (["F", "F", "genuine"], {}, "row 4: .* may mean fraud or false"),
        (["1", "1", "-1"], {}, "row 4: .* is not a label.*--fraud-value"),
        (["N", "F", "U"], {"fraud_values": ["F"]}, 'row 4: "U" is neither.*--legitimate-value'),
        (["N", "N", "F"], {"fraud_values": ["misspelt"]}, 'row 4: "F" is neither'),
        (["F", "F", None], {"fraud_values": ["F"]}, "row 4: an empty value is not a label"),
        (["F", "F", "9"], {"fraud_values": ["F"], "missing_values": ["9"]}, "is not a label"),
    ],
)
def test_ambiguous_label_is_refused(read_columns, labels, options, message):
    with pytest.raises(DataError, match=message):
        read_columns({"amount": [1, 2, 3], "y": labels}, **options)


@pytest.mark.parametrize("word", ["Total", "TOTAL (2 rows):", "pos Total", "Summe", "Grand total"])
@pytest.mark.parametrize("note", ["b", "two\nlines"])
def test_named_total_row_is_refused_at_any_position(read_columns, word, note):
    columns = {"id": ["a", word, "c"], "note": ["a", None, note], "amount": [1.5, 9.5, 2]}
    with pytest.raises(DataError, match=r"row 3: .* is a total"):
        read_columns(columns)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("amounts", [[0.1, 0.2, 5.25, 5.55], [*range(1, 12), 66]])
@pytest.mark.parametrize("step", [1, -1], ids=["last", "first"])
def test_outer_row_that_is_the_sum_is_refused(read_columns, suffix, amounts, step):
    with pytest.raises(DataError, match=f'"{amounts[-1]}" is the sum of the other rows'):
        read_columns({"amount": amounts[::step]}, suffix=suffix)


@pytest.mark.parametrize("amounts", [[1, 2, 3, 6], [5.5, -5.5, 9.99, 9.99]])
def test_merchant_named_total_and_chance_sums_are_transactions(read_columns, amounts):
    merchant = CategoricalColumn(name="merchant", levels=("total",))
    schema = Schema(label="y", columns=(merchant, *SCHEMA.columns))
    assert read_columns({"merchant": ["Total"] * 4, "amount": amounts}, schema)[0] == amounts
