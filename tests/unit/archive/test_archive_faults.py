"""Faults of the archives that must stop no ring, bank or command."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from ringvet.archive import backends
from ringvet.bank.view import RingView
from ringvet.bank.witness import require_witnessed_entry
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import open_entry_log
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.archiving.verification import verify_archives
from ringvet.replica.fold_snapshot import load_fold
from ringvet.replica.ledger_archiving import archive_segments_continuously
from ringvet.replica.service import RingService
from ringvet.transport import ring_pb2 as messages
from tests.support.archived_ledger import archive_entries, create_replica, lose_segment
from tests.support.memory_bucket import run_memory_bucket
from tests.support.replica_fold_snapshot import ROOT, advance_snapshot
from tests.support.ring_driver import REPLICAS
from tests.support.segment_archives import unmount_archives


def open_log(replica):
    return open_entry_log(replica.layout.ledger_path, open_archives(replica.config))


async def find_read_error(awaitable):
    try:
        await awaitable
    except LedgerUnavailableError as error:
        return error
    return None


async def archive_until_idle(replica, settings):
    async with open_log(replica) as log:
        prefix_lengths = set()

        def get_snapshot_length():
            if log.prefix.length in prefix_lengths:
                raise StopAsyncIteration  # The last iteration archived nothing.
            prefix_lengths.add(log.prefix.length)
            return log.length

        with suppress(StopAsyncIteration):
            await archive_segments_continuously(log, log.archives, settings, get_snapshot_length)


def test_restarted_leader_loads_its_vetting_evidence_while_no_archive_answers(tmp_path):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    advance_snapshot(replica.layout.ledger_path, len(replica.ring.entries))
    settings = ArchiveSettings(local_entry_count=10, segment_entry_count=5)
    asyncio.run(archive_until_idle(replica, settings))

    async def load_evidence():
        evidence = load_fold(replica.layout.ledger_path, ROOT).evidence
        async with open_log(replica) as log:

            async def fetch_entry(index):
                """Unlike a replica, this does not retry until an archive answers."""
                return LedgerEntry.from_bytes(b"".join(await log.read(index, 1)))

            evidence.fetch_entry = fetch_entry
            return await find_read_error(evidence.load_updates())

    assert asyncio.run(load_evidence()) is None
    with unmount_archives(tmp_path):
        error = asyncio.run(load_evidence())

    assert error is None


def test_bank_follows_the_ring_although_the_segment_of_its_newest_entry_is_lost(tmp_path):
    replica, client = create_replica(tmp_path), Mock()

    def create_snapshot():
        state, entry = replica.ring.state.model_dump_json(), replica.ring.entries[-1]
        return messages.Snapshot(state=state.encode(), last_entry=entry.to_bytes())

    async def read_ledger(request, **_options):
        async with open_log(replica) as log:
            service = MagicMock(_ledger=log, _log=log, _replica=Mock(access=AsyncMock()))
            service._serve.return_value.__aexit__.return_value = False
            return await RingService.ReadLedger(service, request, None)

    async def start_bank():
        view = RingView(client, tmp_path)
        return view, await find_read_error(view._load_snapshot(REPLICAS[0], create_snapshot()))

    client.get_stub().ReadLedger = client.read_ledger_range = read_ledger
    asyncio.run(asyncio.run(start_bank())[0].store_witness())
    witness_index = replica.ring.entries[-1].index
    replica.accept_turns(6)
    archive_entries(replica, 30)
    assert asyncio.run(start_bank())[1] is None
    lose_segment(tmp_path, replica, witness_index // 5)

    (offline_path := tmp_path / "archives" / "1").rename(tmp_path / "offline")
    assert "only in the archives" in str(asyncio.run(start_bank())[1])
    (tmp_path / "offline").rename(offline_path)

    assert asyncio.run(start_bank())[1] is None
    asyncio.run(require_witnessed_entry(client, tmp_path))


def test_verification_outlasts_four_throttled_requests(tmp_path, monkeypatch):
    with run_memory_bucket(monkeypatch) as bucket:
        replica = create_replica(tmp_path)
        settings = ArchiveSettings(targets=[replica.config.archive.targets[0], bucket.location])
        replica.config = replica.config.model_copy(update={"archive": settings})
        archive_entries(replica, 5)
        assert verify_archives(replica.config, is_quick=False, repairs=False).is_intact()
        (bucket.throttled_path,) = (path for path in bucket.blobs if "/objects/" in path)
        bucket.throttled_request_count = 4

        report = verify_archives(replica.config, is_quick=False, repairs=False)

    assert report.is_intact(), report.targets[1].describe(False)


def test_request_fails_once_throttling_outlasts_its_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(backends, "THROTTLING_TIMEOUT_SECONDS", 0)
    with run_memory_bucket(monkeypatch) as bucket:
        bucket.throttled_path, bucket.throttled_request_count = "/ring/name", 1000
        credentials = {"access_key_id": "key", "secret_access_key": "secret", "token": None}
        backend = backends.BucketBackend(bucket.location.endpoint, "ring", "region", credentials)

        with pytest.raises(backends.ArchiveError, match="503"):
            backend.read("name")
