"""Fixtures and helpers that test_certificate_renewal.py shares with other tests."""

import time
from datetime import timedelta
from functools import partial

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.consortium import local
from ringvet.consortium.founding import found_consortium
from ringvet.protocol.identity import load_certificates
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.credentials import Credentials
from tests.support.live_cluster import (
    create_cluster,
    read_metrics,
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
