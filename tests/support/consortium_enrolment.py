"""Fixtures and helpers that test_consortium_enrolment.py shares with other tests."""

from contextlib import chdir
from pathlib import Path

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.data.schema import save_schema
from ringvet.simulation.generators import GENERATORS

BANK_NAMES = ("Crédit de l'Est & Cie", "三菱" * 30)


def run_command(*arguments: object) -> str:
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def initialize_consortium(
    *options: object, directory: str = "operator", turn_kind: str | None = "split"
) -> None:
    requests = [path.absolute() for path in sorted(Path().glob("*/*.request.json"))]
    Path(directory).mkdir(exist_ok=True)
    with chdir(directory):
        required_options = ("--schema", "../schema.toml", "--rows-per-bank", 5000)
        turn_options = ("--turns", turn_kind) if turn_kind else ()
        run_command("consortium", "init", *requests, *required_options, *turn_options, *options)


def install_bank(index: int, *options: object, operator: str = "operator") -> str:
    grant = f"{operator}/grants/{BANK_NAMES[index]}.grant.json"
    return run_command(
        "enrol", "install", grant, "-C", f"bank-{index}", "--data", "rows.csv", *options
    )


@pytest.fixture(autouse=True)
def make_requests(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_schema(GENERATORS["transactions"](0).schema, Path("schema.toml"))
    Path("rows.csv").touch()
    run_command("enrol", "request", "replica", "r1", "--address", "r1.test:7400", "-C", "replica")
    for index, name in enumerate(BANK_NAMES):
        run_command("enrol", "request", "bank", name, "-C", f"bank-{index}")
