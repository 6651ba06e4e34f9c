"""`ringvet bench ring`, `ring-report`, `codec` and `variants`."""

import json
import re
import secrets
import tempfile
from pathlib import Path
from typing import Annotated, Literal

import typer

from ringvet.errors import RingvetError

Preset = Annotated[Literal["tiny", "small", "full", "routed"], typer.Option(help="Model preset.")]
Device = Annotated[str, typer.Option(help="The backbone's device: cpu, cuda or cuda:N.")]
Count = int | None

DEFAULT_PORT = 7500


def _drop_unset(**options: int | str | None) -> dict[str, int | str]:
    return {name: value for name, value in options.items() if value is not None}


def _parse_hosts(machines: str | None, machine_index: int) -> tuple[str, ...]:
    hosts = tuple(("127.0.0.1" if machines is None else machines).split(","))
    for host in hosts:
        if not re.fullmatch(r"[\w.-]+", host, re.ASCII):
            message = f"{host!r} is not a host name or an IPv4 address. Set ports with --port."
            raise typer.BadParameter(message, param_hint="--machines")
    if machine_index >= len(hosts):
        message = f"must be below the number of --machines, {len(hosts)}."
        raise typer.BadParameter(message, param_hint="--machine-index")
    return hosts


def measure_ring(
    model: Preset = "full",
    banks: Annotated[int, typer.Option(min=2)] = 24,
    rows: Annotated[int, typer.Option(min=100, help="Mean rows in a bank's file.")] = 6000,
    idle_rows: Annotated[
        int | None,
        typer.Option(min=100, help="Rows of the banks whose turn the run does not reach."),
    ] = None,
    zipf: Annotated[float, typer.Option(min=0, help="Skew of bank sizes; 0 is equal.")] = 0.7,
    turns: Annotated[int, typer.Option(min=1, help="Turns that are measured.")] = 24,
    warmup_turns: Annotated[int, typer.Option(min=1, help="Turns before those.")] = 8,
    link: Annotated[
        Literal["loopback", "1gbit", "100mbit"],
        typer.Option(help="Each bank's link: 1gbit has a 30 ms round trip, 100mbit 80 ms."),
    ] = "loopback",
    slow_banks: Annotated[int, typer.Option(min=0, help="Banks on 100mbit instead.")] = 0,
    slow_mbit: Annotated[
        Count, typer.Option(min=1, help="Give slow banks this rate and --link's round trip.")
    ] = None,
    generator: Annotated[str, typer.Option(help="Generator of the banks' rows.")] = "transactions",
    malicious_banks: Annotated[int, typer.Option(min=0, help="Banks that run --attack.")] = 0,
    attack: Annotated[str, typer.Option(help="An attack of `bench defence`.")] = "heavy",
    release_interval: Annotated[
        Count, typer.Option(min=1, help="Kept turns between releases.")
    ] = None,
    kill_leader_turn: Annotated[
        Count, typer.Option(min=1, help="Kill the leader in the middle of this measured turn.")
    ] = None,
    freeze_leader: Annotated[
        bool, typer.Option(help="Kill it silently, as a power loss does, by stopping it.")
    ] = False,
    replicas: Annotated[int, typer.Option(min=1)] = 3,
    device: Device = "cpu",
    bank_device: Annotated[str, typer.Option(help="The device that banks vet on.")] = "cpu",
    threads: Annotated[Count, typer.Option(min=1, help="Threads of each process.")] = None,
    bank_threads: Annotated[Count, typer.Option(min=1, help="Threads of each bank.")] = None,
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
        Path | None, typer.Option(help="A new directory for the ledger, logs and counters.")
    ] = None,
    cache: Annotated[
        Path | None, typer.Option(help="Keeps the banks' files for later runs.")
    ] = None,
    settings: Annotated[
        Path | None, typer.Option(help="A TOML file, as for `consortium init --settings`.")
    ] = None,
    machines: Annotated[
        str | None, typer.Option(help="Comma-separated hosts, those of the replicas first.")
    ] = None,
    machine_index: Annotated[int, typer.Option(min=0, help="This machine in --machines.")] = 0,
    secret_file: Annotated[
        Path | None, typer.Option(help="At least 32 random bytes, the same on all --machines.")
    ] = None,
    port: Annotated[
        Count,
        typer.Option(
            min=1,
            max=65535,
            help=f"First of 1 + 3 x replicas ports. Default: {DEFAULT_PORT} with --machines.",
        ),
    ] = None,
) -> None:
    """Time a ring of real processes. With --machines, run the same command on each of them."""
    hosts = _parse_hosts(machines, machine_index)
    if len(hosts) > 1 and not secret_file:
        raise typer.BadParameter("is required with several machines.", param_hint="--secret-file")
    from ringvet.bench.ring.run import run_benchmark
    from ringvet.bench.ring.workload import RingWorkload, plan_ring

    workload = RingWorkload(
        model=model,
        bank_count=banks,
        mean_row_count=rows,
        idle_row_count=idle_rows,
        zipf_exponent=zipf,
        turn_count=turns,
        warmup_turn_count=warmup_turns,
        link=link,
        slow_bank_count=slow_banks,
        slow_megabits_per_second=slow_mbit,
        generator=generator,
        malicious_bank_count=malicious_banks,
        attack=attack,
        leader_failure_turn=kill_leader_turn,
        is_leader_frozen=freeze_leader,
        replica_count=replicas,
        hosts=hosts,
        port=port or (DEFAULT_PORT if machines else 0),
        device=device,
        bank_device=bank_device,
        thread_count=threads,
        bank_thread_count=bank_threads,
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
        rule_changes=_drop_unset(release_interval_turns=release_interval),
    )
    if output and output.exists():
        raise typer.BadParameter(f"{output} exists. Name a new directory.", param_hint="--output")
    secret = secret_file.read_bytes() if secret_file else secrets.token_bytes()
    plan = plan_ring(workload, settings)
    with tempfile.TemporaryDirectory() as scratch_directory:
        directory = (output or Path(scratch_directory)).absolute()
        cache_directory = (cache or directory / "data").absolute()
        figures, failure = run_benchmark(plan, machine_index, secret, directory, cache_directory)
    if figures:
        rounded = json.loads(json.dumps(figures), parse_float=lambda text: round(float(text), 3))
        typer.echo(json.dumps(rounded))
    if failure:
        raise RingvetError(failure)


def report_ring(
    directories: Annotated[
        list[Path],
        typer.Argument(exists=True, file_okay=False, help="The --output of each machine."),
    ],
) -> None:
    """Show where the time of `bench ring` went. The run may be stopped, or still running."""
    from ringvet.bench.ring.report.markdown import Report
    from ringvet.bench.ring.report.recording import Recording

    typer.echo(Report(Recording(directories)).format_markdown())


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
