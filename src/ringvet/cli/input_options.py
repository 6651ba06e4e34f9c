"""The flags of every command that reads a bank's file."""

from typing import Annotated

import typer
from pydantic import ValidationError

from ringvet.data.options import InputOptions

_PANEL = "Input format"

Separator = Annotated[
    str | None,
    typer.Option(
        help="Field separator, or 'tab'. Default: from the header.", rich_help_panel=_PANEL
    ),
]
DecimalSeparator = Annotated[
    str | None, typer.Option(help="'.' or ','. Default: from the values.", rich_help_panel=_PANEL)
]
Encoding = Annotated[
    str | None,
    typer.Option(help="Text encoding, such as cp1252. Default: UTF-8.", rich_help_panel=_PANEL),
]
TimestampFormat = Annotated[
    str | None,
    typer.Option(help="A strftime pattern, such as '%d/%m/%Y %H:%M'.", rich_help_panel=_PANEL),
]
MissingValues = Annotated[
    list[str] | None,
    typer.Option(
        "--missing-value",
        help="Another spelling of a missing value. Repeatable.",
        rich_help_panel=_PANEL,
    ),
]


def create_input_options(
    separator: str | None,
    decimal_separator: str | None,
    encoding: str | None,
    timestamp_format: str | None,
    missing_values: list[str] | None,
) -> InputOptions:
    """Return the options that the flags give; raise BadParameter for an invalid one."""
    fields = {
        "separator": "\t" if separator in ("tab", "\\t") else separator,
        "decimal_separator": decimal_separator,
        "encoding": encoding,
        "timestamp_format": timestamp_format,
        "missing_values": missing_values,
    }
    try:
        return InputOptions.model_validate({key: value for key, value in fields.items() if value})
    except ValidationError as error:
        cause = error.errors()[0]
        flag = f"--{cause['loc'][0]}".replace("_", "-")
        raise typer.BadParameter(cause["msg"], param_hint=flag) from error
