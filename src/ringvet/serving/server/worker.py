"""The processes that the supervisor forks: the workers, the loader and the monitor."""

import gc
import multiprocessing
import multiprocessing.connection
import os
import shutil
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numba
import structlog
import uvicorn

from ringvet.logs import log_in_background
from ringvet.serving.following.images import ImageStore
from ringvet.serving.following.plan import PlanFile, read_clock
from ringvet.serving.following.switch import REFRESH_INTERVAL_SECONDS, ModelSwitch, get_event_level
from ringvet.serving.server.accepting import BalancedServer
from ringvet.serving.server.app import ScoringApp
from ringvet.serving.server.http_protocol import BoundedHttpProtocol
from ringvet.serving.server.loader import write_images
from ringvet.serving.server.metrics import WorkerMetrics, allocate_metric_files
from ringvet.serving.server.monitor import monitor_rows
from ringvet.serving.server.sampling import SampleSender
from ringvet.serving.server.scheduling import fork_idle_process, request_short_slice
from ringvet.serving.server.supervisor import (
    LOAD_FAILURE_EXIT_CODE,
    LOADER_NAME,
    MONITOR_NAME,
    SHUTDOWN_TIMEOUT_SECONDS,
    ChildSetup,
)
from ringvet.storage.locks import try_lock_directory

logger = structlog.get_logger()

KEEP_ALIVE_SECONDS = 75
"""Longer than clients and load balancers keep an idle connection, so that they close it first."""
SWITCH_INTERVAL_SECONDS = 2e-4
"""While another thread computes, the event loop waits this long after each system call."""
LOADER_NICE_INCREMENT = 10

# Initializes Numba in the fork server. That would be half of each worker's start.
numba.njit(lambda: 0)()


def run_child(setup: ChildSetup) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The supervisor stops its children.
    if setup.name == MONITOR_NAME:
        fork_idle_process()
    with log_in_background(setup.name):
        _run_role(setup)


def _run_role(setup: ChildSetup) -> None:
    threading.Thread(target=_exit_with_supervisor, args=[setup.directory], daemon=True).start()
    plan_file, images = PlanFile(setup.plan_descriptor.fileno()), ImageStore(setup.directory)
    alert_rate = setup.options.alert_rate

    def send_heartbeat() -> None:
        setup.heartbeat_time.value = read_clock()

    if setup.name == LOADER_NAME:
        os.nice(LOADER_NICE_INCREMENT)
        write_images(plan_file, images, alert_rate, send_heartbeat)
    elif setup.listener is None:
        (switch := ModelSwitch(plan_file, alert_rate, lambda *_: None, images)).start_loader()
        monitor_rows(switch, setup.sample_socket, setup.directory, alert_rate, send_heartbeat)
    else:
        cores = sorted(os.sched_getaffinity(0))
        if setup.options.worker_count == len(cores):
            # Beside any busy process, however nice, Linux otherwise puts two workers on one core.
            os.sched_setaffinity(0, [cores[setup.index]])
        switch = ModelSwitch(plan_file, alert_rate, _log_event, images)
        _serve_requests(setup, setup.listener, switch, send_heartbeat)


def _log_event(event: str, fields: dict[str, str]) -> None:
    logger.log(get_event_level(event, fields), event, **fields)


def _serve_requests(
    setup: ChildSetup,
    listener: socket.socket,
    switch: ModelSwitch,
    send_heartbeat: Callable[[], None],
) -> None:
    switch.load_planned_models()
    while not (switch.load_error or switch.has_loaded_plan(switch.select_model().plan)):
        time.sleep(REFRESH_INTERVAL_SECONDS)
        switch.load_planned_models()
    selection = switch.select_model()
    if switch.load_error and not (selection.model or selection.is_follower_silent):
        sys.exit(LOAD_FAILURE_EXIT_CODE)  # The other workers take its share of the connections.
    switch.start_loader()
    gc.freeze()  # A full collection of the imported modules would take tens of milliseconds.

    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    allocate_metric_files(setup.directory)
    metrics, samples = WorkerMetrics(setup.directory), SampleSender(setup.sample_socket)
    tls_context = setup.options.create_tls_context()
    config = uvicorn.Config(
        ScoringApp(switch, metrics, samples, setup.token),
        loop="uvloop",
        http=BoundedHttpProtocol,
        ws="none",
        lifespan="off",
        log_level="error",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=KEEP_ALIVE_SECONDS,
        timeout_graceful_shutdown=SHUTDOWN_TIMEOUT_SECONDS,
        ssl_context_factory=(lambda *_: tls_context) if tls_context else None,
    )
    request_short_slice()
    logger.info("worker_started", pid=os.getpid())
    BalancedServer(
        config,
        listener,
        setup.connection_counts,
        setup.index,
        metrics.get_request_counter(503).inc,
        send_heartbeat,
    ).run()


def _exit_with_supervisor(directory: Path) -> None:
    supervisor = multiprocessing.parent_process()
    assert supervisor is not None
    multiprocessing.connection.wait([supervisor.sentinel])
    time.sleep(0.1)  # The kernel may release the supervisor's lock after that pipe.
    with suppress(OSError), try_lock_directory(directory) as is_abandoned:
        if (
            is_abandoned
        ):  # Otherwise the fork server died, and the supervisor replaces its children.
            shutil.rmtree(directory)
    os.kill(os.getpid(), signal.SIGTERM)
