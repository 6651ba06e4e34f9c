"""A replica deletes an object on a frozen volume."""

import asyncio
import time
from functools import partial

from ringvet.consortium.status import wait_for_status
from ringvet.storage.objects import ObjectStore
from tests.support.commands import wait_until
from tests.support.expert_cluster import create_cluster, run_scenario
from tests.support.scripted_bank import TIMEOUT_SECONDS


def block_deletions(directory, _role, name):
    delete = ObjectStore.delete

    def delete_unless_frozen(store, digest):
        while (directory / f"{name}.frozen").exists():
            (directory / f"{name}.blocked").touch()
            time.sleep(0.1)
        delete(store, digest)

    ObjectStore.delete = delete_unless_frozen


def test_replica_answers_while_a_deletion_blocks(tmp_path):
    cluster = create_cluster(tmp_path, 4, 3, initializer=partial(block_deletions, tmp_path))

    async def get_status_during_freeze(ring):
        leader = (await wait_for_status(ring.operator, "healthy", TIMEOUT_SECONDS)).leader
        (marker_path := tmp_path / f"{leader}.frozen").touch()
        try:
            for _ in range(2):  # The second expert makes the first one garbage.
                assert (await ring.publish_sample("bank-000")).status == "accepted"
            await asyncio.to_thread(wait_until, (tmp_path / f"{leader}.blocked").exists)
            assert (await ring.publish_sample("bank-001")).status == "accepted"
            return (await ring.operator.get_statuses())[leader]
        finally:
            marker_path.unlink()

    with cluster:
        status = run_scenario(cluster, get_status_during_freeze)

    assert status is not None, "a replica that cannot write to objects/ reports its status"
