"""Background jobs, each scenario in a new process, since the worker forks."""

import asyncio
import json
import multiprocessing
import os
import signal
import subprocess
import sys
from functools import partial

import polars as pl
import psutil
import pytest
import torch

from ringvet.bank.background import NICE_INCREMENT, BackgroundWorker, JobFailedError
from ringvet.concurrency import run_until_signalled
from tests.support.commands import wait_until

CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["ringvet.simulation.preload"])


def get_thread_count():
    return torch.get_num_threads()


async def assert_jobs_survive_failures():
    with BackgroundWorker() as worker:
        with pytest.raises(JobFailedError, match="ZeroDivisionError"):
            await worker.run_job(partial(divmod, 1, 0))
        with pytest.raises(JobFailedError, match="exited with code -9"):
            await worker.run_job(partial(signal.raise_signal, signal.SIGKILL))
        assert await worker.run_job(partial(os.nice, 0)) == min(19, os.nice(0) + NICE_INCREMENT)
        assert await worker.run_job(get_thread_count) == 1


def run_failing_jobs():
    asyncio.run(assert_jobs_survive_failures())


def kill_job_server():
    os.kill(os.getppid(), signal.SIGKILL)
    signal.pause()


def run_job_after_killing_the_server():
    async def run_jobs():
        with BackgroundWorker() as worker:
            server_pid = await worker.run_job(os.getppid)
            with pytest.raises(JobFailedError, match="the job server has died"):
                await worker.run_job(kill_job_server)
            os.waitid(os.P_PID, server_pid, os.WEXITED | os.WNOWAIT)
            assert await worker.run_job(os.getppid) != server_pid

    asyncio.run(run_jobs())


def test_killed_job_server_is_replaced():
    (process := CONTEXT.Process(target=run_job_after_killing_the_server)).start()
    process.join()

    assert process.exitcode == 0


def use_polars_threads():
    assert pl.Series(["a"]).str.contains("a").all()


def pause_job(started_path):
    use_polars_threads()
    started_path.touch()
    signal.pause()


def run_endless_job(has_library_threads, started_path):
    async def serve():
        with BackgroundWorker() as worker:
            await worker.run_job(partial(pause_job, started_path))

    if has_library_threads:
        use_polars_threads()
    run_until_signalled(serve())


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_failed_and_killed_jobs_are_reported_and_the_next_runs_at_low_priority():
    (process := CONTEXT.Process(target=run_failing_jobs)).start()
    process.join()

    assert process.exitcode == 0


@pytest.mark.parametrize(
    ("signal_number", "exit_code"), [(signal.SIGTERM, 0), (signal.SIGKILL, -9)]
)
@pytest.mark.parametrize("has_library_threads", [False, True])
def test_a_running_job_ends_with_its_bank(tmp_path, has_library_threads, signal_number, exit_code):
    (
        process := CONTEXT.Process(
            target=run_endless_job, args=(has_library_threads, tmp_path / "started")
        )
    ).start()
    wait_until((tmp_path / "started").exists)
    descendants = psutil.Process(process.pid).children(recursive=True)
    is_forked = descendants[-1].cmdline() == psutil.Process(process.pid).cmdline()

    os.kill(process.pid, signal_number)
    process.join()

    assert (process.exitcode, len(descendants)) == (exit_code, 2)
    assert is_forked != has_library_threads
    wait_until(lambda: not any(map(is_running, descendants)))


LOGGING_PROGRAM = """
import asyncio, functools, polars
from ringvet.bank.background import BackgroundWorker

polars.Series([2, 1]).to_frame().lazy().sort("").collect()  # Its threads make the worker spawn.
job = functools.partial(exec, "import structlog; structlog.get_logger().error('job_event')")
with BackgroundWorker() as worker:
    asyncio.run(worker.run_job(job))
"""


def test_job_logs_json_to_standard_error():
    result = subprocess.run(
        [sys.executable, "-c", LOGGING_PROGRAM], capture_output=True, check=True
    )

    assert result.stdout == b""
    assert json.loads(result.stderr.splitlines()[0])["event"] == "job_event"
