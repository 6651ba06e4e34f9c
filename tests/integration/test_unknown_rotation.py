"""A member that reaches only the holder of a replica's replaced key."""

import shutil
import socket

import pytest

from ringvet.consortium.config import ClientConfig, split_address
from ringvet.consortium.connection import call_ring
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import ROSTER_FILE
from tests.support.commands import wait_until
from tests.support.live_cluster import create_cluster, rotate_key, wait_for

pytestmark = pytest.mark.xdist_group("unknown_rotation")

BANK, REPLICA = "bank-000", "replica-0"


def rotate_replica(cluster):
    address = cluster.replica_configs[REPLICA].bind_address
    rotate_key(cluster, cluster.kits.replicas[REPLICA], "--address", address)


def start_old_replica(cluster, old_directory):
    """Stop the banks, and replace REPLICA by its copy from before the rotation."""
    for name in (*cluster.bank_configs, *cluster.replica_configs):
        cluster.kill(name, restart=False)
    shutil.rmtree(directory := cluster.kits.replicas[REPLICA].parent)
    old_directory.rename(directory)
    cluster.start(REPLICA)


def copy_replica(cluster, output_directory):
    cluster.kill(REPLICA, restart=False)
    shutil.copytree(cluster.kits.replicas[REPLICA].parent, output_directory)
    cluster.start(REPLICA)
    wait_for(cluster, "connected")
    return output_directory


def is_trusted(config):
    return call_ring(config, RingClient.get_statuses)[REPLICA] is not None


@pytest.fixture(scope="module")
def configs(tmp_path_factory):
    """A bank that saw the rotation and cannot write its kit, and an auditor that did not see it."""
    directory = tmp_path_factory.mktemp("rotation")
    cluster = create_cluster(directory, 3, 1, policy="none", replica_count=1)
    roster_path = cluster.kits.banks[BANK] / ROSTER_FILE
    roster_path.mkdir()  # Unlike a file mode, this also keeps root from writing.
    with cluster:
        wait_for(cluster, "complete")
        old_directory = copy_replica(cluster, directory / "old-replica")
        rotate_replica(cluster)
        cluster.kill(REPLICA)
        wait_for(cluster, "connected")
        start_old_replica(cluster, old_directory)
        auditor = ClientConfig(kit_directory=cluster.kits.auditor, replicas=cluster.addresses)
        wait_until(lambda: is_listening(cluster.addresses[0].address))
        yield cluster.bank_configs[BANK], auditor


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(split_address(address)) == 0


def test_bank_with_a_read_only_kit_refuses_the_old_key_after_a_restart(configs):
    assert not is_trusted(configs[0])


def test_only_a_member_that_has_not_seen_the_rotation_trusts_the_old_key(configs):
    """The limit of docs/threat-model.md: nothing that it can reach tells it of the rotation."""
    assert list(map(is_trusted, configs)) == [False, True]
