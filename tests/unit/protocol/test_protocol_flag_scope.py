"""A flag should read only what follows its target."""

import random
from contextlib import closing, suppress

import pytest

from ringvet.protocol import commands, records, retention, rollback, rollback_scope
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.fold import is_flag
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_fold_snapshot import create_store
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.ring_driver import RingDriver


def flag_checkpoint(ring, checkpoint_id):
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id)))


@pytest.mark.parametrize("is_deep", [False, True])
def test_flag_reads_no_more_of_a_longer_ledger(monkeypatch, is_deep):
    """No turn opens and no read is answered until the replicas have applied a flag."""
    monkeypatch.setattr(rollback_scope, "MAX_LOADED_TURN_COUNT", 8)
    read_counts = []
    for turn_count in (80, 160):
        ring = RingDriver(2, rollback_horizon=32, max_retraining_laps=2)
        turn_ids = ring.accept_attempts(turn_count)
        checkpoint_type, read_ids = type(ring.state.tip), set()

        def record_read(checkpoint, name, read_ids=read_ids):
            read_ids.add(object.__getattribute__(checkpoint, "id"))
            return object.__getattribute__(checkpoint, name)

        with monkeypatch.context() as patch:
            patch.setattr(checkpoint_type, "__getattribute__", record_read, raising=False)
            flag_checkpoint(ring, turn_ids[2 if is_deep else -1])
        read_counts.append(len(read_ids))

    assert read_counts[1] <= read_counts[0]


def run_random_step(ring, generator):
    state, bank = ring.state, generator.choice(ring.banks)
    checkpoint_ids = [item.id for item in state.iterate_checkpoints()]
    step = generator.choice(
        ["train"] * 4 + ["release"] * 3 + ["flag", "recent", "recent", "bank", "skip"]
    )
    if step == "train":
        ring.accept_attempts(generator.randint(1, 40))
    elif step == "release" and not find_required_attempt(state):
        ring.open_vote(release=True)
        if generator.random() < 0.5 and not state.is_audit_awaited():
            ring.accept_attempts()
        ring.append(ring.build_acceptance())
    elif step == "skip":
        for _ in range(generator.randint(1, 12)):
            ring.append(records.TurnSkipped(bank=state.slots[0].bank))
    elif step == "bank":
        action_type = generator.choice([commands.FlagBanks, commands.WithdrawBanks])
        ring.append(ring.build_command(action_type(names=(bank,))))
        ring.append(ring.build_command(commands.SetMemberStatus(name=bank, status="active")))
    else:
        flag_checkpoint(ring, generator.choice(checkpoint_ids[0 if step == "flag" else -50 :]))


@pytest.mark.parametrize("max_loaded_count", [-1000, 1000], ids=["as a range", "one by one"])
@pytest.mark.parametrize("seed", range(3))
@run_in_event_loop
async def test_flag_on_a_stored_archive_equals_one_that_loads_all_of_it(
    tmp_path, monkeypatch, seed, max_loaded_count
):
    ring, generator = (
        RequeueingDriver(4, rollback_horizon=32, max_retraining_laps=2),
        random.Random(seed),
    )
    monkeypatch.setattr(
        rollback, "load_descendants", lambda state, _: retention.load_archive(state) or set()
    )
    monkeypatch.setattr(rollback_scope, "MAX_LOADED_TURN_COUNT", max_loaded_count)
    load_all, flag_count = rollback.load_descendants, 0
    with closing(create_store(tmp_path / "ledger.sqlite")) as store:
        fold = await store.load()
        for _ in range(40):
            rollback.load_descendants = load_all
            with suppress(InvalidRecordError):
                run_random_step(ring, generator)
            rollback.load_descendants = rollback_scope.load_descendants
            for entry in ring.entries[fold.length :]:
                state = fold.validate_stored_entry(entry)
                if is_flag(state, entry.record):
                    flag_count += bool(state.archive)
                    await fold.apply_flag(state, entry)
                else:
                    fold.apply_entry(state, entry)
            if generator.random() < 0.5:
                await store.store(fold)

            assert fold.state == ring.state

    assert flag_count >= 3
    assert bool(fold.state.archive.flagged_ranges) == (max_loaded_count < 0)
