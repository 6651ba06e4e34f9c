"""A replica's key after its rotation, while a process that holds it keeps running."""

import asyncio
import shutil
import ssl
from http.client import HTTPSConnection
from pathlib import Path

import grpc
import pytest

from ringvet.consortium.config import ClientConfig, split_address
from ringvet.consortium.connection import call_ring
from ringvet.consortium.reachability import check_replicas
from ringvet.transport.channels import create_channel
from ringvet.transport.client import RequestRefusedError, RingClient
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    create_cluster,
    get_state,
    list_log_events,
    rotate_key,
    run_as_operator,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("key_rotation")


@pytest.fixture(scope="module")
def rotation(tmp_path_factory):
    """The leader's key is rotated. Its process has the old key, and its directory the new one."""
    directory = tmp_path_factory.mktemp("rotation")
    with create_cluster(directory, 3, 1, policy="none") as cluster:
        wait_for(cluster, "complete")
        name = wait_for(cluster, "healthy")["leader"]
        kit = cluster.kits.replicas[name]
        old_kit = Path(shutil.copytree(kit, directory / "old-kit"))
        unused_kit = Path(shutil.copytree(cluster.kits.auditor, directory / "unused-kit"))
        rotate_key(cluster, kit, "--address", cluster.replica_configs[name].bind_address)
        others = [replica for replica in cluster.addresses if replica.name != name]
        yield cluster, name, old_kit, unused_kit, others


async def call_method(address: str, kit: Path, name: str, method: str) -> grpc.StatusCode:
    async with create_channel(address, Credentials.load(kit), name) as channel:
        return await channel.unary_unary(method)(b"", timeout=TIMEOUT_SECONDS).code()


def get_replica_status(replica, kit: Path) -> grpc.StatusCode:
    return asyncio.run(
        call_method(replica.address, kit, replica.name, f"/{PROTOCOL_PACKAGE}.Ring/GetStatus")
    )


def is_served_by_etcd(address: str, kit: Path) -> bool:
    """Both of etcd's ports answer GET /version, to a client whose certificate they trust."""
    context = ssl.create_default_context(cafile=kit / "root.pem")
    context.load_cert_chain(kit / "identity.pem")
    connection = HTTPSConnection(*split_address(address), timeout=TIMEOUT_SECONDS, context=context)
    try:
        connection.request("GET", "/version")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def test_other_replicas_train_without_the_rotated_one(rotation):
    cluster, name, *_ = rotation
    assert train_lap(cluster) == set(cluster.bank_configs)
    assert wait_for(cluster, "running")["leader"] != name


def test_replicas_refuse_the_old_key_as_a_client(rotation):
    cluster, name, old_kit, _, others = rotation
    for replica in others:
        assert get_replica_status(replica, cluster.kits.replicas[name]) is grpc.StatusCode.OK
        assert get_replica_status(replica, old_kit) is grpc.StatusCode.PERMISSION_DENIED


def test_etcd_refuses_the_old_key_on_both_ports(rotation):
    cluster, name, old_kit, _, others = rotation
    for replica in others:
        for address in (replica.etcd_peer_address, replica.etcd_client_address):
            wait_until(lambda at=address: is_served_by_etcd(at, cluster.kits.replicas[name]), 60)
            assert not is_served_by_etcd(address, old_kit)


def test_members_refuse_the_old_key_as_a_server(rotation):
    cluster, name, _, unused_kit, _ = rotation
    assert cluster.get_pid(name)
    # This member has not connected since the rotation, and is served before it knows of it.
    config = ClientConfig(kit_directory=unused_kit, replicas=cluster.addresses)
    statuses = call_ring(config, RingClient.get_statuses)
    assert [replica for replica, status in statuses.items() if status is None] == [name]
    findings = asyncio.run(check_replicas(config, config.load_credentials()))
    assert [item.subject for item in findings if item.cause == "key_rotated"] == [name]

    # It remembers the rotation where it reaches no other replica.
    replicas = tuple(replica for replica in cluster.addresses if replica.name == name)
    config = ClientConfig(kit_directory=unused_kit, replicas=replicas)
    assert call_ring(config, RingClient.get_statuses) == {name: None}
    for bank in cluster.bank_configs:
        last_event = [
            event
            for event in list_log_events(cluster, bank, "replica_disconnected")
            if event["replica"] == name
        ][-1]
        assert "CERTIFICATE_VERIFY_FAILED" in last_event["error"]


def test_replica_with_an_empty_disk_refuses_the_old_key_while_it_catches_up(rotation):
    cluster, name, old_kit, _, (replica, _) = rotation
    cluster.kill(replica.name, restart=False)
    shutil.rmtree(cluster.get_state_directory(replica.name))
    (cluster.kits.replicas[replica.name] / "replica-certificates.json").unlink(missing_ok=True)
    cluster.start(replica.name)

    new_kit = cluster.kits.replicas[name]
    wait_until(lambda: get_replica_status(replica, new_kit) is grpc.StatusCode.OK)
    assert get_replica_status(replica, old_kit) is not grpc.StatusCode.OK
    assert not call_ring(cluster.operator_config, lambda c: c.get_status(replica.name)).is_ready


def test_rotated_replica_returns_with_its_new_key(rotation):
    cluster, name, *_ = rotation
    cluster.kill(name)
    wait_for(cluster, "healthy")
    wait_for(cluster, "connected")
    assert train_lap(cluster) == set(cluster.bank_configs)


def test_earlier_request_cannot_bring_its_key_back(rotation, tmp_path):
    cluster, *_ = rotation
    kit = cluster.kits.auditor
    rotate_key(cluster, kit)
    old_request = shutil.copy(next(kit.parent.glob("*.request.json")), tmp_path)
    rotate_key(cluster, kit)

    with pytest.raises(RequestRefusedError, match="replaced by newer ones"):
        run_as_operator(cluster, "member", "rotate", old_request)
    assert get_state(cluster).is_member(Credentials.load(kit).identity)
