"""When a follower replaces a leader whose machine is slower.

The leader computes for nine tenths of a lap, so its speed is the ring's.
"""

import statistics
from collections import deque
from collections.abc import Callable, Sequence
from time import monotonic

import structlog

from ringvet.ledger.etcd_client import Term
from ringvet.replica.recovery.admission import PeerStatus, Severity

logger = structlog.get_logger()

SAMPLE_COUNT = 5
MIN_SLOWDOWN_RATIO = 1.5
MIN_LEADER_STEP_SECONDS = 0.03
"""A shorter step waits for its round trip, so a faster leader would gain nothing."""
MAX_REQUIRED_SAMPLE_COUNT = 320
CLAIM_DELAY_SECONDS = 1.0


def _is_slower(step_seconds: float, other_seconds: float) -> bool:
    return step_seconds >= max(MIN_LEADER_STEP_SECONDS, MIN_SLOWDOWN_RATIO * other_seconds)


class SpeedComparison:
    """This replica's times for the steps of replica/step_probe.py.

    Whatever the times are, takeovers become rare: each term that a replica has held doubles the
    number of probes for which it watches a leader.
    """

    def __init__(self) -> None:
        self._samples = deque[float](maxlen=SAMPLE_COUNT)
        self._required_count, self._watched_count = SAMPLE_COUNT, 0
        self._watched_term: Term | None = None
        self._was_leading = False
        self._abandoned: tuple[Term, float] | None = None

    def add_sample(self, step_seconds: float, is_leading: bool) -> None:
        if self._was_leading and not is_leading:
            self._required_count = min(2 * self._required_count, MAX_REQUIRED_SAMPLE_COUNT)
        self._samples.append(step_seconds)
        self._watched_count, self._was_leading = self._watched_count + 1, is_leading

    def get_step_seconds(self) -> float | None:
        """Return the median of the newest samples, or None while there are too few."""
        return statistics.median(self._samples) if len(self._samples) == SAMPLE_COUNT else None

    def is_claim_deferred(self, term: Term, peers: Sequence[PeerStatus]) -> bool:
        """Return whether to leave the abandoned term to a faster follower for now."""
        if self._abandoned is None or self._abandoned[0] != term:
            self._abandoned = term, monotonic()
        own_seconds = self.get_step_seconds() or 0.0
        return monotonic() - self._abandoned[1] < CLAIM_DELAY_SECONDS and any(
            _is_slower(own_seconds, peer.step_seconds)
            for peer in peers
            if peer.step_seconds and peer.name != term.replica and not peer.severity
        )

    def may_replace(
        self, term: Term, get_severity: Callable[[], Severity], peers: Sequence[PeerStatus]
    ) -> bool:
        """Return whether this follower may replace term's holder for its speed."""
        if term != self._watched_term:
            self._watched_term, self._watched_count = term, 0
        own_seconds = self.get_step_seconds()
        if own_seconds is None or self._watched_count < self._required_count:
            return False
        leader_seconds = next((item.step_seconds for item in peers if item.term == term), None)
        if leader_seconds is None or not _is_slower(leader_seconds, own_seconds) or get_severity():
            return False
        logger.warning(
            "leader_is_slow", leader=term.replica, step_seconds=leader_seconds, own=own_seconds
        )
        self._was_leading = True  # A leader that the banks cannot reach makes no probe.
        return True
