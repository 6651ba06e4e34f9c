"""The events of docs/operations.md for two files that a member can do without."""

import asyncio
from contextlib import closing

from structlog.testing import capture_logs

from ringvet.replica import fold_snapshot
from ringvet.replica.log import RingLog
from ringvet.transport.roster import ReplicaRoster
from tests.support.replica_fold_snapshot import apply_entries, create_store
from tests.support.ring_driver import AUTHORITY, RingDriver, get_member

TIMEOUT_SECONDS = 240


def test_roster_that_cannot_be_stored_is_reported_and_kept_in_memory(tmp_path):
    path, certificate = tmp_path / "kit" / "roster.json", get_member("replica-0").certificate
    roster = ReplicaRoster(path, AUTHORITY.root.certificate_pem, get_member("bank-00").certificate)
    path.mkdir(parents=True)  # File modes would not stop a test that runs as root.

    with capture_logs() as events:
        roster.add_certificates([certificate])

    assert "roster_not_stored" in [item["event"] for item in events]
    assert roster.certificates == {"replica-0": certificate}


def test_fold_snapshot_that_cannot_be_stored_is_reported_and_stops_no_replica(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(fold_snapshot, "SNAPSHOT_INTERVAL_ENTRIES", 1)
    (tmp_path / "fold").touch()
    log = RingLog((entries := RingDriver(4).entries)[0].record.charter, get_member("replica-0"))
    apply_entries(log.fold, entries)

    async def wait_for_event(events):
        task = asyncio.create_task(store.store_continuously(log))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not (events or task.done()):
                await asyncio.sleep(0.01)
        assert not task.done()

    with capture_logs() as events, closing(create_store(tmp_path / "ledger.sqlite")) as store:
        asyncio.run(wait_for_event(events))

    assert [item["event"] for item in events] == ["fold_snapshot_not_stored"]
