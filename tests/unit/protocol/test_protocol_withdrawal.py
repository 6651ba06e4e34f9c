"""A planned withdrawal keeps the old release in service, and a flag still stops it."""

import pytest

from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, WithdrawBanks
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.validation import InvalidRecordError
from tests.support.expert_driver import ExpertDriver
from tests.support.model_status import accept_release, get_current_parts, list_reasons

BANK, OTHER_BANK = "bank-03", "bank-04"
WITHDRAWAL = WithdrawBanks(names=(BANK,))


def apply_action(ring, action):
    ring.append(ring.build_command(action))


def create_ring(release_count=6):
    """Return the ring, and the parts of each of its releases. The oldest ones are archived."""
    ring = ExpertDriver(8, rollback_horizon=32, release_interval_turns=8)
    ring.accept_experts([BANK, OTHER_BANK])
    parts = []
    for _ in range(release_count):
        accept_release(ring)
        parts.append(get_current_parts(ring))
    return ring, parts


def retrain_turns(ring):
    ring.accept_attempts()  # The restore.
    while ring.state.count_retraining_turns():
        ring.accept_attempts()


def test_old_releases_and_the_expert_score_until_a_release_without_the_bank():
    ring, parts = create_ring()
    releases, release_turns = list(ring.state.releases), dict(ring.state.release_turns)

    apply_action(ring, WITHDRAWAL)
    assert ring.state.tip.height < 8 and not ring.state.is_active(BANK)
    retrain_turns(ring)

    snapshot = parse_snapshot(ring.state.model_dump_json().encode())
    assert (snapshot.releases, snapshot.release_turns) == (releases, release_turns)
    assert get_current_parts(ring) == parts[-1]
    assert [list_reasons(ring, item) for item in parts] == [[]] * len(parts)
    assert ring.state.reference_release is None

    (release_id,) = ring.accept_attempts(release=True)

    assert ring.state.releases == [release_id] and ring.state.withdrawing_banks == []
    assert BANK not in ring.state.release_turns[release_id]
    assert list(get_current_parts(ring).expert_digests) == [OTHER_BANK]
    assert list_reasons(ring, get_current_parts(ring)) == []
    assert all(len(list_reasons(ring, item)) == 2 for item in parts)


@pytest.mark.parametrize("target", ["bank", "other bank", "turn", "release"])
def test_flag_during_a_withdrawal_stops_the_interim_release_at_once(target):
    ring, parts = create_ring()
    previous_id, current_id = ring.state.releases
    turn_id = ring.state.tip.id
    apply_action(ring, WITHDRAWAL)

    actions = {
        "bank": FlagBanks(names=(BANK,)),
        "other bank": FlagBanks(names=(OTHER_BANK,)),
        "turn": FlagCheckpoint(checkpoint_id=turn_id),
        "release": FlagCheckpoint(checkpoint_id=current_id),
    }
    apply_action(ring, actions[target])

    assert f"release {current_id} is flagged" in list_reasons(ring, parts[-1])
    assert not ring.state.is_servable(current_id)
    assert ring.state.releases == ([] if "bank" in target else [previous_id])
    assert (BANK in ring.state.list_experts()) == ("bank" not in target)


def test_release_that_a_flag_stopped_does_not_return_with_a_withdrawal():
    ring, parts = create_ring()
    flagged_id = ring.state.release.id
    apply_action(ring, FlagCheckpoint(checkpoint_id=flagged_id))

    apply_action(ring, WITHDRAWAL)
    apply_action(ring, WithdrawBanks(names=(OTHER_BANK,)))

    assert get_current_parts(ring).release_id == parts[-2].release_id
    assert list_reasons(ring, parts[-2]) == []
    assert list_reasons(ring, parts[-1]) == [f"release {flagged_id} is flagged"]
    with pytest.raises(InvalidRecordError, match="already flagged"):
        apply_action(ring, FlagCheckpoint(checkpoint_id=flagged_id))


def test_withdrawal_ends_at_once_if_no_release_has_a_turn_of_the_bank():
    ring, _ = create_ring(release_count=0)

    apply_action(ring, WITHDRAWAL)

    assert ring.state.withdrawing_banks == []
    assert list(ring.state.list_experts()) == [OTHER_BANK]


def test_ledger_of_version_4_has_no_withdrawal():
    with pytest.raises(InvalidRecordError, match="the ledger has version 4"):
        apply_action(ExpertDriver(8, version=4), WITHDRAWAL)
