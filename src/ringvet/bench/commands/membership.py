"""`ringvet bench membership`."""

from pathlib import Path
from typing import Annotated

import typer

from ringvet.bench.commands.options import REPORT_SEEDS, Label, Names, Rows, Seeds, Workers


def measure_membership(
    data: Annotated[
        Names,
        typer.Option(
            help="A generator, a stress case, or a directory with banks/* and a file test.*. "
            "Repeatable. Default: every generator."
        ),
    ] = None,
    banks: Annotated[int, typer.Option(min=2, help="For generators.")] = 40,
    rows: Rows = 20_000,
    label: Label = "is_fraud",
    seed: Seeds = None,
    workers: Workers = None,
) -> None:
    """Measure how well an expert reveals which rows it was trained on, beside a control."""
    from ringvet.bench import membership
    from ringvet.bench.quality_data import create_experiment
    from ringvet.bench.workers import create_worker_pool
    from ringvet.simulation.generators import DEFAULT_GENERATORS

    cases = [
        (Path(name).name, create_experiment(name, item, banks, rows, label=label))
        for name in data or DEFAULT_GENERATORS
        for item in seed or REPORT_SEEDS
    ]
    with create_worker_pool(workers) as pool:
        futures = [pool.submit(membership.measure_membership, *case) for case in cases]
        results = [result for future in futures for result in future.result()]
    typer.echo(membership.format_membership_report(results).rstrip())
