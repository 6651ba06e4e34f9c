from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Barrier

import pytest
import torch

from ringvet.model import thread_team


def test_only_the_claiming_thread_runs_parallel_operations(monkeypatch, request):
    monkeypatch.setattr(thread_team, "_reserved_count", 1)
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(3)

    thread_team.reserve_threads()
    with ThreadPoolExecutor(1) as trainer, ThreadPoolExecutor(1) as other:
        trainer.submit(thread_team.claim_threads).result()
        counts = [thread.submit(torch.get_num_threads).result() for thread in (trainer, other)]

    assert (*counts, torch.get_num_threads(), thread_team.get_thread_count()) == (3, 1, 1, 3)


def test_team_runs_tasks_concurrently_returns_them_in_order_and_raises_their_errors(request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(3)
    barrier = Barrier(3, timeout=60)

    def divide_after_barrier(divisor):
        barrier.wait()
        return 12 // divisor

    assert thread_team.map_in_team(divide_after_barrier, [1, 2, 3, 4, 6, 12]) == [12, 6, 4, 3, 2, 1]
    with pytest.raises(ZeroDivisionError):
        thread_team.map_in_team(divide_after_barrier, [1, 0, 3])


def test_serial_task_runs_beside_the_claimed_team_on_one_thread(monkeypatch, request):
    monkeypatch.setattr(thread_team, "_reserved_count", 1)
    monkeypatch.setattr(thread_team, "_serial_executor", ThreadPoolExecutor(1))
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(3)
    barrier = Barrier(2, timeout=60)

    def count_threads_after_barrier():
        barrier.wait()
        return torch.get_num_threads()

    assert thread_team.run_beside_team(torch.get_num_threads, torch.get_num_threads) == [3, 3]
    thread_team.reserve_threads()
    thread_team.claim_threads()
    assert thread_team.run_beside_team(*[count_threads_after_barrier] * 2) == [1, 3]
