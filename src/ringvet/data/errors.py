"""Errors raised for schemas and data files."""

from pathlib import Path

from ringvet.data.options import get_flag_name
from ringvet.errors import RingvetError

_MAX_QUOTED_LENGTH = 60


class SchemaError(RingvetError):
    """A schema is invalid, or does not contain a requested column."""


class DataError(RingvetError):
    """A data file cannot be read unambiguously."""


class SourceError(DataError):
    """The files behind a data path are absent, changing or not one table, whatever they hold."""


def create_cell_error(path: Path, column: str, row: int, value: object, cause: str) -> DataError:
    """Return an error for one cell; cause continues the sentence that starts with the value."""
    subject = "an empty value" if value is None else quote_text(str(value))
    return DataError(f'{path}: column "{column}", row {row:,}: {subject} {cause}')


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
