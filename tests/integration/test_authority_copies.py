"""Membership commands with an outdated copy of authority/, a restored ledger or a lost kit."""

import shutil
import time

import pytest

from ringvet.consortium import connection
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import fetch_state
from ringvet.protocol.records import CommandApplied
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.credentials import Credentials
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    admit_operator,
    create_cluster,
    get_state,
    list_records,
    rotate_key,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("authority_copies")

REPLICA = "replica-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("authority")
    with create_cluster(directory, 3, 1, policy="none", replica_count=1) as cluster:
        wait_for(cluster, "complete")
        yield cluster


@pytest.fixture
def copy_options(cluster, tmp_path):
    """The options that select a copy of authority/ from before the test."""
    return "--authority", shutil.copytree(cluster.kits.authority_directory, tmp_path / "authority")


def count_commands(cluster):
    return sum(isinstance(record, CommandApplied) for record in list_records(cluster))


def get_grant_path(cluster, name):
    return cluster.kits.operator.with_name("grants") / f"{name}.grant.json"


def get_request_path(kit):
    return next(kit.parent.glob("*.request.json"))


def assert_is_served(cluster, kit):
    state = fetch_state(ClientConfig(kit_directory=kit, replicas=cluster.addresses))
    assert state.is_member(Credentials.load(kit).identity)


@pytest.mark.parametrize("command", ["admit", "rotate"])
@pytest.mark.parametrize("is_installed_first", [False, True])
def test_repetition_with_another_copy_adds_no_record_and_each_grant_works(
    cluster, copy_options, tmp_path, command, is_installed_first
):
    name, kit = f"{command}-{is_installed_first}", tmp_path / "kit"
    install_arguments = ("enrol", "install", get_grant_path(cluster, name), "-C", tmp_path)
    run_command("enrol", "request", "auditor", name, "-C", tmp_path)
    if command == "rotate":
        run_as_operator(cluster, "member", "admit", get_request_path(kit))
        run_command(*install_arguments)
        run_command("enrol", "request", "auditor", name, "-C", tmp_path)
    run_as_operator(cluster, "member", command, get_request_path(kit))
    expected_count = count_commands(cluster)

    if is_installed_first:
        run_command(*install_arguments)
    run_as_operator(cluster, "member", command, get_request_path(kit), *copy_options)
    if not is_installed_first:
        run_command(*install_arguments)
    assert count_commands(cluster) == expected_count
    assert_is_served(cluster, kit)


def test_earlier_request_is_refused_with_another_copy(cluster, copy_options, tmp_path):
    kit = cluster.kits.auditor
    rotate_key(cluster, kit)
    old_request = shutil.copy(get_request_path(kit), tmp_path)
    rotate_key(cluster, kit)
    # Only then does the copy issue a higher generation.
    wait_until(lambda: time.time() > Credentials.load(kit).identity.generation + 1)

    with pytest.raises(RequestRefusedError, match="replaced by newer ones"):
        run_as_operator(cluster, "member", "rotate", old_request, *copy_options)
    assert_is_served(cluster, kit)


def test_earlier_request_of_a_replica_gets_no_grant_even_without_the_ring(
    cluster, copy_options, tmp_path, monkeypatch
):
    kit, address = cluster.kits.replicas[REPLICA], cluster.replica_configs[REPLICA].bind_address
    for request_name in ("old.json", "current.json"):
        rotate_key(cluster, kit, "--address", address)
        shutil.copy(get_request_path(kit), tmp_path / request_name)
        cluster.kill(REPLICA)
        wait_for(cluster, "running")
    expected_grant = get_grant_path(cluster, REPLICA).read_bytes()

    cluster.kill(REPLICA, restart=False)
    monkeypatch.setattr(connection, "COMMAND_TIMEOUT_SECONDS", 0.1)
    try:
        with pytest.raises(RequestRefusedError, match="replaced by newer ones"):
            run_as_operator(cluster, "member", "rotate", tmp_path / "old.json", *copy_options)
    finally:
        cluster.start(REPLICA)
    assert get_grant_path(cluster, REPLICA).read_bytes() == expected_grant
    wait_for(cluster, "running")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_replica_runs_with_another_certificate_than_the_ledger_has_for_its_key(
    tmp_path, replica_count
):
    with create_cluster(tmp_path, 3, 1, policy="none", replica_count=replica_count) as cluster:
        wait_for(cluster, "complete")
        kit, address = cluster.kits.replicas[REPLICA], cluster.replica_configs[REPLICA].bind_address
        authority = shutil.copytree(cluster.kits.authority_directory, tmp_path / "copy")
        run_command("enrol", "request", "replica", REPLICA, "--address", address, "-C", kit.parent)
        run_as_operator(cluster, "member", "rotate", get_request_path(kit))
        options = ("--authority", authority)
        run_as_operator(cluster, "member", "rotate", get_request_path(kit), *options)
        run_command("enrol", "install", get_grant_path(cluster, REPLICA), "-C", kit.parent)
        cluster.kill(REPLICA)
        wait_for(cluster, "healthy")
        wait_for(cluster, "connected")
        assert train_lap(cluster) == set(cluster.bank_configs)


