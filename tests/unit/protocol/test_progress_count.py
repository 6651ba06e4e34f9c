"""A long fault run excuses only the turns that its own flags undo."""

from ringvet.bench.faults.observer import RingObserver
from ringvet.protocol import commands, records
from tests.support.ring_driver import RingDriver


def test_only_an_operators_flag_counts_as_flagged_turns():
    ring, observer = RingDriver(4), RingObserver(cluster=None, writer=None)
    turn_ids = ring.accept_attempts(8)
    observer.update_state(ring.state.model_copy(deep=True))

    ring.append(records.CheckpointsFlagged(checkpoint_ids=(turn_ids[6],)))
    observer.update_state(ring.state.model_copy(deep=True))
    assert observer.flagged_turn_count == 0

    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_ids[3])))
    observer.update_state(ring.state.model_copy(deep=True))
    assert observer.flagged_turn_count == 3
