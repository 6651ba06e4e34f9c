"""Both ends of a local turn: the bank runs the server's session itself and uploads the update.

The bank sends one empty frame for each step, so that the timeouts of a split turn apply, and then
the float32 update in chunks. The plan and the model fix every frame's size. Nothing is sent back.
"""

from collections.abc import Iterator

import numpy as np
import torch
from torch import Tensor

from ringvet.model.buffers import allocate_vector
from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.bank import BankSession
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.in_process import iterate_training_steps
from ringvet.model.sessions.server import BackboneTrainer
from ringvet.model.sessions.update_bounds import clip_uncalibrated_update, validate_update
from ringvet.model.weights import Weights

CHUNK_VALUE_COUNT = 1 << 18


def iterate_local_frames(
    config: ModelConfig, device: str, base: Weights, plan: TurnPlan, bank_session: BankSession
) -> Iterator[bytes]:
    """Train a turn from base, and yield each frame for the leader as soon as it is computed."""
    trainer = BackboneTrainer(config, device)
    try:
        server_session = trainer.start_session(base, plan)
        for _ in iterate_training_steps(bank_session, server_session):
            yield b""
        for chunk in torch.split(server_session.get_update(), CHUNK_VALUE_COUNT):
            yield chunk.numpy(force=True).tobytes()
    finally:
        # The next turn is a lap away, and this reference cycle would keep the optimizer's memory.
        trainer.session = None


class UploadSession:
    """The leader's end, with the interface of ServerSession. Every frame is untrusted input.

    The row counts are those of plan, without repair rows, since the leader observes none.
    needs_clip is for the first turns, in which the policy has no calibrated clip size.
    """

    step_multiplication_count = 0

    def __init__(
        self, config: ModelConfig, base: Weights, plan: TurnPlan, needs_clip: bool = False
    ) -> None:
        self.completed_step_count = self._value_count = 0
        self.row_count = self.forward_row_count = plan.step_count * plan.batch_row_count
        sampled_row_count = plan.backward_row_count or plan.batch_row_count
        self.backward_row_count = plan.step_count * sampled_row_count
        self._config, self._base, self._plan = config, base, plan
        self._update = allocate_vector(len(base), torch.float32)
        self._needs_clip = needs_clip

    @property
    def is_complete(self) -> bool:
        return self._value_count == len(self._update)

    def iterate_replies(self, frame: bytes) -> Iterator[bytes]:
        """Store the bank's next frame. There are no replies."""
        is_training = self.completed_step_count < self._plan.step_count
        chunk = self._update[self._value_count :][: 0 if is_training else CHUNK_VALUE_COUNT]
        if len(frame) != chunk.nbytes:
            raise InvalidFrameError(
                "oversized" if len(frame) > chunk.nbytes else "wrong_shape",
                f"frame of a local turn has {len(frame)} bytes, expected {chunk.nbytes} after "
                f"{self.completed_step_count} steps and {self._value_count} values",
            )
        chunk.numpy()[:] = np.frombuffer(frame, np.float32)
        self.completed_step_count += is_training
        self._value_count += len(chunk)
        return iter(())

    def get_update(self) -> Tensor:
        """Return the complete update, or raise InvalidFrameError if no split turn could give it."""
        validate_update(self._config, self._plan, self._base, self._update)
        if self._needs_clip:
            clip_uncalibrated_update(self._config, self._plan, self._update)
        return self._update
