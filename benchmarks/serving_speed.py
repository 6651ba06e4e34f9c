"""Measure `ringvet bank serve` under open-loop load, beside FastAPI with a 300-tree LightGBM.

Usage: python benchmarks/serving_speed.py DIRECTORY [--model routed] [--cores 4] [--rates 5000]...

The server gets the first cores, and the load generators the others. Every request has one new row
and asks for 3 reasons. Arrivals are Poisson, and latency counts from the scheduled time. During
ringvet's runs the model is swapped every 2 s, and a `predict` at the builder's priority runs on the
same cores, in place of a calibration. Every score, alert and reason is checked. DIRECTORY caches
the model. With --tls, ringvet's connections use TLS.
"""

import gc
import json
import os
import select
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated, Any

import httpx
import lightgbm
import numpy as np
import polars as pl
import psutil
import typer
from fastapi import FastAPI
from pydantic import BaseModel

from ringvet.simulation.generators import GENERATORS
from ringvet.transport.credentials import IDENTITY_FILE

SWAP_INTERVAL_SECONDS, WARM_UP_SECONDS, CONNECTION_COUNT = 2.0, 1.0, 256
MAX_GENERATOR_COUNT, DRAIN_SECONDS, SATURATION_SECONDS = 4, 5.0, 0.01
RINGVET = Path(sys.executable).with_name("ringvet")
GENERATOR_NAME = "transactions"


class BaselineRequest(BaseModel):
    rows: list[dict[str, Any]]


def encode_baseline_rows(rows: list[dict[str, Any]], codes: dict[str, Any]) -> np.ndarray:
    """codes maps a column to its levels, to "time", or to None for a number."""

    def encode_value(value: Any, levels: Any) -> Any:
        if value is None or levels is None:
            return value
        return int(value[11:13]) if levels == "time" else levels.get(str(value))

    values = [[encode_value(row[name], levels) for name, levels in codes.items()] for row in rows]
    return np.array(values, float)


def create_baseline_app() -> FastAPI:
    """The service that a bank would write. Its handler is async, which is the faster choice."""
    directory, app = Path(os.environ["BASELINE_DIRECTORY"]), FastAPI()
    booster = lightgbm.Booster(model_file=directory / "booster.txt")
    codes = json.loads((directory / "codes.json").read_text())

    @app.post("/v1/score")
    async def score(request: BaselineRequest) -> dict[str, Any]:
        scores = booster.predict(encode_baseline_rows(request.rows, codes), num_threads=1)
        return {"model_id": "lightgbm", "results": [{"fraud_score": s} for s in scores.tolist()]}

    @app.get("/healthz")
    async def get_health() -> None: ...

    return app


def generate_rows(row_count: int, seed: int) -> tuple[pl.DataFrame, list[dict[str, Any]]]:
    """Return rows of the distribution that the models were trained on, typed and as in JSON."""
    generator = GENERATORS[GENERATOR_NAME](0)
    frame = generator.generate_test_set(row_count + seed).sample(row_count, shuffle=True, seed=seed)
    times = pl.selectors.datetime().dt.to_string("%Y-%m-%dT%H:%M:%S")
    return frame, frame.select(generator.schema.source_names).with_columns(times).to_dicts()


def train_baseline(directory: Path) -> tuple[lightgbm.Booster, dict[str, Any]]:
    schema, (frame, rows) = GENERATORS[GENERATOR_NAME](0).schema, generate_rows(50_000, 0)
    codes: dict[str, Any] = {}
    for column in schema.columns:
        codes[column.source] = "time" if column.kind == "time" else None
        if column.kind == "categorical":
            levels = sorted({str(row[column.source]) for row in rows})
            codes[column.source] = {level: index for index, level in enumerate(levels)}
    dataset = lightgbm.Dataset(encode_baseline_rows(rows, codes), frame[schema.label].to_numpy())
    parameters = {"objective": "binary", "learning_rate": 0.03, "verbose": -1, "num_threads": 1}
    booster = lightgbm.train(parameters, dataset, 300)
    booster.save_model(directory / "booster.txt")
    (directory / "codes.json").write_text(json.dumps(codes))
    return booster, codes


