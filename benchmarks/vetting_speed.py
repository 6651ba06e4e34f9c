"""Time a verdict, an audit and the spectral check, on the first turn of an in-process ring.

Usage: python benchmarks/vetting_speed.py [--model routed --threads 4]
"""

import statistics
import timeit
from collections.abc import Callable

import torch
import typer

from ringvet.logs import configure_logging
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.in_process import InProcessRing
from ringvet.simulation.planning import plan_learning
from ringvet.storage.buffers import retain_freed_memory
from ringvet.vetting.participant import Candidate, Participant
from ringvet.vetting.spectral import measure_delta

BANK_COUNT, MEAN_ROW_COUNT, SEED = 3, 200_000, 100


def create_ring(model: str) -> InProcessRing:
    workload = Workload("transactions", BANK_COUNT, MEAN_ROW_COUNT, SEED)
    datasets = workload.create_datasets()
    row_counts = [dataset.row_count for dataset in datasets.values()]
    settings, rules = plan_learning(row_counts, workload.schema, seed=SEED, model=model)
    training = settings.training.model_copy(
        update={"min_step_count": 16, "max_step_count": 16, "batch_row_count": 256}
    )
    settings = settings.model_copy(update={"training": training})
    banks = {name: Participant(name, settings, dataset, SEED) for name, dataset in datasets.items()}
    return InProcessRing(settings, rules, banks, SEED)


def print_median_time(name: str, function: Callable[[], object], repeat_count: int) -> None:
    function()
    seconds = statistics.median(timeit.repeat(function, number=1, repeat=repeat_count))
    print(f"{name}: {1000 * seconds:,.1f} ms", flush=True)


def measure_vetting(model: str = "small", threads: int = 1, repeats: int = 5):
    """Print the median time of each check at the largest bank, after one warm-up call."""
    configure_logging("benchmark", minimum_level="error")
    retain_freed_memory()
    torch.set_num_threads(threads)
    ring = create_ring(model)
    parent = ring.state.tip
    while ring.state.tip.id == parent.id:
        ring.run_step()
    tip = ring.state.tip
    bank = max(ring.participants.values(), key=lambda item: item.dataset.row_count)
    end_layers, delta = ring.get_end_layers(bank.name), ring.get_delta(tip.id)
    parent_weights, weights = ring.get_weights(parent.id), ring.get_weights(tip.id)
    candidate = Candidate(tip.id, None, parent.digest, parent_weights, weights, delta, None)
    context = ring.policy.build_context(ring.evidence.build_history(ring.state))

    def audit_release() -> None:
        bank.prepare_audit((end_layers, parent_weights))
        bank.audit(context, end_layers, weights)

    print_median_time("verdict", lambda: bank.verify(context, end_layers, candidate), repeats)
    print_median_time("audit", audit_release, repeats)
    print_median_time("spectral check", lambda: measure_delta(delta, 1), repeats)


if __name__ == "__main__":
    typer.run(measure_vetting)
