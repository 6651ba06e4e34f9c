"""`ringvet bench quality`, `ringvet bench rollback` and `ringvet bench privacy`."""

from pathlib import Path
from typing import Annotated, get_args

import typer

from ringvet.bench.commands import options
from ringvet.bench.commands.options import REPORT_SEEDS, Laps, Names, Seeds, Workers
from ringvet.errors import require_choice


def measure_quality(
    data: Annotated[
        Names,
        typer.Option(
            help="A generator, a stress case, or a directory with banks/* and a file test.*. "
            "Repeatable. Default: every generator and stress case."
        ),
    ] = None,
    banks: Annotated[
        list[int] | None, typer.Option(min=2, help="For generators. Repeatable. Default: 40.")
    ] = None,
    rows: options.Rows = 20_000,
    label: options.Label = "is_fraud",
    seed: Seeds = None,
    laps: Laps = None,
    policy: Annotated[str, typer.Option(help="Vetting policy.")] = "ringvet",
    scoring_banks: options.ScoringBanks = None,
    cluster: options.Cluster = False,
    output: options.Output = Path("runs/quality"),
    expert_cache: options.ExpertCache = None,
    workers: Workers = None,
    bank_groups: options.BankGroups = 1,
    shard: options.Shard = "0/1",
    report_only: options.ReportOnly = False,
    list_banks: Annotated[bool, typer.Option(help="Also print every bank's figures.")] = False,
) -> None:
    """Compare each bank's model with its own LightGBM, and with models of the pooled rows."""
    from ringvet.bench.quality import list_quality_jobs
    from ringvet.bench.quality_data import STRESS_CASES, create_experiment
    from ringvet.bench.quality_report import format_quality_report
    from ringvet.simulation.generators import DEFAULT_GENERATORS

    fields = {"lap_count": laps, "scoring_bank_count": scoring_banks, "use_cluster": cluster}
    if not report_only:
        experiments = [
            create_experiment(name, item, bank_count, rows, label=label, policy=policy, **fields)
            for name in data or [*DEFAULT_GENERATORS, *STRESS_CASES]
            for bank_count in banks or [40]
            for item in seed or REPORT_SEEDS
        ]
        options.run_shard(
            list_quality_jobs(experiments), bank_groups, shard, output, expert_cache, workers
        )
    options.print_report(format_quality_report(output, list_banks), output)


def measure_rollback(
    data: Annotated[
        str,
        typer.Option(help="A generator, or a directory with banks/*.parquet and test.parquet."),
    ] = "transactions",
    schema: Annotated[Path | None, typer.Option(help="The schema of that directory.")] = None,
    banks: Annotated[int, typer.Option(min=3, help="Files are split to make more banks.")] = 20,
    seed: Seeds = None,
    laps: Laps = None,
    workers: Workers = None,
) -> None:
    """Compare the release after a flag with that of a run that never had the flagged turns."""
    from ringvet.bench import rollback
    from ringvet.bench.workers import create_worker_pool
    from ringvet.simulation.generators import GENERATORS

    if schema is None:
        require_choice("without --schema, --data", data, GENERATORS)
    cases = [
        rollback.RollbackCase(
            data=data,
            schema_path=schema,
            bank_count=banks,
            seed=item,
            target=target,
            lap_count=laps,
        )
        for target in get_args(rollback.Target)
        for item in seed or REPORT_SEEDS
    ]
    with create_worker_pool(workers) as pool:
        runs, controls = (
            pool.map(rollback.measure_rollback, cases, [is_control] * len(cases))
            for is_control in (False, True)
        )
        typer.echo(rollback.format_rollback_table(list(zip(cases, runs, controls, strict=True))))


def measure_privacy(
    data: Annotated[
        Names, typer.Option(help="As in `bench quality`. Repeatable. Default: both generators.")
    ] = None,
    row_noise: Annotated[
        list[float] | None, typer.Option(min=0, max=4, help="Repeatable. Default: four levels.")
    ] = None,
    banks: Annotated[int, typer.Option(min=8, help="For generators.")] = 40,
    seed: Seeds = None,
    laps: Laps = None,
    workers: Workers = None,
) -> None:
    """Measure what a curious replica and a curious bank recover, for each noise level."""
    from ringvet.bench import privacy
    from ringvet.bench.quality_data import create_experiment
    from ringvet.bench.workers import create_worker_pool
    from ringvet.simulation.generators import DEFAULT_GENERATORS

    names = data or list(DEFAULT_GENERATORS)
    levels = row_noise or privacy.ROW_NOISE_LEVELS
    cases = [
        create_experiment(name, item, banks, lap_count=laps)
        for name in names
        for item in seed or REPORT_SEEDS
    ]
    with create_worker_pool(workers) as pool:
        games = pool.map(privacy.measure_verdict_leakage, cases)
        futures = [
            pool.submit(privacy.measure_privacy, case, level) for case in cases for level in levels
        ]
        typer.echo(privacy.format_privacy_table([future.result() for future in futures]))
        outcomes = [outcome for game in games for outcome in game]
    typer.echo(f"\nVerdicts that identify the verifier's rows: {sum(outcomes)} of {len(outcomes)}")


def measure_delta_privacy(
    data: Annotated[str, typer.Option(help="As in `bench quality`.")] = "transactions",
    fraud_pool: Annotated[
        list[int] | None,
        typer.Option(min=1, help="fraud_pool_row_count. Repeatable. Default: 1 and the default."),
    ] = None,
    max_fraud: Annotated[
        int | None, typer.Option(min=1, help="Leave the ring's banks from 1 to N fraud rows.")
    ] = None,
    turns: Annotated[int, typer.Option(min=0, help="Attacked turns of each size of victim.")] = 10,
    banks: Annotated[int, typer.Option(min=2, help="For generators.")] = 40,
    seed: Seeds = None,
    laps: Laps = None,
    workers: Workers = None,
) -> None:
    """Measure what a delta reveals of single fraud rows, and the cost of repeating them less."""
    from ringvet.bench.privacy_delta import measure_delta_leakage
    from ringvet.bench.quality_data import create_experiment
    from ringvet.bench.tables import format_section, format_seed_columns
    from ringvet.bench.workers import create_worker_pool
    from ringvet.model.schedule import TrainingConfig

    cases = [create_experiment(data, item, banks, lap_count=laps) for item in seed or REPORT_SEEDS]
    with create_worker_pool(workers) as pool:
        futures = {
            count: [
                pool.submit(measure_delta_leakage, case, count, max_fraud, turns) for case in cases
            ]
            for count in fraud_pool or (1, TrainingConfig().fraud_pool_row_count)
        }
        rows = [
            {"Fraud pool": str(count)} | format_seed_columns([item.result() for item in runs])
            for count, runs in futures.items()
        ]
    typer.echo(format_section(data, rows))
