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
    generator: Annotated[Names, typer.Option(help="Repeatable. Default: both.")] = None,
    banks: Annotated[Numbers, typer.Option(min=10, help="Repeatable. Default: 40.")] = None,
    seed: Annotated[Numbers, typer.Option(min=0, help="Repeatable. Default: 100 to 102.")] = None,
    laps: Annotated[int | None, typer.Option(min=1, help="Default: as in simulate.")] = None,
    model: Annotated[str, typer.Option(help="Model preset.")] = "small",
    workers: Annotated[int, typer.Option(min=1, help="Runs at a time.")] = os.cpu_count() or 1,
    shard: Annotated[str, typer.Option(help="INDEX/COUNT: run one machine's share.")] = "0/1",
    report_only: Annotated[bool, typer.Option(help="Only tabulate the saved results.")] = False,
    plot: Annotated[Path | None, typer.Option(help="Also draw the results to this image.")] = None,
) -> None:
    """Measure attack success and kept honest turns, for each attack and vetting policy."""
    from ringvet.bench import defence, defence_report
    from ringvet.bench.defence_summary import summarize_results
    from ringvet.simulation.attacks.catalog import ATTACKS
    from ringvet.simulation.attacks.experiment import run_experiment
    from ringvet.simulation.generators import GENERATORS
    from ringvet.vetting.policies import POLICIES

    matrix = defence.DefenceMatrix(
        attacks=tuple(attack or ATTACKS),
        policies=tuple(policy or POLICIES),
        generators=tuple(generator or GENERATORS),
        bank_counts=tuple(banks or [40]),
        seeds=tuple(seed or range(100, 103)),
        lap_count=laps,
        model=model,
    )
    experiments = [] if report_only else defence.select_shard(matrix.list_experiments(), shard)
    for result in defence.run_experiments(experiments, run_experiment, output, workers):
        path = defence.get_result_path(output, result.experiment)
        typer.echo(f"{path} took {result.elapsed_seconds:.0f} s", err=True)
    summaries = summarize_results(defence.load_results(output))
    typer.echo(defence_report.format_report(summaries))
    if plot:
        defence_report.save_plot(summaries, plot)
