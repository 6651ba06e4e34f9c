"""The dashboard names the option or parameter that is wrong."""

import asyncio
import re
from pathlib import Path

import pytest

from ringvet.consortium.config import ClientConfig, ConfigError, ReplicaAddress
from ringvet.dashboard.server import DashboardOptions, RingFollower, create_app, serve_dashboard
from ringvet.simulation.cluster import find_free_address


def start_dashboard(directory, **options):
    replicas = (ReplicaAddress(name="r1", address=find_free_address()),)
    config = ClientConfig(kit_directory=directory, replicas=replicas)
    asyncio.run(serve_dashboard(config, DashboardOptions(find_free_address(), **options)))


def test_missing_password_file_is_named(tmp_path):
    with pytest.raises(ConfigError, match=r"--password-file: .*missing is not a file"):
        start_dashboard(tmp_path, password_path=tmp_path / "missing")


def test_invalid_tls_file_is_named(tmp_path):
    (path := tmp_path / "tls.pem").write_text("not PEM")
    with pytest.raises(ConfigError, match=r"--tls-file: .*tls\.pem must hold"):
        start_dashboard(tmp_path, tls_path=path)


@pytest.mark.parametrize("value", [b"x", b"0", b""])
def test_invalid_before_parameter_gets_a_sentence(value):
    scope = {"type": "http", "method": "GET", "path": "/", "query_string": b"before=" + value}
    app, replies = create_app(RingFollower(), "localhost", None), asyncio.Queue()
    asyncio.run(app(scope | {"headers": [(b"host", b"localhost")]}, None, replies.put))

    assert replies.get_nowait()["status"] == 422
    assert replies.get_nowait()["body"].startswith(b"The parameter `before` must be")


def test_compose_gives_a_replica_as_many_open_files_as_systemd():
    directory = Path(__file__).parents[3] / "deploy"
    (limit,) = re.findall(r"LimitNOFILE=(\d+)", (directory / "ringvet-replica.service").read_text())
    assert f"nofile: {limit}\n" in (directory / "compose.yaml").read_text()
