"""A bank works with its stored rows while it reads its files again for an added column."""

import asyncio

import polars as pl

from ringvet.bank.rows import data_watcher
from ringvet.bank.rows.configured_files import are_files_imported, are_files_read_again
from ringvet.bank.rows.data_watcher import DataWatcher
from ringvet.concurrency import run_until_first_completes
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

GROWN_SCHEMA = grow_schema(
    SCHEMA, SCHEMA.model_copy(update={"columns": (*SCHEMA.columns, NumericColumn(name="risk"))})
)


def write_files(bank, risk):
    bank.config.data_path.mkdir(exist_ok=True)
    for day in range(3):
        rows = generate_days(day).with_columns(risk=pl.lit(risk))
        rows.write_csv(bank.config.data_path / f"day-{day}.csv")


def test_stored_rows_load_before_the_files_are_read_for_an_added_column(tmp_path, monkeypatch):
    monkeypatch.setattr(data_watcher, "POLL_INTERVAL_SECONDS", 0.01)
    write_files(bank := StoredBank(tmp_path), 1.5)
    bank.import_configured_files()

    async def run_watcher():
        attempts = asyncio.Queue()
        watcher = DataWatcher(
            bank.config, GROWN_SCHEMA, lambda rows: rows, lambda rows, _: attempts.put_nowait(rows)
        )
        await watcher.load_data()
        stored_rows = attempts.get_nowait()
        assert not are_files_imported(bank.config, GROWN_SCHEMA)
        await asyncio.wait_for(run_until_first_completes(watcher.run(), attempts.get()), 60)
        return stored_rows, watcher.latest

    stored_rows, filled_rows = asyncio.run(run_watcher())

    assert are_files_imported(bank.config, GROWN_SCHEMA)
    assert stored_rows.index.height == filled_rows.index.height > 0
    assert stored_rows.data_key != filled_rows.data_key


def test_changed_files_are_imported_before_the_first_load(tmp_path):
    write_files(bank := StoredBank(tmp_path), 1.5)
    bank.import_configured_files()

    write_files(bank, 2.25)

    assert not are_files_read_again(bank.config, GROWN_SCHEMA)
