"""A bank's file is loaded again when it changes, and an invalid one leaves the old rows in use."""

import asyncio

from structlog.testing import capture_logs

from ringvet.bank import data_watcher
from ringvet.bank.data_watcher import DataWatcher
from ringvet.concurrency import run_until_first_completes
from ringvet.data.loading import count_rows


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


def test_only_valid_replacements_are_loaded(tmp_path, monkeypatch):
    monkeypatch.setattr(data_watcher, "POLL_INTERVAL_SECONDS", 0.01)
    path, row_counts = tmp_path / "bank.csv", []
    watcher = DataWatcher(path, lambda: count_rows(path), row_counts.append)

    def replace_file(text):
        (tmp_path / "new.csv").write_text(text)
        (tmp_path / "new.csv").replace(path)

    async def replace_files(events):
        replace_file("a,y\n1,0\n2\n3,0\n")
        await wait_until(lambda: len(events) == 1)
        path.unlink()
        await wait_until(lambda: len(events) == 2)
        assert watcher.latest == 1
        replace_file("a,y\n1,0\n2,0\n")
        await wait_until(lambda: len(row_counts) == 2)

    async def run_watcher(events):
        await watcher.load_data()
        await run_until_first_completes(watcher.run(), replace_files(events))

    replace_file("a,y\n1,0\n")
    with capture_logs() as events:
        asyncio.run(run_watcher(events))

    assert (row_counts, watcher.latest) == ([1, 2], 2)
    assert [event["event"] for event in events] == ["data_not_reloaded"] * 2
    assert "row 3" in events[0]["error"]
    assert "no such file" in events[1]["error"]
