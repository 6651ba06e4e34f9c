"""`replica backup` and `replica restore` on hand-built ledgers of a stopped, single replica."""

import resource
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.consortium.config import ReplicaAddress, save_config
from ringvet.consortium.service import lock_kit
from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import (
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    iterate_entries,
)
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint
from ringvet.protocol.records import STREAM_SUMMARY, LedgerRecovered, RefusalReason
from ringvet.replica.recovery import backup_objects, stored_ledger
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import BackupError, IncompleteBackupError, load_manifest
from ringvet.replica.recovery.operations import discard_replica_state, restore_backup
from ringvet.storage.objects import ObjectStore
from tests.support.commands import RINGVET
from tests.support.replica_backup import StoppedReplica
from tests.support.ring_driver import create_digest

TIMEOUT_SECONDS = 120


@pytest.fixture
def replica(tmp_path):
    replica = StoppedReplica(tmp_path)
    replica.accept_turns(4)
    return replica


def get_delta_path(directory, checkpoint_id):
    return directory / "objects" / create_digest("delta", checkpoint_id)


def list_stored_ids(replica, directory):
    return [item for item in replica.list_ids() if get_delta_path(directory, item).exists()]


@pytest.mark.parametrize("is_release_sealed_last", [False, True])
@pytest.mark.parametrize("is_last_candidate_refused", [False, True])
def test_backup_holds_every_accepted_delta_of_overlapping_attempts(
    replica, is_release_sealed_last, is_last_candidate_refused
):
    ring = replica.ring
    ring.append(ring.build_opening(release=True))
    ring.append(ring.build_opening())
    for is_audit in (not is_release_sealed_last, is_release_sealed_last):
        with ring.select_audit(is_audit):
            ring.append(ring.build_sealing())
            ring.append(ring.build_verifier_selection())
    with ring.select_audit(not is_release_sealed_last):
        ring.append(ring.build_acceptance())
    if is_last_candidate_refused:
        ring.append(ring.build_refusal(RefusalReason.CANDIDATE_LOST))
    else:
        ring.append(ring.build_acceptance())
    replica.store_ring()

    manifest = create_backup(replica.config, replica.backup)
    replica.erase_disk()
    restore_backup(replica.config, replica.backup)

    assert len(manifest.object_digests) == len(replica.list_ids()) == 6 - is_last_candidate_refused
    assert list_stored_ids(replica, replica.layout.directory) == replica.list_ids()
    assert replica.list_stored_entries() == replica.list_ring_entries()


def test_repeated_restore_syncs_the_objects_that_it_finds(replica, monkeypatch):
    """The earlier restore may have been killed between its last rename and the directory sync."""
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    shutil.copytree(replica.backup / "objects", replica.layout.objects_directory)
    monkeypatch.setattr("ringvet.storage.objects.sync_directory", sync_directory := Mock())

    restore_backup(replica.config, replica.backup)

    sync_directory.assert_any_call(replica.layout.objects_directory)


@pytest.mark.parametrize("new_turn_count", [0, 2])
def test_ledger_that_shrinks_during_a_backup_leaves_the_earlier_backup(
    replica, monkeypatch, new_turn_count
):
    earlier = create_backup(replica.config, replica.backup)
    earlier_entries = replica.list_ring_entries()
    replica.accept_turns(new_turn_count)

    def truncate_before_second_page(path, start=0, limit=-1):
        if start == limit == 4:
            with closing(connect_database(path)) as connection, connection:
                last_index = len(replica.ring.entries) - 1
                connection.execute("DELETE FROM entries WHERE entry_index = ?", (last_index,))
        return iterate_entries(path, start, limit)

    monkeypatch.setattr(stored_ledger, "PAGE_ENTRY_COUNT", 4)
    monkeypatch.setattr(stored_ledger, "iterate_entries", truncate_before_second_page)

    with pytest.raises(BackupError, match="lost entries while it was copied"):
        create_backup(replica.config, replica.backup)

    assert load_manifest(replica.backup) == earlier
    assert (replica.backup / "ledger.jsonl").read_bytes().splitlines() == earlier_entries


