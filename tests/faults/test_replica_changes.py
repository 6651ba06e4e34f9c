"""Moving, adding and removing replicas on real processes, with a crash at each step."""

import asyncio
import shutil
from dataclasses import replace
from functools import partial

import grpc
import pytest

from ringvet.bench.faults.failpoints import FailpointBoard
from ringvet.bench.faults.session import initialize_process
from ringvet.bench.faults.steps import FOUNDING_STEPS
from ringvet.bench.history import event_checks
from ringvet.bench.history.events import RecordedHistory, read_json_lines
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.replica_checks import check_copies_at_changes, check_replica_changes
from ringvet.bench.history.storage_checks import check_stored_objects, find_intact_objects
from ringvet.consortium import replica_changes
from ringvet.consortium.config import load_replica_config, save_config
from ringvet.protocol.identity import Role
from ringvet.simulation.cluster import LocalCluster, find_free_address, run_locked_replica
from ringvet.simulation.processes import Child, read_last_error
from ringvet.transport.channels import create_channel
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    run_as_operator,
    run_command,
    wait_for,
)
from tests.support.procedures import (
    create_procedure_spec,
    erase_disks,
    pause_ring,
    read_ledger,
    run_as_replica,
    start_processes,
    stop_processes,
    train_until_release,
    wait_for_last_entry,
    wait_for_status_text,
)

SWITCH_STEPS = (
    "replica_set.before_adoption",
    "replica_set.after_adoption",
    "replica_set.after_discard",
    "replica_set.after_switch",
)


@pytest.fixture
def cluster(tmp_path):
    initializer = partial(initialize_process, tmp_path, None)
    spec = create_procedure_spec(tmp_path, process_initializer=initializer)
    with LocalCluster(tmp_path, spec) as cluster:
        train_until_release(cluster)
        yield cluster


def request_replica(cluster, name):
    directory = cluster.directory / "new-machines" / name
    address = find_free_address()
    run_command("enrol", "request", "replica", name, "--address", address, "-C", directory)
    return directory / f"{name}.request.json"


def install_replica(cluster, name):
    """Install the grant on the new machine, which replaces any earlier one as a child."""
    directory = cluster.directory / "new-machines" / name
    grant_path = cluster.kits.operator.with_name("grants") / f"{name}.grant.json"
    run_command("enrol", "install", grant_path, "-C", directory)
    config = load_replica_config(directory / "replica.toml").model_copy(update={"thread_count": 1})
    save_config(config, directory / "replica.toml")
    cluster.replica_configs[name], cluster.kits.replicas[name] = config, config.kit_directory
    serve, pid_path = partial(run_locked_replica, config), config.state_directory / "etcd.pid"
    cluster.add_child(Child("replica", name, serve, directory / "log.jsonl", pid_path))


def admit_replica(cluster, name):
    request_path = request_replica(cluster, name)
    for _ in range(2):  # A repetition is harmless.
        run_as_operator(cluster, "member", "admit", request_path)
    install_replica(cluster, name)


def change_replica(cluster, *arguments, crash_steps=()):
    """Run `ringvet member` twice. The first process to reach each of crash_steps is killed."""
    board = FailpointBoard(cluster.directory)
    for step in crash_steps:
        board.arm_step(step)
    for _ in range(2):
        run_as_operator(cluster, "member", *arguments, "--timeout", TIMEOUT_SECONDS)
    assert all(map(board.pop_victim, crash_steps))


def list_voters(cluster):
    return get_state(cluster).list_members(Role.REPLICA)


def load_history(cluster):
    pause_ring(cluster)
    wait_for_last_entry(cluster)
    paths = (cluster.directory / "history").glob("*.jsonl")
    events = [event for path in paths for event in read_json_lines(path)]
    return RecordedHistory.from_events(read_ledger(cluster), events)


def check_ledger_and_disks(cluster, entries):
    model, violations = check_ledger(entries)
    violations += check_replica_changes(entries)
    for name in list_voters(cluster):
        disk = find_intact_objects(cluster.get_state_directory(name) / "objects")
        violations += check_stored_objects(model, [disk])
    assert violations == []
    return model


async def call_as_replica(kit, address, name, method):
    async with create_channel(address, Credentials.load(kit), name) as channel:
        return await channel.unary_unary(method)(b"", timeout=TIMEOUT_SECONDS).code()


