"""The ringvet entry point."""

import sys

import typer

from ringvet.errors import RingvetError

app = typer.Typer(
    help="Train one fraud model across banks that do not trust each other.",
    no_args_is_help=True,
    pretty_exceptions_enable=False,
)


def main() -> None:
    """Run the command line, printing expected failures without a traceback."""
    try:
        app()
    except (RingvetError, OSError) as error:
        sys.exit(f"error: {error}")
