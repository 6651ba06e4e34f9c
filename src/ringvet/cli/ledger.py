"""ringvet ledger."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer(help="Export and verify the ledger.", no_args_is_help=True)


@app.command("verify")
def verify_ledger(
    path: Annotated[
        Path, typer.Argument(dir_okay=False, help="An exported ledger, such as RUN/ledger.jsonl.")
    ],
    root: Annotated[
        Path | None, typer.Option(help="The consortium's root certificate, from your own kit.")
    ] = None,
    head: Annotated[
        str | None, typer.Option(help="A hash that the ledger must contain, to detect truncation.")
    ] = None,
) -> None:
    """Check the hash chain, every signature and every rule of the ring, offline."""
    from ringvet.ledger.ledger_file import verify_ledger_file

    typer.echo(verify_ledger_file(path, root, head))
