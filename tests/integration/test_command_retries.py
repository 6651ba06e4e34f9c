"""Operator commands whose reply is lost, and their repetition with the same command line."""

import asyncio
from functools import partial

import pytest

from ringvet.bench.history.recorder import wrap_attribute
from ringvet.consortium import connection
from ringvet.protocol.records import CommandApplied
from ringvet.replica.service import RingService
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_records,
    rotate_key,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("command_retries")


def withhold_replies(directory, _role, _name):
    """Process initializer: while a file exists, the leader applies commands and does not reply."""

    @wrap_attribute(RingService, "SubmitCommand")
    async def submit_command(original, *arguments):
        reply = await original(*arguments)
        while (directory / "withhold").exists():
            await asyncio.sleep(0.05)
        return reply


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("retries")
    options = {"replica_count": 1, "process_initializer": partial(withhold_replies, directory)}
    with create_cluster(directory, 5, 1, policy="none", **options) as cluster:
        wait_for(cluster, "complete")
        run_as_operator(cluster, "consortium", "pause")
        yield cluster


def count_commands(cluster):
    return sum(isinstance(record, CommandApplied) for record in list_records(cluster))


def run_with_lost_reply(cluster, *arguments):
    """Require an unknown outcome, then a successful repetition, and one record in the ledger."""
    expected_count = count_commands(cluster) + 1
    (cluster.directory / "withhold").touch()
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(connection, "COMMAND_TIMEOUT_SECONDS", 1.0, raising=False)
            with pytest.raises(ClusterUnavailableError) as failure:
                run_as_operator(cluster, *arguments)
    finally:
        (cluster.directory / "withhold").unlink()
    wait_until(lambda: count_commands(cluster) == expected_count, 60)
    run_as_operator(cluster, *arguments)
    assert count_commands(cluster) == expected_count
    assert "the outcome of the command is unknown" in str(failure.value)


def create_request(cluster, role, name, directory):
    run_command("enrol", "request", role, name, "-C", directory)
    return directory / f"{name}.request.json"


@pytest.mark.parametrize(
    "command_line",
    [
        "consortium set-laps 2",
        "member suspend bank-000",
        "member resume bank-000",
        "member remove bank-004 --yes",
        "checkpoint flag --bank bank-003",
        "checkpoint reset-reference",
        "consortium pause --reason maintenance",
        "consortium resume",
    ],
)
def test_repeated_command_succeeds_and_is_applied_once(cluster, command_line):
    run_with_lost_reply(cluster, *command_line.split())


def test_reset_that_is_repeated_after_the_next_release_reports_no_change(cluster):
    arguments = ("checkpoint", "reset-reference", "--reason", "new files")
    assert "is not compared" in run_as_operator(cluster, *arguments)
    wait_for(cluster, "complete")
    assert train_lap(cluster)
    expected_count = count_commands(cluster)

    assert "nothing changed" in run_as_operator(cluster, *arguments)
    assert count_commands(cluster) == expected_count
    assert get_state(cluster).reference_release is not None


def test_repeated_flag_succeeds_and_is_applied_once(cluster):
    wait_for(cluster, "complete")
    run_with_lost_reply(cluster, "checkpoint", "flag", get_state(cluster).list_updates()[-1])


def test_repeated_admission_and_rotation_write_the_grant(cluster, tmp_path):
    grant_path = cluster.kits.operator.with_name("grants") / "reviewer.grant.json"
    for command in ("admit", "rotate"):
        request_path = create_request(cluster, "auditor", "reviewer", tmp_path)
        run_with_lost_reply(cluster, "member", command, request_path)
        run_command("enrol", "install", grant_path, "-C", tmp_path)
        run_command("member", "list", "--config", tmp_path / "auditor.toml")


def test_command_that_was_undone_is_applied_again(cluster):
    for command, is_paused in [("pause", True), ("resume", False)] * 2:
        run_as_operator(cluster, "consortium", command)
        assert (get_state(cluster).pause_reason is not None) == is_paused


def test_operator_that_removes_itself_gets_a_confirmation_each_time(cluster, tmp_path):
    request_path = create_request(cluster, "operator", "deputy", tmp_path)
    run_as_operator(cluster, "member", "admit", request_path)
    grant_path = cluster.kits.operator.with_name("grants") / "deputy.grant.json"
    run_command("enrol", "install", grant_path, "-C", tmp_path)
    expected_count, options = count_commands(cluster) + 1, ("-c", tmp_path / "operator.toml")

    for _ in range(2):
        assert "is removed" in run_command("member", "remove", "deputy", "--yes", *options)
    with pytest.raises(RequestRefusedError, match="not an active member"):
        run_command("consortium", "set-laps", 9, *options)
    assert count_commands(cluster) == expected_count


def test_wait_for_running_returns_a_ready_leader_after_a_restart(cluster):
    for _ in range(3):
        cluster.kill("replica-0")
        status = wait_for(cluster, "running")
        assert status["leader"] == "replica-0"
        assert status["replicas"]["replica-0"]["is_ready"]


def test_rotation_of_the_only_replica_can_be_repeated_while_it_stops_the_ring(cluster):
    if get_state(cluster).pause_reason is not None:  # As the fixture leaves it.
        run_as_operator(cluster, "consortium", "resume")
    address = cluster.replica_configs["replica-0"].bind_address
    rotate_key(cluster, cluster.kits.replicas["replica-0"], "--address", address, count=2)
    cluster.kill("replica-0")
    wait_for(cluster, "connected")
    assert train_lap(cluster)
