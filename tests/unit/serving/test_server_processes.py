"""The server's processes on a full disk and on busy cores."""

import asyncio
import os
import socket
import subprocess
import sys
import time
from unittest.mock import MagicMock

import psutil
import pytest
import uvicorn

from ringvet.serving.server import accepting
from tests.support.commands import wait_until
from tests.support.serving import is_alive

COUNTING_PROGRAM = """
import resource, sys
from pathlib import Path
from ringvet.serving.server.metrics import WorkerMetrics, allocate_metric_files

resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[2]),) * 2)
allocate_metric_files(Path(sys.argv[1]))
metrics = WorkerMetrics(Path(sys.argv[1]))
for status in (400, 401, 403, 405, 413, 422, 500):
    metrics.get_request_counter(status).inc()
"""


@pytest.mark.parametrize(("max_file_bytes", "expected_file_count"), [(0, 0), (1 << 20, 2)])
def test_worker_maps_no_sparse_metric_file_and_starts_without_space(
    tmp_path, max_file_bytes, expected_file_count
):
    result = subprocess.run(
        [sys.executable, "-Bc", COUNTING_PROGRAM, tmp_path, str(max_file_bytes)],
        env=os.environ | {"PROMETHEUS_MULTIPROC_DIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stderr
    assert ("worker_metrics_disabled" in result.stdout) == (expected_file_count == 0)
    statuses = [path.stat() for path in tmp_path.iterdir() if path.stat().st_size]
    assert len(statuses) == expected_file_count
    assert all(status.st_blocks * 512 >= status.st_size for status in statuses)


def test_worker_sends_heartbeats_after_the_wall_clock_is_set_back(monkeypatch):
    def send_heartbeat():
        heartbeats.append(None)
        monkeypatch.setattr(time, "time", lambda: 1.0)
        server.should_exit = len(heartbeats) >= 3

    monkeypatch.setattr(accepting, "HEARTBEAT_INTERVAL_SECONDS", 0.01)
    config, heartbeats = uvicorn.Config(MagicMock(), lifespan="off", log_config=None), []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = accepting.BalancedServer(config, listener, [0], 0, MagicMock(), send_heartbeat)
        asyncio.run(asyncio.wait_for(server.serve(), 120))

    assert len(heartbeats) >= 3


def test_supervisor_waits_for_no_process_of_idle_priority():
    program = "import os, time; from ringvet.serving.server.scheduling import fork_idle_process; "
    program += "fork_idle_process(); print(os.getpid(), flush=True); time.sleep(600)"

    with subprocess.Popen([sys.executable, "-Bc", program], stdout=subprocess.PIPE) as process:
        monitor = psutil.Process(int(process.stdout.readline()))
        policies = [os.sched_getscheduler(pid) for pid in (process.pid, monitor.pid)]
        process.kill()

    assert policies == [os.sched_getscheduler(0), os.SCHED_IDLE]
    wait_until(lambda: not is_alive(monitor))
