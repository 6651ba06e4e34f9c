"""Roles, lock-out, key rotation, limits, flags and backups on a running cluster.

The tests share one cluster of three replicas and five banks, and each leaves it in working order.
"""

import asyncio
import json
import shutil
from pathlib import Path

import grpc
import polars as pl
import pytest
from typer.testing import CliRunner

from ringvet.bank.backup import BackupError
from ringvet.cli.main import app
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import call_ring, fetch_state
from ringvet.protocol.identity import Role
from ringvet.protocol.records import AttemptKind
from ringvet.serving.release_download import ReleaseUnavailableError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import PeerLimits
from ringvet.transport.channels import MAX_MESSAGE_BYTES, create_channel
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.transport.credentials import Credentials
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    add_lap,
    assert_next_turn_is_accepted,
    call_method,
    create_cluster,
    get_state,
    rotate_key,
    run_as_bank,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("live_membership")

PERMITTED_ROLES = {
    "Follow": {Role.BANK},
    "Train": {Role.BANK},
    "SubmitVerdict": {Role.BANK},
    "SubmitConsent": {Role.BANK},
    "SubmitReceipt": {Role.REPLICA},
    "PlanCommand": {Role.OPERATOR},
    "PreviewRollback": {Role.OPERATOR},
    "FindFlagTargets": {Role.OPERATOR},
    "SubmitCommand": {Role.OPERATOR},
    "Fetch": {Role.BANK, Role.REPLICA},
    "GetState": set(Role),
    "GetModelStatus": set(Role),
    "GetStatus": set(Role),
    "ReadLedger": set(Role),
    "ListEndLayerVersions": {Role.BANK},
    "SubmitExpert": {Role.BANK},
    "SubmitExpertVerdict": {Role.BANK},
    "ExchangeExpertReceipt": {Role.REPLICA},
    "FetchExperts": {Role.BANK},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("live"), 5, 4) as cluster:
        wait_for(cluster, "complete")
        yield cluster


def test_every_call_checks_the_role(cluster):
    kits = {
        Role.BANK: cluster.kits.banks["bank-000"],
        Role.REPLICA: cluster.kits.replicas["replica-1"],
        Role.OPERATOR: cluster.kits.operator,
        Role.AUDITOR: cluster.kits.auditor,
    }
    permitted_roles = {
        method.name: {
            role
            for role, kit in kits.items()
            if asyncio.run(call_method(cluster, kit, method.name))
            is not grpc.StatusCode.PERMISSION_DENIED
        }
        for method in messages.DESCRIPTOR.services_by_name["Ring"].methods
    }
    assert permitted_roles == PERMITTED_ROLES


def test_etcd_admits_replicas_only(cluster):
    async def get_etcd_status(kit: Path) -> grpc.StatusCode:
        replica = cluster.addresses[0]
        address, credentials = replica.etcd_client_address, Credentials.load(kit)
        async with create_channel(address, credentials, replica.name) as channel:
            get_status = channel.unary_unary("/etcdserverpb.Maintenance/Status")
            return await get_status(b"", timeout=TIMEOUT_SECONDS).code()

    wait_for(cluster, "healthy")
    assert asyncio.run(get_etcd_status(cluster.kits.replicas["replica-1"])) is grpc.StatusCode.OK
    for kit in (cluster.kits.banks["bank-000"], cluster.kits.operator, cluster.kits.auditor):
        assert asyncio.run(get_etcd_status(kit)) is grpc.StatusCode.UNAVAILABLE


def test_peer_that_exceeds_its_limits_is_refused_while_others_are_served(cluster):
    async def exceed_stream_limit(client: RingClient) -> grpc.StatusCode:
        stub = client.get_stub("replica-0")
        calls = [stub.Train() for _ in range(PeerLimits().max_stream_count + 1)]
        code = await next(asyncio.as_completed([call.code() for call in calls]))
        other_kit = cluster.kits.banks["bank-001"]
        assert await call_method(cluster, other_kit, "GetStatus") is grpc.StatusCode.OK
        return code

    exhausted, oversized = grpc.StatusCode.RESOURCE_EXHAUSTED, bytes(MAX_MESSAGE_BYTES + 1)
    kit = cluster.kits.banks["bank-000"]
    assert asyncio.run(call_method(cluster, kit, "SubmitVerdict", oversized)) is exhausted
    assert call_ring(cluster.bank_configs["bank-000"], exceed_stream_limit) is exhausted


def test_suspension_ends_open_streams_on_every_replica_until_it_is_lifted(cluster):
    async def suspend_with_open_streams(client: RingClient) -> set[grpc.StatusCode]:
        calls = [client.get_stub(name).Follow() for name in client.replica_names]
        await client.get_statuses()
        assert not any(call.done() for call in calls)
        await asyncio.to_thread(run_as_operator, cluster, "member", "suspend", "bank-001")
        return {await asyncio.wait_for(call.code(), TIMEOUT_SECONDS) for call in calls}

    config = cluster.bank_configs["bank-001"]
    assert call_ring(config, suspend_with_open_streams) == {grpc.StatusCode.PERMISSION_DENIED}
    with pytest.raises(RequestRefusedError, match="not an active member"):
        fetch_state(config)
    assert "bank-001" not in train_lap(cluster)

    run_as_operator(cluster, "member", "resume", "bank-001")
    wait_for(cluster, "connected")
    assert_next_turn_is_accepted(cluster, "bank-001")


