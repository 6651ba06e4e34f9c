"""`ringvet bench backbones`."""

import json
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

BackboneName = StrEnum("BackboneName", ["small", "active", "routed", "full"])
Count = int | None


def compare_backbones(
    model: Annotated[
        list[BackboneName] | None,
        typer.Option(help="Default: all. active is dense, and as large as a routed row's part."),
    ] = None,
    data: Annotated[
        str, typer.Option(help="A generator, or a directory with banks/ and a test file.")
    ] = "regional",
    label: Annotated[str, typer.Option(help="The label column of a directory.")] = "is_fraud",
    banks: Annotated[int, typer.Option(min=2, help="Banks of a generator.")] = 40,
    rows: Annotated[int, typer.Option(min=100, help="Rows of each such bank.")] = 500_000,
    turns: Annotated[Count, typer.Option(min=1, help="Default: as `simulate` chooses.")] = None,
    steps: Annotated[Count, typer.Option(min=1, help="Optimizer steps in a turn.")] = None,
    batch_rows: Annotated[Count, typer.Option(min=2, help="Rows in a step.")] = None,
    backward_fraction: Annotated[float | None, typer.Option(min=0.001, max=1)] = None,
    device: Annotated[str, typer.Option(help="cpu, cuda or cuda:N.")] = "cpu",
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Compare the backbones' quality without vetting. Prints one line of JSON for each."""
    from ringvet.bench.backbones import generate_equal_banks, measure_backbone
    from ringvet.simulation.attacks.bank_data import load_bank_data
    from ringvet.simulation.generators import GENERATORS

    if data in GENERATORS:
        bank_data = generate_equal_banks(data, seed, banks, rows)
    else:
        bank_data = load_bank_data(Path(data), label)
    options = {
        "min_step_count": steps,
        "max_step_count": steps,
        "batch_row_count": batch_rows,
        "backward_row_fraction": backward_fraction,
    }
    changes = {key: value for key, value in options.items() if value}
    for name in model or BackboneName:
        figures = measure_backbone(name, bank_data, turns, changes, seed, device)
        rounded = {key: round(value, 4) for key, value in figures.items()}
        typer.echo(json.dumps({"model": name, "data": data, "seed": seed, **rounded}))
