"""Paths that are not UTF-8."""

from contextlib import suppress

import pytest

from ringvet.consortium.config import ClientConfig, ReplicaAddress, save_config
from ringvet.errors import RingvetError


@pytest.mark.xfail(strict=True, raises=UnicodeEncodeError, reason="README.md, Known issues")
def test_path_in_a_configuration_is_stored_or_refused_with_its_cause(tmp_path):
    replicas = (ReplicaAddress(name="replica", address="127.0.0.1:1"),)
    config = ClientConfig(kit_directory=tmp_path / "z\udcfcrich", replicas=replicas)

    with suppress(RingvetError):
        save_config(config, path := tmp_path / "operator.toml")
        assert path.exists()
