"""A ring on which the procedures of docs/operations.md run, and the check that ends each one."""

import json
import shutil
from contextlib import contextmanager
from dataclasses import replace

from ringvet.consortium.connection import call_ring
from ringvet.consortium.settings import override_settings
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.faults.workload import create_workload_spec
from ringvet.simulation.history.ledger_checks import check_ledger
from ringvet.simulation.history.storage_checks import check_stored_objects, find_intact_objects
from tests.commands import RELEASE_LIMITS_PATH, wait_until
from tests.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    run_as_bank,
    run_as_operator,
    run_command,
    wait_for,
)

RELEASE_INTERVAL_TURNS = 3


def create_procedure_cluster(directory, replica_count=3, bank_count=3, **options):
    """Return an unstarted, open-ended ring that audits a release beside most of its turns."""
    spec = create_workload_spec(
        directory, bank_count, replica_count, 0, "no_attack", RELEASE_INTERVAL_TURNS
    )
    settings, rules = override_settings(spec.settings, spec.rules, RELEASE_LIMITS_PATH)
    vetting = settings.vetting.model_copy(update={"calibration_turn_count": RELEASE_INTERVAL_TURNS})
    settings = settings.model_copy(update={"vetting": vetting})
    spec = replace(spec, settings=settings, rules=rules, create_participant=None, **options)
    return LocalCluster(directory, spec)


@contextmanager
def run_paused_ring(directory, replica_count=3, bank_count=3, **options):
    """Yield a running cluster, paused after overlapping audits, a flag and its retraining."""
    with create_procedure_cluster(directory, replica_count, bank_count, **options) as cluster:
        wait_for(cluster, "connected")
        wait_for_state(cluster, lambda state: state.release)
        state = get_state(cluster)
        run_as_operator(cluster, "checkpoint", "flag", state.list_updates()[-2])
        wait_for_state(cluster, lambda later: later.release and later.release.id > state.length)
        wait_until(lambda: list_overtaken_attempts(read_ledger(cluster)), TIMEOUT_SECONDS)
        pause_ring(cluster)
        yield cluster


def wait_for_state(cluster, predicate):
    def is_reached():
        cluster.raise_failure()
        state = call_ring(cluster.operator_config, lambda client: client.get_state(TIMEOUT_SECONDS))
        return predicate(state)

    wait_until(is_reached, TIMEOUT_SECONDS)


def pause_ring(cluster):
    """Return once no attempt is open, and every replica is up and has every object."""
    run_as_operator(cluster, "consortium", "pause")
    wait_for(cluster, "paused")
    wait_for(cluster, "healthy")


def train_until_release(cluster):
    """Resume the ring if it is paused, and wait for a release that is proposed after this call."""
    wait_for_state(cluster, bool)
    state = get_state(cluster)
    if state.pause_reason is not None:
        run_as_operator(cluster, "consortium", "resume")
    wait_for_state(cluster, lambda later: later.release and later.release.parent_id >= state.length)


def read_ledger(cluster):
    """Return the ring's entries as JSON values."""

    async def read_entries(client):
        await client.get_state(TIMEOUT_SECONDS)
        return [json.loads(entry.to_bytes()) async for entry in client.iterate_entries()]

    return call_ring(cluster.operator_config, read_entries)


def list_overtaken_attempts(entries):
    """Return the ids of the attempts that were accepted after another candidate was sealed."""
    attempt_ids, sealed_id = [], None
    for record in (entry["record"] for entry in entries):
        if record["type"] == "candidate_sealed":
            sealed_id = record["attempt_id"]
        elif record["type"] == "checkpoint_accepted" and record["attempt_id"] != sealed_id:
            attempt_ids.append(record["attempt_id"])
    return attempt_ids


def run_as_replica(cluster, name, *arguments):
    config_path = cluster.kits.replicas[name].with_name("replica.toml")
    return run_command("replica", *arguments, "--config", config_path)


def stop_processes(cluster, *names):
    for name in names:
        cluster.kill(name, restart=False)


def start_processes(cluster, *names):
    for name in names:
        cluster.start(name)


def erase_disks(cluster, *names):
    """Stop the processes, and leave each only its configuration file and its kit."""
    stop_processes(cluster, *names)
    for name in names:
        # The etcd member of a killed replica may write for a moment longer.
        directory = cluster.get_state_directory(name)
        wait_until(lambda path=directory: shutil.rmtree(path, True) or not path.exists())


def assert_ring_is_intact(cluster, kept_entries=(), lost_checkpoint_ids=()):
    """Train on, rebuild every accepted checkpoint from each replica's disk, and export.

    Call with every replica and a majority of the banks running. The ledger must start with
    kept_entries, a result of read_ledger. Only the deltas of lost_checkpoint_ids may be absent.
    """
    train_until_release(cluster)
    pause_ring(cluster)
    entries = read_ledger(cluster)
    assert entries[: len(kept_entries)] == list(kept_entries)
    model, violations = check_ledger(entries)
    assert violations == []
    expected = [f"0 replicas hold the delta of checkpoint {item}" for item in lost_checkpoint_ids]
    for name in cluster.spec.replica_names:
        disk = find_intact_objects(cluster.get_state_directory(name) / "objects")
        descriptions = [item.description for item in check_stored_objects(model, [disk])]
        assert sorted(descriptions) == sorted(expected), name
    state = get_state(cluster)
    bank = next(
        name
        for name in filter(state.is_active, cluster.bank_configs)
        if cluster.children[name].should_run
    )
    output = run_as_bank(cluster, bank, "export", "--output", cluster.directory / "export")
    assert f"Exported release {state.release.id} " in output
