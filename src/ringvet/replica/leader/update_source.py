"""The interface through which the leader obtains the update of a turn of either kind."""

from collections.abc import Iterator
from typing import Protocol

from torch import Generator, Tensor

from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.stream_sample import StreamSample
from ringvet.model.weights import Weights
from ringvet.protocol.state import Attempt


class TurnSession(Protocol):
    """The leader's end of one turn. After an InvalidFrameError, discard the session."""

    completed_step_count: int
    row_count: int
    forward_row_count: int
    backward_row_count: int

    @property
    def is_complete(self) -> bool:
        """Whether the bank has sent every frame of the turn."""

    @property
    def step_multiplication_count(self) -> int:
        """An upper estimate of the multiplications that one frame can cause."""

    def sample_stream(self, generator: Generator) -> StreamSample | None:
        """Start to sample the turn's rows, if the leader sees any. Call before the first frame."""

    def limit_rows(self, row_count: int) -> None:
        """Ask the bank for row_count rows in each later step, as far as the plan allows."""

    def iterate_replies(self, frame: bytes) -> Iterator[bytes]:
        """Process the bank's next frame, which is untrusted, and yield the frames to send."""

    def get_update(self) -> Tensor:
        """Return trained - base as float32. Call once is_complete is true."""


class UpdateSource(Protocol):
    def preload_base(self, base: Weights) -> None:
        """Prepare for a turn that may start from base. Any earlier session becomes invalid."""

    def start_session(self, attempt: Attempt, base: Weights, plan: TurnPlan) -> TurnSession:
        """Start the turn of attempt from base. Any earlier session becomes invalid."""
