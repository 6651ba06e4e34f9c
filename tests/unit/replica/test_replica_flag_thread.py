"""A replica keeps serving while it applies a flag, and reaches the same state as a plain fold."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from ringvet.protocol import commands, records, rollback
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.replica.log import RingLog
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import REPLICAS, RingDriver, get_member


@pytest.mark.parametrize("target", ["archived release", "archived turn", "bank", "tip"])
@run_in_event_loop
async def test_event_loop_runs_on_the_old_state_while_a_flag_is_applied(monkeypatch, target):
    ring = RingDriver(4, rollback_horizon=32, release_interval_turns=100)
    turn_id, _ = ring.accept_attempts(2)
    (release_id,) = ring.accept_attempts(release=True)
    for _ in range(2):
        ring.accept_attempts(20)
        ring.accept_attempts(release=True)
    ring.accept_attempts()
    ring.open_vote(release=True)
    (tip_id,) = ring.accept_attempts()
    assert {turn_id, release_id} <= ring.state.archive.keys()
    record = {
        "archived release": ring.build_command(commands.FlagCheckpoint(checkpoint_id=release_id)),
        "archived turn": ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_id)),
        "bank": ring.build_command(commands.FlagBanks(names=(ring.banks[1],))),
        "tip": records.CheckpointsFlagged(checkpoint_ids=(tip_id,)),
    }[target]
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    for entry in ring.entries:
        log.fold.apply_entry(log.fold.validate_stored_entry(entry), entry)
    state, audit, old_snapshot = log.state, log.state.audit, log.state.model_dump_json()
    flag_started, flag_resumed = threading.Event(), threading.Event()
    committed_entry, entry_followed = asyncio.Future(), asyncio.Event()
    archive_old_checkpoints = rollback.archive_old_checkpoints

    def archive_after_resumption(new_state):
        flag_started.set()
        assert threading.current_thread() is not threading.main_thread()
        flag_resumed.wait()
        archive_old_checkpoints(new_state)

    async def commit_entry(_index, data):
        committed_entry.set_result(data)

    async def watch_entries(_start):
        await asyncio.to_thread(flag_started.wait)
        entry_followed.set()
        yield await committed_entry

    with monkeypatch.context() as patch:
        patch.setattr(rollback, "archive_old_checkpoints", archive_after_resumption)
        tasks = asyncio.gather(
            log.append(SimpleNamespace(append=commit_entry), record),
            log.follow(SimpleNamespace(watch=watch_entries), 0),
        )
        await entry_followed.wait()
        concurrent_snapshot = state.model_dump_json()
        flag_resumed.set()
        await tasks

    expected = fold_entry(ring.state, LedgerEntry.from_bytes(committed_entry.result()))
    assert concurrent_snapshot == old_snapshot
    assert state.model_dump_json() == expected.model_dump_json()
    assert (state.archive, state.active_names) == (expected.archive, expected.active_names)
    assert log.state is state
    assert state.audit is (audit if expected.audit else None)
