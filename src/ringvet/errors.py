"""The base class of errors that the command line prints without a traceback."""

from collections.abc import Collection


class RingvetError(Exception):
    """An expected failure whose message names the cause and, where one exists, the fix."""


def require_choice(parameter: str, value: str, choices: Collection[str]) -> None:
    if value not in choices:
        raise RingvetError(f'{parameter} "{value}" is not one of: {", ".join(choices)}')
