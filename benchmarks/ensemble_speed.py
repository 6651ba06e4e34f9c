"""Time a bank's expert and local model. export_largest_bank serves the scoring benchmarks.

Usage: taskset -c 0-3 python benchmarks/ensemble_speed.py [--generator segments]
"""

import multiprocessing
import os
import re
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
import typer

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.bench.workers import create_worker_pool
from ringvet.data.dataset import open_dataset
from ringvet.data.schema import load_schema
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble, select_calibration_rows
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.training import train_expert
from ringvet.model.export import SerializedEnsemble, export_model, load_parts
from ringvet.protocol.rules import RingRules
from ringvet.simulation.attacks.expert_cache import ExpertCache
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from ringvet.simulation.planning import plan_learning

CORE_COUNT = len(os.sched_getaffinity(0))
BANK_COUNT, MEAN_ROW_COUNT = 8, 20_000
app = typer.Typer(help=__doc__)


def time_training(directory: Path) -> str:
    """Run in a new process, whose peak memory is then that of loading and training alone."""
    torch.set_num_threads(CORE_COUNT)
    schema, times = load_schema(directory / "schema.toml"), [time.perf_counter()]
    with TemporaryDirectory() as cache_directory:
        dataset = open_dataset(next(directory.glob("banks/*")), schema, Path(cache_directory))
        times.append(time.perf_counter())
        expert = train_expert(dataset, schema.level_counts, EnsembleConfig())
        times.append(time.perf_counter())
        local_model = train_local_model(dataset, schema.level_counts, CORE_COUNT)
        times.append(time.perf_counter())
    if expert is None or local_model is None:
        raise typer.BadParameter(f"--rows {dataset.row_count} gives too few fraud rows")
    peak_kibibytes = int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0])
    return (
        f"{dataset.row_count:,} rows on {CORE_COUNT} cores: encoding {times[1] - times[0]:.1f} s, "
        f"expert {times[2] - times[1]:.1f} s, local model {times[3] - times[2]:.1f} s, "
        f"peak {peak_kibibytes // 1024} MiB"
    )


@app.command()
def measure_training(generator: str = "transactions", rows: int = 2_000_000, repeats: int = 3):
    """Train an expert and a local model on one bank's file, and report time and peak memory."""
    config = GenerationConfig(
        generator=generator, bank_count=1, mean_row_count=rows, file_format="parquet"
    )
    with TemporaryDirectory() as directory:
        write_consortium_data(Path(directory), config)
        for _ in range(repeats):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                print(pool.submit(time_training, Path(directory)).result(), flush=True)


def export_largest_bank(
    directory: Path, workload: Workload, expert_count: int, model: str = "small"
) -> None:
    """Export the preset model with expert_count experts, each trained with its own seed."""
    schema = workload.schema
    datasets = sorted(workload.create_datasets().values(), key=lambda item: -item.fraud_count)
    settings, _ = plan_learning([dataset.row_count for dataset in datasets], schema, model=model)
    with create_worker_pool(CORE_COUNT) as pool:
        futures = [
            pool.submit(ExpertCache(settings, seed, None).train_expert, datasets[seed % BANK_COUNT])
            for seed in range(expert_count)
        ]
        experts = {f"bank-{index}": future.result() for index, future in enumerate(futures)}
    ring = train_plain_ring(settings.model, settings.training, schema.level_counts, datasets, 1, 0)
    weights = ring.release
    if resolution := settings.model.weight_resolution:  # As in a release of a real ring.
        weights = ((weights.float() / resolution).round() * resolution).half()
    local_model = train_local_model(datasets[0], schema.level_counts, CORE_COUNT).to_bytes()
    rows, labels = select_calibration_rows(datasets[0])
    logits = create_scorer(settings.model, weights, ring.end_layers[0])(rows)
    parts = load_parts(experts, local_model, schema)
    count = RingRules().count_malicious_banks(len(parts[0]))
    calibration = fit_ensemble(
        rows, labels, logits, *parts, settings.ensemble, count, schema
    ).calibration
    ensemble = SerializedEnsemble(experts, local_model, calibration)
    export_model(
        directory, settings.model, schema, weights, ring.end_layers[0], {}, ensemble=ensemble
    )


if __name__ == "__main__":
    app()
