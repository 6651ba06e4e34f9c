"""The ringvet entry point."""

import sys
from importlib.metadata import version
from typing import Annotated

import typer

from ringvet.bench import commands as bench
from ringvet.cli import (
    bank,
    bank_alerts,
    checkpoint,
    consortium,
    dashboard,
    data,
    doctor,
    enrol,
    expert,
    ledger,
    ledger_export,
    member,
    model,
    predict,
    replica,
    schema,
    serve,
    simulate,
    status,
)
from ringvet.cli.environment import prepare_environment
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging

app = typer.Typer(
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    add_completion=False,
)

TRY, DEPLOY, WATCH = "On one machine", "Run a consortium", "Watch and audit"

app.command("demo", rich_help_panel=TRY)(simulate.run_demo)
app.command("simulate", rich_help_panel=TRY)(simulate.simulate)
app.command("predict", rich_help_panel=TRY)(predict.predict)
app.command("serve", rich_help_panel=TRY)(serve.serve_export)
app.add_typer(schema.app, name="schema", rich_help_panel=TRY)
app.add_typer(data.app, name="data", rich_help_panel=TRY)
app.add_typer(bench.app, name="bench", rich_help_panel=TRY)
app.add_typer(consortium.app, name="consortium", rich_help_panel=DEPLOY)
app.add_typer(enrol.app, name="enrol", rich_help_panel=DEPLOY)
app.add_typer(member.app, name="member", rich_help_panel=DEPLOY)
app.add_typer(replica.app, name="replica", rich_help_panel=DEPLOY)
bank.app.add_typer(bank_alerts.app)
bank.app.command("serve")(serve.serve_current_model)
app.add_typer(bank.app, name="bank", rich_help_panel=DEPLOY)
app.add_typer(model.app, name="model", rich_help_panel=DEPLOY)
app.add_typer(checkpoint.app, name="checkpoint", rich_help_panel=DEPLOY)
app.add_typer(expert.app, name="expert", rich_help_panel=WATCH)
app.command("status", rich_help_panel=WATCH)(status.show_status)
app.command("doctor", rich_help_panel=WATCH)(doctor.run_doctor)
app.command("dashboard", rich_help_panel=WATCH)(dashboard.run_dashboard)
app.command("report", rich_help_panel=WATCH)(dashboard.write_html_report)
app.add_typer(ledger.app, name="ledger", rich_help_panel=WATCH)
ledger.app.command("export")(ledger_export.export_ledger)


def print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"ringvet {version('ringvet')}")
        raise typer.Exit


@app.callback()
def accept_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=print_version, help="Print the version.")
    ] = False,
) -> None:
    """Train one fraud model across banks that do not trust each other."""


def main() -> None:
    """Run the command line, printing expected failures without a traceback."""
    prepare_environment()
    configure_logging("ringvet", minimum_level="error")
    try:
        app()
    except (RingvetError, OSError) as error:
        sys.exit(f"error: {error}")
