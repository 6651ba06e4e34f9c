"""The leader's end of local turns: it decodes the update that the bank uploads, and bounds it."""

from collections.abc import Iterator

from torch import Generator, Tensor

from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import InvalidFrameError
from ringvet.model.sessions.update_bounds import clip_uncalibrated_update, validate_update
from ringvet.model.weights import Weights
from ringvet.protocol.state import Attempt
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.upload import UploadDecoder
from ringvet.vetting.context import parse_context


class UploadSession:
    """Receives the frames that transport/upload.py defines. It sends no reply.

    The leader observes no row, so the row counts are those of plan, without repair rows.
    needs_clip is for the first turns, in which the policy has no calibrated clip size.
    """

    step_multiplication_count = 0

    def __init__(
        self, model: ModelConfig, base: Weights, plan: TurnPlan, needs_clip: bool = False
    ) -> None:
        self.completed_step_count = 0
        self.row_count = self.forward_row_count = plan.step_count * plan.batch_row_count
        sampled_row_count = plan.backward_row_count or plan.batch_row_count
        self.backward_row_count = plan.step_count * sampled_row_count
        self._model, self._base, self._plan, self._needs_clip = model, base, plan, needs_clip
        self._decoder = UploadDecoder(len(base))

    @property
    def is_complete(self) -> bool:
        return self._decoder.is_complete

    def sample_stream(self, generator: Generator) -> None:
        """A local turn has no stream to check."""

    def limit_rows(self, row_count: int) -> None:
        """No row crosses the link in a local turn."""

    def iterate_replies(self, frame: bytes) -> Iterator[bytes]:
        if self.completed_step_count == self._plan.step_count:
            self._decoder.add_chunk(frame)
            reach_failpoint("leader.upload_chunk")
        elif frame:
            raise InvalidFrameError(
                "oversized",
                f"the frame of step {self.completed_step_count} has {len(frame):,} bytes; "
                "in a local turn it must be empty",
            )
        else:
            self.completed_step_count += 1
        return iter(())

    def get_update(self) -> Tensor:
        """Return the update, or raise InvalidFrameError if no split turn could give it."""
        update = self._decoder.decode_update()
        validate_update(self._model, self._plan, self._base, update)
        if self._needs_clip:
            clip_uncalibrated_update(self._model, self._plan, update)
        return update


class LocalUpdateSource:
    def __init__(self, model: ModelConfig) -> None:
        self._model = model

    def preload_base(self, base: Weights) -> None:
        """A local turn's session loads nothing."""

    def start_session(self, attempt: Attempt, base: Weights, plan: TurnPlan) -> UploadSession:
        context = attempt.opening.context
        needs_clip = bool(context) and parse_context(context).clip_size is None
        return UploadSession(self._model, base, plan, needs_clip)
