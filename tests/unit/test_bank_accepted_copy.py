"""What a bank keeps of its data file in its state directory."""

import polars as pl
import pytest

from ringvet.bank.data_admission import admit_data_file
from tests.unit.test_bank_data_watcher import OLD_ROWS, SETTINGS, config  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the accepted copy is a byte copy")
def test_state_directory_holds_no_value_of_an_ignored_column(config):  # noqa: F811
    OLD_ROWS.with_columns(card_holder=pl.lit("ignored value")).write_csv(config.data_path)
    admit_data_file(config, SETTINGS)
    paths = [path for path in config.state_directory.rglob("*") if path.is_file()]

    assert not [path for path in paths if b"ignored value" in path.read_bytes()]
