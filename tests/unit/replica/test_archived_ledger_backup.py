"""A backup has the whole ledger, and restores it, whatever part the replica has archived."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from ringvet.ledger.entry_log import iterate_entries, load_prefix
from ringvet.replica import history
from ringvet.replica.archiving.verification import verify_archives
from ringvet.replica.fold_snapshot import load_fold
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import BackupError, IncompleteBackupError, load_manifest
from ringvet.replica.recovery.operations import restore_backup
from ringvet.replica.recovery.stored_ledger import iterate_ledger
from tests.support.archived_ledger import (
    archive_entries,
    create_replica,
    load_evidence_after_flag,
    lose_segment,
)
from tests.support.replica_backup import StoppedReplica
from tests.support.replica_fold_snapshot import ROOT, advance_snapshot, apply_entries
from tests.support.segment_archives import unmount_archives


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


def test_backup_that_cannot_read_the_archives_keeps_the_earlier_one_and_the_new_entries(tmp_path):
    replica = create_replica(tmp_path)
    earlier, earlier_entries = create_backup(replica.config, replica.backup), read_backup(replica)
    replica.accept_turns(6)
    archive_entries(replica, 30)

    with unmount_archives(tmp_path), pytest.raises(IncompleteBackupError, match="archive answers"):
        create_backup(replica.config, replica.backup)
    replica.erase_disk()
    with unmount_archives(tmp_path):
        restore_backup(replica.config, replica.backup)

    require_restored_suffix(replica)
    assert read_backup(replica)[: len(earlier_entries)] == earlier_entries
    assert load_manifest(replica.backup / "before-failure") == earlier
    path = replica.backup / "before-failure/ledger.jsonl"
    assert path.read_bytes().splitlines() == earlier_entries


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


def require_restored_suffix(replica):
    """The replica starts from its snapshot, and has every entry after the archived ones."""
    path, entries = replica.layout.ledger_path, replica.list_ring_entries()
    assert load_prefix(path).length == 30
    assert list(iterate_entries(path, 29)) == entries[29:]
    fold = load_fold(path, ROOT)
    apply_entries(fold, replica.ring.entries[fold.length :])
    assert fold.state.head_hash == replica.ring.state.head_hash
    assert all(
        (replica.layout.objects_directory / item.delta_digest).exists()
        for item in replica.ring.state.checkpoints.values()
        if item.delta_digest
    )


def test_full_backup_takes_the_segments_from_the_earlier_one(tmp_path):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    create_backup(replica.config, replica.backup)
    replica.accept_turns(1)

    with unmount_archives(tmp_path):
        manifest = create_backup(replica.config, replica.backup, verifies_everything=True)

    assert (manifest.snapshot, read_backup(replica)) == (None, replica.list_ring_entries())


@pytest.mark.parametrize("segment_index", [0, 2, 5])
def test_backups_continue_and_restore_after_a_segment_is_lost(tmp_path, segment_index):
    replica, warnings = create_replica(tmp_path), []
    replica.accept_turns(6)
    archive_entries(replica, 30)
    lose_segment(tmp_path, replica, segment_index)

    for _ in range(2):
        create_backup(replica.config, replica.backup, warnings.append)
        replica.accept_turns(1)
        advance_snapshot(replica.layout.ledger_path, len(replica.ring.entries) - 1)
    create_backup(replica.config, replica.backup, warnings.append)
    replica.erase_disk()
    for _ in range(2):
        restore_backup(replica.config, replica.backup)

    text = f"entries {5 * segment_index} to {5 * segment_index + 4}, "
    assert sum(text in warning for warning in warnings) == 3
    assert len(list(replica.backup.glob("snapshot-*"))) == 1
    require_restored_suffix(replica)


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_segment_that_returns_completes_the_backup(tmp_path, is_backed_up_again):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    return_segment = lose_segment(tmp_path, replica, 2)
    create_backup(replica.config, replica.backup)

    return_segment()
    if is_backed_up_again:
        assert create_backup(replica.config, replica.backup).snapshot is None
        assert not list(replica.backup.glob("snapshot-*"))
    replica.erase_disk()
    restore_backup(replica.config, replica.backup)

    assert read_backup(replica) == replica.list_stored_entries() == replica.list_ring_entries()


@pytest.mark.parametrize("defect", ["gap", "damaged byte"])
def test_read_only_backup_is_completed_from_the_archives(tmp_path, monkeypatch, defect):
    replica, open_path = create_replica(tmp_path), Path.open
    replica.accept_turns(6)
    archive_entries(replica, 30)
    path, entries = replica.backup / "ledger.jsonl", replica.list_ring_entries()
    if defect == "gap":
        with unmount_archives(tmp_path), pytest.raises(IncompleteBackupError):
            create_backup(replica.config, replica.backup)
    else:
        create_backup(replica.config, replica.backup)
        path.write_bytes(path.read_bytes().replace(entries[12] + b"\n", entries[12] + b" "))
    replica.erase_disk()

    def open_read_only(self, mode="r", *arguments, **options):
        if self.is_relative_to(replica.backup) and mode not in ("r", "rb"):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS), str(self))
        return open_path(self, mode, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_read_only)
    restore_backup(replica.config, replica.backup)

    assert replica.list_stored_entries() == entries


@pytest.mark.parametrize("damaged_part", ["snapshot", "entry"])
def test_restore_refuses_damage_in_a_backup_with_a_snapshot(tmp_path, damaged_part):
    replica = create_replica(tmp_path)
    replica.accept_turns(6)
    archive_entries(replica, 30)
    lose_segment(tmp_path, replica, 2)
    manifest = create_backup(replica.config, replica.backup)
    replica.erase_disk()
    if damaged_part == "snapshot":
        path, original = replica.backup / manifest.snapshot.file_name, b'"lineage"'
    else:
        path, original = replica.backup / "ledger.jsonl", replica.list_ring_entries()[31][-40:]
    path.write_bytes(path.read_bytes().replace(original, original[:-3] + b"xyz"))

    with pytest.raises(BackupError, match=path.name):
        restore_backup(replica.config, replica.backup)

    assert not replica.layout.ledger_path.exists()


def test_restore_from_a_snapshot_keeps_an_old_ledger_with_the_lost_entries(tmp_path):
    replica = create_replica(tmp_path)
    old_data, old_entries = replica.layout.ledger_path.read_bytes(), replica.list_ring_entries()
    replica.accept_turns(6)
    archive_entries(replica, 30)
    lose_segment(tmp_path, replica, 1)
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    replica.layout.directory.mkdir()
    replica.layout.ledger_path.write_bytes(old_data)

    with pytest.raises(BackupError, match="too old to compare"):
        restore_backup(replica.config, replica.backup)

    assert replica.list_stored_entries() == old_entries


@pytest.mark.parametrize(
    ("lost_turns", "loaded_turns", "averaged_turns"),
    [([6], [3, 4, 7, 8], [7, 8]), ([4, 6, 7, 8], [0, 1, 2, 3], [])],
)
def test_leader_loads_its_vetting_evidence_although_a_segment_is_lost(
    tmp_path, monkeypatch, lost_turns, loaded_turns, averaged_turns
):
    """After a deep flag, older decisions replace the lost ones, and no release averages them."""
    monkeypatch.setattr(history, "HISTORY_LENGTH", 4)
    monkeypatch.setattr(history, "HISTORY_LAP_COUNT", 0)
    replica = create_replica(tmp_path)
    replica.accept_turns(12)
    turn_ids = replica.ring.state.lineage[1:]
    # A segment has 5 entries and a turn has 4, so turn 5 shares the segment of turn 6.
    lost_ids = [turn_ids[index] for index in lost_turns]

    evidence = load_evidence_after_flag(tmp_path, replica, turn_ids[9], lost_ids)

    loaded = evidence.build_history(replica.ring.state)
    assert [turn_ids.index(item.attempt_id) for item in loaded.updates] == loaded_turns
    assert [turn_ids.index(item.attempt_id) for item in loaded.list_lineage()] == averaged_turns
    assert {item.status for item in loaded.updates} <= {"in_lineage", "archived"}
    rows = evidence.stored_updates.iterate_rows(history.UPDATE_TABLE)
    assert [turn_ids.index(update.attempt_id) for _, update in rows] == loaded_turns
