"""encode_frame applies no input options, so it refuses times that need them."""

import polars as pl
import pytest

from ringvet.data.dataset import encode_frame
from tests.support.data_times import INSTANTS, LOCAL_TIMES, SCHEMA


@pytest.mark.parametrize("times", [INSTANTS, LOCAL_TIMES])
def test_encode_frame_refuses_zoned_times(times):
    with pytest.raises(ValueError, match=r'"time" has the time zone .*iterate_batches'):
        encode_frame(pl.DataFrame({"time": times, "y": 0}), SCHEMA)
