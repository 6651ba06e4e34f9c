"""A ring on which the procedures of docs/operations.md run, and the check that ends each one."""

import asyncio
import json
import re
import shutil
from contextlib import closing, contextmanager
from dataclasses import replace

from ringvet.bench.faults.failpoints import FailpointBoard
from ringvet.bench.faults.injector import FaultInjector
from ringvet.bench.faults.session import instrument_spec
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.storage_checks import check_stored_objects, find_intact_objects
from ringvet.cli.status import describe_status
from ringvet.consortium.connection import call_ring
from ringvet.consortium.status import fetch_status
from ringvet.logs import read_log_events
from ringvet.simulation.cluster import LocalCluster
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    run_as_bank,
    run_as_operator,
    run_command,
    wait_for,
)

RELEASE_INTERVAL_TURNS = 3
MAX_FAILED_AUDIT_COUNT = 4
SEARCHED_ENTRY_COUNT = 32
QUALITY_LOSS = re.compile(r"quality index is (?P<drop>[\d.]+) below the (?P<baseline>[\d.]+) ")


def create_procedure_spec(directory, replica_count=3, bank_count=3, **options):
    """Return an open-ended ring that audits a release beside most of its turns."""
    spec = create_workload_spec(
        directory, bank_count, replica_count, 0, "no_attack", RELEASE_INTERVAL_TURNS
    )
    settings, rules = spec.settings, spec.rules
    vetting = settings.vetting.model_copy(update={"calibration_turn_count": RELEASE_INTERVAL_TURNS})
    settings = settings.model_copy(update={"vetting": vetting})
    return replace(spec, settings=settings, rules=rules, create_participant=None, **options)


@contextmanager
def run_paused_ring(directory, replica_count=3, bank_count=3, **options):
    """Yield a running cluster, paused after overlapping audits, a flag and its retraining."""
    spec = create_procedure_spec(directory, replica_count, bank_count, **options)
    with LocalCluster(directory, spec) as cluster:
        train_history(cluster)
        yield cluster


@contextmanager
def run_ring_with_faults(directory, replica_count=3, bank_count=3, **options):
    """Like run_paused_ring, but with emulated links. Also yield the injector for hold_fault."""
    spec = create_procedure_spec(directory, replica_count, bank_count, **options)
    with (
        instrument_spec(directory, spec) as (spec, network),
        closing(EventWriter(directory, "runner")) as writer,
        LocalCluster(directory, spec) as cluster,
    ):
        train_history(cluster)
        yield cluster, FaultInjector(cluster, network, FailpointBoard(cluster.directory), writer)


def train_history(cluster):
    wait_for(cluster, "connected")
    wait_for_state(cluster, lambda state: state.release)
    state = get_state(cluster)
    run_as_operator(cluster, "checkpoint", "flag", state.list_updates()[-2])
    wait_for_release(cluster, lambda release: release.id > state.length)
    wait_until(lambda: list_overtaken_attempts(read_ledger(cluster)), TIMEOUT_SECONDS)
    pause_ring(cluster)


@contextmanager
def hold_fault(injector, kind, name):
    with asyncio.Runner() as runner:
        fault = injector.hold_fault(kind, name)
        runner.run(fault.__aenter__())
        try:
            yield
        finally:
            runner.run(fault.__aexit__(None, None, None))


def wait_for_status_text(cluster, pattern):
    """Wait until a line of `ringvet status` matches the regular expression pattern."""

    def is_shown():
        cluster.raise_failure()
        lines = describe_status(call_ring(cluster.operator_config, fetch_status))
        return any(re.search(pattern, f"{label} {text}") for label, text in lines)

    wait_until(is_shown, TIMEOUT_SECONDS)


@contextmanager
def expect_log_event(cluster, name, *events):
    """Wait after the block until name has logged each of events since its start."""

    def list_events():
        return [item["event"] for item in read_log_events(cluster.children[name].log_path)]

    start = len(list_events())
    yield
    wait_until(lambda: set(events) <= set(list_events()[start:]), TIMEOUT_SECONDS)


def wait_for_state(cluster, predicate):
    def is_reached():
        cluster.raise_failure()
        state = call_ring(cluster.operator_config, lambda client: client.get_state(TIMEOUT_SECONDS))
        return predicate(state)

    wait_until(is_reached, TIMEOUT_SECONDS)


def wait_for_release(cluster, predicate):
    """Accept a worse model, as an operator would, if the quality check keeps refusing it.

    This ring trains on a few rows for as long as a test takes, so it can fall below an early
    release for good. The reference is reset at most once, and only if each recent loss is under
    half. So these tests do not detect a smaller loss that a procedure causes.
    """
    is_reset = False

    def is_reached(state):
        nonlocal is_reset
        if not is_reset and state.failed_audit_count >= MAX_FAILED_AUDIT_COUNT:
            entries = call_ring(
                cluster.operator_config,
                lambda client: client.read_entries(max(0, state.length - SEARCHED_ENTRY_COUNT)),
            )
            details = (getattr(entry.record, "detail", None) or "" for entry in entries)
            losses = filter(None, map(QUALITY_LOSS.match, details))
            are_small = [float(loss["drop"]) < float(loss["baseline"]) / 2 for loss in losses]
            if are_small and all(are_small):
                is_reset, reason = True, f"at entry {state.length}"
                run_as_operator(cluster, "checkpoint", "reset-reference", "--reason", reason)
        return state.release and predicate(state.release)

    wait_for_state(cluster, is_reached)


def pause_ring(cluster):
    """Return once no attempt is open, and every replica is up and has every object."""
    run_as_operator(cluster, "consortium", "pause")
    wait_for(cluster, "paused")
    wait_for(cluster, "healthy")


def wait_for_last_entry(cluster):
    """Return once a paused ring appends no more entries, and every replica has them all.

    A pause does not stop the submission and the review of experts.
    """
    wait_for_state(cluster, lambda state: all(map(state.is_expert_decided, cluster.bank_configs)))
    wait_for(cluster, "healthy")


def train_until_release(cluster):
    """Resume the ring if it is paused, and wait for a release that is proposed after this call."""
    wait_for_state(cluster, bool)
    state = get_state(cluster)
    if state.pause_reason is not None:
        run_as_operator(cluster, "consortium", "resume")
    wait_for_release(cluster, lambda release: release.parent_id >= state.length)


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
