"""Runs the workers, loader, monitor and follower, and replaces any that dies or hangs.

Workers are forked from a server that has imported everything. A replacement then takes a fraction
of a second, against the seconds of uvicorn's own supervisor, and the workers share those pages.
"""

import ctypes
import math
import multiprocessing
import multiprocessing.forkserver
import multiprocessing.reduction
import multiprocessing.util
import os
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Iterator, MutableSequence, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from multiprocessing.sharedctypes import RawArray, RawValue
from pathlib import Path
from typing import Any, cast

import structlog

from ringvet.errors import RingvetError
from ringvet.logs import log_in_background
from ringvet.serving.following.plan import ModelSource, PlanFile, ServingPlan, read_clock
from ringvet.serving.following.process import FollowedExport, FollowerProcesses, FollowerTask
from ringvet.serving.server.options import ServerOptions
from ringvet.serving.server.sampling import create_sample_sockets
from ringvet.storage.locks import try_lock_directory

logger = structlog.get_logger()

LOADER_NAME, MONITOR_NAME = "loader", "monitor"
LOAD_FAILURE_EXIT_CODE = 3
CHECK_INTERVAL_SECONDS, MIN_RESTART_INTERVAL_SECONDS = 0.05, 1.0
HANG_TIMEOUT_SECONDS, START_TIMEOUT_SECONDS = 15.0, 600.0
"""Without a heartbeat from a worker's event loop. Other children have the longer timeout."""
SHUTDOWN_TIMEOUT_SECONDS = 10


class ServerFailedError(RingvetError):
    """No worker could start."""


