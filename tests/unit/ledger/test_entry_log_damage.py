"""Whatever byte of ledger.sqlite is damaged, the log opens with a prefix and accepts appends."""

import asyncio
import os
import sqlite3
from contextlib import closing, suppress

import pytest

from ringvet.ledger import entry_log
from ringvet.ledger.entry_log import (
    EntryLogError,
    connect_database,
    insert_entries,
    open_entry_log,
)

ENTRIES = [bytes([index]) * 3000 for index in range(12)]
STORED_COUNT = 6
PAGE_BYTES = 4096
LOW_VERSION_BYTE = 63


def create_database(path):
    with closing(connect_database(path)) as connection:
        insert_entries(connection, 0, ENTRIES[:STORED_COUNT])
    return path.read_bytes()


async def complete_log(path):
    """Do as a replica does: copy what is missing, and open the log again once after an error."""
    for _ in range(2):
        with suppress(EntryLogError):
            async with open_entry_log(path) as log:
                await log.append(log.length, ENTRIES[log.length :])
                return await log.read(0, len(ENTRIES) + 1)
    return None


@pytest.mark.parametrize("bit", [0x02, 0x80])
def test_any_flipped_bit_in_the_headers_or_the_schema_is_repaired(tmp_path, bit):
    data = create_database(tmp_path / "ledger.sqlite")
    offsets = {*range(112), *range(PAGE_BYTES - 110, PAGE_BYTES + 16)} - {LOW_VERSION_BYTE}
    unrepaired_offsets = []

    for offset in sorted(offsets):
        path = tmp_path / f"{offset}.sqlite"
        path.write_bytes(data[:offset] + bytes([data[offset] ^ bit]) + data[offset + 1 :])
        if asyncio.run(complete_log(path)) != ENTRIES:
            unrepaired_offsets.append(offset)

    assert unrepaired_offsets == []


def test_later_format_and_full_disk_are_no_damage(tmp_path, monkeypatch):
    path = tmp_path / "ledger.sqlite"
    create_database(path)

    def connect_with_limit(path):
        connection = connect_database(path)
        connection.execute("PRAGMA max_page_count = 1")
        return connection

    with monkeypatch.context() as patch:
        patch.setattr(entry_log, "connect_database", connect_with_limit)
        assert asyncio.run(complete_log(path)) is None
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 3")
    assert asyncio.run(complete_log(path)) is None

    assert [item.name for item in tmp_path.iterdir()] == ["ledger.sqlite"]


def test_error_of_the_environment_does_not_end_the_intact_prefix(tmp_path, monkeypatch):
    path = tmp_path / "ledger.sqlite"
    path.write_bytes(create_database(path).replace(bytes([5]) * 100, b"x" * 100, 1))
    connect = sqlite3.connect

    def connect_without_source(database, uri=False):
        """SQLite reports SQLITE_CANTOPEN, as when it has no inode for the source's journal."""
        return connect(database.replace("ledger", "absent") if uri else database, uri=uri)

    async def get_length():
        async with open_entry_log(path) as log:
            return log.length

    with monkeypatch.context() as patch, pytest.raises(EntryLogError, match="cannot repair"):
        patch.setattr(sqlite3, "connect", connect_without_source)
        asyncio.run(get_length())

    assert asyncio.run(get_length()) == 5


@pytest.mark.parametrize("expected_length", range(STORED_COUNT, len(ENTRIES)))
@pytest.mark.parametrize("extra_byte_count", [0, PAGE_BYTES + 100])
def test_wal_that_is_truncated_while_open_is_repaired(tmp_path, expected_length, extra_byte_count):
    path, wal_path = tmp_path / "ledger.sqlite", tmp_path / "ledger.sqlite-wal"
    create_database(path)

    async def truncate_wal():
        async with open_entry_log(path) as log:
            wal_byte_counts = {}
            for entry in ENTRIES[STORED_COUNT:]:
                wal_byte_counts[log.length] = wal_path.stat().st_size
                await log.append(log.length, [entry])
            os.truncate(wal_path, wal_byte_counts[expected_length] + extra_byte_count)
            with pytest.raises(EntryLogError):
                await log.verify_old_entries()
            assert log.corruption_found.is_set()

    asyncio.run(truncate_wal())

    assert list(entry_log.iterate_entries(path)) == ENTRIES[:expected_length]
    assert entry_log.get_incomplete_marker_path(path).exists()
    assert asyncio.run(complete_log(path)) == ENTRIES
