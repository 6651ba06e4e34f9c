"""A dry run says what the command then does, and changes nothing."""

import pytest

from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, WithdrawBanks
from ringvet.protocol.decisions import is_release_due
from ringvet.protocol.rollback_preview import preview_rollback
from ringvet.protocol.validation import InvalidRecordError
from tests.support.continuous import create_idle_ring, finish_laps, import_rows
from tests.support.expert_driver import ExpertDriver
from tests.support.model_status import accept_release

BANK = "bank-03"


def dump_state(state):
    return state.model_dump(), [item.model_dump() for item in state.iterate_checkpoints()]


@pytest.mark.parametrize(
    ("target", "expected_release_text"),
    [
        ("bank", "would stop at once, and banks would score with no backbone"),
        ("withdrawal", "would score until the next one"),
        ("release", "would stop at once, and banks would score with release"),
        ("tip", "would stay"),
    ],
)
def test_preview_matches_the_command(target, expected_release_text):
    ring = ExpertDriver(8, rollback_horizon=32, release_interval_turns=8)
    ring.accept_experts([BANK, "bank-04"])
    for _ in range(6):
        accept_release(ring)
    ring.accept_attempts(2)
    state = ring.state
    action = {
        "bank": FlagBanks(names=(BANK,)),
        "withdrawal": WithdrawBanks(names=(BANK,)),
        "release": FlagCheckpoint(checkpoint_id=state.release.id),
        "tip": FlagCheckpoint(checkpoint_id=state.tip.id),
    }[target]
    before = dump_state(state)

    preview = preview_rollback(state, action)

    assert dump_state(state) == before and state.is_active(BANK)
    ring.append(ring.build_command(action))
    assert (preview.turn_count, preview.kept_turn_count) == (50, state.tip.height)
    assert preview.retraining_turn_count == state.count_retraining_turns()
    assert preview.next_release_id == (state.release and state.release.id)
    expected_banks = (BANK,) if target in ("bank", "withdrawal") else ()
    assert preview.suspended_banks == preview.expert_banks == expected_banks
    assert expected_release_text in dict(preview.describe())["Release"]


def test_preview_counts_every_turn_of_the_laps_that_are_planned_again():
    ring = create_idle_ring(8)
    for bank in ring.banks[:4]:
        import_rows(ring, [bank])
        finish_laps(ring)
    action = FlagCheckpoint(checkpoint_id=ring.state.list_updates()[3])

    preview = preview_rollback(ring.state, action)

    ring.append(ring.build_command(action))
    while not is_release_due(ring.state):
        ring.accept_attempts()
    assert preview.retraining_turn_count == ring.state.tip.height - preview.kept_turn_count
    assert preview.retraining_turn_count > preview.turn_count


def test_preview_of_an_invalid_flag_gives_the_error_of_the_command():
    with pytest.raises(InvalidRecordError, match="checkpoint 999 was never accepted"):
        preview_rollback(ExpertDriver(8).state, FlagCheckpoint(checkpoint_id=999))
