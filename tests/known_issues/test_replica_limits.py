"""A majority of the replicas that waits, and replica memory that grows."""

import asyncio
import pickle
from contextlib import suppress

import pytest

from ringvet.storage.ledger import LedgerRewoundError
from tests.integration.test_ledger_recovery import corrupt_entry
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.ring_driver import RingDriver

pytestmark = BROKEN_PROMISE

RESTART_TIMEOUT_SECONDS = 15
MAJORITY_PROMISE = "promise: the ring runs while only a minority of the replicas is down"


async def read_ledger_length(cluster, name):
    """Return None if the replica does not answer within RESTART_TIMEOUT_SECONDS."""
    with suppress(TimeoutError):
        return await asyncio.wait_for(cluster.get_length(name), RESTART_TIMEOUT_SECONDS)
    return None


@run_in_event_loop
async def test_two_of_three_replicas_resume_after_one_of_them_restarts(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await cluster.check_entries("abc")
        await cluster.kill("cb")
        await cluster.start("b")

        length = await read_ledger_length(cluster, "b")

    assert length == 3, MAJORITY_PROMISE


@run_in_event_loop
async def test_two_of_three_replicas_resume_after_one_of_them_repairs_its_ledger(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 50)
        await cluster.check_entries("abc")
        await cluster.kill("b")  # Closing the database moves the entries out of its WAL.
        await cluster.start("b")
        await cluster.check_entries("abc")
        await cluster.kill("c")
        await cluster.append("a")
        await cluster.check_entries("ab")

        corrupt_entry(cluster, "b", 20)
        with pytest.raises(LedgerRewoundError):
            await cluster.wait_until(lambda: False)
        await cluster.start("b")  # A replica process reopens its ledger after that error.

        length = await read_ledger_length(cluster, "a")

    assert length == 51, MAJORITY_PROMISE


def test_state_of_a_replica_stops_growing_beyond_the_rollback_horizon():
    driver, byte_counts = RingDriver(bank_count=4, rollback_horizon=32), []
    for _ in range(2):
        driver.accept_attempts(128)
        byte_counts.append(len(pickle.dumps(driver.state)))

    assert byte_counts[1] < 1.2 * byte_counts[0], "promise: the server's memory stays flat"
