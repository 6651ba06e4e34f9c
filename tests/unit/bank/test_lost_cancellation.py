"""A retry loop ends although a result or an error has replaced its cancellation."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import pytest

from ringvet.bank.agent import BankAgent
from ringvet.concurrency import ChangeNotifier, run_until_first_completes
from ringvet.transport.client import ClusterUnavailableError
from tests.support.ledger_cluster import run_in_event_loop

EXIT_TIMEOUT_SECONDS = 20


async def fail_in_gather(task):
    async def fail_before_cancellation():
        task.cancel()
        raise ClusterUnavailableError("no replica answered")

    await asyncio.gather(fail_before_cancellation(), asyncio.Event().wait())


async def return_from_wait_for(task):
    async def return_before_cancellation():
        task.cancel()

    await asyncio.wait_for(asyncio.create_task(return_before_cancellation()), EXIT_TIMEOUT_SECONDS)


async def fail_in_cleanup(task):
    task.cancel()
    with suppress(asyncio.CancelledError):
        await asyncio.Event().wait()
    raise ClusterUnavailableError("no replica answered")


@pytest.mark.parametrize(
    "lose_cancellation", [fail_in_gather, return_from_wait_for, fail_in_cleanup]
)
@run_in_event_loop
async def test_job_loop_ends_after_a_lost_cancellation(lose_cancellation):
    jobs, has_timed_out = [lose_cancellation], False

    async def run_job():
        nonlocal has_timed_out
        if jobs:
            return await jobs.pop()(service)
        await asyncio.sleep(EXIT_TIMEOUT_SECONDS)
        has_timed_out = True
        raise asyncio.CancelledError

    agent = Mock(_view=Mock(changes=ChangeNotifier()))
    service = asyncio.create_task(run_until_first_completes(BankAgent._repeat_job(agent, run_job)))
    await asyncio.wait([service])

    assert service.cancelled()
    assert not has_timed_out
