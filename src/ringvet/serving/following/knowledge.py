"""What a follower knows about flags. Nothing here waits for a disk or for the ring."""

import math
from collections.abc import Sequence

import structlog

from ringvet.protocol.model_status import ModelStatus, SharedParts
from ringvet.serving import flags
from ringvet.serving.following.plan import ServingPlan
from ringvet.serving.following.withdrawal_grace import WithdrawalGrace
from ringvet.transport.pool import ClusterUnavailableError, PermissionDeniedError, ReplacedKeyError

logger = structlog.get_logger()


class RingKnowledge:
    """Which parts are flagged, and as of when."""

    def __init__(self) -> None:
        self.reasons: dict[str, str] = {}
        self.flag_times: dict[str, float] = {}
        self.confirmation_time: float | None = None
        self.position = 0, 0
        self.failure: str | None = None
        self.is_refused = False
        self.witnessed_position: flags.LedgerPosition | None = None
        """That of the bank's witness when it was last readable. None confirms no answer."""
        self.withdrawal_grace: WithdrawalGrace | None = None
        """None defers no flag."""

    def merge_plan(self, plan: ServingPlan) -> None:
        """Learn from the other follower or a replaced one, whose flags may be stored nowhere."""
        confirmation_time = -math.inf if self.confirmation_time is None else self.confirmation_time
        if (recency := plan.get_recency()[:2]) >= (own := (self.position, confirmation_time)):
            reasons = {key: flags.describe_flag(key) for key in plan.flag_times} | self.reasons
            self.reasons, self.flag_times = reasons, self.flag_times | plan.flag_times
            self.confirmation_time, self.position = plan.confirmation_time, plan.ledger_position
            self.is_refused = plan.is_refused or (self.is_refused and recency == own)
            self.withdrawal_grace = plan.withdrawal_grace or self.withdrawal_grace

    def add_flags(self, reasons: dict[str, str], unflagged_time: float = 0.0) -> None:
        self.reasons = self.reasons | reasons
        self.flag_times = dict.fromkeys(reasons, unflagged_time) | self.flag_times

    def record_failure(self, error: Exception) -> None:
        was_refused = self.is_refused
        if isinstance(error, PermissionDeniedError):
            # Between `member rotate` and `enrol install`, the ring only counts as silent.
            self.is_refused = not isinstance(error, ReplacedKeyError)
        if self.is_refused and not was_refused:
            logger.error("ring_refused_member", error=str(error))
        elif self.failure is None:
            logger.warning("ring_unavailable", error=str(error))
        self.failure = f"the ring gives no status: {error}"

    def record_status(
        self, status: ModelStatus, models: Sequence[SharedParts], start_time: float
    ) -> None:
        """Apply the answer to a poll about models that began at start_time.

        Every flag in status applies. A status that may lack one clears and confirms nothing, and
        raises ClusterUnavailableError.
        """
        try:
            if self.witnessed_position is None:
                raise ClusterUnavailableError(
                    "this bank's witness is unreadable, so the ledger may lack a flag"
                )
            flags.require_position(status, max(self.position, self.witnessed_position))
        except ClusterUnavailableError:
            # A release that this ledger lacks may be newer than it.
            held = [parts for parts in models if _is_release_held(status, parts)]
            self._add_reported_flags(status, held)
            raise
        if self.failure:
            logger.info("ring_available")
        if self.withdrawal_grace:
            status, self.withdrawal_grace = self.withdrawal_grace.defer_flags(status, start_time)
        self.reasons = self._add_reported_flags(status, models)
        self.flag_times = {key: self.flag_times[key] for key in self.reasons}
        self.confirmation_time, self.position = start_time, (status.epoch, status.ring.length)
        self.failure, self.is_refused = None, False

    def _add_reported_flags(
        self, status: ModelStatus, models: Sequence[SharedParts]
    ) -> dict[str, str]:
        reasons = {k: v for parts in models for k, v in status.find_flagged_parts(parts).items()}
        for key in reasons.keys() - self.reasons.keys():
            logger.warning("part_flagged", detail=reasons[key])
        self.add_flags(reasons, self.confirmation_time or 0.0)
        return reasons


def _is_release_held(status: ModelStatus, parts: SharedParts) -> bool:
    if parts.release_id is None:
        return True
    release = status.releases.get(parts.release_id)
    return release is not None and release.digest == parts.release_digest
