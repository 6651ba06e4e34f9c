"""What a replica uploads, deletes, repairs and fetches again, and its backups beside archives."""

import asyncio
import shutil
import threading

import pytest

from ringvet.consortium.config import ArchiveSettings, ConfigError, save_config
from ringvet.consortium.status_warnings import describe_archive_problems
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.status import ReplicaStatus
from ringvet.replica import object_index
from ringvet.replica.archiving import checks, local_objects
from ringvet.replica.archiving.verification import verify_archives
from ringvet.replica.recovery import backup_archives, backup_objects
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import IncompleteBackupError
from ringvet.replica.recovery.operations import restore_backup
from ringvet.replica.store import ObjectNotServedError
from ringvet.storage.failpoints import set_failpoint_hook
from ringvet.storage.objects import ObjectStore
from tests.support.archiving import LOCAL_COUNT, ArchivingReplica
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.live_cluster import run_command
from tests.support.ring_driver import create_digest

KEYFRAME_INTERVAL = 4
MAX_LOCAL_FILE_COUNT = 2 * (LOCAL_COUNT + KEYFRAME_INTERVAL)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(object_index, "KEYFRAME_INTERVAL", KEYFRAME_INTERVAL)
    monkeypatch.setattr(checks, "OBJECT_INTERVAL_SECONDS", 0)


async def start_replica(directory, **options):
    replica = ArchivingReplica(directory, **options)
    replica.turn_ids = replica.accept_turns(30)
    replica.old_delta = create_digest("delta", replica.turn_ids[1])
    await replica.start()
    await replica.archive_objects()
    return replica


def create_status(replica, name="replica-0"):
    fields = {"archive": replica.archiver.get_status(), "is_ready": True}
    return ReplicaStatus.create_waiting(name, "nothing").model_copy(update=fields)


def describe_warnings(replica):
    return "\n".join(describe_archive_problems([create_status(replica)]))


def empty_directory(directory):
    shutil.rmtree(directory)
    directory.mkdir()


@run_in_event_loop
async def test_files_and_index_do_not_grow_with_age(tmp_path):
    replica = await start_replica(tmp_path)
    for _ in range(4):
        await replica.add_turns(25)
        await replica.archive_objects()
        index = replica.store.index
        assert replica.list_local_digests() == index.required.keys()
        assert max(len(index.required), len(index.derivations)) <= MAX_LOCAL_FILE_COUNT
        assert len(index.local_ids) == LOCAL_COUNT
    replica.assert_nothing_is_lost()
    assert not describe_warnings(replica)

    await replica.start()
    assert (replica.store.missing, replica.store.index.required) == ({}, index.required)


@pytest.mark.parametrize("target_count", [0, 1])
@run_in_event_loop
async def test_nothing_is_deleted_without_two_targets(tmp_path, target_count):
    replica = await start_replica(tmp_path, target_count=target_count)
    assert replica.list_local_digests() == replica.list_accepted_digests()
    assert ("needs a second target" in describe_warnings(replica)) == bool(target_count)


@run_in_event_loop
async def test_served_release_stays_local(tmp_path):
    replica = await start_replica(tmp_path)
    replica.ring.accept_attempts(release=True)
    await replica.add_turns(30)
    await replica.archive_objects()

    release = replica.ring.state.release
    assert release.id < replica.progress.first_local_id
    assert set(replica.store.list_ancestry(release.digest)) <= replica.list_local_digests()


@run_in_event_loop
async def test_lost_archive_stops_deletion_until_it_is_filled_again(tmp_path):
    replica = await start_replica(tmp_path)
    shutil.rmtree(replica.targets[0])
    await replica.add_turns(10)
    expected = replica.list_local_digests()
    await replica.archive_objects()
    assert replica.list_local_digests() == expected
    assert "does not exist" in describe_warnings(replica)
    assert "nothing is deleted" in describe_warnings(replica)

    replica.targets[0].mkdir()
    await replica.archives.probe_targets()
    assert "being filled" in describe_warnings(replica)
    await replica.archive_objects()

    assert replica.list_local_digests() < expected
    replica.assert_nothing_is_lost()
    assert not describe_warnings(replica)


@run_in_event_loop
async def test_third_archive_that_was_down_catches_up(tmp_path):
    replica = await start_replica(tmp_path, target_count=3)
    replica.targets[2].rename(tmp_path / "unmounted")
    await replica.add_turns(10)
    await replica.archive_objects()
    assert len(replica.store.index.local_ids) == LOCAL_COUNT
    assert "does not exist" in describe_warnings(replica)

    (tmp_path / "unmounted").rename(replica.targets[2])
    await replica.archive_objects()
    assert replica.list_archived_digests(2) == replica.list_archived_digests(0)


