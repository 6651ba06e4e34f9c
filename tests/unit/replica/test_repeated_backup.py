"""A backup into the directory of an earlier one: what it reads, repairs and keeps."""

import errno
import os
import time
from contextlib import closing, suppress

import pytest

from ringvet.ledger.entry_log import (
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    iterate_entries,
)
from ringvet.protocol.commands import FlagBanks
from ringvet.protocol.records import LedgerRecovered
from ringvet.replica.object_index import KEYFRAME_INTERVAL
from ringvet.replica.recovery import backup, backup_progress, stored_ledger
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import BackupError, load_manifest
from ringvet.replica.recovery.operations import restore_backup
from ringvet.storage.files import DiskFullError
from ringvet.storage.objects import ObjectStore
from tests.support.replica_backup import StoppedReplica
from tests.support.replica_fold_snapshot import advance_snapshot
from tests.support.ring_driver import create_digest


@pytest.fixture
def replica(tmp_path):
    replica = StoppedReplica(tmp_path)
    replica.accept_turns(4)
    create_backup(replica.config, replica.backup)
    return replica


def assert_backup_restores(replica, directory, expected_entries):
    replica.erase_disk()
    restore_backup(replica.config, directory)
    assert replica.list_stored_entries() == expected_entries


def age_objects(replica):
    """A file that was changed within the clock's resolution of the backup's end is read again."""
    end_time = time.time() + 60
    os.utime(replica.backup / backup_progress.PROGRESS_FILE, (end_time, end_time))


def back_up_keyframe(replica):
    """Extend the ring and the backup to the first keyframe, and return its checkpoint id."""
    keyframe_id = replica.accept_turns(KEYFRAME_INTERVAL - replica.ring.state.tip.height)[-1]
    ObjectStore(replica.layout.objects_directory).put(repr((keyframe_id,)).encode())
    create_backup(replica.config, replica.backup)
    return keyframe_id


@pytest.mark.parametrize("snapshot_offset", [-3, 0, 3, None], ids=str)
def test_repeated_backup_reads_no_delta_before_the_last_keyframe(
    replica, monkeypatch, snapshot_offset
):
    keyframe_id = back_up_keyframe(replica)
    length, path = len(replica.ring.entries), replica.backup / "ledger.jsonl"
    inode, turn_ids = path.stat().st_ino, replica.accept_turns(2)
    expected = replica.list_ring_entries()
    snapshot_length = len(expected) if snapshot_offset is None else length + snapshot_offset
    advance_snapshot(replica.layout.ledger_path, snapshot_length)
    age_objects(replica)
    read_entries, read_digests, get = set(), set(), ObjectStore.get

    def record_entries(*arguments, **options):
        read_entries.update(entries := list(iterate_entries(*arguments, **options)))
        return iter(entries)

    def record_object(store, digest):
        data = get(store, digest)
        read_digests.add(digest)
        return data

    with monkeypatch.context() as patch:
        patch.setattr(stored_ledger, "iterate_entries", record_entries)
        patch.setattr(ObjectStore, "get", record_object)
        manifest = create_backup(replica.config, replica.backup)

    assert read_entries <= {expected[0], *expected[min(snapshot_length, length - 1) :]}
    assert read_digests == {
        create_digest(keyframe_id),
        *(create_digest("delta", item) for item in (keyframe_id, *turn_ids)),
    }
    assert (path.stat().st_ino, path.read_bytes().splitlines()) == (inode, expected)
    assert manifest == create_backup(replica.config, replica.backup)
    assert manifest == create_backup(replica.config, replica.backup.with_name("whole"))
    assert_backup_restores(replica, replica.backup, expected)


@pytest.mark.parametrize("trigger", ["file time", "option", "age"])
def test_repeated_backup_repairs_an_object_of_the_earlier_one(replica, monkeypatch, trigger):
    back_up_keyframe(replica)
    path = replica.backup / "objects" / create_digest("delta", replica.list_ids()[0])
    expected = path.read_bytes()
    path.write_bytes(bytes(len(expected)))
    if trigger != "file time":
        age_objects(replica)
    if trigger == "age":
        monkeypatch.setattr(backup_progress, "MAX_UNVERIFIED_SECONDS", 0)

    create_backup(replica.config, replica.backup, verifies_everything=trigger == "option")

    assert path.read_bytes() == expected


