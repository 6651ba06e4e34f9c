"""The options and the last step that benchmarks with saved results share."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from ringvet.bench.jobs import Job

REPORT_SEEDS = (100, 101, 102)

Names = list[str] | None
Seeds = Annotated[list[int] | None, typer.Option(min=0, help="Repeatable. Default: 100 to 102.")]
Laps = Annotated[int | None, typer.Option(min=1, help="Default: as in simulate.")]
Rows = Annotated[int, typer.Option(min=100, help="Mean row count of a generator's banks.")]
Label = Annotated[str, typer.Option(help="The label column of a data directory.")]
ScoringBanks = Annotated[
    int | None,
    typer.Option(min=2, help="Measure only this many banks, spread evenly over their sizes."),
]
Cluster = Annotated[bool, typer.Option(help="Use real replica and bank processes.")]
Workers = Annotated[
    int | None, typer.Option(min=1, help="Runs at a time. Default: one a core, or one cluster.")
]
Output = Annotated[Path, typer.Option(help="Directory of results; a rerun resumes it.")]
ExpertCache = Annotated[
    Path | None, typer.Option(help="Directory of trained experts. Default: OUTPUT/experts.")
]
Shard = Annotated[str, typer.Option(help="INDEX/COUNT: run one machine's share.")]
BankGroups = Annotated[
    int,
    typer.Option(min=1, help="Divide each run's banks among this many jobs, which all train it."),
]
ReportOnly = Annotated[bool, typer.Option(help="Only tabulate the saved results.")]


def run_shard(
    jobs: Sequence["Job"],
    bank_groups: int,
    shard: str,
    output: Path,
    expert_cache: Path | None,
    workers: int | None,
) -> None:
    from ringvet.bench.jobs import run_jobs, select_shard, split_by_banks

    jobs = [group for job in jobs for group in split_by_banks(job, bank_groups)]
    has_cluster = any(job.experiment.use_cluster for job in jobs)
    from ringvet.model.threads import count_usable_cores

    worker_count = workers or (1 if has_cluster else count_usable_cores())
    cache_directory = expert_cache or output / "experts"
    for path in run_jobs(select_shard(jobs, shard), output, worker_count, cache_directory):
        typer.echo(f"wrote {path}", err=True)


def print_report(report: str, output: Path) -> None:
    typer.echo(report.rstrip() or f"{output} holds no complete results.")