def test_ring_grows_to_five_shrinks_to_three_and_restores_an_earlier_backup(cluster, tmp_path):
    pause_ring(cluster)
    run_as_replica(cluster, "replica-0", "backup", tmp_path / "backup")
    backup_length = len((tmp_path / "backup/ledger.jsonl").read_bytes().splitlines())
    old_kits = {
        name: shutil.copytree(kit, tmp_path / "old-kits" / name)
        for name, kit in cluster.kits.replicas.items()
    }
    run_as_operator(cluster, "consortium", "resume")

    admit_replica(cluster, "replica-3")
    wait_for_status_text(cluster, "replica-3 is joining")
    with pytest.raises(RequestRefusedError, match="replica-3 does not answer"):
        run_as_operator(cluster, "member", "promote", "replica-3", "--timeout", 0)
    admit_replica(cluster, "replica-4")
    start_processes(cluster, "replica-3", "replica-4")
    change_replica(cluster, "promote", "replica-3", crash_steps=SWITCH_STEPS)
    pause_ring(cluster)  # Without an open attempt, the leader's step has no suffix.
    change_replica(cluster, "promote", "replica-4", crash_steps=["leader.after_command_applied"])
    assert list_voters(cluster) == [f"replica-{index}" for index in range(5)]

    wait_for(cluster, "healthy")
    stop_processes(cluster, "replica-0", "replica-1")
    train_until_release(cluster)  # Every receipt quorum needs both new replicas.
    with pytest.raises(RequestRefusedError, match="replica-1 does not answer"):
        run_as_operator(cluster, "member", "remove", "replica-0", "--yes", "--timeout", 0)
    start_processes(cluster, "replica-1")
    change_replica(cluster, "remove", "replica-0", "--yes", crash_steps=FOUNDING_STEPS)
    leader = wait_for(cluster, "healthy")["leader"]
    cluster.children[leader].should_run = False
    change_replica(cluster, "remove", leader, "--yes", crash_steps=SWITCH_STEPS[2:])
    train_until_release(cluster)
    wait_for(cluster, "healthy")
    voters = list_voters(cluster)
    assert set(voters) == {f"replica-{index}" for index in range(1, 5)} - {leader}

    # replica-0 was down during its removal, and returns with its disk and its configuration.
    target = cluster.replica_configs[voters[0]]
    for address, method, expected in (
        (target.bind_address, f"/{PROTOCOL_PACKAGE}.Ring/GetState", "PERMISSION_DENIED"),
        (target.etcd_client_bind_address, "/etcdserverpb.Maintenance/Status", "UNAVAILABLE"),
    ):
        call = partial(call_as_replica, address=address, name=voters[0], method=method)
        assert asyncio.run(call(old_kits["replica-0"])) is grpc.StatusCode[expected]
        assert asyncio.run(call(cluster.kits.replicas[voters[1]])) is grpc.StatusCode.OK
    start_processes(cluster, "replica-0")
    cluster.children["replica-0"].should_run = False
    log_path = cluster.children["replica-0"].log_path
    wait_until(lambda: "was removed" in read_last_error(log_path), TIMEOUT_SECONDS)
    stop_processes(cluster, "replica-0", leader)
    with pytest.raises(RequestRefusedError, match="removed for good"):
        run_as_operator(cluster, "member", "promote", "replica-0")

    history = load_history(cluster)
    model = check_ledger_and_disks(cluster, history.entries)
    assert [*event_checks.check_observers(history)] == []
    assert [*event_checks.check_durability(history, model)] == []
    assert [*check_copies_at_changes(history, model)] == []
    # The planted bug: the new replicas count although they have copied nothing.
    syncs = history.events["object_synced"]
    syncs = [event for event in syncs if event["process"] in old_kits]
    planted = replace(history, events=history.events | {"object_synced": syncs})
    assert {item.promise for item in check_copies_at_changes(planted, model)} == {"P1"}

    erase_disks(cluster, *voters)
    run_as_replica(cluster, voters[-1], "restore", tmp_path / "backup")
    start_processes(cluster, *voters)
    run_as_replica(cluster, voters[-1], "recover", "--yes")
    train_until_release(cluster)
    entries = load_history(cluster).entries
    assert entries[:backup_length] == history.entries[:backup_length]
    assert entries[backup_length]["record"]["type"] == "replicas_restored"
    assert list_voters(cluster) == voters
    check_ledger_and_disks(cluster, entries)


def test_members_follow_a_moved_leader_and_remember_its_address(cluster, monkeypatch):
    name = wait_for(cluster, "healthy")["leader"]
    other, _ = (item for item in cluster.spec.replica_names if item != name)
    request_path = request_replica(cluster, name)
    stop_processes(cluster, other)
    monkeypatch.setattr(replica_changes, "MOVE_TIMEOUT_SECONDS", 0)
    with pytest.raises(RequestRefusedError, match=f"{other} does not answer"):
        run_as_operator(cluster, "member", "move", request_path)
    start_processes(cluster, other)
    wait_for(cluster, "healthy")

    monkeypatch.setattr(replica_changes, "MOVE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    for _ in range(2):
        run_as_operator(cluster, "member", "move", request_path)
    train_until_release(cluster)
    stop_processes(cluster, name)
    install_replica(cluster, name)
    start_processes(cluster, name)
    wait_for(cluster, "healthy")

    # After this restart, every quorum needs the moved replica, at an address that no file lists.
    stop_processes(cluster, *cluster.children)
    start_processes(cluster, *cluster.children)
    wait_for(cluster, "healthy")
    stop_processes(cluster, other)
    train_until_release(cluster)

    def has_every_bank():
        status = wait_for(cluster, "running")["replicas"][name]
        return status and set(status["connected_banks"]) == set(cluster.bank_configs)

    wait_until(has_every_bank, TIMEOUT_SECONDS)
    start_processes(cluster, other)
    check_ledger_and_disks(cluster, load_history(cluster).entries)


def test_recovery_takes_the_ledger_and_the_objects_from_a_joining_replica(cluster):
    voters = list_voters(cluster)
    admit_replica(cluster, "replica-3")
    start_processes(cluster, "replica-3")
    pause_ring(cluster)
    wait_for(cluster, "healthy")
    expected_entries = read_ledger(cluster)

    erase_disks(cluster, *voters)
    start_processes(cluster, *voters)
    run_as_replica(cluster, voters[0], "recover", "--yes")

    wait_for(cluster, "healthy")
    entries = read_ledger(cluster)
    assert entries[: len(expected_entries)] == expected_entries
    check_ledger_and_disks(cluster, entries)
