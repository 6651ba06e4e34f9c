"""`ringvet bench defence`."""

import os
from pathlib import Path
from typing import Annotated

import typer

Names = list[str] | None
Numbers = list[int] | None


def measure_defence(
    output: Annotated[Path, typer.Option(help="Directory of results; a rerun resumes it.")] = Path(
        "runs/defence"
    ),
    attack: Annotated[Names, typer.Option(help="Repeatable. Default: every attack.")] = None,
    policy: Annotated[Names, typer.Option(help="Repeatable. Default: every policy.")] = None,
    generator: Annotated[
        Names, typer.Option(help="Repeatable. Default: transactions and segments; also narrow.")
    ] = None,
    banks: Annotated[Numbers, typer.Option(min=10, help="Repeatable. Default: 40.")] = None,
    seed: Annotated[Numbers, typer.Option(min=0, help="Repeatable. Default: 100 to 102.")] = None,
    laps: Annotated[int | None, typer.Option(min=1, help="Default: as in simulate.")] = None,
    model: Annotated[str, typer.Option(help="Model preset.")] = "small",
    cluster: Annotated[bool, typer.Option(help="Use real replica and bank processes.")] = False,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Runs at a time. Default: one a core, or one cluster.")
    ] = None,
    shard: Annotated[str, typer.Option(help="INDEX/COUNT: run one machine's share.")] = "0/1",
    report_only: Annotated[bool, typer.Option(help="Only tabulate the saved results.")] = False,
    plot: Annotated[Path | None, typer.Option(help="Also draw the results to this image.")] = None,
) -> None:
    """Measure attack success and kept honest turns, for each attack and vetting policy."""
    from ringvet.bench import defence, defence_report
    from ringvet.simulation.attacks.catalog import ATTACKS
    from ringvet.simulation.generators import GENERATORS
    from ringvet.vetting.policies import POLICIES

    matrix = defence.DefenceMatrix(
        attacks=tuple(attack or [*ATTACKS, *defence.SPECIAL_CASES]),
        policies=tuple(policy or POLICIES),
        generators=tuple(generator or GENERATORS),
        bank_counts=tuple(banks or [40]),
        seeds=tuple(seed or range(100, 103)),
        lap_count=laps,
        model=model,
        use_cluster=cluster,
    )
    jobs = [] if report_only else defence.select_shard(matrix.list_jobs(), shard)
    worker_count = workers or (1 if cluster else os.cpu_count() or 1)
    for path in defence.run_jobs(jobs, output, worker_count):
        typer.echo(f"wrote {path}", err=True)
    typer.echo(defence_report.format_report(output))
    if plot:
        kind = "cluster" if cluster else "in_process"
        defence_report.save_plot(defence_report.load_summaries(output, kind), plot)