@pytest.mark.parametrize("turn_count", [2, 30], ids=["only segments", "objects too"])
@run_in_event_loop
async def test_new_archive_is_reported_until_it_has_the_segments(tmp_path, turn_count):
    """An operator who replaces both targets removes the second once the warning has ended."""
    (replica := ArchivingReplica(tmp_path)).accept_turns(turn_count)
    await replica.start()
    digest = await replica.add_segment(b"entries")
    await replica.archive_objects()
    empty_directory(replica.targets[0])
    await replica.archives.probe_targets()

    for _ in range(4):
        if not replica.get_blob_path(0, digest).exists():
            assert "being filled" in describe_warnings(replica)
        await replica.archiver.move_objects()

    assert replica.get_blob_path(0, digest).exists() and not describe_warnings(replica)


@run_in_event_loop
async def test_third_archive_gets_the_segments_that_it_missed(tmp_path):
    replica = await start_replica(tmp_path, target_count=3)
    replica.targets[2].rename(tmp_path / "unmounted")
    await replica.archive_objects()
    digest = await replica.add_segment(b"entries")

    (tmp_path / "unmounted").rename(replica.targets[2])
    await replica.archive_objects()
    assert replica.get_blob_path(2, digest).exists()


@run_in_event_loop
async def test_sample_exposes_an_archive_that_lost_only_its_segments(tmp_path):
    replica = await start_replica(tmp_path)
    digests = [await replica.add_segment(data) for data in (b"first", b"second")]
    await replica.archive_objects()
    for digest in digests:
        replica.get_blob_path(1, digest).unlink()

    await replica.archiver.checker.check_sample()
    await replica.archive_objects()
    assert all(replica.get_blob_path(1, digest).exists() for digest in digests)


@run_in_event_loop
async def test_warning_of_a_lost_segment_ends_once_a_peer_has_uploaded_it(tmp_path):
    replica = await start_replica(tmp_path)
    digest = await replica.add_segment(b"entries")
    for index in range(2):
        replica.get_blob_path(index, digest).unlink()
    await replica.recheck_archives()
    assert "no archive has 1 of the ledger's segments" in describe_warnings(replica)

    await replica.archives.store(digest, b"entries")
    await replica.archiver.checker.check_sample()
    assert not describe_warnings(replica)


@run_in_event_loop
async def test_archive_that_only_refuses_writes_is_reported(tmp_path, monkeypatch):
    replica = await start_replica(tmp_path)

    def refuse_write(*_arguments):
        raise OSError("Read-only file system")

    monkeypatch.setattr(replica.archives.connections[1].target, "_write", refuse_write)
    await replica.add_turns(5)
    await replica.archive_objects()
    await replica.archives.probe_targets()

    assert "Read-only file system" in describe_warnings(replica)
    replica.assert_nothing_is_lost()


@run_in_event_loop
async def test_sample_exposes_an_archive_that_kept_only_its_identity(tmp_path):
    replica = await start_replica(tmp_path)
    shutil.rmtree(replica.targets[1] / "objects")
    await replica.archiver.checker.check_sample()
    assert not replica.archiver.get_status().is_deleting
    await replica.archive_objects()
    replica.assert_nothing_is_lost()


@run_in_event_loop
async def test_recheck_repairs_each_archive_from_the_other(tmp_path):
    replica = await start_replica(tmp_path)
    replica.get_blob_path(0, replica.old_delta).write_bytes(b"corrupt")
    replica.get_blob_path(1, create_digest("delta", replica.turn_ids[2])).unlink()
    await replica.recheck_archives()
    replica.assert_nothing_is_lost()


@run_in_event_loop
async def test_object_in_no_archive_is_lost_until_an_operator_supplies_it(tmp_path):
    replica = await start_replica(tmp_path)
    for index in range(2):
        replica.get_blob_path(index, replica.old_delta).unlink()
    await replica.recheck_archives()
    await replica.start()
    await replica.archives.probe_targets()
    await replica.repair_objects()
    assert replica.store.list_lost_checkpoints() == [replica.turn_ids[1]]

    ObjectStore(replica.layout.objects_directory).put(repr(("delta", replica.turn_ids[1])).encode())
    await replica.repair_objects()
    await replica.archiver.checker.upload_recovered_objects()
    await replica.add_turns(2)
    await replica.archive_objects()

    assert replica.old_delta not in replica.list_local_digests()
    replica.assert_nothing_is_lost()


