"""Starts, restarts and stops the child processes of a local cluster."""

import json
import multiprocessing
import multiprocessing.connection
import multiprocessing.forkserver
import multiprocessing.util
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

import psutil
import structlog

from ringvet.concurrency import run_until_signalled
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging, read_log_events
from ringvet.model.openmp import REPLICA_SPIN_COUNT, limit_spin_count
from ringvet.storage.arrow_pool import route_arrow_to_heap
from ringvet.storage.files import DiskFullError, write_atomically

ProcessInitializer = Callable[[str, str], None]
"""Called with the role and the name, first thing in each child. It must be picklable."""

FATAL_EXIT_CODE = 3
MAX_CONSECUTIVE_CRASH_COUNT = 5
CRASH_INTERVAL_SECONDS = 20.0
POLL_INTERVAL_SECONDS = 0.05
STOP_TIMEOUT_SECONDS = 5.0
# A Unix socket's path has at most 107 bytes, of which multiprocessing appends 32.
MAX_SOCKET_DIRECTORY_BYTES = 75


class ProcessFailedError(RingvetError):
    """A child failed in a way that a restart does not cure."""


@dataclass
class Child:
    role: str
    name: str
    serve: Callable[[], Coroutine[Any, Any, None]]
    log_path: Path
    etcd_pid_path: Path | None = None
    process: BaseProcess | None = None
    should_run: bool = False
    started_at: float = 0.0
    crash_count: int = 0

    def get_etcd_pid(self) -> int | None:
        with suppress(OSError, ValueError, psutil.Error):
            if self.etcd_pid_path and self.process:
                etcd = psutil.Process(int(self.etcd_pid_path.read_text()))
                return etcd.pid if etcd.ppid() == self.process.pid else None
        return None


def run_child(
    role: str,
    name: str,
    serve: Callable[[], Coroutine[Any, Any, None]],
    log_path: Path,
    initialize: ProcessInitializer | None,
) -> None:
    with log_path.open("a") as log_file:
        for descriptor in (1, 2):
            os.dup2(log_file.fileno(), descriptor)
    attach_to_simulator()
    configure_logging(name)
    if initialize:
        initialize(role, name)
    exit_code = 0
    try:
        run_until_signalled(serve())
    except RingvetError as error:
        structlog.get_logger().error("process_failed", error=str(error))
        exit_code = FATAL_EXIT_CODE
    except Exception as error:
        structlog.get_logger().exception("process_crashed", error=repr(error))
        exit_code = 1
    sys.stderr.flush()
    os._exit(exit_code)  # A compute thread may still be busy with an abandoned turn.


def attach_to_simulator() -> None:
    os.setsid()  # Ctrl-C reaches the simulator alone, which then stops its children in order.
    threading.Thread(target=exit_with_parent, daemon=True).start()


def exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    multiprocessing.connection.wait([parent.sentinel])
    os.killpg(0, signal.SIGKILL)


def create_socket_directory() -> None:
    """Create the private directory of the fork server's socket, in /tmp if TMPDIR is too long."""
    if len(os.fsencode(directory := tempfile.gettempdir())) > MAX_SOCKET_DIRECTORY_BYTES:
        tempfile.tempdir = "/tmp"
    try:
        multiprocessing.util.get_temp_dir()
    finally:
        tempfile.tempdir = directory


def start_fork_server(*module_names: str) -> None:
    """Start the fork server unless it runs, without waiting for it to import module_names."""
    create_socket_directory()
    limit_spin_count(REPLICA_SPIN_COUNT)
    route_arrow_to_heap()
    multiprocessing.set_forkserver_preload([*module_names, "ringvet.simulation.preload"])
    multiprocessing.forkserver.ensure_running()


