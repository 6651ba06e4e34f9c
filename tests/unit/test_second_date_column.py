"""An ambiguous date column beside the column that timestamp_format describes."""

from datetime import datetime

import pytest

from ringvet.data.columns import create_time_columns
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema

SCHEMA = Schema(label="y", columns=(create_time_columns("booked")[1], *create_time_columns("time")))


def read_booking_date(tmp_path, booking_date, time_format="%d/%m/%Y %H:%M", stated_format=None):
    path = tmp_path / "bank.csv"
    time = datetime(2026, 3, 5, 14, 2)
    path.write_text(f"time,booked\n{time:{time_format}},{booking_date}\n")
    reader = FileReader(path, SCHEMA, InputOptions(timestamp_format=stated_format or time_format))
    ((frame, _),) = reader.iterate_frames(require_label=False)
    return frame["booked"].item()


@pytest.mark.parametrize("booking_date", ["06/03/2026", "03/06/2026", "26/03/06", "06.03.26"])
def test_ambiguous_date_is_refused_however_near_the_timestamp(tmp_path, booking_date):
    with pytest.raises(DataError, match="export the dates of this one as 2026-01-31"):
        read_booking_date(tmp_path, booking_date)


@pytest.mark.parametrize("timestamp_format", ["%d/%m/%Y %H:%M", "%m/%d/%y %H:%M", "%d%m%y%H%M"])
def test_iso_date_is_read_beside_the_stated_format(tmp_path, timestamp_format):
    assert read_booking_date(tmp_path, "2026-06-03", timestamp_format) == datetime(2026, 6, 3)
