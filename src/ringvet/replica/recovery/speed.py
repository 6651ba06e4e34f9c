"""When a follower replaces a leader whose machine is slower.

The leader computes for nine tenths of a lap, so its speed is the ring's.
"""

import statistics
from collections import deque
from collections.abc import Callable, Sequence
from math import inf
from time import monotonic

import structlog

from ringvet.ledger.etcd_client import Term
from ringvet.replica.recovery.admission import PeerStatus, Severity

logger = structlog.get_logger()

SAMPLE_COUNT = 9
MAX_OUTLIER_COUNT = 3
"""How many of a follower's samples may be too slow for a takeover."""
VOTE_SAMPLE_COUNT = 3
MAX_VOTE_BIAS_RATIO = 1.4
"""How much longer a leader's probe may take only because it runs beside a vote."""
MIN_SLOWDOWN_RATIO = 1.05
MIN_LEADER_STEP_SECONDS = 0.03
"""A shorter step waits for its round trip, so a faster leader would gain nothing."""
FAILOVER_DELAY_SECONDS = 1.0
MIN_BACKOFF_SECONDS = 300.0
MAX_BACKOFF_SECONDS = 12 * 3600.0
BACKOFF_FACTOR = 4
BACKOFF_RESET_SECONDS = 24 * 3600.0


class SpeedComparison:
    """This replica's times for the steps of replica/step_probe.py.

    Replicas are compared by samples from an idle machine, which a leader has from before its term.
    Whatever the times are, takeovers become rare, since each starts a longer backoff.
    """

    def __init__(self) -> None:
        self.is_between_turns: Callable[[], bool] = lambda: True
        self._samples = deque[float](maxlen=SAMPLE_COUNT)
        self._vote_samples = deque[float](maxlen=VOTE_SAMPLE_COUNT)
        self._watched_term: Term | None = None
        self._is_leader_slower = False
        self._watched_count = 0
        """The samples since _watched_term or _is_leader_slower changed."""
        self._abandoned: tuple[Term, float] | None = None
        self._claimed_at, self._backoff_seconds = -inf, 0.0

    def add_sample(self, step_seconds: float, is_leading: bool) -> None:
        if is_leading:
            self._vote_samples.append(step_seconds)
        else:
            self._vote_samples.clear()
            # A process takes its first samples at once, so they show no lasting difference.
            self._watched_count += len(self._samples) == SAMPLE_COUNT
            self._samples.append(step_seconds)

    def is_sample_needed(self, is_leading: bool) -> bool:
        """Return whether a new term or a change of speed awaits more samples."""
        if not is_leading:
            return self._watched_count < SAMPLE_COUNT * (2 if self._is_leader_slower else 1)
        samples = self._vote_samples
        return len(samples) < VOTE_SAMPLE_COUNT or samples[-1] > MAX_VOTE_BIAS_RATIO * min(samples)

    def get_step_seconds(self) -> float | None:
        """Return the median on an idle machine, within the bounds that the vote samples give."""
        seconds = statistics.median(self._samples) if len(self._samples) == SAMPLE_COUNT else None
        if not self._vote_samples:
            return seconds
        upper_bound = min(self._vote_samples)
        if len(self._vote_samples) == VOTE_SAMPLE_COUNT:
            seconds = max(seconds or 0.0, upper_bound / MAX_VOTE_BIAS_RATIO)
        return seconds and min(seconds, upper_bound)

    def _has_faster_follower(self, term: Term, peers: Sequence[PeerStatus]) -> bool:
        own_seconds = self.get_step_seconds() or 0.0
        return any(
            peer.step_seconds < own_seconds
            for peer in peers
            if peer.step_seconds and peer.name != term.replica and not peer.severity
        )

    def is_claim_deferred(self, term: Term, peers: Sequence[PeerStatus]) -> bool:
        """Return whether to leave the abandoned term to a faster follower for now."""
        if self._abandoned is None or self._abandoned[0] != term:
            self._abandoned = term, monotonic()
        is_recent = monotonic() - self._abandoned[1] < FAILOVER_DELAY_SECONDS
        return is_recent and self._has_faster_follower(term, peers)

    def _is_faster_than(self, leader_seconds: float) -> bool:
        if len(self._samples) < SAMPLE_COUNT:
            return False
        own_seconds = sorted(self._samples)[-MAX_OUTLIER_COUNT - 1]
        return leader_seconds >= max(MIN_LEADER_STEP_SECONDS, MIN_SLOWDOWN_RATIO * own_seconds)

    def may_replace(
        self, term: Term, get_severity: Callable[[], Severity], peers: Sequence[PeerStatus]
    ) -> bool:
        """Return whether this follower may replace term's holder for its speed, now."""
        now = monotonic()
        leader_seconds = next((item.step_seconds for item in peers if item.term == term), None)
        is_backing_off = now < self._claimed_at + self._backoff_seconds
        is_slower = not is_backing_off and self._is_faster_than(leader_seconds or 0.0)
        if (term, is_slower) != (self._watched_term, self._is_leader_slower):
            self._watched_term, self._is_leader_slower, self._watched_count = term, is_slower, 0
        required_count = SAMPLE_COUNT * (2 if self._has_faster_follower(term, peers) else 1)
        is_confirmed = is_slower and self._watched_count >= required_count
        if not (is_confirmed and self.is_between_turns()) or get_severity():
            return False
        logger.warning(
            "leader_is_slow",
            leader=term.replica,
            step_seconds=leader_seconds,
            own=self.get_step_seconds(),
        )
        self._start_backoff(now)
        return True

    def _start_backoff(self, now: float) -> None:
        if now - self._claimed_at > BACKOFF_RESET_SECONDS:
            self._backoff_seconds = MIN_BACKOFF_SECONDS
        else:
            self._backoff_seconds = min(BACKOFF_FACTOR * self._backoff_seconds, MAX_BACKOFF_SECONDS)
        self._claimed_at = now