class InheritedDescriptor:
    """A descriptor that multiprocessing passes to a child, as it does with a socket."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def __getstate__(self) -> Any:
        return multiprocessing.reduction.DupFd(self._descriptor)

    def __setstate__(self, duplicate: Any) -> None:
        self._descriptor = duplicate.detach()

    def fileno(self) -> int:
        return self._descriptor


@dataclass(frozen=True)
class ChildSetup:
    name: str
    index: int
    options: ServerOptions
    token: bytes | None
    directory: Path
    plan_descriptor: InheritedDescriptor
    listener: socket.socket | None
    """None for the loader and the monitor."""
    sample_socket: socket.socket
    heartbeat_time: ctypes.c_double
    """Shared memory. It is 0 until the child has started."""
    connection_counts: MutableSequence[float]
    """Shared memory, by index. It is infinite for a child that accepts no connection."""


def _run_child(setup: ChildSetup) -> None:
    from ringvet.serving.server.worker import run_child

    run_child(setup)


class _Child:
    def __init__(self, setup: ChildSetup) -> None:
        self.setup, self.start_error = setup, ""
        self.process = self._start_process()

    def _start_process(self) -> BaseProcess:
        self._start_time = read_clock()
        self.setup.heartbeat_time.value = 0
        self.setup.connection_counts[self.setup.index] = math.inf
        context = multiprocessing.get_context("forkserver")
        (process := context.Process(target=_run_child, args=[self.setup])).start()
        return process

    def replace_if_failed(self) -> None:
        now, heartbeat_time = read_clock(), self.setup.heartbeat_time.value
        is_serving = heartbeat_time and self.setup.listener
        timeout_seconds = HANG_TIMEOUT_SECONDS if is_serving else START_TIMEOUT_SECONDS
        if now - max(heartbeat_time, self._start_time) > timeout_seconds:
            self.process.kill()
        exit_code = self.process.exitcode
        if exit_code is not None and now > self._start_time + MIN_RESTART_INTERVAL_SECONDS:
            try:
                process = self._start_process()
            except (OSError, EOFError) as error:  # The next check tries again.
                if not self.start_error:
                    logger.error("process_start_failed", name=self.setup.name, error=repr(error))
                self.start_error = repr(error)
                return
            logger.error("process_replaced", name=self.setup.name, exit_code=exit_code)
            self.process.close()
            self.process, self.start_error = process, ""


def stop_children(children: Sequence[_Child]) -> None:
    for child in children:
        (child.process.terminate if child.setup.listener else child.process.kill)()
    deadline = time.monotonic() + SHUTDOWN_TIMEOUT_SECONDS + 1
    for child in children:
        child.process.join(max(0, deadline - time.monotonic()))
        child.process.kill()
        child.process.join()


class ScoringServer:
    def __init__(self, options: ServerOptions, listener: socket.socket, directory: Path) -> None:
        self.directory = directory
        """Private, and deleted when the server stops."""
        self._options, self._listener = options, listener

    def serve(self, config_path: Path | None, export: FollowedExport | None = None) -> None:
        """Serve export, or for None the bank's current model, until SIGTERM or SIGINT."""
        stopping = threading.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, lambda *_: stopping.set())
        with ExitStack() as stack:
            stack.enter_context(log_in_background("server"))
            stack.callback(logger.info, "stopped")
            plan_file = PlanFile()
            if config_path:
                task = FollowerTask(
                    config_path=config_path.absolute(),
                    plan_descriptor=plan_file.descriptor,
                    log_level="info",
                    export=export,
                )
                stack.callback(FollowerProcesses(task).stop)
            elif export:
                plan_file.write_plan(ServingPlan(model=ModelSource(directory=export.directory)))
            while plan_file.read_plan() is None:
                time.sleep(CHECK_INTERVAL_SECONDS)
                if stopping.is_set():
                    return
            self._supervise_children(stack.enter_context(self._run_children(plan_file)), stopping)

    @contextmanager
    def _run_children(self, plan_file: PlanFile) -> Iterator[list[_Child]]:
        options, token, children = self._options, self._options.load_token(), []
        sender, receiver = create_sample_sockets()
        roles: list[tuple[str, socket.socket | None, socket.socket]] = [
            *((f"worker-{index}", self._listener, sender) for index in range(options.worker_count)),
            (LOADER_NAME, None, sender),
            (MONITOR_NAME, None, receiver),
        ]
        counts = cast(MutableSequence[float], RawArray(ctypes.c_double, len(roles)))
        try:
            for index, (name, listener, sample_socket) in enumerate(roles):
                heartbeat_time = RawValue(ctypes.c_double)
                setup = ChildSetup(
                    name,
                    index,
                    options,
                    token,
                    self.directory,
                    InheritedDescriptor(plan_file.descriptor),
                    listener,
                    sample_socket,
                    heartbeat_time,
                    counts,
                )
                children.append(_Child(setup))
            yield children
        finally:
            self._listener.close()
            stop_children(children)

    def _supervise_children(self, children: list[_Child], stopping: threading.Event) -> None:
        workers, has_started = [child for child in children if child.setup.listener], False
        while not stopping.is_set():
            if not has_started:
                if any(child.process.exitcode for child in workers):
                    raise ServerFailedError("a worker could not start. Its error is logged above.")
                if has_started := all(child.setup.heartbeat_time.value for child in workers):
                    scheme = "https" if self._options.tls_path else "http"
                    print(f"Serving on {scheme}://{self._options.bind_address}/", flush=True)
            for child in children:
                child.replace_if_failed()
            if all(child.start_error for child in workers):
                raise ServerFailedError(f"no worker is left or starts: {workers[0].start_error}")
            time.sleep(CHECK_INTERVAL_SECONDS)


@contextmanager
def open_server(options: ServerOptions) -> Iterator[ScoringServer]:
    """Bind the address, and begin the workers' imports. Call before any thread is started."""
    with (
        options.create_listener() as listener,
        tempfile.TemporaryDirectory(prefix="ringvet-serve-") as directory,
        try_lock_directory(Path(directory)),  # Also keeps systemd from deleting its old files.
        try_lock_directory(Path(multiprocessing.util.get_temp_dir())),  # The fork server's socket.
    ):
        os.environ["PROMETHEUS_MULTIPROC_DIR"] = directory
        # Each worker is one core's work, and idle thread pools spin.
        for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "POLARS_MAX_THREADS"):
            os.environ.setdefault(variable, "1")
        multiprocessing.set_forkserver_preload(["ringvet.serving.server.worker"])
        multiprocessing.forkserver.ensure_running()
        yield ScoringServer(options, listener, Path(directory))
