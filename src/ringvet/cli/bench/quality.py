"""`ringvet bench quality`, `ringvet bench rollback` and `ringvet bench privacy`."""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Annotated, get_args

import typer

from ringvet.errors import RingvetError

Seeds = Annotated[list[int] | None, typer.Option(min=0, help="Repeatable. Default: 100 to 102.")]
Laps = Annotated[int | None, typer.Option(min=1, help="Default: as in simulate.")]
Workers = Annotated[int | None, typer.Option(min=1, help="Runs at a time. Default: one a core.")]
Names = list[str] | None
REPORT_SEEDS = (100, 101, 102)


def measure_quality(
    data: Annotated[
        Names, typer.Option(help="A generator or a stress case. Repeatable. Default: all.")
    ] = None,
    banks: Annotated[
        list[int] | None, typer.Option(min=2, help="For generators. Repeatable. Default: 40.")
    ] = None,
    seed: Seeds = None,
    laps: Laps = None,
    policy: Annotated[str, typer.Option(help="Vetting policy.")] = "ringvet",
    workers: Workers = None,
) -> None:
    """Compare the ring's PR-AUC with models trained on the pooled rows and at one bank."""
    from ringvet.bench import quality
    from ringvet.bench.quality_data import STRESS_CASES
    from ringvet.bench.workers import create_worker_pool
    from ringvet.simulation.generators import GENERATORS

    names = _select_names("--data", data, [*GENERATORS, *STRESS_CASES])
    cases = quality.list_cases(names, banks or [40], seed or REPORT_SEEDS, laps, policy)
    results = []
    with create_worker_pool(workers) as pool:
        for result in pool.map(quality.measure_quality, cases):
            results.append(result)
            typer.echo(f"finished {result.case}", err=True)
    typer.echo(quality.format_quality_table(results))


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
        _select_names("without --schema, --data", [data], GENERATORS)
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
    generator: Annotated[Names, typer.Option(help="Repeatable. Default: both.")] = None,
    setting: Annotated[Names, typer.Option(help="Repeatable. Default: every setting.")] = None,
    banks: Annotated[int, typer.Option(min=8, help="Banks in the ring.")] = 40,
    seed: Seeds = None,
    laps: Laps = None,
    workers: Workers = None,
) -> None:
    """Measure what a curious replica and a curious bank recover, for each noise setting."""
    from ringvet.bench import privacy, quality
    from ringvet.bench.workers import create_worker_pool
    from ringvet.simulation.generators import GENERATORS

    names = _select_names("--generator", generator, GENERATORS)
    settings = _select_names("--setting", setting, privacy.PRIVACY_SETTINGS)
    cases = quality.list_cases(names, [banks], seed or REPORT_SEEDS, laps, "ringvet")
    with create_worker_pool(workers) as pool:
        games = pool.map(privacy.measure_verdict_leakage, cases)
        futures = [
            pool.submit(privacy.measure_privacy, case, name) for case in cases for name in settings
        ]
        typer.echo(privacy.format_privacy_table([future.result() for future in futures]))
        outcomes = [outcome for game in games for outcome in game]
    typer.echo(f"\nVerdicts that identify the verifier's rows: {sum(outcomes)} of {len(outcomes)}")


def _select_names(option: str, names: Names, choices: Collection[str]) -> Sequence[str]:
    for name in names or []:
        if name not in choices:
            raise RingvetError(f'{option} "{name}" is not one of {", ".join(choices)}')
    return names or list(choices)
