"""A replica returns with a set of replicas that the restored ring had lost."""

import pytest

from ringvet.replica.recovery.operations import request_recovery
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.recovery_order import (
    force_recovery,
    replace_replicas,
    restore_entries,
    sign_replica_set,
)


@pytest.mark.parametrize("is_recovery_requested", [False, True])
@run_in_event_loop
async def test_returning_set_that_removes_the_leader_loses_no_entry(
    tmp_path, is_recovery_requested
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        cluster.witnesses.clear()
        await cluster.append("a", 3)
        await cluster.check_entries("abc")
        await cluster.kill("c")
        await replace_replicas(cluster, "ab")
        restore_entries(cluster, "a", cluster.entries)
        await cluster.start("ab")
        await force_recovery(cluster, "a", "c")
        await cluster.append("a", 4)
        await cluster.check_entries("ab")

        # c returns with a set that removed a. b has the last two entries only in its Raft log.
        await cluster.kill("ab")
        cluster.truncate_local_log("b", len(cluster.entries) - 2)
        for name in "bc":
            cluster.credentials[name].roster.adopt_replica_set(sign_replica_set(cluster, "bc"))
        if is_recovery_requested:
            request_recovery(cluster.configs["b"])
        await cluster.start("bc")

        assert await cluster.get_length("b") == len(cluster.entries)
