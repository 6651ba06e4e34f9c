"""ringvet simulate and ringvet demo."""

import time
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from ringvet.cli.input_options import add_input_flags
from ringvet.data.options import InputOptions

Order = StrEnum("Order", ["shuffled", "fixed"])
PolicyName = StrEnum("PolicyName", ["ringvet", "none", "safesplit", "zorro"])
ModelName = StrEnum("ModelName", ["tiny", "small", "full"])
ReplicaCount = Annotated[
    int | None, typer.Option(min=1, max=7, help="Default: 3, or 1 without etcd.")
]


def run_demo(
    output: Annotated[
        Path | None, typer.Option(help="Run directory. Default: a new one under runs/.")
    ] = None,
    replicas: ReplicaCount = None,
    seed: Annotated[int, typer.Option(min=0, max=2**32)] = 0,
) -> None:
    """Train 20 synthetic banks, 2 of them malicious, beside an undefended control."""
    from ringvet.simulation.demo import run_demo

    run_demo(output or Path("runs", time.strftime("demo-%Y%m%d-%H%M%S")), replicas, seed)


@add_input_flags
def simulate(
    data: Annotated[Path, typer.Option(help="Directory with one CSV or Parquet file per bank.")],
    schema: Annotated[Path, typer.Option(help="Schema from `ringvet schema infer`.")],
    output: Annotated[Path, typer.Option(help="Run directory. An existing run is resumed.")],
    laps: Annotated[
        int | None, typer.Option(min=1, help="Laps to train. Default: chosen from the data.")
    ] = None,
    replicas: ReplicaCount = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**32, help="Default: 0.")] = None,
    order: Annotated[Order | None, typer.Option(help="Default: shuffled.")] = None,
    policy: Annotated[
        PolicyName | None, typer.Option(help="Default: ringvet. The others are for comparison.")
    ] = None,
    model: Annotated[
        ModelName | None, typer.Option(help="Default: small. full has 60M parameters.")
    ] = None,
    settings: Annotated[
        Path | None, typer.Option(help="TOML file that overrides rules and learning settings.")
    ] = None,
    faults: Annotated[
        str | None,
        typer.Option(
            help="Inject faults and check the history: all, or kinds and targets such as "
            "kill,partition,leader."
        ),
    ] = None,
    *,
    input_flags: InputOptions,
) -> None:
    """Train on your own files, with one process for each replica and each bank."""
    from ringvet.data.schema import load_schema
    from ringvet.simulation.console import RunDisplay, print_run_summary, print_warnings
    from ringvet.simulation.faults.plan import FaultPlan
    from ringvet.simulation.faults.scenarios import simulate_with_faults
    from ringvet.simulation.planning import (
        check_bank_files,
        find_bank_files,
        override_spec,
        plan_simulation,
        resolve_options,
    )
    from ringvet.simulation.run import run_simulation

    bank_files, data_schema = find_bank_files(data), load_schema(schema)
    options = resolve_options(
        output,
        bank_files,
        data_schema,
        lap_count=laps,
        replica_count=replicas,
        seed=seed,
        order=order and order.value,
        policy=policy and policy.value,
        model=model and model.value,
    )
    print_warnings(check_bank_files(bank_files, data_schema, input_flags))
    spec = plan_simulation(bank_files, data_schema, input_options=input_flags, **options)
    if settings:
        spec = override_spec(output, spec, settings)
    with RunDisplay() as display:
        on_progress = display.add_run("Training", spec)
        if faults is None:
            report = run_simulation(output, spec, on_progress)
        else:
            plan = FaultPlan.parse(faults, spec.seed)
            report = simulate_with_faults(output, spec, plan, on_progress)
    print_run_summary(output, report)
    if faults is not None:
        typer.echo(f"The history breaks no promise. The faults are in {output / 'faults.json'}.")