@pytest.mark.parametrize(
    ("backup_epoch", "stored_epoch", "expected_name"),
    [(7, 0, "etcd.previous-epoch"), (7, 7, "etcd"), (7, 9, "etcd"), (0, 0, "etcd")],
)
def test_restore_archives_a_raft_log_only_if_it_is_of_an_earlier_epoch(
    replica, backup_epoch, stored_epoch, expected_name
):
    directory = replica.layout.directory
    (directory / "etcd").mkdir()
    replica.layout.save_epoch(stored_epoch)
    old_directory = shutil.copytree(directory, directory.with_name("old-state"))
    if backup_epoch:
        replica.ring.append_entry(replica.ring.build_entry(LedgerRecovered(), epoch=backup_epoch))
        replica.store_ring()
    else:
        replica.accept_turns(1)
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    old_directory.rename(directory)

    restore_backup(replica.config, replica.backup)

    assert [path.name for path in directory.glob("etcd*")] == [expected_name]
    assert replica.list_stored_entries() == replica.list_ring_entries()


def test_failed_backups_keep_the_earlier_one_restorable(replica):
    expected = create_backup(replica.config, replica.backup)
    for _ in range(2):
        get_delta_path(replica.layout.directory, *replica.accept_turns(1)).unlink()
        with pytest.raises(IncompleteBackupError):
            create_backup(replica.config, replica.backup)
    with pytest.raises(IncompleteBackupError, match="replica replace"):
        restore_backup(replica.config, replica.backup / "before-failure")
    replica.erase_disk()

    assert restore_backup(replica.config, replica.backup / "before-failure") == expected

    get_incomplete_marker_path(replica.layout.ledger_path).unlink()
    replica.store_ring()
    create_backup(replica.config, replica.backup)
    assert not (replica.backup / "before-failure").exists()


@pytest.mark.parametrize("has_peer", [False, True])
def test_missing_stream_summary_is_named(replica, monkeypatch, has_peer):
    ring, warnings = replica.ring, []
    ring.append(ring.build_opening())
    sealing = ring.build_sealing()
    artifacts = sealing.artifacts | {STREAM_SUMMARY: create_digest("summary")}
    ring.append(sealing.model_copy(update={"artifacts": artifacts}))
    ring.append(ring.build_verifier_selection())
    ring.append(ring.build_acceptance())
    replica.store_ring()
    expected = f"lacks the stream summaries of checkpoints {sealing.attempt_id}."

    if has_peer:
        monkeypatch.setattr(backup_objects, "is_absent_from_peers", AsyncMock(return_value=False))
        with pytest.raises(IncompleteBackupError, match=f"{expected} Repeat the backup"):
            create_backup(replica.config, replica.backup)
    else:
        create_backup(replica.config, replica.backup, warnings.append)
        assert len(warnings) == 1 and expected in warnings[0]
    replica.erase_disk()
    with pytest.raises(IncompleteBackupError, match=f"{expected} The tip and the served"):
        restore_backup(replica.config, replica.backup)


def test_lost_delta_is_named_until_its_checkpoint_is_flagged(replica):
    _, lost_id, *_ = checkpoint_ids = replica.list_ids()
    get_delta_path(replica.layout.directory, lost_id).unlink()

    with pytest.raises(IncompleteBackupError, match=f"checkpoints {lost_id}[.].*of: {lost_id}[.]"):
        create_backup(replica.config, replica.backup)
    assert load_manifest(replica.backup).ledger_length == len(replica.ring.entries)

    replica.ring.append(replica.ring.build_command(FlagCheckpoint(checkpoint_id=lost_id)))
    replica.store_ring()
    warnings = []
    create_backup(replica.config, replica.backup, warnings.append)
    replica.erase_disk()
    restore_backup(replica.config, replica.backup)

    assert warnings == []
    checkpoint_ids.remove(lost_id)
    assert list_stored_ids(replica, replica.layout.directory) == checkpoint_ids


def test_lost_delta_of_a_release_that_is_no_longer_served_gives_a_warning(replica):
    release_ids = []
    for _ in range(3):
        release_ids += replica.ring.accept_attempts(release=True)
        replica.accept_turns(1)
    get_delta_path(replica.layout.directory, release_ids[0]).unlink()
    warnings = []

    create_backup(replica.config, replica.backup, warnings.append)

    assert f"lacks the deltas of checkpoints {release_ids[0]}." in warnings[0]
    get_delta_path(replica.backup, release_ids[2]).write_bytes(b"corrupt")
    replica.erase_disk()
    expected = f"of: {release_ids[0]}, {release_ids[2]}[.]"  # A flag serves the first one again.
    with pytest.raises(IncompleteBackupError, match=expected):
        restore_backup(replica.config, replica.backup)


