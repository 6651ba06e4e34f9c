"""A backup has the whole ledger, and restores it, whatever part the replica has archived."""

import asyncio
import os
import shutil

import pytest

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import open_entry_log
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.archiving.verification import verify_archives
from ringvet.replica.ledger_archiving import archive_segment
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import BackupError, load_manifest
from ringvet.replica.recovery.operations import restore_backup
from ringvet.replica.recovery.stored_ledger import iterate_ledger
from tests.support.replica_backup import StoppedReplica
from tests.support.replica_fold_snapshot import advance_snapshot
from tests.support.segment_archives import create_locations, unmount_archives


def create_replica(directory):
    replica, settings = (
        StoppedReplica(directory),
        ArchiveSettings(targets=create_locations(directory)),
    )
    replica.config = replica.config.model_copy(update={"archive": settings})
    replica.accept_turns(3)
    return replica


def archive_entries(replica, count):
    async def archive_all():
        async with open_entry_log(replica.layout.ledger_path) as log:
            for _ in range(count // 5):
                assert await archive_segment(log, open_archives(replica.config), 5)

    advance_snapshot(replica.layout.ledger_path, len(replica.ring.entries))
    asyncio.run(archive_all())


def read_backup(replica):
    return (replica.backup / "ledger.jsonl").read_bytes().splitlines()


@pytest.mark.parametrize("has_earlier_backup", [False, True])
def test_backup_reads_the_archived_entries_that_it_lacks(tmp_path, has_earlier_backup):
    replica = create_replica(tmp_path)
    if has_earlier_backup:
        create_backup(replica.config, replica.backup)
    replica.accept_turns(6)
    archive_entries(replica, 30)

    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    with unmount_archives(tmp_path):
        restore_backup(replica.config, replica.backup)

    assert read_backup(replica) == replica.list_stored_entries() == replica.list_ring_entries()


def test_backup_that_cannot_read_the_archives_leaves_the_earlier_one(tmp_path):
    replica = create_replica(tmp_path)
    earlier, earlier_entries = create_backup(replica.config, replica.backup), read_backup(replica)
    replica.accept_turns(6)
    archive_entries(replica, 30)

    with unmount_archives(tmp_path), pytest.raises(LedgerUnavailableError, match="archives"):
        create_backup(replica.config, replica.backup)

    assert (load_manifest(replica.backup), read_backup(replica)) == (earlier, earlier_entries)


@pytest.mark.parametrize("is_backup_longer", [False, True])
def test_restore_joins_a_log_with_an_archived_prefix(tmp_path, is_backup_longer):
    replica = create_replica(tmp_path)
    create_backup(replica.config, replica.backup)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    old_data = replica.layout.ledger_path.read_bytes()
    if is_backup_longer:
        replica.accept_turns(2)
        create_backup(replica.config, replica.backup)
        replica.layout.ledger_path.write_bytes(old_data)

    restore_backup(replica.config, replica.backup)

    assert list(iterate_ledger(replica.config)) == replica.list_ring_entries()


def test_restore_refuses_a_backup_that_contradicts_the_archived_prefix(tmp_path):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    other = StoppedReplica(tmp_path / "other")
    other.ring.append(other.ring.build_opening())
    other.ring.append(other.ring.build_refusal("interrupted"))
    other.accept_turns(2)
    create_backup(other.config, other.backup)

    with pytest.raises(BackupError, match="differs from the backup's"):
        restore_backup(replica.config, other.backup)


@pytest.mark.parametrize("is_silent", [False, True])
def test_damaged_old_entry_is_replaced_by_the_next_backup_or_by_the_restore(tmp_path, is_silent):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    create_backup(replica.config, replica.backup)
    path, entries = replica.backup / "ledger.jsonl", replica.list_ring_entries()
    path.write_bytes(path.read_bytes().replace(entries[12] + b"\n", entries[12] + b" "))
    offset_ns = 10**9 if is_silent else -1  # A failing disk changes no file time.
    os.utime(replica.backup / "progress.json", ns=(0, path.stat().st_ctime_ns + offset_ns))

    create_backup(replica.config, replica.backup)
    assert (read_backup(replica) == entries) != is_silent
    replica.erase_disk()
    restore_backup(replica.config, replica.backup)

    assert read_backup(replica) == replica.list_stored_entries() == entries


def test_backup_refills_the_segments_of_two_lost_archives(tmp_path):
    replica = create_replica(tmp_path)
    replica.accept_turns(2)
    create_backup(replica.config, replica.backup)
    backup_length = len(replica.ring.entries)
    replica.accept_turns(4)
    create_backup(replica.config, later_backup := tmp_path / "later")
    archive_entries(replica, 30)
    for directory in tmp_path.glob("archives/*/objects"):
        shutil.rmtree(directory)

    report = verify_archives(replica.config, False, True, replica.backup)
    assert len(report.lost_names) == 6 - backup_length // 5 > 0 and not report.is_intact()
    assert verify_archives(replica.config, False, True, later_backup).is_intact()
    assert list(iterate_ledger(replica.config)) == replica.list_ring_entries()
    with pytest.raises(BackupError, match="not a backup"):
        verify_archives(replica.config, False, True, tmp_path)
