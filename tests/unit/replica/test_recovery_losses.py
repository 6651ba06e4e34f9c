"""A repair, a recovery or a repeated command loses nothing that is still intact."""

import sqlite3
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.consortium import acknowledged_commands
from ringvet.errors import RingvetError
from ringvet.ledger import entry_log
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.records import TurnRequeued
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.recovery_losses import create_client
from tests.support.replica_vote_collector import create_runner
from tests.support.ring_driver import RingDriver


def test_repair_that_fails_on_a_full_disk_keeps_the_intact_entries(tmp_path, monkeypatch):
    path = tmp_path / "ledger.sqlite"
    with closing(entry_log.connect_database(path)) as connection, connection:
        entry_log.insert_entries(connection, 0, [b"a", b"b", b"c"])
        connection.execute("UPDATE entries SET data = x'00' WHERE entry_index = 2")
    with monkeypatch.context() as patch, pytest.raises(sqlite3.OperationalError):
        patch.setattr(entry_log, "insert_entries", Mock(side_effect=sqlite3.OperationalError))
        entry_log._replace_database(path, "test")

    assert entry_log._replace_database(path, "test") == 2
    assert list(entry_log.iterate_entries(path)) == [b"a", b"b"]


@run_in_event_loop
async def test_command_that_was_applied_long_ago_is_stored(tmp_path):
    config, ring = SimpleNamespace(command_directory=tmp_path), RingDriver(5)
    flag = FlagCheckpoint(checkpoint_id=ring.accept_attempts()[0])
    ring.append(ring.build_command(flag))
    expected = ring.entries[-1]
    ring.accept_attempts(40)

    await acknowledged_commands.store_entry(config, create_client(ring), flag)

    assert expected in acknowledged_commands.load_entries(config)


@run_in_event_loop
async def test_flag_is_not_repeated_on_another_history_without_a_higher_epoch(tmp_path):
    config = SimpleNamespace(command_directory=tmp_path)
    ring, other_ring = RingDriver(5), RingDriver(6)
    flag = FlagCheckpoint(checkpoint_id=ring.accept_attempts()[0])
    assert other_ring.accept_attempts() == [flag.checkpoint_id]
    ring.append(ring.build_command(flag))
    await acknowledged_commands.store_entry(config, create_client(ring), flag)

    await acknowledged_commands.refuse_reused_id(config, create_client(ring), flag)
    with pytest.raises(RingvetError, match="abandoned"):
        await acknowledged_commands.refuse_reused_id(config, create_client(other_ring), flag)


@run_in_event_loop
async def test_requeued_turn_has_its_whole_timeout():
    _, term = create_runner(RingDriver(5), verdict_timeout_seconds=1)
    term.log.append = AsyncMock()
    term.log.length = 9
    for bank in "ab":
        term.add_waited_seconds((1, bank), 30)

    await term.append(TurnRequeued(lap=1, bank="a"))

    assert [term.get_waited_seconds((1, bank)) for bank in "ab"] == [0, 30]


def test_repair_that_stops_before_its_last_rename_keeps_the_entries(tmp_path, monkeypatch):
    path, rename = tmp_path / "ledger.sqlite", type(tmp_path).rename
    with closing(entry_log.connect_database(path)) as connection:
        entry_log.insert_entries(connection, 0, [b"a"])
    (tmp_path / ".repair-stale").mkdir()

    def rename_unless_last(source, target):
        if target == path:
            raise InterruptedError
        return rename(source, target)

    monkeypatch.setattr(type(path), "rename", rename_unless_last)
    with pytest.raises(InterruptedError):
        entry_log._replace_database(path, "test")

    assert list(entry_log.iterate_entries(path)) == [b"a"]
    assert not list(tmp_path.glob(".repair-*"))
