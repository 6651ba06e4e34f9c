"""A majority of the replicas that waits, and replica memory that grows."""

import asyncio
import pickle
from contextlib import suppress

from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.ring_driver import RingDriver

pytestmark = BROKEN_PROMISE

RESTART_TIMEOUT_SECONDS = 15


@run_in_event_loop
async def test_two_of_three_replicas_resume_after_one_of_them_restarts(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await cluster.check_entries("abc")
        await cluster.kill("cb")
        await cluster.start("b")

        length = None
        with suppress(TimeoutError):
            length = await asyncio.wait_for(cluster.get_length("b"), RESTART_TIMEOUT_SECONDS)

    assert length == 3, "promise: the ring runs while only a minority of the replicas is down"


def test_state_of_a_replica_stops_growing_beyond_the_rollback_horizon():
    driver, byte_counts = RingDriver(bank_count=4, rollback_horizon=32), []
    for _ in range(2):
        driver.accept_attempts(128)
        byte_counts.append(len(pickle.dumps(driver.state)))

    assert byte_counts[1] < 1.2 * byte_counts[0], "promise: the server's memory stays flat"
