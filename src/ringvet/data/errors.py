"""Errors raised for schemas and data files."""

import json
import re
import shlex
from pathlib import Path

from ringvet.data.options import InputOptions, get_flag_name
from ringvet.errors import RingvetError

_MAX_QUOTED_LENGTH = 60


class SchemaError(RingvetError):
    """A schema is invalid, or does not contain a requested column."""


class DataError(RingvetError):
    """A data file cannot be read unambiguously."""


class SourceError(DataError):
    """The files behind a data path are absent, changing or not one table, whatever they hold."""


class CellError(DataError):
    """A value of one column cannot be read."""

    column: str


def create_cell_error(path: Path, column: str, row: int, value: object, cause: str) -> DataError:
    """Return an error for one cell; cause continues the sentence that starts with the value."""
    subject = "an empty value" if value is None else quote_text(str(value))
    error = CellError(f'{path}: column "{column}", row {row:,}: {subject} {cause}')
    error.column = column
    return error


def create_format_error(timestamp_format: str, cause: str) -> DataError:
    return DataError(f"timestamp_format {quote_text(timestamp_format)}: {cause}")


def quote_text(text: str) -> str:
    """Return text from a file in quotes, shortened and with control characters escaped."""
    shown = "".join(
        character if character.isprintable() else ascii(character)[1:-1]
        for character in text[:_MAX_QUOTED_LENGTH]
    )
    return f'"{shown}..."' if len(text) > _MAX_QUOTED_LENGTH else f'"{shown}"'


def describe_option(name: str, value: str) -> str:
    """Return how to set one field of InputOptions, in a configuration file or as a flag."""
    toml_value = f'["{value}"]' if name.endswith("s") else f'"{value}"'
    return f"{name} = {toml_value} under [input] in bank.toml (flag: {get_flag_name(name)})"


def describe_column_option(column: str, key: str) -> str:
    """Return where to set one field of ColumnFormat, in a configuration file or as a flag."""
    table, flag = describe_column_table(column), f"--column {shlex.quote(f'{column}.{key}=VALUE')}"
    if key in InputOptions.model_fields:
        return f"{key} under [input] or {table} in bank.toml (flags: {get_flag_name(key)}, {flag})"
    return f"{key} under {table} in bank.toml (flag: {flag})"


def describe_column_table(column: str) -> str:
    is_bare_key = re.fullmatch("[A-Za-z0-9_-]+", column)
    return f"[input.columns.{column if is_bare_key else json.dumps(column, ensure_ascii=False)}]"
