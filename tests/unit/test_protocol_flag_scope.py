"""A flag changes, and should read, only what follows its target."""

import pytest

from ringvet.protocol import commands
from ringvet.simulation.history.ledger_checks import check_ledger
from ringvet.simulation.history.rollback_checks import check_rollbacks
from tests.ring_driver import RingDriver


def flag_checkpoint(ring, checkpoint_id):
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id)))


def list_violations(ring):
    entries = ring.parse_entries()
    return [*check_ledger(entries)[1], *check_rollbacks(entries)]


@pytest.mark.parametrize("later_turn_count", [2, 11], ids=["parent in window", "parent pruned"])
def test_release_survives_repeated_flags_of_later_turns(later_turn_count):
    ring = RingDriver(4, release_interval_turns=12)
    turn_ids = ring.accept_attempts(4)
    audit = ring.open_vote(release=True)
    for _ in range(3):
        ring.accept_attempts(later_turn_count)
        flag_checkpoint(ring, ring.state.list_updates()[len(turn_ids)])
    while not ring.state.is_audit_awaited():
        ring.accept_attempts()

    ring.append(ring.build_acceptance())

    assert ring.state.release.id == audit.id
    assert ring.state.release_turns[audit.id] == dict(zip(ring.banks, turn_ids, strict=True))
    while ring.state.count_retraining_turns():
        ring.accept_attempts()
    assert list_violations(ring) == []


def test_flag_of_the_release_that_an_audit_compares_with_cancels_the_audit():
    ring = RingDriver(4)
    ring.accept_attempts(4)
    (release_id,) = ring.accept_attempts(release=True)
    ring.accept_attempts(2)
    ring.open_vote(release=True)

    flag_checkpoint(ring, release_id)

    assert ring.state.audit is None
    ring.accept_attempts(release=True)
    assert list_violations(ring) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a flag loads the whole archive")
def test_flag_of_the_tip_reads_no_more_of_a_longer_ledger(monkeypatch):
    """No turn opens and no read is answered until the replicas have applied a flag."""
    read_counts = []
    for turn_count in (80, 160):
        ring = RingDriver(2, rollback_horizon=32)
        ring.accept_attempts(turn_count)
        checkpoint_type, read_ids = type(ring.state.tip), set()

        def record_read(checkpoint, name, read_ids=read_ids):
            read_ids.add(id(checkpoint))
            return object.__getattribute__(checkpoint, name)

        with monkeypatch.context() as patch:
            patch.setattr(checkpoint_type, "__getattribute__", record_read, raising=False)
            flag_checkpoint(ring, ring.state.tip.id)
        read_counts.append(len(read_ids))

    assert read_counts[1] <= read_counts[0]
