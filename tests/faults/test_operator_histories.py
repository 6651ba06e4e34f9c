"""The operator's procedures in a checked history, on a ring that audits beside its turns."""

import re
import sys
import time
from functools import partial

import pytest

from ringvet.bench.faults.observer import STALL_TIMEOUT_SECONDS
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.history.checker import check_history
from ringvet.bench.history.events import load_history
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.simulation.idle_training import is_training
from ringvet.storage.files import write_atomically
from tests.faults import patches
from tests.faults.recorded_procedures import RecordedProcedures
from tests.support.audit_beside_training import wait_for_audit
from tests.support.procedures import RELEASE_INTERVAL_TURNS, create_procedure_spec

BANK = "bank-000"
PERMIT_FILE, GATE_DIRECTORY = "last-permitted-audit", "object-gates"


def initialize_process(directory, plant_bug, role, name):
    patches.block_audits(directory / PERMIT_FILE, role, name)
    patches.block_object_writes(directory / GATE_DIRECTORY, role, name)
    if plant_bug:
        plant_bug(role, name)


def permit_audits(directory, last_id=sys.maxsize):
    write_atomically(directory / PERMIT_FILE, str(last_id).encode())


def run_procedure(directory, procedure, replica_count=3, plant_bug=None):
    """Run procedure once a release was accepted after later turns, and the next is in its audit.

    That audit is blocked until permit_audits, and the turns beside it have reached their limit.
    """

    async def run_with_pending_audit(session):
        observer = session.observer
        audit = await wait_for_audit(session, RELEASE_INTERVAL_TURNS)
        permit_audits(directory, audit.id)
        await observer.wait_until("release", lambda: observer.state.release)
        await wait_for_audit(session, RELEASE_INTERVAL_TURNS)
        await wait_for_experts(session)
        await procedure(session, RecordedProcedures(session, plant_bug))
        permit_audits(directory)

    permit_audits(directory, 0)
    initializer = partial(initialize_process, directory, plant_bug)
    spec = create_procedure_spec(directory, replica_count, process_initializer=initializer)
    return run_scenario(directory, spec, run_with_pending_audit).violations


async def wait_for_experts(session):
    observer, banks = session.observer, session.cluster.bank_configs
    await observer.wait_until("experts", lambda: all(map(observer.state.is_expert_decided, banks)))


async def train_and_export(session):
    """Unblock the audits, and export a release that has a lap of new turns."""
    observer, banks = session.observer, session.cluster.bank_configs
    permit_audits(session.cluster.directory)
    await observer.wait_for_turns(len(banks))
    length = observer.state.length
    await observer.wait_until("release", lambda: max(observer.state.releases, default=0) >= length)
    for bank in banks:
        await session.operator.export_release(bank)


async def replace_replica(session, procedures, name="replica-0"):
    """The replacement can store one release's delta only after `status` has seen it ready."""
    cluster, state = session.cluster, session.observer.state
    await procedures.check_health()
    gate_path = cluster.directory / GATE_DIRECTORY / state.release.delta_digest
    write_atomically(gate_path, b"")
    cluster.kill(name, restart=False)
    await procedures.run_command(name, "replica", "replace")
    session.writer.record("disk_damaged", target=name)
    cluster.start(name)
    statuses = session.observer.statuses
    is_ready = False
    while not is_ready:
        await session.observer.wait_until(
            f"ready {name}", lambda: name in statuses and statuses[name].is_ready
        )
        status = await procedures.check_health(timeout_seconds=0)
        replicas = status["replicas"].values()
        is_led = status["leader"] and status["progress"]
        is_ready = is_led and all(replica and replica["is_ready"] for replica in replicas)
    permit_audits(cluster.directory)
    gate_path.unlink()
    await procedures.check_health()


async def replace_every_replica(session, procedures):
    for name in session.cluster.spec.replica_names:
        await replace_replica(session, procedures, name)
    await train_and_export(session)


async def create_backup(session, procedures):
    await procedures.create_backup("replica-0", session.cluster.directory / "backup")


async def restore_after_losing_every_disk(session, procedures):
    names = session.cluster.spec.replica_names
    await create_backup(session, procedures)
    await train_and_export(session)
    procedures.stop_replicas()
    procedures.erase_disks(*names)
    await procedures.restore_backup(names[-1], session.cluster.directory / "backup")
    await procedures.force_recovery(*reversed(names))
    await train_and_export(session)


async def recover_without_the_newest_replica(session, procedures):
    """The abandoned entries have turns, releases and a flag of a release that is kept."""
    cluster, observer = session.cluster, session.observer
    holder, emptied, lagging = names = cluster.spec.replica_names
    state = observer.state
    await observer.wait_until(
        f"entry {state.length - 1} on {lagging}",
        lambda: (
            lagging in observer.statuses
            and observer.statuses[lagging].ledger_length >= state.length
        ),
    )
    await observer.wait_for_replicas(names)
    cluster.kill(lagging, restart=False)
    await train_and_export(session)
    await session.operator.apply_command(FlagCheckpoint(checkpoint_id=state.release.id))
    procedures.stop_replicas()
    procedures.erase_disks(emptied)
    await procedures.force_recovery(emptied, lagging)
    await train_and_export(session)
    cluster.start(holder)
    await procedures.check_health()


