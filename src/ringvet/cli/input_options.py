"""The flags of every command that reads a bank's file."""

import inspect
import re
from collections.abc import Callable, Mapping
from functools import wraps
from typing import Annotated, Any

import typer
from pydantic import ValidationError

from ringvet.data.format import ColumnFormat
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions, get_flag_name

_PANEL = "Input format"
_HELP_TEXTS = {
    "separator": "Field separator, or 'tab'. Default: from the header.",
    "quoting": "'standard', or 'none' if quotes are ordinary characters. Default: from the rows.",
    "decimal_separator": "'.' or ','. Default: from the values.",
    "encoding": "Text encoding, such as cp1252. Default: UTF-8.",
    "timestamp_format": "A strftime pattern, such as '%d/%m/%Y %H:%M'.",
    "date_order": "'dmy', 'mdy' or 'ymd'. Default: from the values.",
    "epoch": "The time from which numeric times count, such as 1960-01-01.",
    "epoch_unit": "What numeric times count: days, seconds, milliseconds, and so on.",
    "time_zone": "The bank's time zone, such as America/Chicago. Times that state UTC or an "
    "offset, and Unix times, are converted to it.",
    "unmarked_time_zone": "The zone of times that state none, such as UTC. Default: --time-zone.",
    "utc_columns": "Take the hour of this timestamp column in UTC, not local time. Repeatable.",
    "clock": "'24h' confirms that hours from 1 to 12 only have not lost AM or PM.",
    "missing_values": "Another spelling of a missing value. Repeatable.",
    "fraud_values": "The label value that marks fraud. Repeatable. Default: 1, true or yes.",
    "legitimate_values": "The label value of a legitimate row. Repeatable. Default: the one value "
    "that is not a --fraud-value.",
    "id_columns": "The column that identifies a transaction. Repeatable, for a composite id.",
    "columns": "One key of one column's format, as NAME.KEY=VALUE. Repeatable.",
}


def add_input_flags(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the command's keyword parameter input_flags with one flag per InputOptions field.

    input_flags arrives with only the given flags set, as InputOptions.apply_overrides expects.
    """

    @wraps(command)
    def run_command(**arguments: Any) -> None:
        values = {name: arguments.pop(name) for name in _HELP_TEXTS}
        command(**arguments, input_flags=_parse_flags(values))

    signature = inspect.signature(command)
    parameters = [item for item in signature.parameters.values() if item.name != "input_flags"]
    parameters += map(_create_parameter, _HELP_TEXTS)
    run_command.__signature__ = signature.replace(parameters=parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {item.name: item.annotation for item in parameters}
    return run_command


def _create_parameter(name: str) -> inspect.Parameter:
    option = typer.Option(get_flag_name(name), help=_HELP_TEXTS[name], rich_help_panel=_PANEL)
    is_repeatable = name.endswith("s")
    annotation = Annotated[list[str] | None if is_repeatable else str | None, option]  # type: ignore[valid-type]
    return inspect.Parameter(
        name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation
    )


def _parse_flags(values: Mapping[str, str | list[str] | None]) -> InputOptions:
    """An empty flag value selects the field's default, which overrides a stored option.

    The exception is --legitimate-value '', which says that an empty label is legitimate.
    """
    fields: dict[str, Any] = {
        name: getattr(DEFAULT_INPUT_OPTIONS, name) if value in ("", [""]) else value
        for name, value in values.items()
        if value is not None
    }
    if values["legitimate_values"]:
        fields["legitimate_values"] = values["legitimate_values"]
    if fields.get("columns"):
        fields["columns"] = _parse_column_flags(fields["columns"])
    if fields.get("separator") in ("tab", "\\t"):
        fields["separator"] = "\t"
    try:
        return InputOptions.model_validate(fields)
    except ValidationError as error:
        cause = error.errors()[0]
        flag = get_flag_name(str(cause["loc"][0])) if cause["loc"] else None
        message = cause["msg"].removeprefix("Value error, ")
        raise typer.BadParameter(message, param_hint=flag) from error


def _parse_column_flags(assignments: list[str]) -> dict[str, dict[str, Any]]:
    columns: dict[str, dict[str, Any]] = {}
    for assignment in assignments:
        match = re.fullmatch(rf"(.+?)\.({'|'.join(ColumnFormat.model_fields)})=(.*)", assignment)
        if not match:
            raise typer.BadParameter(
                f'"{assignment}" is not NAME.KEY=VALUE. The keys are '
                f"{', '.join(ColumnFormat.model_fields)}.",
                param_hint=get_flag_name("columns"),
            )
        name, key, value = match.groups()
        keys = columns.setdefault(name, {})
        if key.endswith("s"):
            keys[key] = [*keys.get(key, ()), value] if value else []
        else:
            keys[key] = value or None
    return columns
