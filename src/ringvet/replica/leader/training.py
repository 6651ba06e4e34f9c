"""The leader's side of a training stream."""

import asyncio
from dataclasses import dataclass, field
from itertools import pairwise
from time import monotonic

import grpc
import structlog
import torch
from google.protobuf.message import DecodeError
from pydantic import ValidationError

from ringvet.concurrency import ComputeThread, run_until_first_completes
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import InvalidFrameError
from ringvet.model.sessions.frames import peek_header
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.state import Slot
from ringvet.protocol.statements import MAX_STATEMENT_BYTES, Completion
from ringvet.replica.leader.batch_sizing import BatchSizer
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.update_source import TurnSession
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport import ring_pb2 as messages

logger = structlog.get_logger()

MAX_UNSENT_FRAME_COUNT = 64
MAX_UNREAD_FRAME_COUNT = 4
MAX_DETAIL_LENGTH = 500
MAX_INLINE_MULTIPLICATION_COUNT = 400_000_000
"""About 10 ms of one core. A step this short runs on the event loop, saving two thread switches."""

TrainContext = grpc.aio.ServicerContext[messages.TrainRequest, messages.Frame]


class AttemptFailedError(Exception):
    """Ends the open attempt with a refusal. detail may quote the bank, and reaches terminals."""

    def __init__(self, reason: RefusalReason, detail: str) -> None:
        detail = "".join(char if char.isprintable() else "?" for char in detail[:MAX_DETAIL_LENGTH])
        super().__init__(detail)
        self.reason, self.detail = reason, detail


@dataclass
class TrainingStream:
    """Bounded queues between one attempt's Train call and the coordinator.

    Reading and writing run in their own tasks, so transfers overlap with the backbone's compute.
    """

    bank: str
    is_attached: bool = False
    closed: asyncio.Event = field(default_factory=asyncio.Event)
    inbound: asyncio.Queue[messages.TrainRequest | AttemptFailedError] = field(
        default_factory=lambda: asyncio.Queue(MAX_UNREAD_FRAME_COUNT)
    )
    outbound: asyncio.Queue[bytes] = field(default_factory=asyncio.Queue)

    async def relay(self, context: TrainContext) -> None:
        """Carry the call's messages until the attempt's training ends."""
        self.is_attached = True
        failure = AttemptFailedError(RefusalReason.DISCONNECTED, "the stream broke")

        async def read_requests() -> None:
            nonlocal failure
            try:
                # gRPC reports a message over MAX_MESSAGE_BYTES as the end of the stream.
                while isinstance(request := await context.read(), messages.TrainRequest):
                    await self.inbound.put(request)
            except DecodeError as error:
                failure = AttemptFailedError(RefusalReason.MALFORMED, str(error))

        async def write_frames() -> None:
            while True:
                await context.write(messages.Frame(data=await self.outbound.get()))

        try:
            await run_until_first_completes(read_requests(), write_frames(), self.closed.wait())
        finally:
            # Dropping only some frames would turn a disconnection into a malformed sequence.
            for _ in range(self.inbound.qsize() if self.inbound.full() else 0):
                self.inbound.get_nowait()
            self.inbound.put_nowait(failure)


