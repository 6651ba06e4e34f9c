"""Each file of data_path settles, fails and is retried by itself."""

import asyncio
import errno
import itertools

import polars as pl
import pytest
from structlog.testing import capture_logs

from ringvet.bank.rows import configured_files, data_watcher, source_files
from ringvet.bank.rows.data_watcher import DataWatcher
from ringvet.concurrency import run_until_first_completes
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

DAY, NEXT_DAY = generate_days(0), generate_days(1)


@pytest.fixture
def bank(tmp_path, monkeypatch):
    monkeypatch.setattr(data_watcher, "POLL_INTERVAL_SECONDS", 0.01)
    bank = StoredBank(tmp_path)
    bank.config.data_path.mkdir()
    bank.import_rows(DAY)
    return bank


def deliver_file(bank, name, rows):
    bank.write_file(rows).replace(bank.config.data_path / name)


def run_watcher(bank, run_scenario):
    """run_scenario receives a function that waits until the loaded rows satisfy a predicate."""
    watcher = DataWatcher(bank.config, SCHEMA, lambda rows: rows.index.height, lambda *_: None)

    async def wait_until(predicate):
        while not predicate(watcher.latest):
            await asyncio.sleep(0.01)

    async def run_tasks():
        await watcher.load_data()
        async with asyncio.timeout(60):
            await run_until_first_completes(watcher.run(), run_scenario(wait_until))

    asyncio.run(run_tasks())


def test_growing_file_blocks_nothing_and_keeps_its_position(bank, monkeypatch):
    get_status, counter = configured_files.get_input_status, itertools.count()
    corrected = NEXT_DAY.head(5).with_columns(pl.col("amount") + 1)

    async def run_scenario(wait_until):
        with monkeypatch.context() as patch:
            patch.setattr(
                configured_files,
                "get_input_status",
                lambda path: next(counter) if path.name == "a.csv" else get_status(path),
            )
            deliver_file(bank, "a.csv", NEXT_DAY)
            deliver_file(bank, "b.csv", corrected)
            await wait_until(lambda row_count: row_count == 205)
            await asyncio.to_thread(bank.delete_rows, DAY.head(10))
            await wait_until(lambda row_count: row_count == 195)
        await wait_until(lambda row_count: row_count == 390)

    run_watcher(bank, run_scenario)

    assert bank.list_rows() == describe_rows(DAY[10:], corrected, NEXT_DAY[5:])


def test_full_disk_is_logged_and_retried_beside_an_invalid_file(bank, monkeypatch):
    reader_type, errors = source_files.FileReader, [OSError(errno.ENOSPC, "No space left")]

    def create_reader(path, *arguments):
        if path.name == "b.csv" and errors:
            raise errors.pop()
        return reader_type(path, *arguments)

    monkeypatch.setattr(source_files, "FileReader", create_reader)
    deliver_file(bank, "a.csv", DAY.drop("amount"))
    deliver_file(bank, "b.csv", NEXT_DAY)

    with capture_logs() as logs:
        run_watcher(bank, lambda wait_until: wait_until(lambda row_count: row_count == 400))

    assert any("No space left" in item.get("error", "") for item in logs)


def test_log_has_what_an_import_ignored(bank):
    bank.update_config(labels_path=bank.write_file(NEXT_DAY.select("id", fraud=1)))

    with capture_logs() as logs:
        run_watcher(bank, lambda wait_until: wait_until(bool))

    (detail,) = (item["detail"] for item in logs if item["event"] == "file_unusual")
    assert "is that of a stored row" in detail


def test_redelivery_is_reported_unless_the_file_is_only_examined_again(bank):
    bank.update_config(labels_path=bank.write_file(labels := DAY.head(1).select("id", fraud=1)))
    bank.import_configured_files()
    bank.import_labels(labels, 0)
    bank.update_config(input=bank.config.input.model_copy(update={"missing_values": ("-9",)}))
    assert [item.notices for item in bank.import_configured_files()] == [()]

    # The file system's clock may be a few milliseconds behind.
    read_time = bank.load_rows().manifest.batches[1].read_unix_nanoseconds
    while bank.write_file(labels).replace(bank.config.labels_path).stat().st_ctime_ns <= read_time:
        pass

    assert [item.ignored_count for item in bank.import_configured_files()] == [1]
