"""A replica that missed a restore returns, and the restored ring gives up its later entries."""

import asyncio
import time
from contextlib import suppress

from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.replica.recovery import ledger as replica_ledger
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.ledger_cluster import WAIT_TIMEOUT_SECONDS, run_in_event_loop, run_ledger_cluster
from tests.support.recovery_order import (
    force_recovery,
    recover_from_an_earlier_backup,
    replace_replicas,
    restore_entries,
    sign_replica_set,
)

pytestmark = BROKEN_PROMISE


@run_in_event_loop
async def test_returning_set_that_removes_most_replicas_loses_no_entry(tmp_path):
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        cluster.witnesses.clear()  # A connected bank would stop the new replicas.
        await cluster.append("a", 3)
        await cluster.check_entries(cluster.names)
        await cluster.kill("de")
        await replace_replicas(cluster, "abc")
        restore_entries(cluster, "a", cluster.entries)
        await cluster.start("abc")
        await force_recovery(cluster, "a", "de")
        await cluster.append("a", 4)
        await cluster.check_entries("abc")

        await cluster.kill("abc")
        for name in "de":
            cluster.credentials[name].roster.adopt_replica_set(sign_replica_set(cluster, "de"))
        await cluster.start("de")

        length = await cluster.get_length("d")
        assert length == len(cluster.entries), "promise: a change of replicas loses no entry"


@run_in_event_loop
async def test_recovery_with_a_slow_clock_outranks_a_majority_of_old_disks(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=-86400)
        await replace_replicas(cluster, "c")
        await cluster.kill("b")
        monkeypatch.setattr(replica_ledger, "time", time)
        directory = cluster.configs["c"].state_directory
        for path in directory.glob("archive.replaced-1/*"):
            path.rename(directory / path.name)
        await cluster.start("acb")
        with suppress(LedgerRewoundError, TimeoutError):
            await asyncio.wait_for(cluster.tasks["b"], WAIT_TIMEOUT_SECONDS)

        paths = list(cluster.configs["b"].state_directory.glob("ledger.sqlite.abandoned*"))
        assert not paths, "promise: an earlier recovery does not undo a later one"
