"""The server tier's recovery on a training ring, with the real banks as witnesses."""

import asyncio
import shutil

import pytest

from ringvet.bench.faults.scenarios import run_scenario, run_session
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.operations import (
    discard_replica_state,
    request_recovery,
    restore_backup,
)
from ringvet.storage.objects import ObjectStore, hash_object
from ringvet.transport.client import ClusterUnavailableError

BANK_COUNT = 4
OBSERVATION_SECONDS = 4.0


def create_spec(directory, replica_count):
    return create_workload_spec(directory, BANK_COUNT, replica_count, attack_name="no_attack")


def stop_processes(session: FaultSession, names):
    for name in names:
        session.cluster.kill(name, restart=False)


async def wait_for_activity(session: FaultSession, name: str, text: str) -> None:
    statuses = session.observer.statuses
    await session.observer.wait_until(
        f"status {text!r}", lambda: name in statuses and text in statuses[name].activity.awaiting
    )


def test_empty_disk_next_to_a_lagging_peer_waits_for_the_holder(tmp_path):
    async def lose_one_disk(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        holder, damaged, lagging = cluster.spec.replica_names
        await observer.wait_for_replicas([lagging])
        stop_processes(session, [lagging])
        await observer.wait_for_turns(3)
        stop_processes(session, [holder, damaged])
        shutil.rmtree(cluster.get_state_directory(damaged))
        session.writer.record("disk_damaged", kind="disk_empty", target=damaged, files=["all"])

        cluster.start(damaged)
        cluster.start(lagging)
        await wait_for_activity(session, lagging, f"{holder}: ")
        await wait_for_activity(session, damaged, f"{holder}: ")
        cluster.start(holder)
        await observer.wait_for_turns(3)

    assert run_scenario(tmp_path, create_spec(tmp_path, 3), lose_one_disk).violations == []


def test_running_follower_repairs_deleted_and_corrupt_files(tmp_path):
    async def damage_files(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        await observer.wait_for_turns(4)
        await session.operator.pause_when_settled()
        await observer.wait_for_replicas(cluster.spec.replica_names)
        follower = next(name for name in observer.statuses if name != observer.get_leader())
        objects = ObjectStore(cluster.get_state_directory(follower) / "objects")
        digests = [observer.state.checkpoints[0].digest]
        digests += [item.delta_digest for item in observer.state.checkpoints.values()][1:]
        paths = [objects.get_path(digest) for digest in digests]
        for path in paths[::2]:
            path.write_bytes(b"corrupt")
        for path in paths[1::2]:
            path.unlink()

        await observer.wait_until(
            "repair",
            lambda: all(p.exists() and hash_object(p.read_bytes()) == p.name for p in paths),
        )

    run_session(tmp_path, create_spec(tmp_path, 3), damage_files)


def test_delta_that_is_lost_everywhere_pauses_the_ring_until_it_is_flagged(tmp_path):
    async def lose_delta(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        (name,) = cluster.spec.replica_names
        await observer.wait_for_turns(4)
        stop_processes(session, [name])
        lost = observer.state.checkpoints[observer.state.list_updates()[1]]
        ObjectStore(cluster.get_state_directory(name) / "objects").delete(lost.delta_digest)

        cluster.start(name)
        await wait_for_activity(session, name, "the files of checkpoint")
        async with cluster.create_operator_client() as client:
            await client.submit_command(FlagCheckpoint(checkpoint_id=lost.id))

        await observer.wait_for_turns(4)
        assert lost.id not in observer.state.lineage

    run_session(tmp_path, create_spec(tmp_path, 1), lose_delta)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_ring_continues_from_a_backup_after_every_disk_is_lost(tmp_path, replica_count):
    async def restore_and_recover(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        names, backup = cluster.spec.replica_names, tmp_path / "backup"
        config = cluster.replica_configs[names[-1]]
        await observer.wait_for_turns(3)
        await observer.wait_for_replicas(names)
        manifest = await asyncio.to_thread(create_backup, config, backup)
        await observer.wait_for_turns(3)
        stop_processes(session, names)
        assert restore_backup(config, backup).ledger_length > manifest.ledger_length
        for name in names:
            discard_replica_state(cluster.replica_configs[name])

        restore_backup(config, backup)
        for name in names:
            cluster.start(name)
        await wait_for_activity(session, names[0], f"present hold {manifest.ledger_length},")
        observer.latest_state = None
        request_recovery(config)

        await observer.wait_for_turns(2 * BANK_COUNT)
        await observer.wait_for_replicas(names)
        async with cluster.create_operator_client() as client:
            entries = await client.read_entries(manifest.ledger_length - 1, 2)
        assert entries[0].compute_hash() == manifest.head_hash
        assert entries[1].record.type == "ledger_recovered"
        assert entries[1].epoch > entries[0].epoch
        assert {
            item.bank for item in observer.state.checkpoints.values() if item.id > entries[1].index
        } >= set(cluster.bank_configs)

    run_session(tmp_path, create_spec(tmp_path, replica_count), restore_and_recover)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_restored_backup_waits_although_no_bank_has_seen_a_later_entry(tmp_path, replica_count):
    async def restore_without_the_flag(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        names, backup = cluster.spec.replica_names, tmp_path / "backup"
        config = cluster.replica_configs[names[0]]
        await observer.wait_for_turns(2)
        await session.operator.pause_when_settled()
        stop_processes(session, cluster.bank_configs)
        await asyncio.to_thread(create_backup, config, backup)
        await session.operator.submit_command(FlagCheckpoint(checkpoint_id=observer.state.tip.id))
        stop_processes(session, names)
        for name in names:
            discard_replica_state(cluster.replica_configs[name])

        restore_backup(config, backup)
        for name in cluster.children:
            cluster.start(name)

        await wait_for_activity(session, names[0], "an operator: ")
        with pytest.raises(ClusterUnavailableError):
            await session.operator.client.get_state(OBSERVATION_SECONDS)
        request_recovery(config)
        await observer.wait_for_replicas(names)

    run_session(tmp_path, create_spec(tmp_path, replica_count), restore_without_the_flag)
