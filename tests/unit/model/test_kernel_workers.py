"""Stress tests of the pool that runs kernels within dedicate_threads_to_kernels."""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model import kernels
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.kernels import workers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, InvalidFrameError
from ringvet.model.sessions.frame_kernels import TILE_ROW_COUNT, dequantize_rows
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.model.thread_team import dedicate_threads_to_kernels, get_kernel_thread_count
from ringvet.model.weights import create_initial_weights

THREAD_COUNT = 5
TIMEOUT_SECONDS = 120


@pytest.fixture(autouse=True)
def use_several_threads(request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(THREAD_COUNT)


def check_launches(launch_count, is_parking=False, seed=0):
    """Each result must be complete at once, and no worker may write to it afterwards."""
    random, released = np.random.default_rng(seed), np.zeros(0)
    codes = random.integers(1, 100, (12 * TILE_ROW_COUNT, 32), np.int8)
    with dedicate_threads_to_kernels():
        for index in range(1, launch_count + 1):
            row_count = random.integers(len(codes))
            scales, values = np.full(row_count, index, "f4"), np.zeros((row_count, 32), "f4")
            dequantize_rows(codes[:row_count], 32, scales, values)
            assert np.array_equal(values, codes[:row_count] * scales[:, None])
            assert not released.any()
            values[:], released = 0, values
            if is_parking:  # The next launch races with workers that are going to sleep.
                workers.park_workers()
                time.sleep(random.uniform(0, 1e-4))


def list_workers():
    return {thread for thread in threading.enumerate() if thread.name == "kernel"}


def wait_until_workers_sleep():
    state = workers.get_pool_state(THREAD_COUNT - 1)
    while state[workers._SLEEPER_COUNT] < THREAD_COUNT - 1:
        time.sleep(0.001)


def run_in_new_process(function):
    program = f"import torch, {function.__module__} as tests; "
    program += f"torch.set_num_threads({THREAD_COUNT}); tests.{function.__name__}()"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", program]
    subprocess.run(command, env=environment, timeout=TIMEOUT_SECONDS, check=True)


@pytest.mark.parametrize("is_parking", [False, True])
def test_concurrent_callers_get_their_results_and_their_workers_end_with_them(is_parking):
    earlier_workers = list_workers()

    def call_kernels(seed):
        for thread_count in THREAD_COUNT, 2, 1, THREAD_COUNT:
            torch.set_num_threads(thread_count)
            check_launches(100, is_parking, seed)
        return list_workers() - earlier_workers

    with ThreadPoolExecutor(3) as executor:
        started_workers = set().union(*executor.map(call_kernels, range(3)))
    for thread in started_workers:
        thread.join(TIMEOUT_SECONDS)

    assert len(started_workers) >= THREAD_COUNT - 1 and list_workers() <= earlier_workers


def launch_with_stopped_workers():
    check_launches(1)
    wait_until_workers_sleep()
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGUSR1, libc.pause)
    for thread in list_workers():
        signal.pthread_kill(thread.ident, signal.SIGUSR1)
    check_launches(200)


def launch_with_interrupted_threads():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    check_launches(1)
    libc, threads = ctypes.CDLL(None), [threading.current_thread(), *list_workers()]
    libc.signal(signal.SIGUSR1, libc.usleep)

    def interrupt_threads():
        while True:
            for thread in threads:
                signal.pthread_kill(thread.ident, signal.SIGUSR1)
                time.sleep(1e-4)

    threading.Thread(target=interrupt_threads, daemon=True).start()
    check_launches(2000)


def launch_after_fork():
    check_launches(20)
    if not (process_id := os.fork()):
        try:
            check_launches(20)
            os._exit(len(list_workers()))
        finally:
            os._exit(0)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == THREAD_COUNT - 1
    check_launches(20)


@pytest.mark.parametrize(
    "function", [launch_with_stopped_workers, launch_with_interrupted_threads, launch_after_fork]
)
def test_launches_finish_and_the_interpreter_exits(function):
    run_in_new_process(function)


def test_session_makes_tensor_operations_serial_only_while_it_computes(monkeypatch):
    config, counts = MODEL_PRESETS["small"], []
    trainer, plan = BackboneTrainer(config), plan_turn(TrainingConfig(), 0, None, 0)
    if trainer._kernel_backbone is None:
        pytest.skip("this processor has no kernels")
    compute_outputs = trainer.compute_outputs

    def record_counts():
        counts.append((torch.get_num_threads(), get_kernel_thread_count()))

    monkeypatch.setattr(
        trainer, "compute_outputs", lambda rows: record_counts() or compute_outputs(rows)
    )
    session = trainer.start_session(create_initial_weights(config, seed=0), plan)
    frame = FrameCodec(config, 8).encode(FrameKind.ACTIVATIONS, 0, torch.ones(8, config.cut_width))
    for _ in session.iterate_replies(frame):
        record_counts()
    with pytest.raises(InvalidFrameError):
        session.handle_frame(b"")
    record_counts()

    assert counts == [(1, THREAD_COUNT), *[(THREAD_COUNT, THREAD_COUNT)] * 2]
    assert not workers.get_pool_state(0)[workers._IS_PARKED]
    session.get_update()
    assert workers.get_pool_state(0)[workers._IS_PARKED]


def test_routed_turn_has_the_same_bits_on_workers_and_on_the_openmp_team():
    config = MODEL_PRESETS["routed"].model_copy(update={"branch_hidden_width": 64})
    training = TrainingConfig(min_step_count=6, max_step_count=6, batch_row_count=4096)
    plan, base = plan_turn(training, 0, None, 0), create_initial_weights(config, seed=0)
    rows = np.random.default_rng(0).normal(size=(2, 1000, 8)).astype(np.float32)
    source = LabelledBatchSource(Dataset(*rows), plan, torch.Generator())
    bank = BankSession(config, EndLayers(config, [0] * 8, b""), source, plan)
    expected, actual = (BackboneTrainer(config).start_session(base, plan) for _ in range(2))
    frames = bank.start()
    for frame in frames:  # The list grows until the turn is complete.
        replies = list(expected.compute_replies(frame))
        assert actual.handle_frame(frame) == replies
        for reply in replies:
            frames += bank.handle_frame(reply)

    assert actual.is_complete and torch.equal(actual.get_update(), expected.get_update())


def test_no_kernel_allocates_scratch_memory_for_the_serial_thread_count():
    paths = Path(kernels.__file__).parent.glob("*.py")

    assert not [path.name for path in paths if "get_num_threads" in path.read_text()]
