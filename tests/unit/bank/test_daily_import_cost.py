"""What a bank spends on each daily file does not grow with its age."""

import asyncio
import threading

import polars as pl

from ringvet.bank.rows import batch_files, history
from ringvet.bank.rows.data_watcher import DataWatcher
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days


def test_every_load_runs_on_one_thread_that_nothing_else_uses(tmp_path):
    """Each thread that loads rows keeps the freed memory in its own arena."""
    bank, loading_threads, other_threads = StoredBank(tmp_path), [], set()
    watcher = DataWatcher(
        bank.config,
        SCHEMA,
        lambda _: loading_threads.append(threading.current_thread()),
        lambda *_: None,
    )

    async def load_days():
        for day in range(3):
            bank.import_rows(generate_days(day))
            await watcher.load_data()
            other_threads.add(await asyncio.to_thread(threading.current_thread))

    asyncio.run(load_days())

    assert loading_threads == 3 * loading_threads[:1]
    assert loading_threads[0] not in other_threads


def test_small_batches_are_joined_in_order_up_to_a_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(history, "MAX_JOINED_ROW_COUNT", 500)
    bank = StoredBank(tmp_path)
    for day in range(5):
        bank.import_rows(generate_days(day))

    frames = list(bank.load_rows().iterate_values())

    assert [frame.height for frame in frames] == [400, 400, 200]
    assert pl.concat(frames)["amount"].equals(generate_days(0, 5)["amount"])


def test_expired_batches_are_read_once_together(tmp_path, monkeypatch):
    bank, digests = StoredBank(tmp_path, retention_days=1, label_delay_days=0), []
    for day in range(0, 15, 3):
        bank.import_rows(generate_days(day))
    read_index = batch_files.read_index
    monkeypatch.setattr(
        batch_files, "read_index", lambda *item: digests.append(item[1]) or read_index(*item)
    )

    rows = bank.load_rows()

    assert [batch.row_count for batch in rows.manifest.batches] == [0, 0, 0, 0, 200]
    assert rows.index.height == 200 and len(digests) == 2
