"""ringvet bench publication."""

import json
from dataclasses import asdict
from pathlib import Path
from typing import Annotated

import typer


def measure_publication(
    output: Annotated[Path, typer.Option(help="New directory for the run.")],
    banks: Annotated[int, typer.Option(min=3)] = 240,
    replicas: Annotated[int, typer.Option(min=1, max=7)] = 3,
) -> None:
    """Measure the time and the ledger bytes that all banks' experts take at start-up."""
    from ringvet.bench import publication

    cost = publication.measure_publication(output, banks, replicas)
    typer.echo(json.dumps(asdict(cost), indent=2))
