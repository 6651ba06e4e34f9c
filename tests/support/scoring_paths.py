"""Fixtures and helpers that test_scoring_paths.py shares with other tests."""

from pathlib import Path

from typer.testing import CliRunner

from ringvet.cli.main import app

VERSION_1_EXPORT = Path(__file__).parents[1] / "stored" / "version-1"


def run_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
