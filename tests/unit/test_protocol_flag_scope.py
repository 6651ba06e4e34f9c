"""A flag should read only what follows its target."""

import pytest

from ringvet.protocol import commands
from tests.ring_driver import RingDriver


def flag_checkpoint(ring, checkpoint_id):
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id)))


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
