"""`ringvet bench ring`, `codec` and `variants`."""

import json
import tempfile
from pathlib import Path
from typing import Annotated, Literal

import typer

Preset = Annotated[Literal["tiny", "small", "full"], typer.Option(help="Model preset.")]
Device = Annotated[str, typer.Option(help="The backbone's device: cpu, cuda or cuda:N.")]
Count = int | None


def _drop_unset(**options: int | str | None) -> dict[str, int | str]:
    return {name: value for name, value in options.items() if value is not None}


def measure_ring(
    model: Preset = "full",
    banks: Annotated[int, typer.Option(min=2)] = 24,
    rows: Annotated[int, typer.Option(min=100, help="Mean rows in a bank's file.")] = 6000,
    zipf: Annotated[float, typer.Option(min=0, help="Skew of bank sizes; 0 is equal.")] = 0.7,
    turns: Annotated[int, typer.Option(min=1, help="Turns that are measured.")] = 24,
    warmup_turns: Annotated[int, typer.Option(min=1, help="Turns before those.")] = 8,
    link: Annotated[
        Literal["loopback", "1gbit", "100mbit"],
        typer.Option(help="Each bank's link: 1gbit has a 30 ms round trip, 100mbit 80 ms."),
    ] = "loopback",
    slow_banks: Annotated[int, typer.Option(min=0, help="Banks on 100mbit instead.")] = 0,
    replicas: Annotated[int, typer.Option(min=1)] = 3,
    device: Device = "cpu",
    bank_device: Annotated[str, typer.Option(help="The device that banks vet on.")] = "cpu",
    threads: Annotated[Count, typer.Option(min=1, help="Threads of each process.")] = None,
    steps: Annotated[Count, typer.Option(min=1, help="Optimizer steps in a turn.")] = None,
    batch_rows: Annotated[Count, typer.Option(min=2, help="Rows in a step.")] = None,
    micro_batches: Annotated[Count, typer.Option(min=1, help="Parts of a step.")] = None,
    lookahead: Annotated[Count, typer.Option(min=0, help="Steps sent early.")] = None,
    depth: Annotated[Count, typer.Option(min=1, help="Steps that share a round trip.")] = None,
    cut: Annotated[
        Literal["float32", "bfloat16", "int8"] | None, typer.Option(help="Activation format.")
    ] = None,
    delta_bits: Annotated[Literal["2", "4", "8"] | None, typer.Option(help="Delta format.")] = None,
    unsplit: Annotated[bool, typer.Option(help="Also time the same model unsplit.")] = False,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    output: Annotated[
        Path | None, typer.Option(help="A new directory for the logs and the ledger.")
    ] = None,
) -> None:
    """Time the turns of a local cluster: phases, bytes to banks, disk and memory."""
    from ringvet.bench import speed_ring

    workload = speed_ring.RingWorkload(
        model=model,
        bank_count=banks,
        mean_row_count=rows,
        zipf_exponent=zipf,
        turn_count=turns,
        warmup_turn_count=warmup_turns,
        link=link,
        slow_bank_count=slow_banks,
        replica_count=replicas,
        device=device,
        bank_device=bank_device,
        thread_count=threads,
        seed=seed,
        includes_unsplit=unsplit,
        training_changes=_drop_unset(
            min_step_count=steps,
            max_step_count=steps,
            batch_row_count=batch_rows,
            micro_batch_count=micro_batches,
            lookahead_step_count=lookahead,
            pipeline_depth=depth,
        ),
        model_changes=_drop_unset(cut_encoding=cut, delta_bit_count=delta_bits and int(delta_bits)),
    )
    if output and output.exists():
        raise typer.BadParameter(f"{output} exists. Name a new directory.", param_hint="--output")
    with tempfile.TemporaryDirectory() as scratch_directory:
        result = speed_ring.measure_ring(output or Path(scratch_directory), workload)
    figures = result.model_dump_json(exclude_none=True)
    typer.echo(json.dumps(json.loads(figures, parse_float=lambda text: round(float(text), 3))))


def measure_codec(model: Preset = "full", device: Device = "cpu") -> None:
    """Time the delta codec against a plain copy of a checkpoint."""
    from ringvet.bench import speed_components
    from ringvet.model.devices import parse_device

    for name, duration in speed_components.measure_codec(model, str(parse_device(device))).items():
        typer.echo(f"{name:14}{duration:8.1f} ms")


def measure_variants(
    model: Preset = "small",
    banks: Annotated[int, typer.Option(min=3)] = 40,
    rows: Annotated[int, typer.Option(min=100, help="Mean rows in a bank's file.")] = 6000,
    device: Device = "cpu",
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Measure what pipelining, int8 activations and narrow deltas cost in PR-AUC."""
    from ringvet.bench.speed_variants import VARIANTS, VariantBenchmark

    benchmark = VariantBenchmark(model, banks, rows, seed)
    for name, changes in VARIANTS.items():
        typer.echo(f"{name:18}{benchmark.measure_pr_auc(*changes, device):.4f}")
