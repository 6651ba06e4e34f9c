"""Archiving on real processes: crashes, a lost or hung archive, a new replica and a deep flag."""

import signal
from dataclasses import replace
from functools import partial

from ringvet.archive import archive_set
from ringvet.bank import pruning
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveLocation, ArchiveSettings
from ringvet.consortium.connection import create_client
from ringvet.protocol.commands import FlagCheckpoint, ResumeRing
from ringvet.replica import object_index
from ringvet.replica.archiving import archiver
from tests.faults import patches
from tests.faults.recorded_procedures import RecordedProcedures
from tests.support import procedures
from tests.support.live_cluster import list_log_events
from tests.support.s3_server import run_s3_server

STEPS = ("before_write", "before_read_back", "before_progress", "before_delete")


def shorten_intervals(plant_bug, role, name):
    object_index.KEYFRAME_INTERVAL = 4
    archiver.PROBE_INTERVAL_SECONDS, archiver.POLL_INTERVAL_SECONDS = 0.5, 0.2
    pruning.PRUNING_INTERVAL_SECONDS = 0.2
    archive_set.PROBE_TIMEOUT_SECONDS = 5.0
    if plant_bug:
        plant_bug(role, name)


def create_spec(directory, replica_count, targets, plant_bug=None):
    spec = create_workload_spec(directory, 4, replica_count, 5, "no_attack", 8, "narrow")
    training = spec.settings.training.model_copy(update={"averaging_turn_count": 4})
    archive = ArchiveSettings(targets=targets, local_checkpoint_count=4, recheck_interval_seconds=1)
    row_options = {}
    for bank in spec.bank_files:
        (backup_directory := directory.with_name(f"backup-of-{bank}")).mkdir()
        row_options[bank] = {"end_layer_backups": (backup_directory,), "local_end_layer_count": 1}
    return replace(
        spec,
        rules=spec.rules.model_copy(update={"max_retraining_laps": 1}),
        row_options=row_options,
        settings=spec.settings.model_copy(update={"training": training}),
        archive=archive,
        process_initializer=partial(shorten_intervals, plant_bug),
    )


def create_directory_target(directory):
    directory.with_suffix(".volume").mkdir()
    mount_volume(target := ArchiveLocation(directory=directory), ".volume")
    return target


def mount_volume(target, suffix):
    """Replace a symbolic link, since a write in progress could create a renamed directory again."""
    (link := target.directory.with_suffix(".link")).symlink_to(target.directory.with_suffix(suffix))
    link.replace(target.directory)


async def wait_for_archives(session, description, predicate):
    def is_reached():
        statuses = [session.observer.statuses.get(name) for name in session.cluster.replica_configs]
        return all(item and item.archive and predicate(item.archive) for item in statuses)

    await session.observer.wait_until(description, is_reached)


async def wait_for_old_turn(session):
    """Return an early turn whose parent's delta no replica keeps any more."""
    await session.observer.wait_for_turns(4)
    state = await session.operator.client.get_state()
    turn = state.checkpoints[state.list_updates()[2]]
    parent_delta = state.checkpoints[turn.parent_id].delta_digest
    await session.observer.wait_until(
        "deletion of an old delta",
        lambda: not any(session.cluster.directory.glob(f"replicas/*/state/objects/{parent_delta}")),
    )
    return turn, parent_delta


async def flag_and_retrain(session, turn):
    await session.operator.apply_command(FlagCheckpoint(checkpoint_id=turn.id))
    await session.observer.wait_until("flag", lambda: session.observer.state.last_flag_index)
    await session.observer.wait_for_turns(len(session.cluster.bank_configs))


