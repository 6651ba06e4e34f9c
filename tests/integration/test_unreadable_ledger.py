"""L10: a read error in the background verification of ledger.sqlite."""

import sqlite3

import pytest

from ringvet.ledger import entry_log
from ringvet.replica.recovery import ledger
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster


@pytest.mark.parametrize("replica_count", [1, 3])
@run_in_event_loop
async def test_status_shows_a_read_error_until_a_pass_succeeds(
    tmp_path, monkeypatch, replica_count
):
    monkeypatch.setattr(ledger, "SCRUB_PASS_INTERVAL_SECONDS", 0.1)
    select_entries = entry_log.select_entries

    def select_unless_first(connection, start, limit=-1):
        # The check of a bank's witness reads one entry, and closes the ledger if that read fails.
        is_first_batch = (start, limit) == (0, entry_log.WATCH_BATCH_SIZE)
        if is_first_batch and connection is cluster.ledgers["a"]._log._connection:
            error = sqlite3.OperationalError("disk I/O error")
            error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
            raise error
        return select_entries(connection, start, limit)

    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await cluster.append("a", 3)
        await cluster.check_entries(cluster.names)
        with monkeypatch.context() as patch:
            patch.setattr(entry_log, "select_entries", select_unless_first)
            reason = await cluster.wait_for_reason("a", "ledger.sqlite: disk I/O error")
            assert reason.startswith("an operator: ")
            assert await cluster.ledgers["a"].get_length() == 3

        await cluster.check_entries(cluster.names)
