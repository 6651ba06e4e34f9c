"""A file of labels may list one class only, so an unlisted value need not be legitimate."""

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from tests.support.bank_rows import StoredBank, generate_days

ROWS = generate_days(0)


def create_bank(directory, **options):
    bank = StoredBank(directory)
    bank.update_config(input=InputOptions(id_columns=("id",), fraud_values=("F",), **options))
    bank.import_rows(ROWS.drop("fraud"))
    return bank


@pytest.mark.parametrize("value", ["1", "fraud", "chargeback"])
def test_only_value_is_refused_unless_it_is_listed(tmp_path, value):
    bank = create_bank(tmp_path)

    with pytest.raises(DataError, match=f'every label is "{value}".*legitimate_values'):
        bank.import_labels(ROWS, pl.lit(value))

    assert bank.load_rows().index["label"].null_count() == ROWS.height


@pytest.mark.parametrize(
    ("values", "options", "expected_labels"),
    [
        (["ok", "F"], {}, [0, 1]),
        (["F", None], {}, [1]),
        (["0", None], {}, [0]),
        ([None, None], {}, []),
        (["ok", "ok"], {"legitimate_values": ("ok",)}, [0, 0]),
    ],
)
def test_unambiguous_values_are_imported(tmp_path, values, options, expected_labels):
    bank = create_bank(tmp_path, **options)

    bank.import_labels(ROWS.head(2), pl.Series(values, dtype=pl.String))

    assert bank.load_rows().index["label"].drop_nulls().to_list() == expected_labels
