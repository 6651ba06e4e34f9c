"""Runs the scoring server as its users do, and keeps it under load."""

import json
import os
import subprocess
import threading
import time
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import count

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from ringvet.logs import read_log_events
from ringvet.simulation.cluster import find_free_address
from tests.support.commands import RINGVET, wait_until


def convert_to_json_rows(frame):
    return json.loads(json.dumps(frame.to_dicts(), default=lambda value: value.isoformat()))


class RunningServer:
    def __init__(self, process, url, log_path, **client_options):
        self.process, self.url, self.log_path = process, url, log_path
        self.client = httpx.Client(base_url=url, trust_env=False, timeout=120, **client_options)

    def post_rows(self, rows, **fields):
        return self.client.post("/v1/score", json={"rows": rows, **fields})

    def get_health(self):
        return self.client.get("/healthz").json()

    def read_metrics(self):
        """Return each sample by its name and its label values."""
        families = text_string_to_metric_families(self.client.get("/metrics").text)
        samples = (sample for family in families for sample in family.samples)
        return {(sample.name, *sample.labels.values()): sample.value for sample in samples}

    def list_events(self, event):
        return [item for item in read_log_events(self.log_path) if item["event"] == event]

    def list_descendants(self):
        return psutil.Process(self.process.pid).children(recursive=True)

    def list_workers(self):
        return list(filter(is_listening, self.list_descendants()))

    def list_followers(self):
        return list_followers(psutil.Process(self.process.pid))


def list_followers(parent):
    """Return the follower, and then its standby, unless one was replaced."""
    module = "ringvet.serving.following.follower"
    return [child for child in parent.children() if module in child.cmdline()]


@contextmanager
def run_server(
    directory, *arguments, program=(RINGVET,), stderr=None, environment=None, **client_options
):
    """Yield the server once its workers have started. It must then stop cleanly on SIGTERM."""
    address = find_free_address()
    log_path = directory / f"server-{address.rpartition(':')[2]}.log"
    with log_path.open("w") as log:
        command = [*program, *map(str, arguments), "--bind", address]
        process = subprocess.Popen(
            command,
            cwd=directory,
            stdout=log,
            stderr=stderr or log,
            env=os.environ | (environment or {}),
        )
    try:
        wait_until(lambda: "Serving on" in log_path.read_text() or process.poll() is not None)
        assert process.poll() is None, log_path.read_text()
        scheme = "https" if "--tls-file" in arguments else "http"
        server = RunningServer(process, f"{scheme}://{address}", log_path, **client_options)
        with server.client:
            yield server
        descendants = server.list_descendants() if process.poll() is None else []
        process.terminate()
        assert process.wait(60) in (0, -9), log_path.read_text()
        wait_until(lambda: not any(map(is_alive, descendants)))
        assert "Traceback" not in log_path.read_text(), log_path.read_text()
    finally:
        process.kill()
        process.wait()


def is_listening(process):
    try:
        return any(item.status == psutil.CONN_LISTEN for item in process.net_connections("tcp"))
    except psutil.NoSuchProcess:
        return False


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@dataclass(frozen=True)
class Exchange:
    start_time: float
    end_time: float
    row_index: int
    status: int | None
    """None if the connection failed."""
    body: dict


@contextmanager
def run_load(server, rows, client_count=3):
    """Yield a list that grows by an Exchange for each single-row request."""
    exchanges, stopping, counter = [], threading.Event(), count()

    def send_requests():
        with httpx.Client(base_url=server.url, trust_env=False, timeout=120) as client:
            while not stopping.wait(0.02):
                start_time, index = time.monotonic(), next(counter) % len(rows)
                try:
                    response = client.post("/v1/score", json={"rows": [rows[index]]})
                    outcome = response.status_code, response.json()
                except httpx.TransportError:
                    outcome = None, {}
                exchanges.append(Exchange(start_time, time.monotonic(), index, *outcome))

    threads = [threading.Thread(target=send_requests) for _ in range(client_count)]
    for thread in threads:
        thread.start()
    try:
        yield exchanges
    finally:
        stopping.set()
        for thread in threads:
            thread.join()