def create_bank(directory: Path, export: Path) -> tuple[Path, list[Path], Path]:
    """Return a bank.toml whose ring is down, two stored models that differ, and a replica's kit."""
    import safetensors.numpy
    import torch

    from ringvet.consortium.config import BankConfig, ReplicaAddress, save_config
    from ringvet.consortium.local import provision_local_consortium
    from ringvet.model.export import (
        MODEL_FILE_NAME,
        SerializedEnsemble,
        export_model,
        load_manifest,
        load_model,
    )
    from ringvet.protocol.rules import RingRules
    from ringvet.serving.flags import get_shared_parts
    from ringvet.serving.following.follower import CONFIRMATION_FILE, Confirmation
    from ringvet.serving.following.store import ModelRecord, ModelStore, compute_file_digest
    from ringvet.simulation.cluster import find_free_address

    manifest, store, paths = load_manifest(export), ModelStore(directory / "state"), []
    kits = provision_local_consortium(directory, ["a", "b"], ["r"], RingRules(), manifest.model, 0)
    config = BankConfig(
        kit_directory=kits.banks["a"],
        state_directory=directory / "state",
        data_path=directory / "absent.csv",
        replicas=(ReplicaAddress(name="r", address=find_free_address()),),
    )
    save_config(config, config_path := directory / "bank.toml")
    tensors, authors = (
        safetensors.numpy.load_file(export / MODEL_FILE_NAME),
        manifest.expert_digests,
    )
    for copied_author in sorted(authors)[:2]:
        experts = {author: tensors[f"expert/{author}"].tobytes() for author in authors}
        experts[min(authors)] = experts[copied_author]
        local_model, staging = tensors["local_model"].tobytes(), directory / "staging"
        ensemble = SerializedEnsemble(experts, local_model, manifest.calibration)
        parts = torch.from_numpy(tensors["backbone"]), load_model(export).end_layers
        release = {"checkpoint_id": 1, "digest": manifest.weights_digest}
        export_model(
            staging, manifest.model, manifest.data_schema, *parts, release, ensemble=ensemble
        )
        model_id = load_manifest(staging).identity.model_id
        store.directory.mkdir(parents=True, exist_ok=True)
        paths.append(staging.rename(store.directory / model_id))
        record = ModelRecord(
            model_id=model_id,
            input_key="",
            assembly_unix_seconds=time.time(),
            parts=get_shared_parts(release, ensemble.compute_expert_digests()),
            has_local_model=True,
            file_digests={MODEL_FILE_NAME: compute_file_digest(paths[-1] / MODEL_FILE_NAME)},
        )
        store.write_record(record)
    confirmation = Confirmation(unix_seconds=time.time(), position=(0, 0))
    (store.directory / CONFIRMATION_FILE).write_bytes(confirmation.to_bytes())
    return config_path, paths, kits.replicas["r"]


def generate_load(
    port: int,
    core: int,
    bodies: list[bytes],
    offsets: list[float],
    connection_count: int,
    root_path: Path | None = None,
) -> list[tuple[float, bytes]]:
    """Send each body at its offset from now. Return each latency and response, or infinity."""
    os.sched_setaffinity(0, [core])
    gc.disable()  # A collection takes 70 ms, which would count as the server's latency.
    head = b"POST /v1/score HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n"
    requests = [head + b"content-length: %d\r\n\r\n%s" % (len(body), body) for body in bodies]
    outcomes, next_index, poller = [(np.inf, b"")] * len(bodies), 0, select.epoll()
    with ExitStack() as stack:
        sockets, context = {}, root_path and ssl.create_default_context(cafile=root_path)
        for _ in range(connection_count):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            if context:
                connection = context.wrap_socket(connection, server_hostname="127.0.0.1")
                stack.enter_context(connection).sendall(requests[0])
                while not connection.recv(1 << 16).endswith(b"}"):  # And the session tickets.
                    pass
            sockets[connection.fileno()] = connection
            poller.register(connection, select.EPOLLIN)
        idle, pending, start_time = deque(sockets), {}, time.perf_counter()
        while pending or next_index < len(bodies):
            if (now := time.perf_counter() - start_time) > offsets[-1] + DRAIN_SECONDS:
                break
            while idle and next_index < len(bodies) and offsets[next_index] <= now:
                sockets[descriptor := idle.popleft()].sendall(requests[next_index])
                pending[descriptor], next_index = (next_index, b""), next_index + 1
            for descriptor, _ in poller.poll(0):
                index, data = pending.pop(descriptor)
                data += sockets[descriptor].recv(1 << 16)
                if data.endswith(b"}"):
                    outcomes[index] = time.perf_counter() - start_time - offsets[index], data
                    idle.append(descriptor)
                else:
                    pending[descriptor] = index, data
    return outcomes


