"""A forced recovery on a replica whose clock is behind that of an earlier recovery."""

import asyncio
from contextlib import suppress

from ringvet.ledger.ledger import LedgerRewoundError
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.ledger_cluster import WAIT_TIMEOUT_SECONDS, run_in_event_loop, run_ledger_cluster
from tests.support.recovery_order import recover_from_an_earlier_backup, replace_replicas


@BROKEN_PROMISE
@run_in_event_loop
async def test_later_recovery_with_a_slow_clock_keeps_its_entries(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=-86400)
        await cluster.kill("b")
        await replace_replicas(cluster, "c")
        await cluster.start("ac")
        await cluster.wait_until(lambda: cluster.ledgers["c"].epoch == cluster.ledgers["a"].epoch)

        await cluster.start("b")
        with suppress(LedgerRewoundError, TimeoutError):
            await asyncio.wait_for(cluster.tasks["b"], WAIT_TIMEOUT_SECONDS)

        abandoned_paths = list(
            cluster.configs["b"].state_directory.glob("ledger.sqlite.abandoned*")
        )
        assert not abandoned_paths, "promise: an earlier recovery does not undo a later one"
