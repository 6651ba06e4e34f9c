"""Runs long computations in child processes of low priority.

A thread would share the interpreter lock with heartbeats, could not be stopped, and would keep its
memory. A process that uses gRPC or polars must not fork, so a server forks a process for each job.
"""

import gc
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from multiprocessing.connection import Connection, Pipe
from multiprocessing.context import ForkProcess, SpawnProcess
from typing import Any, Self, TypeVar

import psutil
import torch

from ringvet.concurrency import ComputeThread
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging
from ringvet.storage.exec_child import bind_to_parent
from ringvet.storage.failpoints import set_failpoint_hook

Result = TypeVar("Result")
JobLimiter = Callable[[], AbstractContextManager[object]]
"""Entered around each job, in the server. It may block until the machine has room for the job."""

# A tenth of a contended core. At 19, a job would get 1.5% of it, and take hours on a busy machine.
NICE_INCREMENT = 10
STOP_TIMEOUT_SECONDS = 2.0


class JobFailedError(RingvetError):
    """A job raised an exception, or its process was killed."""


class BackgroundWorker:
    """A job server, to be entered on the main thread.

    The server is forked if possible, so that 240 banks on one machine share their libraries. It is
    a new interpreter if a library has started threads, for which a forked copy would wait for ever.
    """

    def __init__(self, limit_job: JobLimiter = nullcontext) -> None:
        self._limit_job = limit_job
        self._thread = ComputeThread("background")

    def __enter__(self) -> Self:
        has_library_threads = psutil.Process().num_threads() > threading.active_count()
        self._start_server(SpawnProcess if has_library_threads else ForkProcess)
        return self

    def _start_server(self, process_type: type[SpawnProcess | ForkProcess]) -> None:
        self._connection, connection = Pipe()
        arguments = (os.getpid(), connection, self._limit_job)
        self._server = process_type(target=_serve_jobs, args=arguments)
        with connection:
            self._server.start()

    def __exit__(self, *_: object) -> None:
        self._server.terminate()
        self._server.join(STOP_TIMEOUT_SECONDS)
        self._server.kill()
        self._server.join()

    async def run_job(self, job: Callable[[], Result]) -> Result:
        """Return the result of job, after all earlier jobs. Both must be picklable."""
        if not self._server.is_alive():
            self._start_server(SpawnProcess)
        reply: tuple[Result, str | None] = await self._thread.run(
            _exchange_job, self._connection, job
        )
        result, error = reply
        if error is not None:
            raise JobFailedError(error)
        return result


def _exchange_job(connection: Connection, job: Callable[[], object]) -> Any:
    try:
        connection.send(job)
        return connection.recv()
    except (EOFError, OSError) as error:
        raise JobFailedError("the job server has died; the next job starts another") from error


def _serve_jobs(parent_pid: int, connection: Connection, limit_job: JobLimiter) -> None:
    # After a fork, the parent's event loop would receive this process's signals as its own.
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # The exit ends the daemonic job too.
    set_failpoint_hook(None)
    configure_logging("bank-job")
    gc.freeze()  # A collection would copy every page that is shared with the parent.
    while bind_to_parent(parent_pid):
        job = connection.recv()
        try:
            with limit_job():
                reply = _fork_job(job)
        except OSError as error:
            reply = None, f"the job's process failed: {error}"
        connection.send(reply)
        del reply  # It may hold many megabytes, and the next job may be days away.


def _fork_job(job: Callable[[], object]) -> object:
    reader, writer = Pipe(duplex=False)
    process = ForkProcess(target=_run_job, args=(os.getpid(), job, writer), daemon=True)
    with writer:
        process.start()
    reply = None
    with reader, suppress(EOFError, OSError):
        reply = reader.recv()
    process.join()
    return reply or (None, f"the job's process exited with code {process.exitcode}")


def _run_job(parent_pid: int, job: Callable[[], object], writer: Connection) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if not bind_to_parent(parent_pid):
        return
    os.nice(NICE_INCREMENT)
    # Low-priority threads that wait for each other made a job of seconds take minutes.
    torch.set_num_threads(1)
    try:
        result = job()
    except (RingvetError, OSError) as error:
        writer.send((None, str(error)))
    except Exception:
        writer.send((None, traceback.format_exc()))
    else:
        writer.send((result, None))
