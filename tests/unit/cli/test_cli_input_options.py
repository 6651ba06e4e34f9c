"""Every command receives the input flags as InputOptions in which only given flags are set."""

import pytest
import typer
from typer.testing import CliRunner

from ringvet.cli.input_options import add_input_flags
from ringvet.data.options import InputOptions

STORED = InputOptions(separator=";", encoding="cp1252", missing_values=("-999",))


def invoke_command(*arguments):
    app, received = typer.Typer(), []

    @app.command()
    @add_input_flags
    def read_file(name: str, *, input_flags: InputOptions):
        received.append(input_flags)

    return CliRunner().invoke(app, ["bank.csv", *arguments]), received


def test_only_given_flags_override_stored_options():
    _, [flags] = invoke_command("--separator", "tab", "--fraud-value", "F", "--fraud-value", "X")

    assert STORED.apply_overrides(flags) == InputOptions(
        separator="\t", encoding="cp1252", missing_values=("-999",), fraud_values=("F", "X")
    )


def test_empty_flag_restores_the_default():
    _, [flags] = invoke_command("--separator", "", "--encoding", "", "--missing-value", "")

    assert STORED.apply_overrides(flags) == InputOptions()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--time-zone", "Pacific"], "--time-zone"),
        (["--encoding", "ansi-1"], "--encoding"),
        (["--fraud-value", "F", "--legitimate-value", "f"], "both"),
        (["--column", "amount.unit=kg"], "NAME.KEY=VALUE"),
        (["--epoch", "1960-01-01"], "epoch_unit"),
    ],
)
def test_invalid_flag_is_a_usage_error(arguments, message):
    result, received = invoke_command(*arguments)

    assert (result.exit_code, received) == (2, [])
    assert message in result.output


def test_column_flag_overrides_one_key_of_one_column():
    stored = InputOptions(columns={"Net amount": {"currency": "$", "decimal_separator": "."}})
    assignments = [
        "net_amount.decimal_separator=,",
        "a.b.missing_values=-",
        "a.b.missing_values=x=y",
    ]
    _, [flags] = invoke_command(*(item for text in assignments for item in ("--column", text)))
    options = stored.apply_overrides(flags)

    assert options.get_column_format("net amount").model_dump() == {
        "currency": "$",
        "decimal_separator": ",",
    }
    assert options.get_column_format("a.b").missing_values == ("-", "x=y")
