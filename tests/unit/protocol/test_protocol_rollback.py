"""Flags, retraining, served releases and the archive, in the ring state fold."""

import pytest

from ringvet.protocol import commands, records
from ringvet.protocol.command_effects import plan_command
from ringvet.protocol.decisions import find_release_failure, is_release_due
from ringvet.protocol.ledger import fold_entry, parse_snapshot
from ringvet.protocol.listing import get_checkpoint_statuses
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import RUN_ID, RingDriver, get_member


def submit_action(ring, action):
    ring.append(ring.build_command(action))


def flag_checkpoint(ring, checkpoint_id):
    submit_action(ring, commands.FlagCheckpoint(checkpoint_id=checkpoint_id))


def finish_retraining(ring):
    while ring.state.count_retraining_turns() or ring.state.tip.id not in ring.state.window:
        assert not ring.state.count_retraining_turns() or not is_release_due(ring.state)
        ring.accept_attempts()


def list_turns(ring):
    """Return the lap and bank of each turn in the lineage, oldest first."""
    ancestors = ring.state.iterate_ancestors(ring.state.tip.id)
    return [item.slot.turn for item in ancestors if item.slot][::-1]


def fail_audit(ring):
    panel = ring.open_vote(release=True).panel
    ring.append(ring.build_refusal(RefusalReason.PANEL_VOTE_FAILED, ring.build_verdicts(panel)))


@pytest.mark.parametrize("index", [0, 3, 17, 38, 39])
def test_flag_retrains_every_other_turn_in_its_order(index):
    ring = RingDriver(8, lap_count=5, rollback_horizon=32)
    turn_ids = ring.accept_attempts(40)
    (release_id,) = ring.accept_attempts(release=True)
    expected_turns = list_turns(ring)
    del expected_turns[index]

    flag_checkpoint(ring, turn_ids[index])
    assert not ring.state.is_servable(release_id)
    assert len(ring.state.slots) <= 3 * len(ring.banks)
    finish_retraining(ring)

    assert list_turns(ring) == expected_turns
    assert is_release_due(ring.state)
    ring.accept_attempts(release=True)
    assert ring.state.is_complete()


def test_no_release_overtakes_the_retraining():
    ring = RingDriver(4)
    flag_checkpoint(ring, ring.accept_attempts(4)[1])
    with pytest.raises(InvalidRecordError, match="trained again"):
        ring.append(ring.build_opening(release=True))


def test_release_waits_for_at_most_max_retraining_laps():
    ring = RingDriver(3, max_retraining_laps=2)
    flag_checkpoint(ring, ring.accept_attempts(30)[0])
    finish_retraining(ring)
    assert list_turns(ring)[-1] == (3, ring.banks[-1])


def test_flag_follows_a_turn_through_its_retraining():
    ring = RingDriver(10)
    turn_ids = ring.accept_attempts(10)
    flag_checkpoint(ring, turn_ids[4])
    finish_retraining(ring)
    flag_checkpoint(ring, turn_ids[1])
    statuses = get_checkpoint_statuses(ring.state)
    assert [statuses[turn_ids[index]] for index in (1, 4, 7)] == [
        "flagged",
        "flagged",
        "awaiting retraining",
    ]
    flag_checkpoint(ring, turn_ids[7])
    finish_retraining(ring)
    assert get_checkpoint_statuses(ring.state)[turn_ids[8]] == "retrained"
    flag_checkpoint(ring, turn_ids[8])
    finish_retraining(ring)

    assert list_turns(ring) == [(1, ring.banks[index]) for index in (0, 2, 3, 5, 6, 9)]
    with pytest.raises(InvalidRecordError, match="already flagged"):
        flag_checkpoint(ring, turn_ids[7])


def test_flag_on_a_restore_removes_the_turn_that_made_its_weights():
    ring = RingDriver(20)
    turn_ids = ring.accept_attempts(12)
    flag_checkpoint(ring, turn_ids[2])
    (restore_id,) = ring.accept_attempts()
    assert ring.state.tip.kind is AttemptKind.RESTORE
    flag_checkpoint(ring, restore_id)
    assert ring.state.tip.id == turn_ids[0]


def test_bank_flag_removes_turns_beyond_the_horizon_and_suspends_the_bank():
    ring = RingDriver(6, lap_count=12, order="shuffled", rollback_horizon=32)
    ring.accept_attempts(72)
    names = tuple(ring.banks[1:3])
    expected_turns = [turn for turn in list_turns(ring) if turn[1] not in names]

    submit_action(ring, commands.FlagBanks(names=names))
    finish_retraining(ring)

    assert list_turns(ring) == expected_turns
    assert [ring.state.members[name].status for name in names] == ["suspended"] * 2
    assert not any(map(ring.state.list_lineage_turns, names))


def test_flag_by_an_old_id_removes_the_turn_that_a_resumed_bank_trained_again():
    ring = RingDriver(4)
    old_id, bank = ring.accept_attempts(12)[5], ring.banks[1]
    submit_action(ring, commands.FlagBanks(names=(bank,)))
    submit_action(ring, commands.SetMemberStatus(name=bank, status="active"))
    finish_retraining(ring)
    assert (2, bank) in list_turns(ring)

    flag_checkpoint(ring, old_id)
    finish_retraining(ring)

    assert (2, bank) not in list_turns(ring)