@run_in_event_loop
async def test_lost_local_delta_does_not_stop_the_archiving(tmp_path):
    replica = await start_replica(tmp_path)
    lost_id = (await replica.add_turns(20))[1]
    (replica.layout.objects_directory / create_digest("delta", lost_id)).unlink()
    await replica.archive_objects()
    assert replica.progress.first_local_id <= lost_id

    await replica.repair_objects()
    await replica.archive_objects()
    assert len(replica.store.index.local_ids) == LOCAL_COUNT
    assert replica.store.list_lost_checkpoints() == [lost_id]


@pytest.mark.parametrize("is_archive_hung", [False, True])
@run_in_event_loop
async def test_deep_flag_fetches_its_base(tmp_path, monkeypatch, is_archive_hung):
    replica, is_released = await start_replica(tmp_path), threading.Event()
    if is_archive_hung:
        monkeypatch.setattr("ringvet.archive.archive_set.HEDGE_SECONDS", 0.01)
        target = replica.archives.connections[0].target
        monkeypatch.setattr(target, "get", lambda _: is_released.wait() and None)
    flag = FlagCheckpoint(checkpoint_id=replica.turn_ids[6])
    replica.ring.append(replica.ring.build_command(flag))
    await replica.apply_entries()
    expected = [create_digest(replica.turn_ids[3])]
    expected += [create_digest("delta", item) for item in replica.turn_ids[4:6]]
    assert replica.store.list_ancestry(replica.ring.state.tip.digest) == expected
    assert set(expected) <= replica.store.missing.keys()

    await replica.store._restore_archived_objects()
    is_released.set()

    assert set(expected) <= replica.list_local_digests() and not replica.store.missing


@run_in_event_loop
async def test_object_of_an_unreachable_archive_is_not_called_lost(tmp_path):
    replica = await start_replica(tmp_path)
    for path in replica.targets:
        path.rename(path.with_suffix(".unmounted"))
    flag = FlagCheckpoint(checkpoint_id=replica.turn_ids[2])
    replica.ring.append(replica.ring.build_command(flag))
    await replica.apply_entries()
    await replica.repair_objects()
    assert replica.old_delta in replica.store.missing and not replica.store.lost


class CrashError(Exception):
    pass


@pytest.mark.parametrize(
    "step", ["before_write", "before_read_back", "before_progress", "before_delete"]
)
@run_in_event_loop
async def test_restart_finishes_an_interrupted_batch(tmp_path, step):
    def crash_at_step(name):
        if name == f"archive.{step}":
            raise CrashError

    replica = await start_replica(tmp_path)
    await replica.add_turns(20)
    set_failpoint_hook(crash_at_step)
    try:
        with pytest.raises(CrashError):
            await replica.archive_objects()
    finally:
        set_failpoint_hook(None)
    replica.assert_nothing_is_lost()

    await replica.start()
    await replica.archive_objects()
    assert replica.list_local_digests() == replica.store.index.required.keys()
    assert len(replica.store.index.local_ids) == LOCAL_COUNT
    replica.assert_nothing_is_lost()


@run_in_event_loop
async def test_empty_replica_copies_only_what_its_peers_keep(tmp_path):
    replica = await start_replica(tmp_path)
    expected = replica.list_local_digests()
    replica.peers.get_statuses.return_value = {"peer": create_status(replica), "absent": None}
    empty_directory(replica.layout.objects_directory)
    await replica.start()
    assert replica.store.missing.keys() == expected


@run_in_event_loop
async def test_replica_that_has_archived_does_not_start_without_archives(tmp_path):
    replica = await start_replica(tmp_path)
    replica.config = replica.config.model_copy(update={"archive": ArchiveSettings()})
    with pytest.raises(ConfigError, match=r"no \[archive\]"):
        await replica.start()


@run_in_event_loop
async def test_lost_recent_object_waits_for_no_failed_archive(tmp_path, monkeypatch):
    replica, requests = await start_replica(tmp_path), []
    (connection := replica.archives.connections[0]).record_error("no answer")
    monkeypatch.setattr(connection.target, "get", requests.append)
    (replica.store.directory / (digest := replica.ring.state.tip.delta_digest)).unlink()
    with pytest.raises(ObjectNotServedError):
        await replica.store.load_object(digest)
    assert requests == []


@run_in_event_loop
async def test_keyframe_in_no_archive_requires_the_objects_that_rebuild_it(tmp_path):
    replica = await start_replica(tmp_path)
    digest = create_digest(replica.turn_ids[7])
    for index in range(2):
        replica.get_blob_path(index, digest).unlink()
    await replica.recheck_archives()

    parent_digest, delta_digest = replica.store.index.derivations[digest]
    expected = [create_digest(replica.turn_ids[3])]
    expected += [create_digest("delta", item) for item in replica.turn_ids[4:8]]
    assert [*replica.store.list_ancestry(parent_digest), delta_digest] == expected
    assert {digest, *expected} <= replica.store.missing.keys()


