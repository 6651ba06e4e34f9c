"""Runs experiments in parallel or in shards, with one result file for each."""

import re
import warnings
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import as_completed
from functools import reduce
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from pydantic import ValidationError

from ringvet.bench.tables import group_items
from ringvet.bench.workers import create_worker_pool
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document, compute_digest
from ringvet.simulation.attacks.experiment import Experiment
from ringvet.storage.files import write_atomically

ResultT = TypeVar("ResultT", bound=Document)


class Job(NamedTuple):
    kind: str
    """Names the type of the result."""
    experiment: Experiment
    run: Callable[..., Document]
    """Takes experiment and the directory of cached experts."""
    is_divisible: bool = True
    """Whether the result consists of figures by bank, so that split_by_banks applies."""

    @property
    def file_name(self) -> str:
        """Changes with every parameter, so that the result of another job is never resumed."""
        item, (index, count) = self.experiment, self.experiment.bank_group
        digest = compute_digest(item.to_bytes(exclude={"bank_group"}))[:8]
        fields = item.data_name, item.attack.name, item.policy, item.seed, digest, count, index
        return f"{'-'.join(map(str, fields))}.{self.kind}.json"


def split_by_banks(job: Job, count: int) -> list[Job]:
    """Return jobs that each repeat job's seeded training, and measure one of count bank groups."""
    if count > 1 and job.experiment.use_cluster:
        raise RingvetError(
            "--bank-groups needs reproducible runs, and --cluster does not give them"
        )
    groups = [(index, count) for index in range(count)] if job.is_divisible else [(0, 1)]
    return [
        job._replace(experiment=job.experiment.model_copy(update={"bank_group": group}))
        for group in groups
    ]


def select_shard(jobs: Sequence[Job], shard: str) -> list[Job]:
    """Return the share of jobs that shard, written INDEX/COUNT from 0, stands for."""
    index, _, count = shard.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise RingvetError(f'shard "{shard}" is not INDEX/COUNT with INDEX < COUNT, such as 0/4.')
    distinct_jobs = list({job.file_name: job for job in jobs}.values())
    return distinct_jobs[int(index) :: int(count)]


def run_jobs(
    jobs: Sequence[Job], directory: Path, worker_count: int, cache_directory: Path | None = None
) -> Iterator[Path]:
    """Run the jobs that have no result under directory, and yield each result's path.

    A job that fails does not stop the others. Its error is raised after they finish.
    """
    existing_names = {path.name for path in directory.rglob("*.json")}
    pending = [job for job in jobs if job.file_name not in existing_names]
    with create_worker_pool(worker_count) as pool:
        futures = [pool.submit(run_job, job, directory, cache_directory) for job in pending]
        yield from (item.result() for item in as_completed(futures) if not item.exception())
    for future in futures:
        future.result()


def run_job(job: Job, directory: Path, cache_directory: Path | None) -> Path:
    path = directory / job.file_name
    write_atomically(path, job.run(job.experiment, cache_directory).model_dump_json().encode())
    return path


def load_results(directory: Path, kind: str, result_type: type[ResultT]) -> list[ResultT]:
    """Return the results under directory, at any depth, so that shards can be copied into it.

    A job that several machines ran counts once, and the groups of its banks are merged.
    """
    paths = {path.name: path for path in sorted(directory.rglob(f"*.{kind}.json"))}
    results = {}
    for (job, count), names in group_items(sorted(paths), _parse_file_name).items():
        if len(names) < count:
            warnings.warn(
                f"{job} is left out: it has {len(names)} of {count} bank groups", stacklevel=1
            )
        else:
            results[job] = _load_result([paths[name] for name in names], result_type)
    return list(results.values())


def _parse_file_name(name: str) -> tuple[str, int]:
    """Return the part that the bank groups of one job share, and their count."""
    match = re.fullmatch(r"(.*)-(\d+)-\d+\.\w+\.json", name)
    return (match[1], int(match[2])) if match else (name, 1)


def _load_result(paths: Sequence[Path], result_type: type[ResultT]) -> ResultT:
    groups = []
    for path in paths:
        try:
            result = result_type.model_validate_json(path.read_bytes())
        except ValidationError as error:
            raise RingvetError(
                f"{path} is corrupt or from another version. Delete it, or choose another --output."
            ) from error
        groups.append(result.model_dump(exclude={"experiment": {"bank_group"}}))
    return result_type.model_validate(reduce(_merge_groups, groups))


def _merge_groups(first: Any, second: Any) -> Any:
    """Unite the mappings by bank, at any depth. All other values are the same in both."""
    if isinstance(first, dict):
        merged = {key: _merge_groups(first[key], second[key]) for key in first.keys() & second}
        return first | second | merged
    return tuple(map(_merge_groups, first, second)) if isinstance(first, tuple) else first
