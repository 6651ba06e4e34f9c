"""Validation of the TOML files, and their reference in docs/configuration.md."""

from pathlib import Path

import pytest

from ringvet.consortium.config import (
    ArchiveLocation,
    ArchiveSettings,
    BankConfig,
    ConfigError,
    ReplicaAddress,
    ReplicaConfig,
    load_config,
    load_replica_config,
    save_config,
)
from ringvet.protocol.rules import RingRules
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport.access import PeerLimits

REPLICA_TOML = """
kit_directory = "kit"
state_directory = "/data"
bind_address = "[::]:7400"

[[replicas]]
name = "r1"
address = "r1.test:443"
"""


def test_paths_are_relative_to_the_file_and_etcd_ports_follow(tmp_path):
    (path := tmp_path / "replica.toml").write_text(REPLICA_TOML)
    config = load_replica_config(path)

    assert (config.kit_directory, config.state_directory) == (tmp_path / "kit", Path("/data"))
    assert config.etcd_peer_bind_address == "[::]:7401"
    assert config.replicas[0].etcd_client_address == "r1.test:445"
    save_config(config, path)
    assert load_config(path) == config


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("state_directory", "state_dir", "state_directory: required key is missing"),
        ("state_directory", "state_dir", "state_dir: unknown key"),
        ("[::]:7400", "7400", "bind_address: '7400' is not HOST:PORT"),
        ("r1.test:443", "https://r1.test", "replicas.0.address: 'https://r1.test' is not"),
        ("r1.test:443", "r1.test:65535", "replicas.0.etcd_peer_address"),
        ('"r1"', '"Replica One"', "must be a DNS label"),
        ('"kit"', "kit", "not valid TOML"),
        ("[[", '[[replicas]]\nname = "r1"\naddress = "a:1"\n[[', "two [[replicas]] have the name"),
        ("[[", "[timeouts]\nheartbeat_timeout_seconds = 0.1\n[[", "heartbeat_interval_seconds"),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, old, new, expected):
    (path := tmp_path / "replica.toml").write_text(REPLICA_TOML.replace(old, new))
    with pytest.raises(ConfigError) as raised:
        load_replica_config(path)
    assert str(path) in str(raised.value)
    assert expected in str(raised.value)


def test_reference_lists_every_key():
    reference = (Path(__file__).parents[3] / "docs" / "configuration.md").read_text()
    documents = (BankConfig, ReplicaConfig, ReplicaAddress, Timeouts, PeerLimits, RingRules)
    documents += (ArchiveSettings, ArchiveLocation)
    keys = {key for document in documents for key in document.model_fields}
    assert [
        key for key in keys if f"`{key}`" not in reference and f"[{key}]" not in reference
    ] == []
