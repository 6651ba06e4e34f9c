"""Text that has a second valid reading, which the reader takes."""

from contextlib import suppress
from datetime import UTC, datetime

import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.schema import NumericColumn, Schema
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_category_exponents import read_codes
from tests.unit.test_data_text_encodings import read_merchants
from tests.unit.test_letter_codes import read_first_column, write_codes
from tests.unit.test_second_date_column import read_booking_date
from tests.unit.test_time_short_dates import read_weekdays
from tests.unit.test_time_stated_unix_format import read_values

pytestmark = BROKEN_PROMISE


def test_utf8_rows_appended_to_legacy_rows_are_read(tmp_path):
    content = "id,merchant\n1,Müller\n".encode("cp1252") + "2,Müller\n".encode()
    merchants = read_merchants(tmp_path, content, "cp1252")
    assert merchants == ["Müller"] * 2, "promise: a file gives the rows of its clean equivalent"


def test_version_2_schema_reads_an_exponent_as_digits(tmp_path):
    indexes = read_codes(tmp_path, ["4e+05", "400000"], version=2)
    assert indexes[0] == indexes[1], "promise: each spelling of an integer code is one level"


def test_four_letter_codes_that_are_two_truth_pairs_stay_apart(tmp_path):
    path = write_codes(tmp_path / "bank.csv", "TFYN" * 50)
    values = read_first_column(path, infer_schema([path], "y").schema)
    assert len(set(values)) == 4, "promise: different codes are different categories"


def test_embedded_milliseconds_before_1978_are_read(tmp_path):
    seconds = int(datetime(1975, 6, 2, 13, 30, tzinfo=UTC).timestamp())
    expected, actual = (read_values(tmp_path, [f"@{seconds * unit}"], "@%s") for unit in (1, 1000))
    assert (actual == expected).all(), "promise: Unix time is read in any unit"


def test_utf8_with_one_character_outside_the_stated_encoding_is_read_or_refused(tmp_path):
    with suppress(DataError):
        merchants = read_merchants(tmp_path, "id,merchant\n1,Wrocław\n".encode(), "cp1252")
        assert merchants == ["Wrocław"], "promise: the rows of the clean equivalent, or an error"


def test_accounting_zero_without_a_currency_is_read_or_refused(tmp_path):
    clean_path = write_codes(tmp_path / "clean.csv", [" 12.50 ", " 0.00 "] * 50)
    path = write_codes(tmp_path / "accounting.csv", [" 12.50 ", " -   "] * 50)
    schema = infer_schema([clean_path], "y", numeric=["scope"]).schema
    expected = read_first_column(clean_path, schema)
    with suppress(DataError):
        actual = read_first_column(path, schema)
        assert actual == expected, "promise: the rows of the clean equivalent, or an error"


def test_single_amount_after_a_dotted_currency_is_read_or_refused(tmp_path):
    schema = Schema(label="y", columns=(NumericColumn(name="scope", scale=1000),))
    with suppress(DataError):
        actual = read_first_column(write_codes(tmp_path / "bank.csv", ["INR.1500"]), schema)
        assert actual == [1.5], "promise: the rows of the clean equivalent, or an error"


def test_ambiguous_second_date_column_is_read_with_an_option(tmp_path):
    dates = []
    for timestamp_format in ("%d/%m/%Y %H:%M", "%d/%m/%Y"):
        with suppress(DataError):
            dates.append(read_booking_date(tmp_path, "06/03/2026", stated_format=timestamp_format))
    assert datetime(2026, 3, 6) in dates, "promise: an option reads an ambiguous date"


@pytest.mark.parametrize("other_values", [[], [41626, 61525]])
def test_short_date_without_its_leading_zero_is_read_or_refused(tmp_path, other_values):
    with suppress(DataError):
        actual = read_weekdays(tmp_path, [41526, *other_values])[:1]
        expected = [datetime(2026, 4, 15).isoweekday()]
        assert actual == expected, "promise: the rows of the clean equivalent, or an error"


def test_short_date_with_zero_decimals_follows_its_format(tmp_path):
    with suppress(DataError):
        actual = read_weekdays(tmp_path, ["41526.00"], timestamp_format="%m%d%y")
        expected = [datetime(2026, 4, 15).isoweekday()]
        assert actual == expected, "promise: the rows of the clean equivalent, or an error"


def test_short_calendar_digits_with_hundredths_are_read_or_refused(tmp_path):
    days = range(12, 19)
    with suppress(DataError):
        actual = read_weekdays(tmp_path, [f"01{day}2614305512" for day in days], time_zone="UTC")
        expected = [datetime(2026, 1, day).isoweekday() for day in days]
        assert actual == expected, "promise: the rows of the clean equivalent, or an error"
