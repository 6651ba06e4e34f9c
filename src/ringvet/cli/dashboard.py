"""ringvet dashboard and ringvet report."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.member_options import ConfigOption, load_member_config


def run_dashboard(
    config: ConfigOption = None,
    bind: Annotated[str, typer.Option(help="HOST:PORT to listen on.")] = "127.0.0.1:8420",
    password_file: Annotated[
        Path | None, typer.Option(help="Require this password, with any user name.")
    ] = None,
    tls_file: Annotated[
        Path | None, typer.Option(exists=True, help="PEM private key and certificate, for HTTPS.")
    ] = None,
) -> None:
    """Serve a read-only web view of the running ring."""
    from ringvet.concurrency import run_until_signalled
    from ringvet.dashboard.server import DashboardOptions, serve_dashboard

    options = DashboardOptions(bind, password_file, tls_file)
    run_until_signalled(serve_dashboard(load_member_config(config), options))


def write_html_report(
    ledger: Annotated[
        Path, typer.Argument(dir_okay=False, help="An exported ledger, such as RUN/ledger.jsonl.")
    ],
    output: Annotated[Path, typer.Option(help="The file to write.")] = Path("report.html"),
    show_all: Annotated[
        bool, typer.Option("--all", help="List every attempt, not only the newest of a long run.")
    ] = False,
) -> None:
    """Verify a ledger and write it as one self-contained HTML page."""
    from ringvet.dashboard.page import write_report
    from ringvet.ledger.ledger_file import summarize_ledger_file
    from ringvet.storage.outputs import validate_output_path

    validate_output_path(output, [ledger])
    write_report(summarize_ledger_file(ledger), output, show_all)
    print(f"Wrote {output}")