def measure_rate(
    server: subprocess.Popen,
    port: int,
    cores: list[int],
    rate: int,
    rows: list[dict[str, Any]],
    expected_results: dict[str, list[tuple[Any, ...]]],
    pool: ProcessPoolExecutor,
    root_path: Path | None,
) -> tuple[str, bool]:
    offsets = np.random.default_rng(rate).exponential(1 / rate, len(rows)).cumsum()
    bodies = [json.dumps({"rows": [row], "reason_count": 3}).encode() for row in rows]
    count, outcomes = len(cores), [(np.inf, b"")] * len(rows)
    processes = psutil.Process(server.pid).children(recursive=True) or [psutil.Process(server.pid)]
    start_seconds = np.array([sum(process.cpu_times()[:2]) for process in processes])
    futures = [
        pool.submit(
            generate_load,
            port,
            core,
            bodies[i::count],
            offsets[i::count].tolist(),
            CONNECTION_COUNT // count,
            root_path,
        )
        for i, core in enumerate(cores)
    ]
    for index, future in enumerate(futures):
        outcomes[index::count] = future.result()
    seconds = np.array([sum(process.cpu_times()[:2]) for process in processes]) - start_seconds
    latencies, answer_counts, wrong_count = np.array([item[0] for item in outcomes]), {}, 0
    for index, (_, data) in enumerate(outcomes):
        if data.startswith(b"HTTP/1.1 200"):
            body = json.loads(data.partition(b"\r\n\r\n")[2])
            (result,) = body["results"]
            expected_score, *expected_alert = expected_results[body["model_id"]][index]
            alert = [result.get("is_alert"), [item["column"] for item in result.get("reasons", ())]]
            wrong_count += (
                abs(result["fraud_score"] - expected_score) > 1e-5 or alert != expected_alert
            )
            answer_counts[body["model_id"]] = answer_counts.get(body["model_id"], 0) + 1
    failed_count = len(rows) - sum(answer_counts.values())
    measured = latencies[offsets > min(WARM_UP_SECONDS, offsets[-1] / 2)]
    p50, p99, p999 = np.percentile(measured, [50, 99, 99.9], method="higher")
    text = (
        f"{rate}/s: p50 {1e3 * p50:.2f}, p99 {1e3 * p99:.1f}, p99.9 {1e3 * p999:.1f} ms, "
        f"{1e6 * seconds.sum() / len(rows):.0f} us CPU "
        f"({seconds.max() / seconds.sum():.0%} in one process), "
        f"{failed_count} failed, {wrong_count} wrong, {len(answer_counts)} models"
    )
    return text, p50 > SATURATION_SECONDS


@contextmanager
def run_server(
    command: list[Any], cores: list[int], port: int, root_path: Path | None
) -> Iterator[subprocess.Popen]:
    url = f"{'https' if root_path else 'http'}://127.0.0.1:{port}/healthz"
    context = ssl.create_default_context(cafile=root_path)
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            while server.poll() is None:
                time.sleep(0.5)
                with suppress(httpx.TransportError):
                    if httpx.get(url, trust_env=False, verify=context).is_success:
                        break
            else:
                raise RuntimeError(f"{command} exited with status {server.returncode}")
            time.sleep(3 * WARM_UP_SECONDS)  # The other workers start.
            yield server
        finally:
            server.terminate()


