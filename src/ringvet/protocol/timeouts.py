"""Durations, each measured on the monotonic clock of the process that enforces it."""

from typing import Self

from pydantic import PositiveFloat, model_validator

from ringvet.protocol.document import Document


class Timeouts(Document):
    """How long the leader waits for banks and followers."""

    heartbeat_interval_seconds: PositiveFloat = 0.4
    heartbeat_timeout_seconds: PositiveFloat = 2.0
    """Silence after which a bank counts as dead, or a download moves to another replica."""
    startup_timeout_seconds: PositiveFloat = 60.0
    """Wait for every bank to connect before the first turn of a run."""
    rejoin_timeout_seconds: PositiveFloat = 20.0
    """Wait at the end of a run for a bank that disconnected with a turn outstanding."""
    first_step_timeout_seconds: PositiveFloat = 120.0
    """Covers the window check, in which a bank may download a whole checkpoint."""
    step_timeout_seconds: PositiveFloat = 20.0
    turn_timeout_seconds: PositiveFloat = 900.0
    """Total time that the leader waits for the bank in one turn, excluding its own compute."""
    upload_wait_seconds: PositiveFloat = 0.05
    """The wait for each step's activations beyond which the leader asks for smaller batches."""
    verdict_timeout_seconds: PositiveFloat = 60.0
    straggler_wait_fraction: PositiveFloat = 0.25
    """Once a vote is decided, the wait for the other verdicts, relative to the time it took."""

    @property
    def total_turn_wait_seconds(self) -> float:
        """The limit on all waits in all attempts of a turn.

        A turn_timeout_seconds that the first step could use up covers only the later steps.
        """
        first_seconds, turn_seconds = self.first_step_timeout_seconds, self.turn_timeout_seconds
        return turn_seconds if first_seconds < turn_seconds else first_seconds + turn_seconds

    @model_validator(mode="after")
    def check_consistency(self) -> Self:
        if self.heartbeat_timeout_seconds < 2 * self.heartbeat_interval_seconds:
            raise ValueError(
                f"heartbeat_timeout_seconds ({self.heartbeat_timeout_seconds}) must be at least "
                f"twice heartbeat_interval_seconds ({self.heartbeat_interval_seconds})"
            )
        if self.turn_timeout_seconds < self.step_timeout_seconds:
            raise ValueError(
                f"turn_timeout_seconds ({self.turn_timeout_seconds}) must be at least "
                f"step_timeout_seconds ({self.step_timeout_seconds})"
            )
        return self