class TurnTrainer:
    """Passes one bank's frames to the session of its turn, within the turn's deadlines.

    The retries of a turn share its timeouts, or a bank could hold the ring once for each deferral.
    """

    def __init__(
        self,
        term: LeaderContext,
        slot: Slot,
        stream: TrainingStream,
        plan: TurnPlan,
        thread: ComputeThread,
    ) -> None:
        self._turn = slot.lap, slot.bank
        self._term, self._stream, self._plan, self._thread = term, stream, plan, thread
        self._waited_seconds = 0.0
        self._received_byte_count = self._sent_byte_count = 0
        self.first_step_at = self.last_step_at = 0.0
        self._update_times: list[float] = []

    async def train(self, session: TurnSession, device: torch.device) -> None:
        is_large = session.step_multiplication_count > MAX_INLINE_MULTIPLICATION_COUNT
        needs_thread = is_large or device.type != "cpu"  # CUDA blocks while it loads a kernel.
        timeouts = self._term.timeouts
        spent_seconds = self._term.get_waited_seconds(self._turn)
        first_step_timeout, turn_timeout = (
            max(seconds - spent_seconds, min(seconds, timeouts.step_timeout_seconds))
            for seconds in (timeouts.first_step_timeout_seconds, timeouts.turn_timeout_seconds)
        )
        request = await self._receive("the first step", first_step_timeout)
        self.first_step_at, self._waited_seconds = monotonic(), 0.0
        self._term.sessions.subscribe_standby()
        sizer, wait_seconds = BatchSizer(self._plan, timeouts.upload_wait_seconds), 0.0
        while True:
            if request.WhichOneof("kind") != "frame":
                raise AttemptFailedError(RefusalReason.MALFORMED, "the turn ended before its steps")
            frame, started_at = request.frame, monotonic()
            try:
                await self._answer_frame(session, frame, needs_thread)
            except InvalidFrameError as error:
                raise AttemptFailedError(RefusalReason(error.reason), str(error)) from error
            sizer.add_frame(*peek_header(frame), wait_seconds, monotonic() - started_at)
            session.limit_rows(sizer.get_row_limit())
            reach_failpoint("leader.training_step")
            update_count = session.completed_step_count // self._plan.micro_batch_count
            self._update_times += [monotonic()] * (update_count - len(self._update_times))
            # An honest bank has at most one reply and one row limit outstanding for each step.
            max_unsent_count = max(MAX_UNSENT_FRAME_COUNT, 2 * self._plan.max_in_flight_count)
            if self._stream.outbound.qsize() > max_unsent_count:
                raise AttemptFailedError(RefusalReason.TIMEOUT, "the bank reads no replies")
            if session.is_complete:
                self.last_step_at = monotonic()
                self._log_counts(session)
                return
            # The permitted waiting time grows with progress, so a trickling bank is cut off early.
            progress = session.completed_step_count / self._plan.step_count
            remaining_seconds = turn_timeout * progress - self._waited_seconds
            timeout = timeouts.step_timeout_seconds + min(0.0, remaining_seconds)
            waited_seconds = self._waited_seconds
            request = await self._receive("the next step", timeout)
            wait_seconds = self._waited_seconds - waited_seconds

    def _log_counts(self, session: TurnSession) -> None:
        logger.info(
            "training_finished",
            attempt_id=(attempt := self._term.state.attempt) and attempt.id,
            train_seconds=self.last_step_at - self.first_step_at,
            wait_seconds=self._waited_seconds,
            step_milliseconds=[
                round(1000 * (end - start))
                for start, end in pairwise([self.first_step_at, *self._update_times])
            ],
            update_count=self._plan.step_count // self._plan.micro_batch_count,
            forward_row_count=session.forward_row_count,
            backward_row_count=session.backward_row_count,
            received_byte_count=self._received_byte_count,
            sent_byte_count=self._sent_byte_count,
        )

    def _send_reply(self, reply: bytes) -> None:
        self._sent_byte_count += len(reply)
        self._stream.outbound.put_nowait(reply)

    async def _answer_frame(self, session: TurnSession, frame: bytes, needs_thread: bool) -> None:
        self._received_byte_count += len(frame)
        send, loop = self._send_reply, asyncio.get_running_loop()

        def send_replies_as_computed() -> None:
            for reply in session.iterate_replies(frame):
                loop.call_soon_threadsafe(send, reply)

        if needs_thread:
            await self._thread.run(send_replies_as_computed)
        else:
            for reply in session.iterate_replies(frame):
                send(reply)
                await asyncio.sleep(0)  # Starts the write before the next reply is computed.

    async def receive_completion(self) -> Completion:
        request = await self._receive("the completion", self._term.timeouts.step_timeout_seconds)
        if len(data := request.completion) > MAX_STATEMENT_BYTES:
            raise AttemptFailedError(
                RefusalReason.OVERSIZED,
                f"the completion has {len(data):,} bytes; the limit is {MAX_STATEMENT_BYTES:,}",
            )
        try:
            return Completion.model_validate_json(data)
        except ValidationError as error:
            raise AttemptFailedError(RefusalReason.MALFORMED, "invalid completion") from error

    async def _receive(self, subject: str, timeout_seconds: float) -> messages.TrainRequest:
        stream, started_at = self._stream, monotonic()
        spent_seconds = self._term.get_waited_seconds(self._turn)
        remaining_seconds = self._term.timeouts.total_turn_wait_seconds - spent_seconds
        timeout_seconds = min(timeout_seconds, max(0.0, remaining_seconds))
        self._term.set_activity(f"{subject} of a turn", [stream.bank], started_at + timeout_seconds)
        try:
            async with asyncio.timeout(timeout_seconds):
                request = await stream.inbound.get()
        except TimeoutError:
            detail = f"{subject} did not arrive within {timeout_seconds:.1f} s"
            raise AttemptFailedError(RefusalReason.TIMEOUT, detail) from None
        finally:
            self._waited_seconds += (seconds := monotonic() - started_at)
            self._term.add_waited_seconds(self._turn, seconds)
        if isinstance(request, AttemptFailedError):
            raise request
        if request.HasField("decline"):
            has_no_data = request.decline.has_no_data
            reason = RefusalReason.NO_DATA if has_no_data else RefusalReason.DECLINED
            raise AttemptFailedError(reason, request.decline.detail)
        return request