@contextmanager
def swap_models(models: list[Path], input_path: Path, cores: list[int]) -> Iterator[None]:
    from ringvet.serving.following.builds import NICE_INCREMENT
    from ringvet.serving.following.store import ModelStore

    store, stopping = ModelStore(models[0].parents[1]), threading.Event()
    command = ["taskset", "-c", ",".join(map(str, cores)), "nice", f"-n{NICE_INCREMENT}", RINGVET]
    command += ["predict", models[0], input_path, "--output", input_path.with_suffix(".csv")]

    def swap_continuously() -> None:
        job = None
        while not stopping.wait(SWAP_INTERVAL_SECONDS):
            models.reverse()
            store.set_alias("pinned", models[0].name)
            if job is None or job.poll() is not None:
                job = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        if job:
            job.kill()
            job.wait()

    (thread := threading.Thread(target=swap_continuously)).start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def measure_servers(
    directory: Path,
    model: str = "small",
    experts: int = 240,
    cores: int = 4,
    rates: Annotated[list[int], typer.Option()] = [5000, *range(10_000, 24_001, 2000)],  # noqa: B006
    baseline_rates: Annotated[list[int], typer.Option()] = [*range(5000, 12_001, 1000)],  # noqa: B006
    seconds: float = 10,
    seed: int = 101,
    swap: bool = True,
    tls: bool = False,
) -> None:
    """Each server stops after a rate at which its median is over 10 ms. A rate of 0 is skipped."""
    from ensemble_speed import BANK_COUNT, MEAN_ROW_COUNT, export_largest_bank

    from ringvet import Scorer
    from ringvet.simulation.attacks.workload import Workload
    from ringvet.simulation.cluster import find_free_address

    usable_cores, export = sorted(os.sched_getaffinity(0)), directory / f"{model}-{experts}"
    server_cores = usable_cores[:cores]
    generator_cores = usable_cores[cores:][-MAX_GENERATOR_COUNT:] or usable_cores[-1:]
    if not export.exists():
        workload = Workload(GENERATOR_NAME, BANK_COUNT, MEAN_ROW_COUNT, 0)
        export_largest_bank(export, workload, experts, model)
    with ExitStack() as stack:
        work = Path(stack.enter_context(TemporaryDirectory(dir=directory.absolute())))
        frame, rows = generate_rows(int(max(*rates, *baseline_rates) * seconds), seed)
        frame.head(70_000).write_parquet(input_path := work / "rows.parquet")
        pool = stack.enter_context(ProcessPoolExecutor(len(generator_cores), get_context("spawn")))
        pool.map(time.sleep, [1] * len(generator_cores))  # Starts its processes.
        config_path, models, kit_directory = create_bank(work, export)
        expected = {}
        reason_columns = pl.col("reasons").list.eval(pl.element().struct.field("column"))
        for path in models:
            results = Scorer.load(path).score_frame(frame, reason_count=3)
            expected[path.name] = results.with_columns(reason_columns).rows()
        if any(baseline_rates):
            booster, codes = train_baseline(work)
            baseline_rows = encode_baseline_rows(rows[: int(max(baseline_rates) * seconds)], codes)
            expected["lightgbm"] = [(score, None, []) for score in booster.predict(baseline_rows)]
        os.environ["BASELINE_DIRECTORY"] = str(work)
        port = int(find_free_address().rpartition(":")[2])
        command = [RINGVET, "bank", "serve", "-c", config_path, "--bind", f"127.0.0.1:{port}"]
        command += ["--tls-file", kit_directory / IDENTITY_FILE] if tls else []
        baseline = [sys.executable, "-m", "uvicorn", "serving_speed:create_baseline_app"]
        baseline += ["--factory", "--app-dir", Path(__file__).parent, "--port", port]
        baseline += ["--no-access-log", "--timeout-worker-healthcheck", 60]
        for name, arguments, ladder in (
            (model, command, rates),
            ("FastAPI", baseline, baseline_rates),
        ):
            if not any(ladder):
                continue
            with ExitStack() as run:
                root_path = kit_directory / "root.pem" if tls and name == model else None
                server = run.enter_context(
                    run_server([*arguments, "--workers", cores], server_cores, port, root_path)
                )
                if name == model and swap:
                    run.enter_context(swap_models(models, input_path, server_cores))
                for rate in ladder:
                    selected_rows = rows[: int(rate * seconds)]
                    text, is_saturated = measure_rate(
                        server,
                        port,
                        generator_cores,
                        rate,
                        selected_rows,
                        expected,
                        pool,
                        root_path,
                    )
                    print(
                        f"{name}{' with TLS' * bool(root_path)}, {cores} cores, {text}", flush=True
                    )
                    if is_saturated:
                        break


if __name__ == "__main__":
    typer.run(measure_servers)