@pytest.mark.parametrize(
    ("names", "message"),
    [(("replica-0",), "is not a bank"), (("bank-00", "bank-01"), "2 active banks must remain")],
)
def test_invalid_bank_flag_is_refused(names, message):
    with pytest.raises(InvalidRecordError, match=message):
        submit_action(RingDriver(3), commands.FlagBanks(names=names))


def test_newest_unflagged_release_is_served_with_its_own_end_layers_however_old():
    ring = RingDriver(4, rollback_horizon=32)
    first_turn_ids = ring.accept_attempts(4)
    (release_id,) = ring.accept_attempts(release=True)
    later_ids = ring.accept_attempts(60)
    assert ring.state.list_lineage_turns(ring.banks[0], release_id) == first_turn_ids[:1]
    for _ in range(3):
        ring.accept_attempts(20)
        ring.accept_attempts(release=True)
    assert release_id not in ring.state.checkpoints

    flag_checkpoint(ring, later_ids[50])

    snapshot = parse_snapshot(ring.state.model_dump_json().encode())
    assert snapshot.release.id == release_id
    assert snapshot.list_lineage_turns(ring.banks[0], release_id) == first_turn_ids[:1]
    assert snapshot.list_lineage_turns(ring.banks[0])[0] == later_ids[48]


def test_flagged_checkpoints_do_not_use_up_the_horizon():
    ring = RingDriver(40, rollback_horizon=32)
    turn_ids = ring.accept_attempts(20)
    for turn_id in turn_ids[1:5]:
        flag_checkpoint(ring, turn_id)
        finish_retraining(ring)
    assert ring.state.lineage[:2] == [0, turn_ids[0]]
    assert len(ring.state.checkpoints) <= 2 * 32


def test_snapshot_without_the_archive_refuses_a_flag_instead_of_misapplying_it():
    ring = RingDriver(4, rollback_horizon=32)
    ring.accept_attempts(40)
    snapshot = parse_snapshot(ring.state.model_dump_json().encode())
    entry = ring.build_entry(ring.build_command(commands.FlagBanks(names=(ring.banks[0],))))
    with pytest.raises(InvalidRecordError, match="snapshot"):
        fold_entry(snapshot, entry)


def test_colluders_that_deferred_their_turns_gain_no_seats_in_the_retraining():
    ring = RingDriver(40)
    (first_id,) = ring.accept_attempts()
    colluders = ring.banks[1:5]
    for bank in colluders:
        ring.append(records.TurnSkipped(bank=bank))
    ring.accept_attempts(14)
    flag_checkpoint(ring, first_id)
    while ring.state.count_retraining_turns():
        assert not set(ring.open_vote().committee[1:]) & set(colluders)
        ring.append(ring.build_acceptance())


def test_planning_a_lap_again_does_not_reset_the_circuit_breaker():
    ring = RingDriver(3, max_automatic_rollbacks_per_lap=1)
    turn_ids = ring.accept_attempts(12)
    ring.append(records.CheckpointsFlagged(checkpoint_ids=(turn_ids[0],)))
    (turn_id,) = ring.accept_attempts(8)[-1:]
    with pytest.raises(InvalidRecordError, match="automatic rollbacks"):
        ring.append(records.CheckpointsFlagged(checkpoint_ids=(turn_id,)))


def test_open_ended_ring_pauses_after_failed_audits_until_the_reference_is_reset():
    ring = RingDriver(4, release_interval_turns=8, max_extra_turns=16)
    ring.accept_attempts(8)
    ring.accept_attempts(release=True)
    for _ in range(3):
        assert find_release_failure(ring.state) is None
        ring.accept_attempts(8)
        fail_audit(ring)
    ring.append(records.RingPaused(reason=find_release_failure(ring.state)))
    assert ring.state.reference_release is ring.state.release

    submit_action(ring, commands.ResetReference())

    assert (ring.state.pause_reason, ring.state.reference_release) == (None, None)
    assert is_release_due(ring.state)


def test_bank_that_returns_within_a_lap_has_no_second_turn_in_it():
    ring = RingDriver(4)
    ring.accept_attempts(1)
    for status in ("suspended", "active"):
        submit_action(ring, commands.SetMemberStatus(name=ring.banks[0], status=status))
    ring.accept_attempts(7)
    assert sorted(list_turns(ring)) == [(lap, bank) for lap in (1, 2) for bank in ring.banks]


def test_reset_is_recorded_again_only_with_another_reason_or_after_a_failed_audit():
    ring, action = RingDriver(4), commands.ResetReference()
    command_id = plan_command(ring.state, action).command_id
    command = commands.Command.create(
        get_member("operator"), RUN_ID, command_id=command_id, action=action
    )
    ring.append(records.CommandApplied(command=command))
    ring.accept_attempts(4)
    assert plan_command(ring.state, action).is_applied
    ring.accept_attempts(release=True)
    assert plan_command(ring.state, action).is_applied
    assert not plan_command(ring.state, commands.ResetReference(reason="new files")).is_applied
    ring.accept_attempts(4)
    fail_audit(ring)
    assert not plan_command(ring.state, action).is_applied
