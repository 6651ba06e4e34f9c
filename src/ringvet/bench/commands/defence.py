"""`ringvet bench defence`, `ringvet bench poisoned-files` and `ringvet bench floor`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from ringvet.bench.commands import options
from ringvet.bench.commands.options import REPORT_SEEDS, Names, print_report, run_shard
from ringvet.errors import RingvetError, require_choice


def measure_defence(
    attack: Annotated[Names, typer.Option(help="Repeatable. Default: every attack.")] = None,
    policy: Annotated[Names, typer.Option(help="Repeatable. Default: every policy.")] = None,
    generator: Annotated[
        Names, typer.Option(help="Repeatable. Default: transactions and segments; also narrow.")
    ] = None,
    banks: Annotated[
        list[int] | None, typer.Option(min=10, help="Repeatable. Default: 40.")
    ] = None,
    rows: options.Rows = 6000,
    seed: options.Seeds = None,
    laps: options.Laps = None,
    model: Annotated[str, typer.Option(help="Model preset.")] = "small",
    turns: Annotated[
        Literal["split", "local"], typer.Option(help="The attacks local_* need local.")
    ] = "split",
    scoring_banks: options.ScoringBanks = 5,
    backbone_only: Annotated[bool, typer.Option(help="Omit experts and local models.")] = False,
    cluster: options.Cluster = False,
    output: options.Output = Path("runs/defence"),
    expert_cache: options.ExpertCache = None,
    workers: options.Workers = None,
    bank_groups: options.BankGroups = 1,
    shard: options.Shard = "0/1",
    report_only: options.ReportOnly = False,
    matrix: Annotated[Path | None, typer.Option(help="Also write the full table here.")] = None,
    plot: Annotated[Path | None, typer.Option(help="Also draw the results to this image.")] = None,
) -> None:
    """Measure attack success and kept honest turns, for each attack and vetting policy."""
    from ringvet.bench import defence, defence_matrix, defence_report
    from ringvet.bench.quality_data import create_experiment
    from ringvet.simulation.attacks.catalog import ATTACKS
    from ringvet.simulation.attacks.workload import WORKLOAD_GENERATORS
    from ringvet.simulation.generators import DEFAULT_GENERATORS
    from ringvet.storage.files import write_atomically
    from ringvet.storage.outputs import validate_output_path
    from ringvet.vetting.policies import POLICIES

    for name in generator or ():
        require_choice("--generator", name, WORKLOAD_GENERATORS)
    rings = [
        create_experiment(
            name,
            item,
            bank_count,
            rows,
            lap_count=laps,
            model=model,
            turn_kind=turns,
            release_count=4,
            scoring_bank_count=scoring_banks,
            use_ensemble=not backbone_only,
            use_cluster=cluster,
        )
        for bank_count in sorted(banks or [40], reverse=True)
        for name in generator or DEFAULT_GENERATORS
        for item in seed or REPORT_SEEDS
    ]
    for path in filter(None, (matrix, plot)):
        validate_output_path(path)
    if not report_only:
        names = [name for name, item in ATTACKS.items() if turns == "local" or not item.crafting]
        attacks = attack or [*names, *defence.SPECIAL_CASES]
        jobs = defence.list_defence_jobs(rings, attacks, policy or list(POLICIES))
        run_shard(jobs, bank_groups, shard, output, expert_cache, workers)
    print_report(defence_report.format_defence_report(output), output)
    comparisons = defence_report.load_comparisons(output) if matrix or plot else []
    if matrix:
        write_atomically(matrix, defence_matrix.format_matrix(comparisons).encode())
    if plot:
        selected = [item for item in comparisons if item.experiment.use_cluster == cluster]
        defence_matrix.save_plot(selected, plot)


def measure_poisoned_files(
    data: Annotated[
        Path | None, typer.Option(help="A directory with banks/* and a file test.*.")
    ] = None,
    bank: Annotated[Names, typer.Option(help="A bank that poisons its file. Repeatable.")] = None,
    trigger: Annotated[
        Names,
        typer.Option(help="COLUMN=VALUE; a timestamp has COLUMN.hour and .weekday. Repeatable."),
    ] = None,
    rate: Annotated[
        float, typer.Option(min=0, max=0.5, help="Rows to append, as a share of the file.")
    ] = 0.01,
    label: options.Label = "is_fraud",
    seed: options.Seeds = None,
    laps: options.Laps = None,
    cluster: options.Cluster = False,
    output: options.Output = Path("runs/poisoned-files"),
    expert_cache: options.ExpertCache = None,
    workers: options.Workers = None,
    bank_groups: options.BankGroups = 1,
    shard: options.Shard = "0/1",
    report_only: options.ReportOnly = False,
) -> None:
    """Measure the fraud that banks hide by appending triggered fraud, labelled as legitimate."""
    from ringvet.bench import poisoned_files
    from ringvet.bench.quality_data import create_experiment

    if not report_only:
        if not (data and bank and trigger):
            raise RingvetError("--data, --bank and --trigger are required without --report-only")
        rings = [
            create_experiment(data, item, label=label, lap_count=laps, use_cluster=cluster)
            for item in seed or REPORT_SEEDS
        ]
        values = poisoned_files.parse_trigger(trigger)
        jobs = poisoned_files.list_poisoned_file_jobs(rings, bank, values, rate)
        run_shard(jobs, bank_groups, shard, output, expert_cache, workers)
    print_report(poisoned_files.format_poisoned_file_report(output), output)


def measure_floor(
    data: Annotated[
        Names,
        typer.Option(help="A generator or a data directory. Repeatable. Default: both generators."),
    ] = None,
    expert: Annotated[
        Names,
        typer.Option(
            help="KIND of malicious expert, or KIND:largest to take the largest banks' places. "
            "Repeatable. Default: all."
        ),
    ] = None,
    banks: Annotated[int, typer.Option(min=10, help="For generators.")] = 40,
    rows: options.Rows = 200_000,
    label: options.Label = "is_fraud",
    seed: options.Seeds = None,
    laps: options.Laps = None,
    scoring_banks: options.ScoringBanks = None,
    cluster: options.Cluster = False,
    output: options.Output = Path("runs/floor"),
    expert_cache: options.ExpertCache = None,
    workers: options.Workers = None,
    bank_groups: options.BankGroups = 1,
    shard: options.Shard = "0/1",
    report_only: options.ReportOnly = False,
    limits: Annotated[
        bool,
        typer.Option("--limits", help="Run the attacks outside the floor's guarantee instead."),
    ] = False,
) -> None:
    """Measure the recall left with the backbone silenced and a tenth of the experts malicious."""
    from ringvet.bench import floor, floor_limits, floor_report
    from ringvet.bench.quality_data import create_experiment
    from ringvet.simulation.generators import DEFAULT_GENERATORS

    fields = {"lap_count": laps, "scoring_bank_count": scoring_banks, "use_cluster": cluster}
    if not report_only:
        rings = [
            create_experiment(name, item, banks, rows, label=label, **fields)
            for name in data or DEFAULT_GENERATORS
            for item in seed or REPORT_SEEDS
        ]
        jobs = (
            floor_limits.list_limit_jobs(rings) if limits else floor.list_floor_jobs(rings, expert)
        )
        run_shard(jobs, bank_groups, shard, output, expert_cache, workers)
    report = floor_report.format_floor_report(output) + floor_limits.format_limits_report(output)
    print_report(report, output)
