"""Different codes stay different, even if they spell the same truth value."""

import pytest

from ringvet.data.inference import infer_schema
from tests.support.letter_codes import read_first_column, write_codes


@pytest.mark.parametrize("categorical", [[], ["scope"]])
@pytest.mark.parametrize(
    ("frequent_codes", "rare_codes"),
    [
        *((codes, "") for codes in ("FN", "YT", "TFN", "01N", "FN0", "TFYN")),
        ("N", "F"),
        ("YN", "F"),
    ],
)
def test_inferred_schema_distinguishes_codes(tmp_path, frequent_codes, rare_codes, categorical):
    path = write_codes(tmp_path / "bank.csv", frequent_codes * 200 + rare_codes * 3)
    result = infer_schema([path], "y", categorical=categorical)

    assert len(set(read_first_column(path, result.schema))) == len(frequent_codes + rare_codes)
    assert result.warnings == []


@pytest.mark.parametrize("categorical", [[], ["scope"]])
def test_each_file_may_spell_a_flag_differently(tmp_path, categorical):
    paths = [write_codes(tmp_path / codes, codes * 50) for codes in ("NY", "F", "01", "FT")]
    schema = infer_schema(paths, "y", categorical=categorical).schema
    columns = [read_first_column(path, schema) for path in paths]

    assert len({column[0] for column in columns}) == 1
    assert len(set().union(*columns)) == 2


@pytest.mark.parametrize(
    ("codes", "code_type", "level_count"),
    [
        (["05", "51", "N7"], "integer", 3),
        (["742", "0742", "742.0", "5411"], "integer", 2),
        (["007", "7", "A7"], "text", 3),
        (["1.1", "1.10", "1000"], "text", 3),
        (["pos", "POS ", "atm"], "text", 2),
    ],
)
def test_only_integer_codes_are_read_as_numbers(tmp_path, codes, code_type, level_count):
    path = write_codes(tmp_path / "bank.csv", codes * 50)
    schema = infer_schema([path], "y", categorical=["scope"]).schema

    assert (schema.version, schema.columns[0].code_type) == (5, code_type)
    assert len(set(read_first_column(path, schema))) == level_count
