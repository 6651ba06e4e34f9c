"""Fixtures and helpers that test_bank_backup.py shares with other tests."""

import asyncio

import pytest

from ringvet.bank.backup import create_bank_backup
from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.private_seed import (
    store_private_seed,
)
from ringvet.bank.rows.manifest import DataSummary
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.consortium.local import provision_local_consortium
from ringvet.data.checks.profile import create_file_profile
from ringvet.protocol.rules import RingRules
from tests.support.bank_data_watcher import CENT_ROWS, OLD_ROWS, SCHEMA, SETTINGS

FIRST_SEED = b"1" * 32


def train_turns(config, rows, attempt_ids):
    rows.write_csv(config.data_path)
    profile, profiles = (
        create_file_profile(config.data_path, SCHEMA, config.input),
        ProfileStore(config),
    )
    store = EndLayerStore(config.state_directory, SETTINGS, b"seed")
    profiles.prepare_profile(DataSummary(source_digest="0" * 64, profile=profile))
    for attempt_id in attempt_ids:
        asyncio.run(profiles.activate_profile())
        store.store_pending(attempt_id, store.load(None))
        store.commit(attempt_id)


@pytest.fixture
def config(tmp_path):
    """A bank with turns 3 and 7 on different files, and its backup in tmp_path / "backup"."""
    kits = provision_local_consortium(tmp_path, ["a", "b"], ["replica"], RingRules(), SETTINGS, 0)
    config = BankConfig(
        kit_directory=kits.banks["a"],
        state_directory=tmp_path / "state",
        replicas=(ReplicaAddress(name="replica", address="127.0.0.1:1"),),
        data_path=tmp_path / "bank.csv",
    )
    train_turns(config, OLD_ROWS, [3])
    train_turns(config, CENT_ROWS, [7])
    store_private_seed(config.state_directory, FIRST_SEED)
    assert create_bank_backup(config, tmp_path / "backup")[1] == []
    return config
