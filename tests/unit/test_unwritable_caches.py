"""The events of docs/operations.md for two files that a member can do without."""

import asyncio
from types import SimpleNamespace

from structlog.testing import capture_logs

from ringvet.concurrency import ChangeNotifier
from ringvet.replica.fold_snapshot import SNAPSHOT_INTERVAL_ENTRIES, store_snapshots
from ringvet.transport.roster import ReplicaRoster
from tests.ring_driver import AUTHORITY, get_member

TIMEOUT_SECONDS = 240


def test_roster_that_cannot_be_stored_is_reported_and_kept_in_memory(tmp_path):
    path, certificate = tmp_path / "kit" / "roster.json", get_member("replica-0").certificate
    roster = ReplicaRoster(path, AUTHORITY.root.certificate_pem, get_member("bank-00").certificate)
    path.mkdir(parents=True)  # File modes would not stop a test that runs as root.

    with capture_logs() as events:
        roster.add_certificates([certificate])

    assert "roster_not_stored" in [item["event"] for item in events]
    assert roster.certificates == {"replica-0": certificate}


def test_fold_snapshot_that_cannot_be_stored_is_reported_and_stops_no_replica(tmp_path):
    async def wait_for_event(events):
        log = SimpleNamespace(length=SNAPSHOT_INTERVAL_ENTRIES, changes=ChangeNotifier())
        task = asyncio.create_task(store_snapshots(log, tmp_path / "absent.sqlite", 0))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not (events or task.done()):
                await asyncio.sleep(0.01)
        assert not task.done()

    with capture_logs() as events:
        asyncio.run(wait_for_event(events))

    assert [item["event"] for item in events] == ["fold_snapshot_not_stored"]