@pytest.mark.parametrize("target", ["tip delta", "keyframe", "release delta", "expert"])
def test_each_backup_repairs_silent_damage_to_an_object_that_a_restore_needs(replica, target):
    ring, bank = replica.ring, replica.ring.banks[1]
    ring.accept_experts([bank])
    ObjectStore(replica.layout.objects_directory).put(repr((bank, 1)).encode())
    ring.accept_attempts(release=True)
    keyframe_id = back_up_keyframe(replica)
    turn_id, _ = replica.accept_turns(2)
    create_backup(replica.config, replica.backup)
    digests = {
        "tip delta": create_digest("delta", turn_id),
        "keyframe": create_digest(keyframe_id),
        "release delta": create_digest("delta", replica.list_ids()[0]),
        "expert": create_digest(bank, 1),
    }
    path = replica.backup / "objects" / digests[target]
    expected = path.read_bytes()
    path.write_bytes(bytes(len(expected)))
    age_objects(replica)

    create_backup(replica.config, replica.backup)

    assert path.read_bytes() == expected


@pytest.mark.parametrize("offset", [100, 20_000, -100, -1])
def test_each_backup_repairs_silent_damage_to_the_ledger(replica, offset):
    path, expected = replica.backup / "ledger.jsonl", replica.list_ring_entries()
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    # A failing disk changes no file time, so the progress file matches the damaged ledger.
    backup_progress.save_progress(replica.backup, replica.ring.state.head_hash, time.time())

    create_backup(replica.config, replica.backup)

    assert_backup_restores(replica, replica.backup, expected)


@pytest.mark.parametrize("suffix", [b'{"version":', bytes(100) + b'"}\n{}\n'])
def test_torn_append_is_ignored_by_a_restore_and_removed_by_a_backup(replica, suffix):
    path, expected = replica.backup / "ledger.jsonl", replica.list_ring_entries()
    with path.open("ab") as file:
        file.write(suffix)

    assert_backup_restores(replica, replica.backup, expected)
    get_incomplete_marker_path(replica.layout.ledger_path).unlink()
    replica.accept_turns(1)
    create_backup(replica.config, replica.backup)

    assert path.read_bytes().splitlines() == replica.list_ring_entries()


def test_append_to_a_full_disk_leaves_the_earlier_backup(replica, monkeypatch):
    expected = replica.list_ring_entries()
    replica.accept_turns(1)

    def copy_partly(source, target):
        target.write(source.read(100))
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(backup.shutil, "copyfileobj", copy_partly)
    with pytest.raises(DiskFullError, match=r"ledger\.jsonl"):
        create_backup(replica.config, replica.backup)

    assert (replica.backup / "ledger.jsonl").read_bytes().splitlines() == expected


def back_up_abandoned_entry(replica):
    """Extend the backup as a replica that missed a forced recovery. Return the backup's entries."""
    ring, path = replica.ring, replica.layout.ledger_path
    length = len(ring.entries)
    abandoned = ring.build_entry(ring.build_command(FlagBanks(names=(ring.banks[0],))))
    with closing(connect_database(path)) as connection:
        insert_entries(connection, length, [abandoned.to_bytes()])
    get_incomplete_marker_path(path).touch()
    with suppress(BackupError):
        create_backup(replica.config, replica.backup)
    entries = replica.list_stored_entries()
    get_incomplete_marker_path(path).unlink()
    with closing(connect_database(path)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE entry_index = ?", (length,))
    return entries


def test_backup_of_a_later_epoch_keeps_the_abandoned_backup_restorable(replica):
    abandoned_entries, ring, warnings = back_up_abandoned_entry(replica), replica.ring, []
    ring.append_entry(ring.build_entry(LedgerRecovered(), epoch=7))
    replica.store_ring()

    create_backup(replica.config, replica.backup, warnings.append)

    assert load_manifest(replica.backup).head_hash == ring.state.head_hash
    assert str(replica.backup / "abandoned-1") in warnings[0]
    assert_backup_restores(replica, replica.backup, replica.list_ring_entries())
    assert_backup_restores(replica, replica.backup / "abandoned-1", abandoned_entries)


def test_backup_of_another_ledger_of_the_same_epoch_is_refused(replica):
    expected = back_up_abandoned_entry(replica)
    replica.accept_turns(1)

    with pytest.raises(BackupError, match="does not extend"):
        create_backup(replica.config, replica.backup)

    assert (replica.backup / "ledger.jsonl").read_bytes().splitlines() == expected
