"""Replacing replicas and repairing lost deltas as docs/operations.md says."""

import json
import re
import shutil
import time
from functools import partial

from ringvet.consortium.config import ReplicaAddress, save_config
from ringvet.consortium.connection import call_ring
from ringvet.consortium.status import fetch_status
from ringvet.simulation.cluster import find_free_address
from ringvet.storage.objects import ObjectStore
from tests.support.commands import wait_until
from tests.support.live_cluster import get_state, read_metrics, run_as_operator, wait_for
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    read_ledger,
    run_as_replica,
    run_paused_ring,
    start_processes,
    stop_processes,
)


def delay_object_writes(gate_directory, _role, _name):
    """Make this process store DIGEST only while gate_directory/DIGEST does not exist."""
    put = ObjectStore.put

    def put_when_allowed(store, data, digest=None):
        while digest and (gate_directory / digest).exists():
            time.sleep(0.01)
        return put(store, data, digest)

    ObjectStore.put = put_when_allowed


def get_status(cluster):
    return call_ring(cluster.operator_config, fetch_status)


def list_checkpoints(cluster):
    rows = json.loads(run_as_operator(cluster, "checkpoint", "list", "--all", "--json"))
    return {row["id"]: row["status"] for row in rows}


def lose_delta(cluster, checkpoint):
    """Delete the delta, and any keyframe after it, from every replica."""
    names, state = cluster.spec.replica_names, get_state(cluster)
    keyframes = [state.checkpoints[item].digest for item in state.lineage if item >= checkpoint.id]
    stop_processes(cluster, *names)
    for name in names:
        for digest in (checkpoint.delta_digest, *keyframes):
            ObjectStore(cluster.get_state_directory(name) / "objects").delete(digest)
    start_processes(cluster, *names)


def wait_for_named_checkpoint(cluster):
    """Resume the ring, and return the id of the checkpoint whose files it awaits."""
    wait_for(cluster, "healthy")
    run_as_operator(cluster, "consortium", "resume")
    wait_until(lambda: "the files of checkpoint" in get_status(cluster).activity.awaiting)
    return int(re.search(r"files of checkpoint (\d+)", run_as_operator(cluster, "status"))[1])


def test_replacing_each_replica_in_turn_waits_for_every_object(tmp_path):
    (gate_directory := tmp_path / "gates").mkdir()
    addresses = {f"replica-{index}": find_free_address() for index in range(3)}
    initializer = partial(delay_object_writes, gate_directory)
    with run_paused_ring(
        tmp_path, process_initializer=initializer, metrics_addresses=addresses
    ) as cluster:
        entries, state = read_ledger(cluster), get_state(cluster)
        flagged = next(item for item in state.checkpoints.values() if item.flagged)
        # The tip is rebuilt from neither delta, so a replica is ready before it has them.
        for name, checkpoint in zip(
            addresses, (state.release, flagged, state.release), strict=True
        ):
            (gate_path := gate_directory / checkpoint.delta_digest).touch()
            if name == "replica-1":
                stop_processes(cluster, name)
                run_as_replica(cluster, name, "replace")
            else:
                erase_disks(cluster, name)
            start_processes(cluster, name)

            def is_ready():
                status = get_status(cluster)
                replicas = status.replicas.values()
                return status.leader and all(item and item.is_ready for item in replicas)

            wait_until(is_ready)
            assert not get_status(cluster).has_reached("healthy")
            assert read_metrics(addresses[name])["ringvet_is_ready",] == 0
            gate_path.unlink()
            wait_for(cluster, "healthy")
            assert read_metrics(addresses[name])["ringvet_is_ready",] == 1

        assert_ring_is_intact(cluster, entries)


def test_flag_of_the_named_checkpoint_removes_only_the_lost_turn(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        entries, state = read_ledger(cluster), get_state(cluster)
        lost_id, *later_ids = state.list_updates()[-3:]
        lose_delta(cluster, state.checkpoints[lost_id])

        assert wait_for_named_checkpoint(cluster) == lost_id
        assert f"the deltas of checkpoints {lost_id}." in run_as_operator(cluster, "status")
        run_as_operator(cluster, "checkpoint", "flag", lost_id)

        assert_ring_is_intact(cluster, entries, [lost_id])
        statuses = list_checkpoints(cluster)
        assert statuses[lost_id] == "flagged"
        assert {statuses[item] for item in later_ids} <= {"retrained", "rolled back"}
        assert not re.search("fetching|Warning", run_as_operator(cluster, "status"))
        run_as_replica(cluster, "replica-0", "backup", tmp_path / "backup")


def test_delta_of_an_absent_replica_or_a_backup_resumes_the_ring(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        entries, state = read_ledger(cluster), get_state(cluster)
        lost = state.checkpoints[state.list_updates()[-2]]
        run_as_replica(cluster, "replica-0", "backup", tmp_path / "backup")
        lose_delta(cluster, lost)
        assert wait_for_named_checkpoint(cluster) == lost.id

        stop_processes(cluster, "replica-2")
        wait_until(lambda: get_status(cluster).replicas["replica-0"].missing_object_count)
        directory = cluster.get_state_directory("replica-2") / "objects"
        shutil.copytree(tmp_path / "backup" / "objects", directory, dirs_exist_ok=True)
        start_processes(cluster, "replica-2")

        assert_ring_is_intact(cluster, entries)


def test_replica_moves_to_another_address(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        entries, name = read_ledger(cluster), "replica-1"
        stop_processes(cluster, name)
        address = ReplicaAddress(name=name, address=find_free_address())
        cluster.addresses = (cluster.addresses[0], address, cluster.addresses[2])
        cluster.operator_config = cluster.operator_config.model_copy(
            update={"replicas": cluster.addresses}
        )
        save_config(cluster.operator_config, cluster.kits.operator.with_name("operator.toml"))

        for bank in cluster.bank_configs:
            stop_processes(cluster, bank)
            cluster.bank_configs[bank] = cluster._add_bank(bank)
            start_processes(cluster, bank)
        for replica in (name, "replica-0", "replica-2"):
            stop_processes(cluster, replica)
            cluster.replica_configs[replica] = cluster._add_replica(replica)
            start_processes(cluster, replica)
            wait_for(cluster, "healthy")

        assert_ring_is_intact(cluster, entries)
