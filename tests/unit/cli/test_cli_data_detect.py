"""`ringvet data detect` names the format or the error of every column."""

import tomllib

import pytest
from typer.testing import CliRunner

from ringvet.cli.data import app
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema, save_schema

TEXT = (
    "Export\n\namount;booked;created_at\n"
    + "1.250,5 €;05/01/2026;1768656600\n7 €;06/01/2026;1768656777\n" * 2
)


@pytest.fixture
def detect(tmp_path):
    (tmp_path / "bank.csv").write_text(TEXT)
    return lambda *flags: CliRunner().invoke(app, ["detect", str(tmp_path / "bank.csv"), *flags])


def test_every_unreadable_column_is_named_beside_the_readable_ones(detect):
    result = detect()

    assert result.exit_code == 1
    assert '"1.250,5 €" -> 1250.5  decimal_separator = ",", currency = "€"' in result.stdout
    assert 'column "booked", row 4: "05/01/2026" is ambiguous' in result.stderr
    assert 'column "created_at", row 4: "1768656600" is a number' in result.stderr


def test_printed_tables_are_valid_options(detect):
    result = detect("--date-order", "dmy", "--column", "created_at.timestamp_format=%s", "--toml")
    options = InputOptions.model_validate(tomllib.loads(result.stdout)["input"])

    assert result.exit_code == 0
    assert options.model_dump()["columns"] == {
        "amount": {"decimal_separator": ",", "currency": "€"},
        "booked": {"date_order": "dmy"},
        "created_at": {"timestamp_format": "%s"},
    }


def test_schema_selects_the_columns(detect, tmp_path):
    save_schema(
        Schema(label="y", columns=(NumericColumn(name="amount"),)), tmp_path / "schema.toml"
    )
    result = detect("--schema", str(tmp_path / "schema.toml"))

    assert (result.exit_code, "booked" in result.output) == (0, False)
    assert "1250.5" in result.stdout
