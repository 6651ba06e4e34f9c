"""Keeps a release scoring after a planned withdrawal, while the bank builds the next model."""

import math

from ringvet.protocol.document import Document
from ringvet.protocol.model_status import ModelStatus

WITHDRAWAL_GRACE_SECONDS = 300.0


class WithdrawalGrace(Document):
    """Only the end of a withdrawal flags a release without a change of last_flag_index."""

    flag_position: tuple[int, int] | None = None
    """An epoch and a last_flag_index."""
    unflagged_times: dict[str, float] = {}  # noqa: RUF012
    """By id and digest, when a release was last reported unflagged at flag_position."""

    def defer_flags(self, status: ModelStatus, now: float) -> tuple[ModelStatus, "WithdrawalGrace"]:
        """Return status with the releases in their grace period unflagged, and the next state."""
        position = status.epoch, status.ring.last_flag_index
        known_times = self.unflagged_times if position == self.flag_position else {}
        releases, times = dict(status.releases), {}
        for release_id, release in status.releases.items():
            key = f"{release_id}-{release.digest}"
            unflagged_time = known_times.get(key, -math.inf) if release.is_flagged else now
            if now - unflagged_time < WITHDRAWAL_GRACE_SECONDS:
                releases[release_id] = release.model_copy(update={"is_flagged": False})
                times[key] = unflagged_time
        grace = WithdrawalGrace(flag_position=position, unflagged_times=times)
        return status.model_copy(update={"releases": releases}), grace

    def shift_times(self, offset_seconds: float) -> "WithdrawalGrace":
        """Return this state on a clock that is ahead by offset_seconds."""
        times = {key: value + offset_seconds for key, value in self.unflagged_times.items()}
        return self.model_copy(update={"unflagged_times": times})