def test_admitting_a_removed_member_again_fails(cluster, tmp_path):
    run_command("enrol", "request", "auditor", "late", "-C", tmp_path)
    run_as_operator(cluster, "member", "admit", tmp_path / "late.request.json")
    run_as_operator(cluster, "member", "remove", "late", "--yes")
    for command in ("admit", "rotate"):
        with pytest.raises(RequestRefusedError, match="'late' was removed for good"):
            run_as_operator(cluster, "member", command, tmp_path / "late.request.json")


def test_operator_keeps_its_access_when_the_ledger_lacks_its_rotation(cluster, tmp_path):
    for name in (*cluster.bank_configs, REPLICA):  # A bank would detect the old disk.
        cluster.kill(name, restart=False)
    state_directory = cluster.get_state_directory(REPLICA)
    shutil.copytree(state_directory, tmp_path / "state")
    cluster.start(REPLICA)
    wait_for(cluster, "running")
    old_identity = Credentials.load(cluster.kits.operator).identity
    rotate_key(cluster, cluster.kits.operator)
    cluster.kill(REPLICA, restart=False)
    shutil.rmtree(state_directory)
    shutil.copytree(tmp_path / "state", state_directory)
    cluster.start(REPLICA)

    run_as_operator(cluster, "consortium", "pause")
    state = get_state(cluster)
    assert state.pause_reason is not None
    assert not state.is_member(old_identity)


@pytest.mark.parametrize("is_restored_from_an_old_copy", [False, True])
def test_only_operator_replaces_its_lost_kit(cluster, tmp_path, is_restored_from_an_old_copy):
    kit = cluster.kits.operator
    old_kit = shutil.copytree(kit, tmp_path / "old-kit")
    rotate_key(cluster, kit)
    lost_kit = kit.rename(tmp_path / "lost-kit")
    name = Credentials.load(lost_kit).identity.name
    if is_restored_from_an_old_copy:
        shutil.copytree(old_kit, kit)

    run_command("enrol", "request", "operator", name, "-C", kit.parent)
    if is_restored_from_an_old_copy:
        with pytest.raises(RequestRefusedError, match="The grant is in grants/ all the same"):
            run_as_operator(cluster, "member", "rotate", get_request_path(kit))
    else:
        run_as_operator(cluster, "member", "rotate", get_request_path(kit))
    run_command("enrol", "install", get_grant_path(cluster, name), "-C", kit.parent)

    run_as_operator(cluster, "consortium", "pause", "--reason", str(tmp_path))
    assert_is_served(cluster, kit)
    with pytest.raises(RequestRefusedError, match="not an active"):
        assert_is_served(cluster, lost_kit)


@pytest.mark.parametrize("is_kit_lost", [False, True])
def test_earlier_unused_request_does_not_displace_newer_keys(
    cluster, copy_options, tmp_path, is_kit_lost
):
    name, kit = f"reordered-{is_kit_lost}", tmp_path / "kit"
    request_arguments = ("enrol", "request", "auditor", name, "-C", tmp_path)
    run_command(*request_arguments)
    earlier_path = get_request_path(kit).rename(tmp_path / "earlier.json")
    if is_kit_lost:
        shutil.rmtree(kit)
    run_command(*request_arguments)
    run_as_operator(cluster, "member", "admit", get_request_path(kit))
    run_command("enrol", "install", get_grant_path(cluster, name), "-C", tmp_path)
    # Only then does the copy issue a higher generation.
    wait_until(lambda: time.time() > Credentials.load(kit).identity.generation + 1)

    for options in ((), copy_options):
        with pytest.raises(RequestRefusedError, match="replaced by newer ones"):
            run_as_operator(cluster, "member", "rotate", earlier_path, *options)

    assert_is_served(cluster, kit)


def test_later_operator_replaces_its_lost_kit_with_a_copy_from_before_its_admission(
    cluster, tmp_path
):
    for name in ("authority", "other-copy"):
        shutil.copytree(cluster.kits.authority_directory, tmp_path / name)
    config_path, kit = admit_operator(cluster, "second", tmp_path), tmp_path / "kit"

    def install_request(*options):
        run_command("member", "rotate", get_request_path(kit), "-c", config_path, *options)
        run_command("enrol", "install", tmp_path / "grants/second.grant.json", "-C", tmp_path)

    for index in range(2):
        lost_kit = kit.rename(tmp_path / f"lost-kit-{index}")
        run_command("enrol", "request", "operator", "second", "-C", tmp_path)
        shutil.copytree(kit, tmp_path / f"pending-kit-{index}")
        shutil.copy(get_request_path(kit), tmp_path / f"request-{index}.json")
        install_request()
        run_command("consortium", "pause", "--reason", f"second {index}", "-c", config_path)
        with pytest.raises(RequestRefusedError, match="not an active"):
            assert_is_served(cluster, lost_kit)

    # A copy that knows none of the keys certifies a replaced one, and the ledger refuses it.
    current_kit = kit.rename(tmp_path / "current-kit")
    (tmp_path / "pending-kit-0").rename(kit)
    (tmp_path / "request-0.json").replace(get_request_path(kit))
    install_request("--authority", tmp_path / "other-copy")
    with pytest.raises(RequestRefusedError, match="not an active"):
        assert_is_served(cluster, kit)
    assert_is_served(cluster, current_kit)
