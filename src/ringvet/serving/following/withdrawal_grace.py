"""Keeps a release scoring after a planned withdrawal, while the bank builds the next model."""

import math

from ringvet.protocol.model_status import ModelStatus

WITHDRAWAL_GRACE_SECONDS = 300.0


class WithdrawalGrace:
    """Only the end of a withdrawal flags a release without a change of last_flag_index."""

    def __init__(self) -> None:
        self._flag_position: tuple[int, int] | None = None
        self._unflagged_times: dict[tuple[int, str], float] = {}
        """By id and digest, when a release was last reported unflagged at _flag_position."""

    def defer_flags(self, status: ModelStatus, now: float) -> ModelStatus:
        """Return status, with the releases that are in their grace period unflagged."""
        if (position := (status.epoch, status.ring.last_flag_index)) != self._flag_position:
            self._flag_position, self._unflagged_times = position, {}
        releases, times = dict(status.releases), {}
        for release_id, release in status.releases.items():
            key = release_id, release.digest
            times[key] = self._unflagged_times.get(key, -math.inf) if release.is_flagged else now
            if now - times[key] < WITHDRAWAL_GRACE_SECONDS:
                releases[release_id] = release.model_copy(update={"is_flagged": False})
        self._unflagged_times = times
        return status.model_copy(update={"releases": releases})
