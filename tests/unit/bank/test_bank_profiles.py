"""Which profile belongs to which version of a bank's end layers."""

import asyncio
from types import SimpleNamespace

import polars as pl
import pytest

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.bank.rows.manifest import DataSummary
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY, ProfileStore
from ringvet.data.checks.profile import create_file_profile
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.storage.files import DiskFullError

SCHEMA = Schema(label="fraud", columns=(NumericColumn(name="amount"),))


@pytest.fixture
def config(tmp_path):
    (tmp_path / END_LAYER_DIRECTORY).mkdir()
    return SimpleNamespace(
        state_directory=tmp_path, data_path=tmp_path / "bank.csv", input=InputOptions()
    )


def write_data(config, factor):
    pl.DataFrame({"amount": range(0, 100 * factor, factor), "fraud": 0}).write_csv(config.data_path)
    return create_file_profile(config.data_path, SCHEMA, config.input)


def prepare_profile(store, profile):
    store.prepare_profile(DataSummary(source_digest="0" * 64, profile=profile))


def store_end_layers(config, attempt_id):
    (config.state_directory / END_LAYER_DIRECTORY / f"{attempt_id}.ab.pending.safetensors").touch()


def test_replaced_file_counts_only_for_the_turns_that_trained_on_it(config):
    store, dollars = ProfileStore(config), write_data(config, 1)
    prepare_profile(store, dollars)
    asyncio.run(store.activate_profile())
    cents = write_data(config, 100)
    prepare_profile(store, cents)
    store_end_layers(config, 7)  # This turn began before the file was replaced.

    assert ProfileStore(config).find_profile(SCHEMA, EndLayerVersion(7, "ab")) == dollars != cents

    asyncio.run(store.activate_profile())
    store_end_layers(config, 19)

    assert ProfileStore(config).find_profile(SCHEMA, EndLayerVersion(7, "ab")) == dollars
    assert ProfileStore(config).find_profile(SCHEMA, EndLayerVersion(19, "ab")) == cents
    for path in (config.state_directory / PROFILE_DIRECTORY).iterdir():
        assert path.stat().st_mode & 0o077 == 0


def test_profile_that_a_full_disk_refused_is_written_before_the_next_turn(config, monkeypatch):
    def refuse_write(*arguments):
        raise DiskFullError

    store, expected = ProfileStore(config), write_data(config, 1)
    with monkeypatch.context() as patch:
        patch.setattr("ringvet.bank.rows.profile_store.write_atomically", refuse_write)
        prepare_profile(store, expected)
    asyncio.run(store.activate_profile())
    config.data_path.unlink()

    assert store.find_profile(SCHEMA, None) == expected


def test_absent_or_damaged_profile_is_computed_from_the_data_file(config):
    store, expected = ProfileStore(config), write_data(config, 1)
    assert store.find_profile(SCHEMA, None) == expected

    prepare_profile(store, expected)
    (config.state_directory / PROFILE_DIRECTORY / "current.json").write_text("{")
    assert store.find_profile(SCHEMA, None) == expected

    config.data_path.unlink()
    assert store.find_profile(SCHEMA, None) is None


@pytest.mark.parametrize("version", [None, EndLayerVersion(7, "ab")])
def test_restored_summary_is_the_profile_of_a_bank_without_stored_end_layers(config, version):
    store, expected = ProfileStore(config), write_data(config, 1)
    prepare_profile(store, expected)
    ((name, content),) = store.encode_accepted_summary().items()
    (config.state_directory / PROFILE_DIRECTORY / "current.json").unlink()
    (config.state_directory / PROFILE_DIRECTORY / name).write_bytes(content)
    config.data_path.unlink()

    assert store.find_profile(SCHEMA, version) == expected
