"""Every founder's certificate expires at the same time, and the consortium is renewed."""

import shutil
import time
from datetime import timedelta
from functools import partial

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.consortium import local
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import call_ring
from ringvet.consortium.founding import found_consortium
from ringvet.protocol.identity import load_certificates
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import Credentials
from tests.live_cluster import (
    create_cluster,
    read_metrics,
    rotate_key,
    run_as_operator,
    run_command,
    train_lap,
    wait_for,
)


def show_status(cluster, *options):
    config_path = cluster.kits.operator.with_name("operator.toml")
    return CliRunner().invoke(app, ["status", "--config", str(config_path), *map(str, options)])


def get_expiry_seconds(kit):
    certificate = load_certificates(Credentials.load(kit).certificate_pem)[0]
    return certificate.not_valid_after_utc.timestamp()


def train_before_expiry(directory, replica_count, monkeypatch):
    """Return a stopped cluster that trained a lap, with its status and metrics at that time."""
    for seconds in (15, 45, 135, 405):  # A slow machine needs the longer ones.
        found = partial(found_consortium, validity=timedelta(seconds=seconds))
        monkeypatch.setattr(local, "found_consortium", found)
        (path := directory / str(seconds)).mkdir()
        address = find_free_address()
        options = {"replica_count": replica_count, "metrics_addresses": {"replica-0": address}}
        with create_cluster(path, 3, 1, policy="none", **options) as cluster:
            timeout_seconds = max(0, get_expiry_seconds(cluster.kits.operator) - time.time())
            result = show_status(cluster, "--wait", "complete", "--timeout", timeout_seconds)
            if result.exit_code == 0:
                return path, result.output, read_metrics(address)
    pytest.fail("the ring did not train one lap")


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
    for kit in (kits.banks["bank-000"], kits.operator, kits.banks["bank-001"]):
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
