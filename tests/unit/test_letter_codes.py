"""Different codes stay different, even if they spell the same truth value."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.data.tables import delimited

FLAG_SCHEMAS = [
    Schema(label="y", columns=(column,))
    for column in (NumericColumn(name="scope"), CategoricalColumn(name="scope", levels=("n", "y")))
]


def write_codes(path, codes):
    pl.DataFrame({"scope": list(codes), "y": 0}).write_csv(path)
    return path


def read_first_column(path, schema, **options):
    batches = FileReader(path, schema, InputOptions(**options)).iterate_rows()
    return np.concatenate(list(batches))[:, 0].tolist()


@pytest.mark.parametrize("categorical", [[], ["scope"]])
@pytest.mark.parametrize(
    ("frequent_codes", "rare_codes"),
    [*((codes, "") for codes in ("FN", "YT", "TFN", "01N", "FN0")), ("N", "F"), ("YN", "F")],
)
def test_inferred_schema_distinguishes_codes(tmp_path, frequent_codes, rare_codes, categorical):
    path = write_codes(tmp_path / "bank.csv", frequent_codes * 200 + rare_codes * 3)
    result = infer_schema([path], "y", categorical=categorical)

    assert len(set(read_first_column(path, result.schema))) == len(frequent_codes + rare_codes)
    assert result.warnings == []


@pytest.mark.parametrize("categorical", [[], ["scope"]])
def test_each_file_may_spell_a_flag_differently(tmp_path, categorical):
    paths = [write_codes(tmp_path / codes, codes * 50) for codes in ("NY", "F", "01", "NYFT")]
    schema = infer_schema(paths, "y", categorical=categorical).schema
    columns = [read_first_column(path, schema) for path in paths]

    assert len({column[0] for column in columns}) == 1
    assert len(set().union(*columns)) == 2


@pytest.mark.parametrize("schema", FLAG_SCHEMAS)
@pytest.mark.parametrize("block_size", [16, 4096])
def test_flag_column_refuses_conflicting_letters(tmp_path, monkeypatch, schema, block_size):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", block_size)
    path = write_codes(tmp_path / "bank.csv", "N" * 20 + "Y" * 20 + "F")

    with pytest.raises(DataError, match=r'"scope", row \d+: .* both F and N'):
        read_first_column(path, schema)
    assert len(read_first_column(path, schema, missing_values=["F"])) == 41


@pytest.mark.parametrize("schema", FLAG_SCHEMAS)
@pytest.mark.parametrize("codes", ["NF" * 20 + "YT", "01Y", ["no", "N", "false", "Y", "true"]])
def test_flag_column_accepts_mixed_spellings(tmp_path, monkeypatch, schema, codes):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", 16)
    assert len(set(read_first_column(write_codes(tmp_path / "bank.csv", codes), schema))) == 2