@pytest.mark.parametrize("usage", ["accepted", "replaced after a served release", "in review"])
def test_lost_expert_fails_the_backup_and_the_restore_until_it_is_withdrawn(replica, usage):
    ring, bank = replica.ring, replica.ring.banks[1]
    if usage == "in review":
        ring.open_review([bank])
    else:
        ring.accept_experts([bank])
    if usage == "replaced after a served release":
        ring.accept_attempts(release=True)
        ring.accept_experts([bank])
        ObjectStore(replica.layout.objects_directory).put(repr((bank, 2)).encode())
    replica.store_ring()
    expected = rf"lacks the experts of {bank} \({create_digest(bank, 1)[:16]}\)[.] Banks need"

    with pytest.raises(IncompleteBackupError, match=expected):
        create_backup(replica.config, replica.backup)
    replica.erase_disk()
    with pytest.raises(IncompleteBackupError, match=expected):
        restore_backup(replica.config, replica.backup)

    get_incomplete_marker_path(replica.layout.ledger_path).unlink()
    ring.append(ring.build_command(FlagBanks(names=(bank,))))
    replica.store_ring()
    create_backup(replica.config, replica.backup)


@pytest.mark.parametrize("has_peer", [False, True])
def test_backup_of_a_stopped_replica_with_an_incomplete_ledger_is_stale(replica, has_peer):
    peers = (ReplicaAddress(name="replica-1", address="127.0.0.1:4"),) * has_peer
    config = replica.config.model_copy(update={"replicas": (*replica.config.replicas, *peers)})
    get_incomplete_marker_path(replica.layout.ledger_path).touch()

    with pytest.raises(IncompleteBackupError, match=r"may be stale.*restored or found corrupt"):
        create_backup(config, replica.backup)

    assert load_manifest(replica.backup).ledger_length == len(replica.ring.entries)


def test_second_backup_waits_for_the_first_and_ends_with_the_newer_ledger(replica, monkeypatch):
    is_copying, may_continue, put = threading.Event(), threading.Event(), ObjectStore.put

    def put_slowly(store, *arguments):
        if not is_copying.is_set():
            is_copying.set()
            assert may_continue.wait(TIMEOUT_SECONDS)
        return put(store, *arguments)

    monkeypatch.setattr(ObjectStore, "put", put_slowly)
    with ThreadPoolExecutor() as executor:
        first = executor.submit(create_backup, replica.config, replica.backup)
        assert is_copying.wait(TIMEOUT_SECONDS)
        replica.accept_turns(2)
        try:
            second = create_backup(replica.config, replica.backup, lambda _: may_continue.set())
        finally:
            may_continue.set()

    assert first.result().ledger_length < second.ledger_length == len(replica.ring.entries)
    assert load_manifest(replica.backup) == second


@pytest.mark.parametrize("older_name", ["backup.json", "ledger.jsonl"])
def test_restore_recovers_every_entry_of_a_backup_whose_files_disagree(replica, older_name):
    create_backup(replica.config, replica.backup)
    older_data = (replica.backup / older_name).read_bytes()
    replica.accept_turns(2)
    create_backup(replica.config, replica.backup)
    (replica.backup / older_name).write_bytes(older_data)
    replica.erase_disk()

    if older_name == "ledger.jsonl":
        with pytest.raises(IncompleteBackupError, match=f"counts {len(replica.ring.entries)} "):
            restore_backup(replica.config, replica.backup)
    else:
        restore_backup(replica.config, replica.backup)

    expected = (replica.backup / "ledger.jsonl").read_bytes().splitlines()
    assert replica.list_stored_entries() == expected


def test_restore_adds_to_a_ledger_and_never_shortens_it(replica, tmp_path):
    create_backup(replica.config, tmp_path / "older")
    replica.accept_turns(2)
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    marker_path = get_incomplete_marker_path(replica.layout.ledger_path)

    restore_backup(replica.config, tmp_path / "older")
    marker_path.unlink()
    restore_backup(replica.config, replica.backup)
    marker_path.unlink()
    get_delta_path(replica.layout.directory, replica.list_ids()[0]).unlink()
    restore_backup(replica.config, tmp_path / "older")

    assert not marker_path.exists()
    assert replica.list_stored_entries() == replica.list_ring_entries()
    assert list_stored_ids(replica, replica.layout.directory) == replica.list_ids()