def test_ring_loses_nothing_to_crashes_and_a_lost_archive(tmp_path):
    first, second = (create_directory_target(tmp_path / name) for name in ("first", "second"))

    async def run_faults(session: FaultSession) -> None:
        observer, names = session.observer, session.cluster.spec.replica_names
        commands = RecordedProcedures(session, partial(shorten_intervals, None))
        turn, digest = await wait_for_old_turn(session)
        for step in STEPS:
            assert await session.fail_at_step(f"archive.{step}")
            await observer.wait_for_replicas(names)
        for step in ("bank.before_pruning_recorded", "bank.before_pruning"):
            assert await session.fail_at_step(step)

        mount_volume(first, ".replacement")
        await wait_for_archives(session, "warning", lambda item: not item.is_deleting)
        await observer.wait_for_turns(2)
        first.directory.with_suffix(".replacement").mkdir()
        await wait_for_archives(session, "refill", lambda item: item.is_deleting)
        await session.operator.pause_when_settled()

        (second.directory / "objects" / digest[:3] / digest).write_bytes(b"corrupt")
        target = open_archives(session.cluster.replica_configs[names[0]]).connections[1].target
        await observer.wait_until("repair", lambda: target.get(digest))

        procedures.stop_processes(session.cluster, names[0])
        commands.erase_disks(names[0])
        procedures.start_processes(session.cluster, names[0])
        await commands.check_health()
        assert not (session.cluster.get_state_directory(names[0]) / "objects" / digest).exists()
        async with create_client(session.cluster.bank_configs["bank-000"]) as client:
            assert (await client.get_status(names[1])).archive is None
        await commands.create_backup(names[0], tmp_path / "backup")
        await commands.run_command(names[0], "replica", "verify-archives")

        await session.operator.apply_command(ResumeRing())
        await flag_and_retrain(session, turn)

        def has_restored(bank):
            return list_log_events(session.cluster, bank, "end_layers_restored")

        await observer.wait_until(
            "restore", lambda: any(map(has_restored, session.cluster.bank_configs))
        )

    spec = create_spec(tmp_path / "run", 3, (first, second))
    assert run_scenario(tmp_path / "run", spec, run_faults).violations == []


def test_turns_continue_while_a_bucket_hangs_and_a_flag_reads_it(tmp_path):
    directory_target = create_directory_target(tmp_path / "first")

    async def run_faults(session: FaultSession) -> None:
        turn, _ = await wait_for_old_turn(session)
        server.process.send_signal(signal.SIGSTOP)
        await wait_for_archives(session, "warning", lambda item: not item.is_deleting)
        await session.observer.wait_for_turns(10)
        server.process.send_signal(signal.SIGCONT)

        mount_volume(directory_target, ".absent")
        await flag_and_retrain(session, turn)
        mount_volume(directory_target, ".volume")

    with run_s3_server(tmp_path / "s3") as server:
        spec = create_spec(tmp_path / "run", 1, (directory_target, server.create_bucket("ring")))
        assert run_scenario(tmp_path / "run", spec, run_faults).violations == []


def test_backup_and_one_archive_restore_a_ring_that_lost_every_disk(tmp_path):
    first, second = (create_directory_target(tmp_path / name) for name in ("first", "second"))

    async def run_faults(session: FaultSession) -> None:
        names = session.cluster.spec.replica_names
        commands = RecordedProcedures(session, partial(shorten_intervals, None))
        turn, digest = await wait_for_old_turn(session)
        await session.operator.pause_when_settled()
        await commands.create_backup(names[0], tmp_path / "backup")
        assert not (tmp_path / "backup" / "objects" / digest).exists()

        commands.stop_replicas()
        commands.erase_disks(*names)
        first.directory.with_suffix(".replacement").mkdir()
        mount_volume(first, ".replacement")
        await commands.restore_backup(names[0], tmp_path / "backup")
        await commands.force_recovery(*names)
        await session.operator.apply_command(ResumeRing())
        await flag_and_retrain(session, turn)
        await wait_for_archives(session, "refill", lambda item: item.is_deleting)

    spec = create_spec(tmp_path / "run", 3, (first, second))
    assert run_scenario(tmp_path / "run", spec, run_faults).violations == []


def test_checker_catches_a_deletion_without_a_second_copy(tmp_path):
    targets = [create_directory_target(tmp_path / name) for name in ("first", "second")]
    spec = create_spec(tmp_path / "run", 1, targets, patches.plant_archive_without_read_back)

    violations = run_scenario(tmp_path / "run", spec, wait_for_old_turn).violations

    assert any(
        "0 replicas and 1 archives hold the delta" in item.description for item in violations
    )
