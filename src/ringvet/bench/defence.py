"""Runs a matrix of attacks and policies in parallel, with one result file for each experiment."""

import itertools
import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import torch

from ringvet.errors import RingvetError
from ringvet.protocol.document import Document, compute_digest
from ringvet.simulation.attacks.catalog import NO_ATTACK, get_attack
from ringvet.simulation.attacks.experiment import Experiment, ExperimentResult
from ringvet.storage.files import write_atomically

Runner = Callable[[Experiment], ExperimentResult]

RESULT_PATTERN = "*.result.json"


class DefenceMatrix(Document):
    """Every combination of these values, and the attacker-free run of each ring."""

    attacks: tuple[str, ...]
    policies: tuple[str, ...]
    generators: tuple[str, ...]
    bank_counts: tuple[int, ...]
    seeds: tuple[int, ...]
    lap_count: int | None = None
    model: str = "small"

    def list_experiments(self) -> list[Experiment]:
        """Return the experiments, largest rings first so that workers finish together."""
        attacks = dict.fromkeys([NO_ATTACK, *map(get_attack, self.attacks)])
        bank_counts = sorted(self.bank_counts, reverse=True)
        return [
            Experiment(
                attack=attack,
                policy=policy,
                generator=generator,
                bank_count=bank_count,
                seed=seed,
                lap_count=self.lap_count,
                model=self.model,
            )
            for bank_count, policy, attack, generator, seed in itertools.product(
                bank_counts, self.policies, attacks, self.generators, self.seeds
            )
        ]


def select_shard(experiments: Sequence[Experiment], shard: str) -> list[Experiment]:
    """Return the share of experiments that shard, written INDEX/COUNT from 0, stands for."""
    index, _, count = shard.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise RingvetError(f'shard "{shard}" is not INDEX/COUNT with INDEX < COUNT, such as 0/4.')
    return list(experiments[int(index) :: int(count)])


def get_result_path(directory: Path, experiment: Experiment) -> Path:
    """Return a path that changes with every parameter, so that no stale result is resumed."""
    fields = (
        experiment.attack.name,
        experiment.policy,
        experiment.generator,
        experiment.bank_count,
        experiment.seed,
        compute_digest(experiment.to_bytes())[:8],
    )
    return directory / RESULT_PATTERN.replace("*", "-".join(map(str, fields)))


def run_experiments(
    experiments: Sequence[Experiment], runner: Runner, directory: Path, worker_count: int
) -> Iterator[ExperimentResult]:
    """Run the experiments that have no result in directory, and yield each as it finishes."""
    directory.mkdir(parents=True, exist_ok=True)
    pending = [item for item in experiments if not get_result_path(directory, item).exists()]
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(worker_count, context, torch.set_num_threads, (1,)) as pool:
        futures = [pool.submit(run_and_save, runner, item, directory) for item in pending]
        for future in as_completed(futures):
            yield future.result()


def run_and_save(runner: Runner, experiment: Experiment, directory: Path) -> ExperimentResult:
    result = runner(experiment)
    write_atomically(get_result_path(directory, experiment), result.to_bytes())
    return result


def load_results(directory: Path) -> list[ExperimentResult]:
    """Return the results under directory, at any depth, so that shards can be copied into it."""
    paths = sorted(directory.rglob(RESULT_PATTERN))
    if not paths:
        raise RingvetError(f"{directory} holds no results. Run `ringvet bench defence` first.")
    return [ExperimentResult.model_validate_json(path.read_bytes()) for path in paths]
