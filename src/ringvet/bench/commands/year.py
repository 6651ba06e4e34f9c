"""ringvet bench year."""

from typing import Annotated, Literal

import typer

from ringvet.bench.commands.faults import Output


def replay_year(
    output: Output,
    days: Annotated[int, typer.Option(min=10)] = 365,
    day_seconds: Annotated[float, typer.Option(min=0.1, help="Time between daily files.")] = 5.0,
    banks: Annotated[int, typer.Option(min=4)] = 10,
    rows: Annotated[int, typer.Option(min=10, help="Rows a day of the mean bank.")] = 200,
    replicas: Annotated[int, typer.Option(min=1, max=7)] = 3,
    laps: Annotated[int, typer.Option(min=1, help="Laps before the first day.")] = 6,
    model: Literal["tiny", "small", "routed"] = "small",
    attack: Annotated[str, typer.Option(help="What a tenth of the banks do.")] = "heavy",
    fault_days: Annotated[
        float, typer.Option(min=0, help="Mean days between faults. 0 injects none.")
    ] = 3.0,
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Replay daily files with late labels, drift, attackers and faults, and check every promise."""
    import torch

    from ringvet.bench.year.replay import run_replay
    from ringvet.bench.year.workload import ReplayConfig

    torch.set_num_threads(1)  # On busy cores, threads make the checker over ten times slower.
    config = ReplayConfig(
        day_count=days,
        day_seconds=day_seconds,
        bank_count=banks,
        daily_row_count=rows,
        replica_count=replicas,
        first_lap_count=laps,
        model=model,
        attack=attack,
        fault_interval_days=fault_days,
        seed=seed,
    )
    report = run_replay(output, config)
    typer.echo(report.describe())
    report.faults.raise_violations()