async def replace_data_file(session, procedures):
    """The bank holds a file with half of its rows, also after a restart, until confirm-data."""
    cluster, observer = session.cluster, session.observer
    config, schema = cluster.bank_configs[BANK], cluster.spec.settings.data_schema

    async def wait_for_turn():
        length = (await session.operator.client.get_state(STALL_TIMEOUT_SECONDS)).length
        await observer.wait_until(
            f"turn of {BANK}",
            lambda: max(observer.state.list_lineage_turns(BANK), default=0) >= length,
        )

    def is_reported(is_held):
        status = observer.statuses.get(observer.get_leader())
        is_connected = status and BANK in status.connected_banks
        return is_connected and (BANK in status.rejected_data_banks) is is_held

    procedures.record_data_file(BANK, start_time=0)
    lines = config.data_path.read_bytes().splitlines(keepends=True)
    write_atomically(config.data_path, b"".join(lines[::2]))
    await observer.wait_until("held file", lambda: is_reported(is_held=True))
    cluster.kill(BANK)
    permit_audits(cluster.directory)
    await wait_for_turn()
    await observer.wait_until("held file", lambda: is_reported(is_held=True))
    start_time = time.time()
    await procedures.run_command(BANK, "bank", "confirm-data")
    await observer.wait_until("loaded file", lambda: is_reported(is_held=False))
    procedures.record_data_file(BANK, start_time)
    await wait_for_turn()
    await observer.wait_until("models of the new file", lambda: not is_training(config, schema))
    await train_and_export(session)


def has_violation(violations, pattern):
    return any(re.match(pattern, f"{item.promise}: {item.description}") for item in violations)


def assert_alterations_are_found(directory, *alterations):
    for alter, pattern in alterations:
        alter(history := load_history(directory))
        violations = check_history(history, directory).violations
        assert has_violation(violations, pattern), alter.__name__


def test_every_replica_is_replaced_in_turn(tmp_path):
    def report_empty_replica(history):
        history.events["replica_healthy"][-1].update(length=0, digests=[])

    assert run_procedure(tmp_path, replace_every_replica) == []
    assert_alterations_are_found(tmp_path, (report_empty_replica, "P1: .*healthy without"))


def test_backup_is_restored_after_the_loss_of_every_disk(tmp_path):
    def truncate_backup(history):
        del history.events["backup_created"][0]["hashes"][5:]

    def change_backup_entry(history):
        history.events["backup_created"][0]["hashes"][5] = "0" * 64

    def omit_expert(history):
        digests = {event["digest"] for event in history.events["expert_checked"]}
        event = history.events["backup_created"][0]
        event["digests"] = set(event["digests"]) - digests

    assert run_procedure(tmp_path, restore_after_losing_every_disk) == []
    assert_alterations_are_found(
        tmp_path,
        (truncate_backup, "P1: .*a backup holds 5 entries"),
        (change_backup_entry, "P2: .*not a prefix"),
        (omit_expert, "E2: .*a backup lacks the expert"),
    )


def test_forced_recovery_abandons_only_the_entries_of_the_absent_replica(tmp_path):
    def find_last_abandoned_event(history, kind):
        (request,) = history.events["recovery_requested"]
        events = (event for event in history.events[kind] if event["time"] < request["time"])
        return max(events, key=lambda event: event.get("length") or event["attempt_id"])

    def count_holder_as_present(history):
        history.events["recovery_requested"][0]["replicas"].append("replica-0")

    def omit_recovery_entry(history):
        records = (entry["record"] for entry in history.entries)
        next(item for item in records if item["type"] == "ledger_recovered")["type"] = "other"

    def read_abandoned_state(history):
        event = find_last_abandoned_event(history, "state_read")
        event.update(process="a late client", time=time.time())

    def return_to_abandoned_entry(history):
        event = find_last_abandoned_event(history, "entry_applied")
        event.update(process=BANK, time=time.time())

    def train_abandoned_turn_on_other_weights(history):
        find_last_abandoned_event(history, "turn_started")["base_digest"] = "0" * 64

    assert run_procedure(tmp_path, recover_without_the_newest_replica) == []
    assert_alterations_are_found(
        tmp_path,
        (count_holder_as_present, "P1: .*entries on replica-0"),
        (omit_recovery_entry, "P2: .*not for a ledger_recovered entry"),
        (read_abandoned_state, "P[12]: .*a late client"),
        (return_to_abandoned_entry, f"P[12]: .*{BANK}"),
        (train_abandoned_turn_on_other_weights, "P3: .*trained on other weights"),
    )


def test_data_file_is_held_until_it_is_confirmed(tmp_path):
    def train_on_held_file(history):
        _, admission = history.events["data_file_admitted"]
        turns = (event for event in history.events["turn_started"] if event["process"] == BANK)
        turn = [event for event in turns if event["time"] < admission["start_time"]][-1]
        turn["legitimate_count"] = admission["legitimate_count"]

    assert run_procedure(tmp_path, replace_data_file, replica_count=1) == []
    assert_alterations_are_found(tmp_path, (train_on_held_file, "data: .*legitimate rows"))


@pytest.mark.parametrize(
    ("plant_bug", "procedure", "replica_count", "pattern"),
    [
        (patches.plant_healthy_before_copy, replace_replica, 3, "P1: .*healthy without checkpoint"),
        (patches.plant_backup_without_release, create_backup, 1, "P1: .*backup lacks checkpoint"),
        (
            patches.plant_truncated_restore,
            restore_after_losing_every_disk,
            1,
            "P1: a recovery kept",
        ),
        (patches.plant_stale_rows, replace_data_file, 1, "data: .*legitimate rows"),
    ],
)
def test_planted_bug_is_caught(tmp_path, plant_bug, procedure, replica_count, pattern):
    violations = run_procedure(tmp_path, procedure, replica_count, plant_bug)

    assert has_violation(violations, pattern)