def test_restore_refuses_another_history_and_reads_the_objects_that_replace_archived(replica):
    create_backup(replica.config, replica.backup)
    get_delta_path(replica.backup, replica.list_ids()[0]).unlink()
    expected = replica.list_stored_entries()
    with closing(connect_database(replica.layout.ledger_path)) as connection:
        connection.execute("DELETE FROM entries WHERE entry_index = ?", (len(expected) - 1,))
        insert_entries(connection, len(expected) - 1, [b"{}"])
    user_paths = [
        replica.layout.directory / name for name in ("folder", "etcd-v3.5", "objects.txt")
    ]
    for path in user_paths:
        path.touch()

    with pytest.raises(BackupError, match="differs from the backup's"):
        restore_backup(replica.config, replica.backup)
    discard_replica_state(replica.config)
    restore_backup(replica.config, replica.backup)

    assert replica.list_stored_entries() == expected
    assert list_stored_ids(replica, replica.layout.directory) == replica.list_ids()
    assert all(path.exists() for path in user_paths)


def test_backup_replaces_only_a_prefix_of_its_own_ledger(replica):
    replica.backup.mkdir()
    path = replica.backup / "ledger.jsonl"
    entries = replica.list_ring_entries()
    for lines in ([b"another ledger"], [*entries, b"a later entry"]):
        path.write_bytes(b"\n".join(lines))
        with pytest.raises(BackupError, match="is not a prefix"):
            create_backup(replica.config, replica.backup)
        assert path.read_bytes().splitlines() == lines
    with pytest.raises(BackupError, match="is a state directory"):
        create_backup(replica.config, replica.layout.directory)

    path.write_bytes(b"\n".join(entries[:5]))
    create_backup(replica.config, replica.backup)

    assert path.read_bytes().splitlines() == entries


@pytest.mark.parametrize("max_file_bytes", [1024, 40_000])
def test_restore_that_cannot_write_the_ledger_names_the_cause_and_can_be_repeated(
    replica, tmp_path, max_file_bytes
):
    replica.accept_turns(20)
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    save_config(replica.config, tmp_path / "replica.toml")

    result = subprocess.run(
        [RINGVET, "replica", "restore", replica.backup],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        preexec_fn=partial(resource.setrlimit, resource.RLIMIT_FSIZE, (max_file_bytes,) * 2),
    )
    restore_backup(replica.config, replica.backup)

    assert result.stderr.startswith("error: cannot restore into")
    assert replica.list_stored_entries() == replica.list_ring_entries()


def test_backup_of_a_replica_that_lost_its_kit_is_written(replica):
    shutil.rmtree(replica.config.kit_directory)
    peer = ReplicaAddress(name="replica-1", address="127.0.0.1:4")
    config = replica.config.model_copy(update={"replicas": (*replica.config.replicas, peer)})
    warnings = []

    create_backup(config, replica.backup, warnings.append)

    assert list_stored_ids(replica, replica.backup) == replica.list_ids()
    assert "another may hold later entries" in warnings[0]


@pytest.mark.parametrize("removed_byte_count", [1, 2, 20])
def test_restore_copies_every_whole_entry_of_a_truncated_ledger(replica, removed_byte_count):
    create_backup(replica.config, replica.backup)
    path, expected = replica.backup / "ledger.jsonl", replica.list_ring_entries()
    path.write_bytes(path.read_bytes()[:-removed_byte_count])
    replica.erase_disk()
    lost_count = int(removed_byte_count > 1)

    for _ in range(2):
        if lost_count:
            with pytest.raises(IncompleteBackupError, match=f"counts {len(expected)} "):
                restore_backup(replica.config, replica.backup)
        else:
            restore_backup(replica.config, replica.backup)

    assert replica.list_stored_entries() == expected[: len(expected) - lost_count]
    stored_ids = list_stored_ids(replica, replica.layout.directory)
    assert stored_ids == replica.list_ids()[: 4 - lost_count]


@pytest.mark.parametrize("command", ["restore", "replace"])
def test_command_refuses_a_running_replica_whose_state_directory_was_deleted(replica, command):
    create_backup(replica.config, replica.backup)
    run_command = {
        "restore": partial(restore_backup, replica.config, replica.backup),
        "replace": partial(discard_replica_state, replica.config),
    }[command]

    with lock_kit(replica.config.kit_directory), replica.layout.lock():
        shutil.rmtree(replica.layout.directory)
        with pytest.raises(RingvetError, match="Stop it first"):
            run_command()
        assert list(replica.layout.directory.iterdir()) == []

    run_command()


def test_replace_needs_no_kit_directory(replica):
    shutil.rmtree(replica.config.kit_directory)

    assert (discard_replica_state(replica.config) / "ledger.sqlite").exists()
