"""Runs a matrix of attacks and policies in parallel, with one result file for each experiment."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import as_completed
from pathlib import Path
from typing import NamedTuple, TypeVar

from ringvet.bench.defence_exclusive import EXCLUSIVE_PATTERN, run_exclusive_pattern
from ringvet.bench.workers import create_worker_pool
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document, compute_digest
from ringvet.simulation.attacks.catalog import NO_ATTACK, get_attack
from ringvet.simulation.attacks.cluster_experiment import run_cluster_experiment
from ringvet.simulation.attacks.experiment import Experiment, run_experiment
from ringvet.simulation.attacks.late_flag import LATE_FLAG_ATTACK, run_late_flag
from ringvet.storage.files import write_atomically

ResultT = TypeVar("ResultT", bound=Document)

RUNNERS: dict[str, Callable[[Experiment], Document]] = {
    "in_process": run_experiment,
    "cluster": run_cluster_experiment,
    LATE_FLAG_ATTACK.name: run_late_flag,
    EXCLUSIVE_PATTERN.name: run_exclusive_pattern,
}
SPECIAL_CASES = {attack.name: attack for attack in (LATE_FLAG_ATTACK, EXCLUSIVE_PATTERN)}
"""Cases that are named like attacks, but have their own measurements and run in process."""


class Job(NamedTuple):
    kind: str
    """A key of RUNNERS."""
    experiment: Experiment

    @property
    def file_name(self) -> str:
        """Changes with every parameter, so that the result of another job is never resumed."""
        item, digest = self.experiment, compute_digest(self.experiment.to_bytes())[:8]
        fields = (item.attack.name, item.policy, item.generator, item.bank_count, item.seed, digest)
        return f"{'-'.join(map(str, fields))}.{self.kind}.json"


class DefenceMatrix(Document):
    """Every combination of these values, and the attacker-free run of each ring."""

    attacks: tuple[str, ...]
    policies: tuple[str, ...]
    generators: tuple[str, ...]
    bank_counts: tuple[int, ...]
    seeds: tuple[int, ...]
    lap_count: int | None = None
    model: str = "small"
    use_cluster: bool = False

    def list_jobs(self) -> list[Job]:
        """Return the jobs, largest rings first so that workers finish together."""
        attacks = [SPECIAL_CASES.get(name) or get_attack(name) for name in self.attacks]
        if set(self.attacks) - set(SPECIAL_CASES) and NO_ATTACK not in attacks:
            attacks.insert(0, NO_ATTACK)
        kind = "cluster" if self.use_cluster else "in_process"
        bank_counts = sorted(self.bank_counts, reverse=True)
        return [
            Job(
                attack.name if attack.name in SPECIAL_CASES else kind,
                Experiment(
                    attack=attack,
                    policy=policy,
                    generator=generator,
                    bank_count=bank_count,
                    seed=seed,
                    lap_count=self.lap_count,
                    model=self.model,
                ),
            )
            for bank_count, policy, attack, generator, seed in itertools.product(
                bank_counts, self.policies, attacks, self.generators, self.seeds
            )
        ]


def select_shard(jobs: Sequence[Job], shard: str) -> list[Job]:
    """Return the share of jobs that shard, written INDEX/COUNT from 0, stands for."""
    index, _, count = shard.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise RingvetError(f'shard "{shard}" is not INDEX/COUNT with INDEX < COUNT, such as 0/4.')
    return list(jobs[int(index) :: int(count)])


def run_jobs(jobs: Sequence[Job], directory: Path, worker_count: int) -> Iterator[Path]:
    """Run the jobs that have no result in directory, and yield each result's path.

    A job that fails does not stop the others. Its error is raised after they finish.
    """
    directory.mkdir(parents=True, exist_ok=True)
    pending = [job for job in jobs if not (directory / job.file_name).exists()]
    with create_worker_pool(worker_count) as pool:
        futures = [pool.submit(run_job, job, directory) for job in pending]
        yield from (item.result() for item in as_completed(futures) if not item.exception())
    for future in futures:
        future.result()


def run_job(job: Job, directory: Path) -> Path:
    path = directory / job.file_name
    write_atomically(path, RUNNERS[job.kind](job.experiment).to_bytes())
    return path


def load_results(directory: Path, kind: str, result_type: type[ResultT]) -> list[ResultT]:
    """Return the results under directory, at any depth, so that shards can be copied into it."""
    paths = sorted(directory.rglob(f"*.{kind}.json"))
    return [result_type.model_validate_json(path.read_bytes()) for path in paths]
