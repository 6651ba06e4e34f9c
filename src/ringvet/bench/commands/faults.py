"""ringvet bench faults and ringvet bench failover."""

from pathlib import Path
from typing import Annotated

import typer

Output = Annotated[Path, typer.Option(help="New directory for the run and its history.")]


def run_faults(
    output: Output,
    replicas: Annotated[int, typer.Option(min=1, max=7)] = 3,
    faults: Annotated[int, typer.Option(min=0, help="Faults to inject.")] = 1000,
    turns: Annotated[int, typer.Option(min=1, help="Turns to keep in the lineage.")] = 5000,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    change_replicas: Annotated[
        bool, typer.Option(help="Also replace and move replicas during the faults.")
    ] = False,
) -> None:
    """Train under random faults, and check the recorded history against every promise."""
    from ringvet.bench.fault_runs import run_long_fault_run

    if change_replicas and replicas < 3:
        raise typer.BadParameter(f"--change-replicas needs --replicas 3 or more, not {replicas}")
    report = run_long_fault_run(output, replicas, faults, turns, seed, change_replicas)
    typer.echo(report.describe())
    report.raise_violations()


def measure_failover(
    output: Output,
    samples: Annotated[int, typer.Option(min=1, help="Leader crashes of each manner.")] = 100,
    repeats: Annotated[int, typer.Option(min=1, help="Timings with and without dead banks.")] = 5,
) -> None:
    """Measure the time that a crashed leader, a crashed bank and dead banks cost."""
    from ringvet.bench import fault_runs

    typer.echo("From a crash to the start of the next turn")
    typer.echo(
        fault_runs.format_durations(
            fault_runs.measure_recovery_seconds(output / "crashes", samples)
        )
    )
    typer.echo("Lap time per live bank")
    seconds = fault_runs.measure_turn_seconds_with_dead_banks(output / "dead-banks", repeats)
    typer.echo(fault_runs.format_durations(seconds))
