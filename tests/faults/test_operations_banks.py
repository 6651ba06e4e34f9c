"""The rows about banks and pauses in docs/operations.md that no other test shows on a ring."""

import json
import re
from functools import partial

import pytest

from ringvet.bank.experts.training_jobs import create_honest_expert
from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.history.recorder import wrap_attribute
from ringvet.errors import RingvetError
from ringvet.vetting.ringvet_policy import RingvetPolicy
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    get_state,
    list_log_events,
    run_as_bank,
    run_as_operator,
    wait_for,
)
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    expect_log_event,
    hold_fault,
    pause_ring,
    read_ledger,
    run_paused_ring,
    run_ring_with_faults,
    start_processes,
    stop_processes,
    train_until_release,
    wait_for_state,
    wait_for_status_text,
)

BANK, REPLICA = "bank-001", "replica-0"


@pytest.fixture
def ring(tmp_path):
    """Yield a ring that trains, and its injector. Afterwards nothing accepted may be lost."""
    with run_ring_with_faults(tmp_path, replica_count=1, bank_count=5) as (cluster, injector):
        entries = read_ledger(cluster)
        train_until_release(cluster)
        yield cluster, injector
        assert_ring_is_intact(cluster, entries)


def wait_for_turn(cluster, bank):
    length = get_state(cluster).length
    wait_for_state(cluster, lambda state: max(state.list_lineage_turns(bank), default=0) > length)


def test_one_bank_is_unavailable_and_then_too_many_are(ring):
    cluster, injector = ring
    for kind in (FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION):
        with hold_fault(injector, kind, BANK), expect_log_event(cluster, REPLICA, "turn_skipped"):
            wait_for_status_text(cluster, f"not connected: {BANK}")
        wait_for_turn(cluster, BANK)

    absent_banks = list(cluster.bank_configs)[2:]
    pause_ring(cluster)
    stop_processes(cluster, *absent_banks)
    wait_for_status_text(cluster, f"not connected: {', '.join(absent_banks)}")
    run_as_operator(cluster, "consortium", "resume")
    wait_for_status_text(cluster, f"a connection, from {', '.join(absent_banks)}")
    start_processes(cluster, absent_banks[0])
    for bank in absent_banks[1:]:
        run_as_operator(cluster, "member", "suspend", bank)


def test_bank_disk_is_full_corrupt_or_lost(ring, tmp_path):
    cluster, injector = ring
    with (
        hold_fault(injector, FaultKind.DISK_FULL, BANK),
        expect_log_event(cluster, BANK, "witness_not_stored"),
    ):
        wait_for(cluster, "running")
    wait_for_turn(cluster, BANK)

    pause_ring(cluster)
    run_as_bank(cluster, BANK, "backup", tmp_path / "backup")
    stop_processes(cluster, BANK)
    directory = cluster.get_state_directory(BANK)
    for pattern in ("witness.txt", "end*/*.safetensors", "profiles/*.json"):
        for path in directory.glob(pattern):
            path.write_bytes(b"corrupt")
    with expect_log_event(
        cluster, BANK, "witness_damaged", "profile_damaged", "end_layers_damaged"
    ):
        start_processes(cluster, BANK)
        wait_for(cluster, "connected")
        train_until_release(cluster)

    pause_ring(cluster)
    erase_disks(cluster, BANK)
    run_as_bank(cluster, BANK, "restore", tmp_path / "backup")
    start_processes(cluster, BANK)
    train_until_release(cluster)
    wait_for_turn(cluster, BANK)


def test_malicious_bank_is_flagged_and_the_others_train_their_turns_again(ring):
    cluster, _ = ring
    wait_for_turn(cluster, BANK)
    pause_ring(cluster)
    run_as_operator(cluster, "checkpoint", "flag", "--bank", BANK, "--reason", "poisoned")
    wait_for_status_text(cluster, r"retraining \d+ rolled-back turns")

    train_until_release(cluster)

    state = get_state(cluster)
    assert not state.is_active(BANK)
    assert BANK not in {item.bank for item in state.iterate_ancestors(state.release.id)}
    rows = run_as_operator(cluster, "checkpoint", "list", "--bank", BANK, "--all", "--json")
    assert {row["status"] for row in json.loads(rows)} == {"flagged"}


def create_expert_unless_failing(failure_path, name, *arguments):
    if name == BANK and failure_path.exists():
        raise RingvetError("the cause of the failure")
    return create_honest_expert(name, *arguments)


def test_bank_whose_expert_fails_trains_its_turns_and_tries_again(tmp_path):
    (failure_path := tmp_path / "fail").touch()
    create_expert = partial(create_expert_unless_failing, failure_path)
    with run_paused_ring(tmp_path, replica_count=1, create_expert=create_expert) as cluster:
        wait_until(lambda: list_log_events(cluster, BANK, "idle_training_failed"))
        event, *_ = list_log_events(cluster, BANK, "idle_training_failed")
        assert "the cause of the failure" in event["error"]
        train_until_release(cluster)
        wait_for_turn(cluster, BANK)
        pause_ring(cluster)

        failure_path.unlink()

        wait_for_state(cluster, lambda state: state.is_expert_decided(BANK))
        assert_ring_is_intact(cluster)


def suspect_tip_on_request(request_path, _role, _name):
    @wrap_attribute(RingvetPolicy, "find_poisoned_updates")
    def find_poisoned_updates(_original, _policy, history):
        return [item.attempt_id for item in history.list_lineage()[-1:] if request_path.exists()]


def test_ring_that_paused_after_automatic_rollbacks_resumes_after_a_flag(tmp_path):
    request_path = tmp_path / "suspect-the-tip"
    initializer = partial(suspect_tip_on_request, request_path)
    with run_paused_ring(tmp_path, replica_count=1, process_initializer=initializer) as cluster:
        entries = read_ledger(cluster)
        request_path.touch()
        run_as_operator(cluster, "consortium", "resume")
        wait_for(cluster, "paused")
        request_path.unlink()
        pattern = r"automatic rollbacks in one lap, and checkpoints \[(\d+)\] look poisoned too"
        suspected_id = re.search(pattern, run_as_operator(cluster, "status"))[1]
        run_as_operator(cluster, "checkpoint", "flag", suspected_id)

        assert_ring_is_intact(cluster, entries)
        assert int(suspected_id) not in get_state(cluster).lineage
