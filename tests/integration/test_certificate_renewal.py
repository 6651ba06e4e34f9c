"""Every founder's certificate expires at the same time, and the consortium is renewed."""

import shutil
import time

import pytest

from ringvet.consortium import local
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import call_ring
from ringvet.transport.client import RingClient
from tests.support.certificate_renewal import get_expiry_seconds, show_status, train_before_expiry
from tests.support.live_cluster import (
    create_cluster,
    rotate_key,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_consortium_is_renewed_after_every_certificate_expired(
    tmp_path, monkeypatch, replica_count
):
    directory, output, metrics = train_before_expiry(tmp_path, replica_count, monkeypatch)
    cluster = create_cluster(directory, 3, 1, policy="none", replica_count=replica_count)
    kits = cluster.kits
    expiry_seconds = get_expiry_seconds(kits.banks["bank-000"])
    assert "certificates expire from" in output
    assert "bank-001" in output.partition("Warning")[2]
    assert metrics["ringvet_certificate_expiry_timestamp_seconds", "bank"] == expiry_seconds

    time.sleep(max(0, get_expiry_seconds(kits.auditor) + 1 - time.time()))
    expired_kit = shutil.copytree(kits.banks["bank-000"], tmp_path / "expired-kit")
    result = show_status(cluster)
    assert result.exit_code == 1
    assert "expired certificates: " in result.output

    for name, kit in kits.replicas.items():
        rotate_key(cluster, kit, "--address", cluster.replica_configs[name].bind_address, count=1)
    for kit in (kits.operator, kits.banks["bank-000"], kits.banks["bank-001"]):
        rotate_key(cluster, kit, count=1)
    first_renewal = shutil.copytree(kits.banks["bank-001"], tmp_path / "first-renewal")
    with cluster:
        wait_for(cluster, "healthy")
        # Members that were left out are renewed through the running ring.
        for name in ("bank-001", "bank-002"):
            rotate_key(cluster, kits.banks[name])
            cluster.kill(name)
        wait_for(cluster, "connected")
        assert train_lap(cluster) == set(kits.banks)

        for kit in (expired_kit, first_renewal):
            config = ClientConfig(kit_directory=kit, replicas=cluster.addresses)
            assert set(call_ring(config, RingClient.get_statuses).values()) == {None}
        assert list(wait_for(cluster, "healthy")["expiring_certificates"]) == [local.AUDITOR_NAME]
        run_as_operator(cluster, "ledger", "export", "--output", tmp_path / "ledger.jsonl")
    run_command("ledger", "verify", tmp_path / "ledger.jsonl", "--root", expired_kit / "root.pem")