def test_progress_falls_back_to_an_anchor_of_the_same_ledger(tmp_path):
    ring, progress = ArchivingReplica(tmp_path).ring, ArchiveProgress()
    turn_ids = ring.accept_attempts(100)
    for turn_id in turn_ids:
        progress = progress.add_anchor(ring.state.get_checkpoint(turn_id))
    assert len(progress.anchors) <= 10
    assert progress.restrict_to(ring.state) == progress

    for turn_id in turn_ids[90:]:
        ring.state.get_checkpoint(turn_id).digest = create_digest("another turn")
    assert turn_ids[50] < progress.restrict_to(ring.state).first_local_id <= turn_ids[90]


def test_status_warns_of_replicas_with_other_archives(tmp_path):
    first, second = (asyncio.run(start_replica(tmp_path / name)) for name in "ab")
    plain = create_status(first, "plain").model_copy(update={"archive": None})
    statuses = [create_status(first), create_status(second, "other"), plain]
    without_archive, different = describe_archive_problems(statuses)
    assert "plain: no [archive]" in without_archive and "different archives" in different


def test_command_verifies_and_repairs(tmp_path):
    replica = asyncio.run(start_replica(tmp_path))
    count = len(replica.list_archived_digests(0))
    save_config(replica.config, path := tmp_path / "replica.toml")
    output = run_command("replica", "verify-archives", "--config", path)
    assert f"{replica.targets[1]}: {count} intact" in output

    replica.get_blob_path(0, replica.old_delta).write_bytes(b"corrupt")
    assert verify_archives(replica.config, is_quick=True, repairs=False).is_intact()
    assert not verify_archives(replica.config, is_quick=False, repairs=False).is_intact()
    assert "1 of them repaired" in run_command("replica", "verify-archives", "--repair", "-c", path)
    replica.assert_nothing_is_lost()

    for index in range(2):
        replica.get_blob_path(index, replica.old_delta).unlink()
    report = verify_archives(replica.config, is_quick=False, repairs=True)
    assert not report.is_intact()
    assert f"of checkpoint {replica.turn_ids[1]}" in list(report.describe())[-1]


def test_command_refills_two_lost_archives_from_a_backup(tmp_path):
    (replica := ArchivingReplica(tmp_path)).accept_turns(30)
    create_backup(replica.config, replica.backup)
    asyncio.run(replica.start())
    asyncio.run(replica.archive_objects())
    for directory in replica.targets:
        empty_directory(directory)
    save_config(replica.config, path := tmp_path / "replica.toml")

    run_command("replica", "verify-archives", "--repair-from", replica.backup, "-c", path)

    assert replica.list_local_digests() < replica.list_accepted_digests()
    replica.assert_nothing_is_lost()


def test_backup_and_archives_restore_everything(tmp_path):
    replica = asyncio.run(start_replica(tmp_path))
    local_digests, expected_progress = replica.list_local_digests(), replica.progress
    assert set(create_backup(replica.config, replica.backup).object_digests) <= local_digests

    replica.erase_disk()
    without_archives = replica.config.model_copy(update={"archive": ArchiveSettings()})
    with pytest.raises(IncompleteBackupError, match=r"Add the \[archive\]"):
        restore_backup(without_archives, replica.backup)
    restore_backup(replica.config, replica.backup)
    asyncio.run(replica.start())

    assert replica.progress.first_local_id == expected_progress.first_local_id
    assert not replica.store.missing
    replica.assert_nothing_is_lost()


@pytest.mark.parametrize("is_backup_complete", [False, True])
def test_restore_copies_or_names_what_emptied_archives_have_lost(tmp_path, is_backup_complete):
    turn_ids = (replica := ArchivingReplica(tmp_path)).accept_turns(30)
    if is_backup_complete:
        create_backup(replica.config, replica.backup)
    asyncio.run(replica.start())
    asyncio.run(replica.archive_objects())
    create_backup(replica.config, replica.backup)
    replica.erase_disk()
    for directory in replica.targets:
        empty_directory(directory)

    if is_backup_complete:
        restore_backup(replica.config, replica.backup)
        assert replica.list_local_digests() == replica.list_accepted_digests()
    else:
        with pytest.raises(IncompleteBackupError, match=f"checkpoints {turn_ids[0]}, "):
            restore_backup(replica.config, replica.backup)


