"""Time `ringvet bank export` and `ringvet predict` against real replicas with many experts.

Usage: GRPC_VERBOSITY=NONE taskset -c 0-7 python benchmarks/export_speed.py DIRECTORY [--model full]

Two banks train a short lap. The others publish an expert and leave the ring, which keeps their
experts. Each is a copy of a trained expert with perturbed biases. DIRECTORY can be reused.
"""

import asyncio
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

import polars as pl
import torch
import typer

from ringvet.bank.experts.exchange import EXPERT_CACHE_DIRECTORY, publish_expert
from ringvet.bench.expert_banks import connect_expert_bank
from ringvet.consortium.config import save_config
from ringvet.data.dataset import open_dataset
from ringvet.data.schema import load_schema
from ringvet.logs import configure_logging
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.training import train_expert
from ringvet.protocol.commands import PauseRing, ResumeRing, SetMemberStatus
from ringvet.protocol.timeouts import Timeouts
from ringvet.serving.calibration_cache import CALIBRATION_DIRECTORY
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators.files import GenerationConfig, write_consortium_data
from ringvet.simulation.planning import find_bank_files, plan_simulation
from ringvet.simulation.run import RunMonitor, train_and_export

TRAINING_BANKS = ("bank-000", "bank-001")
SCORED_ROW_COUNTS = (100, 100_000, 2_000_000)
TIMEOUT_SECONDS = 120


def create_spec(directory: Path, model: str, row_count: int, expert_count: int) -> ClusterSpec:
    if not (directory / "manifest.json").exists():
        config = GenerationConfig(
            bank_count=2, mean_row_count=row_count, zipf_exponent=0, file_format="parquet", seed=100
        )
        write_consortium_data(directory, config)
    files, schema = find_bank_files(directory / "banks"), load_schema(directory / "schema.toml")
    spec = plan_simulation(files, schema, model=model, lap_count=1)
    training = spec.settings.training.model_copy(
        update={"min_step_count": 64, "max_step_count": 64, "batch_row_count": 1024}
    )
    authors = {f"author-{index}": files["bank-001"] for index in range(expert_count - len(files))}
    settings = spec.settings.model_copy(update={"training": training})
    # One event loop sends the heartbeats of all authors, and the leader must not find them dead.
    seconds = max(spec.timeouts.heartbeat_timeout_seconds, expert_count / 50)
    timeouts = Timeouts(heartbeat_interval_seconds=seconds / 5, heartbeat_timeout_seconds=seconds)
    return replace(spec, bank_files=files | authors, settings=settings, timeouts=timeouts)


async def publish_experts(cluster: LocalCluster, authors: list[str]) -> None:
    settings = cluster.spec.settings
    schema, path = settings.data_schema, cluster.spec.bank_files["bank-001"]
    dataset = open_dataset(path, schema, cluster.directory / "cache")
    data = train_expert(dataset, schema.level_counts, settings.ensemble)
    expert = Expert.from_bytes(data, BinLayout(schema.level_counts))
    print(f"Each expert has {len(expert.biases)} detectors.")
    # A thread for each panel member would spend most of its time waiting for the GIL.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    async with cluster.create_operator_client() as operator, AsyncExitStack() as stack:
        clients = []
        for author in authors:
            if author == authors[-1]:  # The last connection would start a turn.
                await operator.submit_command(PauseRing(), TIMEOUT_SECONDS)
            connection = connect_expert_bank(cluster, author, dataset)
            clients.append((await stack.enter_async_context(connection))[0])
        async with asyncio.TaskGroup() as group:
            for client in clients:
                copy = Expert(expert.weights, expert.biases - torch.rand(len(expert.biases)))
                group.create_task(publish_expert(client, client.credentials, 1, copy.to_bytes()))
        await stack.aclose()  # A removed author would keep reconnecting.
        for author in authors:
            await operator.submit_command(SetMemberStatus(name=author, status="removed"))
        await operator.submit_command(ResumeRing())


def time_command(*arguments: str | Path) -> float:
    start_time = time.perf_counter()
    subprocess.check_output([Path(sys.executable).with_name("ringvet"), *arguments])
    return time.perf_counter() - start_time


def measure_commands(
    directory: Path,
    model: str = "routed",
    rows: int = 2_000_000,
    experts: int = 240,
    max_scored_rows: int = SCORED_ROW_COUNTS[-1],
    repeats: int = 3,
):
    """Time whole commands, start-up included. A first export has no cached part."""
    configure_logging("benchmark", minimum_level="error")
    torch.set_num_threads(1)
    spec = create_spec(directory / "data", model, rows, experts)
    cluster, export = LocalCluster(directory / model, spec), directory / model / "export"
    authors = [name for name in spec.bank_files if name not in TRAINING_BANKS]
    for author in authors:
        del cluster.children[author]
    state = cluster.get_state_directory("bank-000")
    # A simulated bank gets a share of the cores, and a deployed one all of them.
    config = cluster.bank_configs["bank-000"].model_copy(update={"thread_count": None})
    save_config(config, config_path := state.with_name("export.toml"))
    command = ["bank", "export", "--config", config_path, "--output", export]
    with cluster:
        if not export.exists():
            asyncio.run(publish_experts(cluster, authors))
        asyncio.run(train_and_export(cluster, RunMonitor(cluster, None), None))
        for _ in range(repeats):
            for name in ("release", EXPERT_CACHE_DIRECTORY, CALIBRATION_DIRECTORY):
                shutil.rmtree(state / name, ignore_errors=True)
            first, repeated = time_command(*command), time_command(*command)
            print(f"bank export: first {first:.1f} s, repeated {repeated:.1f} s", flush=True)
    table = pl.read_parquet(spec.bank_files["bank-001"])
    for row_count in (count for count in SCORED_ROW_COUNTS if count <= min(rows, max_scored_rows)):
        table.head(row_count).write_parquet(directory / "input.parquet")
        table.head(row_count).write_csv(directory / "input.csv", datetime_format="%F %T")
        for name in ["input.parquet", "input.csv"] * repeats:
            output = directory / "scores.csv"
            seconds = time_command("predict", export, directory / name, "--output", output)
            rate = f"{row_count:,} rows in {seconds:.1f} s, {row_count / seconds:,.0f} rows/s"
            print(f"predict {name}: {rate}", flush=True)


if __name__ == "__main__":
    typer.run(measure_commands)
