"""What a ledger segment that is lost from every archive still breaks."""

import asyncio
from contextlib import suppress

import pytest

from ringvet.cli.checkpoint import fetch_archived_state
from ringvet.consortium.archives import open_archives
from ringvet.dashboard.server import RingFollower
from ringvet.ledger.entry_log import open_entry_log
from ringvet.ledger.segments import SegmentLostError
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica import history
from ringvet.transport.client import ClusterUnavailableError
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.archived_ledger import (
    archive_entries,
    create_replica,
    load_evidence_after_flag,
    lose_segment,
)
from tests.support.driver_client import DriverClient

pytestmark = BROKEN_PROMISE


def test_vetting_has_evidence_after_a_flag_behind_the_first_segment(tmp_path, monkeypatch):
    monkeypatch.setattr(history, "HISTORY_LENGTH", 4)
    monkeypatch.setattr(history, "HISTORY_LAP_COUNT", 0)
    replica = create_replica(tmp_path)
    replica.accept_turns(12)
    flagged_id = replica.ring.state.lineage[10]

    evidence = load_evidence_after_flag(tmp_path, replica, flagged_id, range(flagged_id))

    updates = evidence.build_history(replica.ring.state).updates
    assert updates, "promise: a rollback never switches the clip or the spectral limit off"


class ArchivedLedgerClient(DriverClient):
    """Reads the entries from the ledger and the archives of a StoppedReplica."""

    def __init__(self, replica):
        super().__init__(replica.ring)
        self._replica = replica

    async def read_entries(self, start, limit=4):
        path, archives = self._replica.layout.ledger_path, open_archives(self._replica.config)
        async with open_entry_log(path, archives) as log:
            try:
                return [*map(LedgerEntry.from_bytes, await log.read(start, limit))]
            except SegmentLostError as error:
                raise ClusterUnavailableError(str(error)) from error


async def is_dashboard_current(client):
    await (follower := RingFollower()).poll(client)
    return follower.get_status().phase == "running"


async def are_checkpoints_listed(client):
    with suppress(ClusterUnavailableError):
        return (await fetch_archived_state(client)).tip == (await client.get_state(0)).tip
    return False


@pytest.mark.parametrize("check_reader", [is_dashboard_current, are_checkpoints_listed])
def test_monitoring_continues_after_a_lost_segment(tmp_path, check_reader):
    replica = create_replica(tmp_path)
    archive_entries(replica, 10)
    client = ArchivedLedgerClient(replica)
    assert asyncio.run(check_reader(client))

    lose_segment(tmp_path, replica, 1)

    assert asyncio.run(check_reader(client)), "promise: the ring's checkpoints can be monitored"
