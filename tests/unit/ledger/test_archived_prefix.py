"""A log whose oldest entries have moved to archives still returns them, and still finds damage."""

import asyncio
import shutil
import sqlite3
from contextlib import closing

import pytest

from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import (
    EntriesArchivedError,
    EntryLogError,
    get_incomplete_marker_path,
    iterate_entries,
    load_prefix,
    open_entry_log,
)
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.ledger.prefix_adoption import adopt_prefix
from ringvet.replica import ledger_archiving
from ringvet.replica.ledger_archiving import archive_segment, archive_segments_continuously
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import RingDriver
from tests.support.segment_archives import create_archives, unmount_archives


@pytest.fixture(scope="module")
def entries():
    (ring := RingDriver(bank_count=4)).accept_attempts(8)
    return [entry.to_bytes() for entry in ring.entries[:35]]


@pytest.fixture
def path(tmp_path, entries):
    """A log with two segments of 10 entries, and 15 entries after them."""

    async def create_log():
        async with open_entry_log(path) as log:
            await log.append(0, entries)
            for _ in range(2):
                assert await archive_segment(log, create_archives(tmp_path), 10)

    path = tmp_path / "state" / "ledger.sqlite"
    asyncio.run(create_log())
    return path


def open_log(path):
    return open_entry_log(path, create_archives(path.parents[1]))


def execute_statement(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(statement).fetchall()


@run_in_event_loop
async def test_every_range_is_read_after_a_restart_and_with_one_archive_lost(path, entries):
    shutil.rmtree(path.parents[1] / "archives" / "0")

    async with open_log(path) as log:
        await log.verify_old_entries()
        for start in range(len(entries) + 1):
            for limit in (0, 1, 7, 100):
                assert await log.read(start, limit) == entries[start : start + limit]

    assert execute_statement(path, "SELECT count(*) FROM entries WHERE entry_index >= 0") == [(15,)]
    assert execute_statement(path, "PRAGMA user_version") == [(2,)]
    assert list(iterate_entries(path, 19)) == entries[19:]
    with pytest.raises(EntriesArchivedError):
        list(iterate_entries(path, 18))


@run_in_event_loop
async def test_outage_of_the_archives_is_no_corruption(path, entries):
    async with open_log(path) as log:
        with unmount_archives(path.parents[1]):
            with pytest.raises(LedgerUnavailableError, match="entry 3 is only in the archives"):
                await log.read(3, 1)
            await log.verify_old_entries()
            assert await log.read(19, 100) == entries[19:]

        assert await log.read(3, 1) == entries[3:4]
        assert not log.corruption_found.is_set()


@pytest.mark.parametrize(
    ("archive_count", "snapshot_length", "local_entry_count", "expected_length"),
    [(0, 35, 1, 0), (1, 35, 1, 0), (2, 19, 1, 10), (2, 35, 15, 20), (2, 35, 16, 10)],
)
@run_in_event_loop
async def test_only_old_entries_with_two_copies_and_a_snapshot_are_deleted(
    tmp_path,
    monkeypatch,
    entries,
    archive_count,
    snapshot_length,
    local_entry_count,
    expected_length,
):
    class IdleError(Exception):
        pass

    async def raise_when_idle(_seconds):
        raise IdleError

    settings = ArchiveSettings(local_entry_count=local_entry_count, segment_entry_count=10)
    archives = create_archives(tmp_path, archive_count)
    async with open_entry_log(path := tmp_path / "ledger.sqlite") as log:
        await log.append(0, entries)
        with monkeypatch.context() as patch, pytest.raises(IdleError):
            patch.setattr(ledger_archiving.asyncio, "sleep", raise_when_idle)
            await archive_segments_continuously(log, archives, settings, lambda: snapshot_length)

    assert load_prefix(path).length == expected_length
    assert list(iterate_entries(path, expected_length)) == entries[expected_length:]
    assert execute_statement(path, "PRAGMA user_version") == [(2 if expected_length else 1,)]


@run_in_event_loop
async def test_segment_ends_early_at_its_byte_limit(tmp_path, monkeypatch, entries):
    monkeypatch.setattr(ledger_archiving, "MAX_SEGMENT_BYTES", sum(map(len, entries[:4])))
    async with open_log(tmp_path / "state" / "ledger.sqlite") as log:
        await log.append(0, entries)

        assert await archive_segment(log, create_archives(tmp_path), 10)
        assert (log.prefix.length, await log.read(0, 100)) == (4, entries)


@run_in_event_loop
async def test_entries_with_a_broken_hash_chain_are_not_archived(tmp_path, entries):
    async with open_entry_log(tmp_path / "ledger.sqlite") as log:
        await log.append(0, entries[:5] + entries[6:])

        with pytest.raises(EntryLogError, match=r"entry 5 of .* breaks the hash chain"):
            await archive_segment(log, create_archives(tmp_path), 10)
        assert log.prefix.length == 0


@pytest.mark.parametrize(
    ("statement", "expected_length"),
    [
        ("DELETE FROM entries WHERE entry_index = -1", 0),
        ("UPDATE entries SET data = replace(data, ':20', ':25') WHERE entry_index = -1", 0),
        ("DELETE FROM entries WHERE entry_index BETWEEN 20 AND 24", 20),
        ("UPDATE entries SET data = x'00' WHERE entry_index = 27", 27),
    ],
)
@run_in_event_loop
async def test_missing_or_corrupt_rows_are_damage(path, entries, statement, expected_length):
    execute_statement(path, statement)

    async with open_log(path) as log:
        assert log.length == expected_length
        assert await log.read(0, 100) == entries[:expected_length]
        await log.append(log.length, entries[expected_length:])
        assert await log.read(0, 100) == entries

    assert get_incomplete_marker_path(path).exists()


@pytest.mark.parametrize("fault", ["corrupt row", "deleted file"])
@run_in_event_loop
async def test_open_log_writes_its_list_of_segments_again(path, entries, fault):
    async with open_log(path) as log:
        if fault == "corrupt row":
            execute_statement(path, "UPDATE entries SET data = x'00' WHERE entry_index = -1")
            await log.verify_old_entries()
        else:
            shutil.rmtree(path.parent)
            await log.rewrite_deleted_files()

    async with open_log(path) as log:
        assert (log.prefix.length, await log.read(0, 100)) == (20, entries)


@pytest.mark.parametrize(
    ("stored_count", "lost_names", "is_adopted"),
    [(0, "01", True), (5, "", True), (5, "0", True), (5, "01", False), (10, "01", True)],
)
@run_in_event_loop
async def test_log_gives_up_its_entries_for_a_prefix_only_if_two_copies_hold_them(
    tmp_path, path, entries, stored_count, lost_names, is_adopted
):
    for name in lost_names:
        shutil.rmtree(tmp_path / "archives" / name / "objects")

    async with open_log(tmp_path / "other" / "ledger.sqlite") as log:
        await log.append(0, entries[:stored_count])

        assert await adopt_prefix(log, load_prefix(path)) == is_adopted
        assert log.length == (20 if is_adopted else stored_count)
        assert await log.read(0, stored_count) == entries[:stored_count]
