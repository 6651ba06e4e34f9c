"""Background jobs finish although a replacement deletes the copy for which they were queued."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from ringvet.bank import local_model_store
from ringvet.bank.accepted_data import get_accepted_config
from ringvet.bank.data_admission import admit_data_file
from ringvet.bank.idle_training import IdleTrainer
from ringvet.bank.privacy_budget import PrivacyBudget, SubmissionId
from tests.unit import test_bank_data_watcher
from tests.unit.test_bank_data_watcher import NEW_ROWS, OLD_ROWS, SETTINGS, replace_file

config = test_bank_data_watcher.config


def admit_new_rows(config):
    replace_file(config, NEW_ROWS.write_csv())
    admit_data_file(config, SETTINGS)


@pytest.fixture
def trainer(config):
    """Return a trainer whose data file is replaced while a job is queued."""

    async def run_job(job):
        admit_new_rows(config)
        return job()

    admit_data_file(config, SETTINGS)
    return IdleTrainer(config, SETTINGS, Mock(), SimpleNamespace(run_job=run_job), lambda *_: None)


def test_queued_local_model_trains_on_the_new_rows(config, trainer):
    asyncio.run(trainer._update_local_model(get_accepted_config(config), source_key=""))
    assert len(local_model_store.load_local_model(config).calibration_rows) == len(NEW_ROWS)


def test_queued_expert_trains_on_the_new_rows(config, trainer):
    state = SimpleNamespace(list_experts=lambda _: {})
    asyncio.run(trainer._store_next_entry(get_accepted_config(config), state, SubmissionId(), 0))
    (entry,) = PrivacyBudget(config.state_directory).entries
    assert len(entry.row_hashes) > len(OLD_ROWS)


def test_local_model_survives_a_replacement_during_its_training(config, monkeypatch):
    admit_data_file(config, SETTINGS)
    monkeypatch.setattr(local_model_store, "train_local_model", lambda *_: admit_new_rows(config))
    stored = local_model_store.load_or_train_local_model(config, SETTINGS.data_schema)
    assert len(stored.calibration_rows) == len(OLD_ROWS)
