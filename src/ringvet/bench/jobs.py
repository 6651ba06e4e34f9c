"""Runs experiments in parallel or in shards, with one result file for each."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import as_completed
from pathlib import Path
from typing import NamedTuple, TypeVar

from pydantic import ValidationError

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

    @property
    def file_name(self) -> str:
        """Changes with every parameter, so that the result of another job is never resumed."""
        item, digest = self.experiment, compute_digest(self.experiment.to_bytes())[:8]
        fields = item.data_name, item.attack.name, item.policy, item.seed, digest
        return f"{'-'.join(map(str, fields))}.{self.kind}.json"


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

    A job that several machines ran counts once.
    """
    paths = {path.name: path for path in sorted(directory.rglob(f"*.{kind}.json"))}
    return [_load_result(paths[name], result_type) for name in sorted(paths)]


def _load_result(path: Path, result_type: type[ResultT]) -> ResultT:
    try:
        return result_type.model_validate_json(path.read_bytes())
    except ValidationError as error:
        raise RingvetError(
            f"{path} is corrupt or from another version. Delete it, or choose another --output."
        ) from error
