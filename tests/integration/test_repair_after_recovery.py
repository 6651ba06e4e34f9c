"""A repaired ledger is an old disk, and not a backup that an operator chose."""

import asyncio

import pytest

from ringvet.ledger import entry_log
from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.replica.recovery.layout import StateLayout
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.recovery_order import FORK_TEXT, recover_from_an_earlier_backup


@pytest.mark.parametrize("is_restored", [False, True])
@run_in_event_loop
async def test_repaired_replica_adopts_a_missed_recovery_unless_it_was_restored(
    tmp_path, monkeypatch, is_restored
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=0)
        path = StateLayout(cluster.configs["a"].state_directory).ledger_path
        if is_restored:
            entry_log.get_incomplete_marker_path(path).touch()
        entry_log._replace_database(path, "a corrupt entry")

        await cluster.start("a")

        if is_restored:
            await cluster.wait_for_reason("a", FORK_TEXT)
        else:
            with pytest.raises(LedgerRewoundError, match="abandoned"):
                await asyncio.wait_for(cluster.tasks["a"], 60)
            await cluster.start("a")
            await cluster.check_entries(cluster.names)
