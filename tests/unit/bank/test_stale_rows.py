"""An import deletes a batch file between the load of the rows and the read of their values."""

import asyncio
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from ringvet.bank.background import JobFailedError
from ringvet.bank.background_training import BackgroundTrainer
from ringvet.bank.rows.bank_rows import StaleRowsError
from ringvet.bank.rows.data_watcher import DataWatcher
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days


@pytest.fixture
def bank(tmp_path):
    bank = StoredBank(tmp_path)
    bank.update_config(data_path=bank.write_file(generate_days(0, 3)))
    bank.import_configured_files()
    return bank


def replace_batch_file(bank):
    bank.delete_rows(generate_days(0).head(1))


def test_error_names_the_deleted_file_and_not_the_cache(bank):
    rows = bank.load_rows()
    replace_batch_file(bank)

    with capture_logs() as events, pytest.raises(StaleRowsError, match=r"parquet was deleted"):
        rows.create_dataset()

    assert not events
    assert bank.load_rows().create_dataset().row_count == 599


def test_watcher_loads_the_rows_again(bank):
    attempts = []

    def count_rows(rows):
        if rows.index.height == 600:
            replace_batch_file(bank)
        return rows.create_dataset().row_count

    watcher = DataWatcher(bank.config, SCHEMA, count_rows, lambda *item: attempts.append(item))
    asyncio.run(watcher.load_data())

    assert attempts == [(599, False)]


def test_background_job_restarts_only_while_the_manifest_changes(bank):
    client = SimpleNamespace(credentials=bank.config.load_credentials())
    trainer, data_keys = BackgroundTrainer(bank.config, SETTINGS, client, None, None), []

    async def fail_update(_, data_key):
        if not data_keys:
            replace_batch_file(bank)
        data_keys.append(data_key)
        raise JobFailedError(f"failure {len(data_keys)}")

    with pytest.raises(JobFailedError, match="failure 2"):
        asyncio.run(trainer._run_update(fail_update))

    assert data_keys[0] != data_keys[1] == bank.load_rows().data_key