@pytest.mark.parametrize("lost_count", [1, 5])
def test_backup_names_every_delta_that_the_archives_have_lost(tmp_path, monkeypatch, lost_count):
    for module in (local_objects, backup_archives):
        monkeypatch.setattr(module, "MAX_DAMAGED_COUNT", 2)
    replica, warnings = asyncio.run(start_replica(tmp_path)), []
    anchor_ids = dict(replica.progress.anchors)
    lost_ids = [item for item in replica.turn_ids if item not in anchor_ids][:lost_count]
    for checkpoint in map(replica.ring.state.get_checkpoint, lost_ids):
        for index in range(2):
            replica.get_blob_path(index, checkpoint.delta_digest).unlink()
    asyncio.run(replica.recheck_archives())

    create_backup(replica.config, replica.backup, warnings.append)

    (warning,) = warnings
    assert f"lacks the deltas of checkpoints {', '.join(map(str, lost_ids))}." in warning


def test_backup_beside_one_archive_is_the_second_copy(tmp_path):
    options = {"target_count": 1, "backup_directory": tmp_path / "backup"}
    replica = asyncio.run(start_replica(tmp_path, **options))
    assert replica.list_local_digests() == replica.list_accepted_digests()
    create_backup(replica.config, replica.backup)
    asyncio.run(replica.add_turns(20))
    asyncio.run(replica.archive_objects())
    assert len(replica.store.index.local_ids) == LOCAL_COUNT
    create_backup(replica.config, replica.backup, verifies_everything=True)

    replica.erase_disk()
    shutil.rmtree(replica.targets[0])
    without_archives = replica.config.model_copy(update={"archive": ArchiveSettings()})
    restore_backup(without_archives, replica.backup)
    assert replica.list_local_digests() == replica.list_accepted_digests()


@pytest.mark.parametrize("fault", ["older copy", "new backup"])
def test_overwritten_backup_stops_deletion_until_it_is_filled_again(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(checks.random, "randrange", lambda _: 0)
    options = {"target_count": 1, "backup_directory": tmp_path / "backup"}
    replica = asyncio.run(start_replica(tmp_path, **options))
    create_backup(replica.config, replica.backup)
    asyncio.run(replica.archive_objects())
    older_copy = shutil.copytree(replica.backup, tmp_path / "older")
    asyncio.run(replica.add_turns(20))
    asyncio.run(replica.archive_objects())
    shutil.rmtree(replica.backup)
    if fault == "older copy":
        older_copy.rename(replica.backup)
    else:
        create_backup(replica.config, replica.backup)

    asyncio.run(replica.archives.probe_targets())
    asyncio.run(replica.archiver.checker.check_sample())
    assert not replica.archiver.get_status().is_deleting
    asyncio.run(replica.archive_objects())
    replica.assert_nothing_is_lost()


def test_repeated_backup_skips_old_checkpoints_unless_a_file_is_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(backup_objects, "RECENT_CHECKPOINT_COUNT", LOCAL_COUNT)
    replica = asyncio.run(start_replica(tmp_path, target_count=0))
    create_backup(replica.config, replica.backup)
    replica.accept_turns(3)
    used_digests, get_path = set(), ObjectStore.get_path

    def record_digest(store, digest):
        used_digests.add(digest)
        return get_path(store, digest)

    with monkeypatch.context() as patch:
        patch.setattr(ObjectStore, "get_path", record_digest)
        manifest = create_backup(replica.config, replica.backup)
    assert len(used_digests) <= MAX_LOCAL_FILE_COUNT and replica.old_delta not in used_digests
    object_count = len(manifest.object_digests) + manifest.older_object_count
    assert object_count == len(replica.list_accepted_digests())

    (replica.backup / "objects" / replica.old_delta).unlink()
    assert create_backup(replica.config, replica.backup) == manifest
    replica.erase_disk()
    restore_backup(replica.config, replica.backup)
    assert replica.list_local_digests() == replica.list_accepted_digests()


def test_repeated_backup_adds_an_old_object_that_was_absent(tmp_path, monkeypatch):
    monkeypatch.setattr(backup_objects, "RECENT_CHECKPOINT_COUNT", LOCAL_COUNT)
    replica, warnings = asyncio.run(start_replica(tmp_path, target_count=0)), []
    (path := replica.layout.objects_directory / replica.old_delta).rename(tmp_path / "delta")
    for _ in range(2):
        create_backup(replica.config, replica.backup, warnings.append)
    assert [f"checkpoints {replica.turn_ids[1]}." in text for text in warnings] == [True, True]

    (tmp_path / "delta").rename(path)
    create_backup(replica.config, replica.backup)
    assert (replica.backup / "objects" / replica.old_delta).exists()