class Supervisor:
    """Restarts children that die, and keeps the list of their process ids current."""

    def __init__(self, listing_path: Path, initialize: ProcessInitializer | None) -> None:
        self.children: dict[str, Child] = {}
        self._listing_path, self._initialize = listing_path, initialize
        self._listing: list[dict[str, str | int]] | None = None
        self._failure: str | None = None
        self._lock = threading.RLock()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._supervise, daemon=True)
        start_fork_server()
        self._context = multiprocessing.get_context("forkserver")

    def add_child(self, child: Child) -> None:
        """Register child without starting it. Other children may be running."""
        with self._lock:
            self.children[child.name] = child

    def start(self, name: str) -> None:
        """Start the child unless it runs, and restart it from now on."""
        with self._lock:
            child = self.children[name]
            child.should_run = True
            if child.process is None or child.process.exitcode is not None:
                arguments = (child.role, name, child.serve, child.log_path, self._initialize)
                process = self._context.Process(target=run_child, args=arguments, name=name)
                process.start()
                child.process, child.started_at = process, time.monotonic()
            if self._thread.ident is None:
                self._thread.start()

    def kill(self, name: str, restart: bool = True) -> None:
        """Send SIGKILL and wait. Without restart, the child stays down until start is called."""
        with self._lock:
            child = self.children[name]
            child.should_run = restart
            if child.process:
                child.process.kill()
                child.process.join()

    def get_pid(self, name: str) -> int | None:
        with self._lock:
            process = self.children[name].process
            return process.pid if process and process.exitcode is None else None

    def raise_failure(self) -> None:
        if self._failure:
            raise ProcessFailedError(self._failure)

    def stop(self) -> None:
        self._stopping.set()
        if self._thread.ident is not None:
            self._thread.join()
        processes = [child.process for child in self.children.values() if child.process]
        etcd_pids = [pid for child in self.children.values() if (pid := child.get_etcd_pid())]
        for process in processes:
            process.terminate()
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for process in processes:
            process.join(max(0.0, deadline - time.monotonic()))
            process.kill()
            process.join()
        for pid in etcd_pids:
            with suppress(psutil.Error):
                (etcd := psutil.Process(pid)).kill()
                etcd.wait(STOP_TIMEOUT_SECONDS)
        self._write_listing()

    def _supervise(self) -> None:
        while not self._stopping.wait(POLL_INTERVAL_SECONDS):
            with self._lock:
                running = {
                    child.process.sentinel: child
                    for child in self.children.values()
                    if child.should_run and child.process
                }
                for sentinel in multiprocessing.connection.wait(list(running), timeout=0):
                    self._handle_exit(running[sentinel])  # type: ignore[index]
                self._write_listing()

    def _handle_exit(self, child: Child) -> None:
        assert child.process is not None
        child.process.join()
        exit_code = child.process.exitcode or 0
        is_recent = time.monotonic() - child.started_at < CRASH_INTERVAL_SECONDS
        child.crash_count = child.crash_count + 1 if exit_code > 0 and is_recent else 0
        is_fatal = exit_code == FATAL_EXIT_CODE and child.role == "bank"
        if is_fatal or child.crash_count >= MAX_CONSECUTIVE_CRASH_COUNT:
            child.should_run = False
            self._failure = f"{child.role} {child.name}: {read_last_error(child.log_path)}"
        else:
            self.start(child.name)

    def _write_listing(self) -> None:
        listing: list[dict[str, str | int]] = []
        for name, child in self.children.items():
            process = child.process
            if process and process.pid and (child.should_run or process.exitcode is None):
                listing.append({"role": child.role, "name": name, "pid": process.pid})
            if etcd_pid := child.get_etcd_pid():
                listing.append({"role": "etcd", "name": name, "pid": etcd_pid})
        listing = [] if self._stopping.is_set() else listing
        if listing != self._listing:
            with suppress(DiskFullError):  # Restarts go on, and the next poll tries again.
                write_atomically(self._listing_path, json.dumps(listing, indent=1).encode())
                self._listing = listing


def read_last_error(log_path: Path) -> str:
    events = (event for event in read_log_events(log_path) if event["event"].startswith("process_"))
    errors = [event["error"] for event in events]
    return errors[-1] if errors else f"exited repeatedly; see {log_path}"
