"""A ring in which every turn times out."""

from ringvet.protocol.decisions import is_release_due, is_run_complete
from ringvet.protocol.records import RefusalReason
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ring_driver import RingDriver


@BROKEN_PROMISE
def test_run_is_not_complete_after_every_later_turn_has_timed_out():
    ring = RingDriver(4, lap_count=2)
    ring.accept_attempts(1)
    for _ in range(100):
        if is_release_due(ring.state):
            ring.accept_attempts(release=True)
            break
        ring.append(ring.build_opening())
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))

    assert ring.state.tip.height == 1
    assert not is_run_complete(ring.state), "promise: a fault may cost time, but no right answer"