def test_ring_continues_after_every_role_rotates_its_key(cluster, tmp_path):
    bank_kit = cluster.kits.banks["bank-002"]
    old_kit = Path(shutil.copytree(bank_kit, tmp_path / "old-kit"))
    rotate_key(cluster, cluster.kits.operator)
    rotate_key(cluster, bank_kit)
    cluster.kill("bank-002")
    leader = wait_for(cluster, "healthy")["leader"]
    address = cluster.replica_configs[leader].bind_address
    rotate_key(cluster, cluster.kits.replicas[leader], "--address", address)
    cluster.kill(leader)
    wait_for(cluster, "healthy")

    with pytest.raises(RequestRefusedError, match="not an active member"):
        fetch_state(ClientConfig(kit_directory=old_kit, replicas=cluster.addresses))
    # Without another replica, every accept needs a receipt signed with the new key.
    other = next(name for name in cluster.replica_configs if name != leader)
    cluster.kill(other, restart=False)
    wait_for(cluster, "connected")
    assert_next_turn_is_accepted(cluster, "bank-002")
    cluster.start(other)
    wait_for(cluster, "healthy")
    run_as_operator(cluster, "ledger", "export", "--output", tmp_path / "ledger.jsonl")
    run_command("ledger", "verify", tmp_path / "ledger.jsonl", "--root", old_kit / "root.pem")


def test_flagged_release_is_refused_and_a_paused_ring_makes_no_other(cluster, tmp_path):
    predict = ("predict", cluster.directory / "test.csv", "--output", tmp_path / "scores.csv")
    run_as_bank(cluster, "bank-000", *predict)
    (tmp_path / "scores.csv").unlink()
    state = get_state(cluster)
    run_as_operator(cluster, "consortium", "pause", "--reason", "incident 7")
    while release := get_state(cluster).release:  # Each flag brings an older release back.
        run_as_operator(cluster, "checkpoint", "flag", release.id)

    assert wait_for(cluster, "paused")["progress"]["pause_reason"] == "incident 7"
    problem = f"release {state.release.id} is flagged"
    with pytest.raises(ReleaseUnavailableError, match=problem):
        run_as_bank(cluster, "bank-000", *predict, "--release", state.release.id)
    assert not (tmp_path / "scores.csv").exists()
    assert problem in run_as_bank(cluster, "bank-000", *predict, "--parts")
    assert pl.read_csv(tmp_path / "scores.csv")["backbone_score"].is_null().all()
    checkpoints = json.loads(run_as_operator(cluster, "checkpoint", "list", "--all", "--json"))
    assert (checkpoints[-1]["id"], checkpoints[-1]["status"]) == (state.release.id, "flagged")

    run_as_operator(cluster, "consortium", "resume")
    train_lap(cluster)
    assert f"release {get_state(cluster).release.id}," in run_as_bank(cluster, "bank-000", *predict)


def test_restored_end_layers_give_the_same_scores(cluster, tmp_path):
    def predict() -> tuple[bool, bytes]:
        path = tmp_path / "scores.csv"
        arguments = ("predict", cluster.directory / "test.csv", "--output", path)
        lines = run_as_bank(cluster, "bank-003", *arguments).splitlines()
        return any("warning" in line for line in lines), path.read_bytes()

    wait_for(cluster, "experts")  # One that is accepted between two calls changes the scores.
    has_warning, expected = predict()
    assert not has_warning
    run_as_bank(cluster, "bank-003", "backup", tmp_path / "backup")
    cluster.kill("bank-003", restart=False)
    shutil.rmtree(cluster.get_state_directory("bank-003"))
    has_warning, _ = predict()
    assert has_warning

    with pytest.raises(BackupError, match="a backup of 'bank-003'"):
        run_as_bank(cluster, "bank-000", "restore", tmp_path / "backup")
    damaged = Path(shutil.copytree(tmp_path / "backup", tmp_path / "damaged"))
    next(damaged.glob("*.safetensors")).write_bytes(b"")
    with pytest.raises(BackupError, match="damaged"):
        run_as_bank(cluster, "bank-003", "restore", damaged)
    run_as_bank(cluster, "bank-003", "restore", tmp_path / "backup")
    assert predict() == (False, expected)
    cluster.start("bank-003")


def test_bank_removed_during_a_lap_gets_no_further_turn_and_cannot_return(cluster):
    add_lap(cluster)
    run_as_operator(cluster, "member", "remove", "bank-004", "--yes")
    removal_length = get_state(cluster).length
    add_lap(cluster)
    wait_for(cluster, "complete")

    checkpoints = get_state(cluster).checkpoints.values()
    turns = [item for item in checkpoints if item.kind is AttemptKind.TRAIN]
    banks = {turn.bank for turn in turns if turn.id >= removal_length}
    assert len(banks - {"bank-004"}) == 4
    assert all(turn.id < removal_length for turn in turns if turn.bank == "bank-004")
    with pytest.raises(RequestRefusedError, match="not an active member"):
        run_as_bank(cluster, "bank-004", "export", "--output", cluster.directory / "model")
    with pytest.raises(RequestRefusedError, match="removed"):
        run_as_operator(cluster, "member", "resume", "bank-004")


def test_one_replica_of_three_confirms_no_release(cluster):
    for name in ("replica-0", "replica-1"):
        cluster.kill(name, restart=False)

    with pytest.raises(ClusterUnavailableError):
        run_as_bank(cluster, "bank-000", "evaluate", cluster.directory / "test.csv")
    config_path = cluster.kits.operator.with_name("operator.toml")
    result = CliRunner().invoke(app, ["status", "--config", str(config_path)])
    assert result.exit_code == 1
    assert "a majority of replicas to be ready, from replica-0, replica-1" in result.output

    for name in ("replica-0", "replica-1"):
        cluster.start(name)
    wait_for(cluster, "healthy")
