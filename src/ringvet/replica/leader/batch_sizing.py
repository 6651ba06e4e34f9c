"""Fits the batches of a split turn to the bank's link and processor.

The measure is the time for which the leader is idle before activations and selections arrive. A
slow leader or a long round trip adds nothing to it, and smaller batches would shorten neither.
"""

from collections import deque

from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import FrameKind

WINDOW_BATCH_COUNT = 4
"""The fastest of this many batches counts, so a pause or TCP's slow start shrinks no batch."""
MIN_WINDOW_BATCH_COUNT = 2
"""At the start of a turn, each batch that is still whole costs a slow bank most."""
MIN_LOOKAHEAD_STEP_COUNT = 2
"""With less, the leader waits a round trip for these frames, whatever their size."""
MIN_BATCH_SECONDS = 1e-6


class BatchSizer:
    """Finds the row count at which the leader waits max_wait_seconds for each batch."""

    def __init__(self, plan: TurnPlan, max_wait_seconds: float) -> None:
        self._plan, self._max_wait_seconds = plan, max_wait_seconds
        self._row_counts = deque[float](maxlen=WINDOW_BATCH_COUNT)
        self._frame_count = self._row_count = 0
        self._is_first_batch = True
        self._wait_seconds = self._compute_seconds = 0.0

    def add_frame(
        self, kind: int, row_count: int, wait_seconds: float, compute_seconds: float
    ) -> None:
        """Record a frame, the leader's idle time before it, and the time that answering it took."""
        self._compute_seconds += compute_seconds
        if kind != FrameKind.OUTPUT_GRADIENT:
            self._wait_seconds += wait_seconds
        if kind == FrameKind.ACTIVATIONS:
            self._frame_count += 1
            self._row_count += row_count
            if self._frame_count == self._plan.micro_batch_count:
                self._finish_batch()

    def _finish_batch(self) -> None:
        # The bank and its link also worked while the leader computed.
        seconds = max(self._compute_seconds + self._wait_seconds, MIN_BATCH_SECONDS)
        ratio = (self._compute_seconds + self._max_wait_seconds) / seconds
        if not self._is_first_batch:  # Nothing shows when its upload began.
            self._row_counts.append(ratio * self._row_count / self._frame_count)
        self._is_first_batch = False
        self._frame_count = self._row_count = 0
        self._wait_seconds = self._compute_seconds = 0.0

    def get_row_limit(self) -> int:
        """Return the labelled rows to ask for in each frame."""
        has_lookahead = self._plan.lookahead_step_count >= MIN_LOOKAHEAD_STEP_COUNT
        if len(self._row_counts) < MIN_WINDOW_BATCH_COUNT or not has_lookahead:
            return self._plan.batch_row_count
        return min(int(max(self._row_counts)), self._plan.batch_row_count)
