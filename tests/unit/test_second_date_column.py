"""An ambiguous date column beside the column that timestamp_format describes."""

from datetime import datetime

import pytest

from ringvet.data.columns import create_time_columns
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema

SCHEMA = Schema(label="y", columns=(create_time_columns("booked")[1], *create_time_columns("time")))


def read_booking_date(tmp_path, booking_date, timestamp_format="%d/%m/%Y %H:%M"):
    path = tmp_path / "bank.csv"
    time = datetime(2026, 3, 5, 14, 2)
    path.write_text(f"time,booked\n{time:{timestamp_format}},{booking_date}\n")
    reader = FileReader(path, SCHEMA, InputOptions(timestamp_format=timestamp_format))
    ((frame, _),) = reader.iterate_frames(require_label=False)
    return frame["booked"].item()


@pytest.mark.parametrize("date_format", ["%d/%m/%Y", "%m/%d/%Y", "%d.%m.%y"])
def test_date_near_the_timestamp_follows_the_stated_order(tmp_path, date_format):
    expected = datetime(2026, 3, 6)
    text = expected.strftime(date_format)
    assert read_booking_date(tmp_path, text, f"{date_format} %H:%M") == expected


@pytest.mark.parametrize("booking_date", ["03/06/2026", "26/03/06"])
def test_date_in_another_order_is_refused(tmp_path, booking_date):
    with pytest.raises(DataError, match='applies to column "time", so export the dates'):
        read_booking_date(tmp_path, booking_date)
