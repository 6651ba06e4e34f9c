"""A bank's side of its turn."""

import asyncio
import copy
import sys
from time import monotonic

import structlog

from ringvet.bank.verifier import Verifier
from ringvet.bank.workspace import TrainCall, Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.bank_settings import list_unshared_keys
from ringvet.model.schedule import TurnPlan, is_plan_permitted, restrict_plan
from ringvet.model.sessions import BankSession, InvalidFrameError
from ringvet.model.sessions.frames import FrameKind, peek_header
from ringvet.model.sessions.small_backbone import is_small_step
from ringvet.model.weights import Weights
from ringvet.protocol.decisions import find_base_id
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Completion
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.upload import iterate_local_frames

logger = structlog.get_logger()

MAX_INLINE_SECONDS = 0.05
"""A small frame, or the outputs for whose gradient the leader waits, runs on the event loop if the
last frame of its kind was this quick. That saves two thread switches.
A slow disk or head would otherwise delay the heartbeats."""


class Turn:
    """One attempt. It trains a copy of the end layers, so a failure leaves nothing to undo."""

    def __init__(self, workspace: Workspace, verifier: Verifier, attempt: Attempt) -> None:
        self._workspace, self._verifier, self._attempt = workspace, verifier, attempt
        self._requests = asyncio.Queue[messages.TrainRequest]()
        # No replica can make these settings reveal more than the bank has consented to.
        self._settings = workspace.participant.settings
        self._is_local = self._settings.turn_kind == "local"

    async def run(self, leader: str) -> None:
        call = self._workspace.client.get_stub(leader, bulk=self._is_local).Train()
        self._requests.put_nowait(messages.TrainRequest(attempt_id=self._attempt.id))
        try:
            await run_until_first_completes(self._exchange(call), self._write(call))
        finally:
            call.cancel()

    async def _write(self, call: TrainCall) -> None:
        while True:
            await call.write(await self._requests.get())
            self._requests.task_done()

    async def _exchange(self, call: TrainCall) -> None:
        assert self._attempt.opening.plan is not None
        plan = TurnPlan.model_validate_json(self._attempt.opening.plan)
        plan, parent_id = (
            restrict_plan(self._settings.training, plan),
            self._attempt.opening.parent_id,
        )
        if not (dataset := self._workspace.participant.dataset).legitimate_count:
            # Fraud rows alone would teach the shared backbone that every row is fraud.
            detail = "the bank's file has no rows"
            if dataset.row_count:
                detail = "the bank has no row that is labelled legitimate or past label_delay_days"
            decline = messages.Decline(has_no_data=True, detail=detail)
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        elif parent_id != find_base_id(self._workspace.state):
            decline = messages.Decline(detail=f"checkpoint {parent_id} is not the lowest-risk one")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        elif keys := self._list_unconsented_keys():
            decline = messages.Decline(detail=f"the bank has not consented to {', '.join(keys)}")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        elif self._is_local and not is_plan_permitted(self._settings.training, plan):
            # The update of one step on one row would reveal that row.
            decline = messages.Decline(detail="the plan contradicts [training] in the charter")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        else:
            for checkpoint in self._verifier.list_unscored_checkpoints():
                await self._verifier.score_checkpoint(checkpoint)
            await self._train(call, plan)
        await call.code()
        reach_failpoint("bank.completion_sent")

    def _list_unconsented_keys(self) -> list[str]:
        state = self._workspace.state
        if not state.amendments.enacted_id:
            return []
        return list_unshared_keys(self._settings, state.settings)

    async def _train(self, call: TrainCall, plan: TurnPlan) -> None:
        workspace, attempt = self._workspace, self._attempt
        base_digest = workspace.state.checkpoints[attempt.opening.parent_id].digest
        base = await workspace.cache.get_weights(base_digest)
        version, committed_layers = await workspace.get_end_layers()
        end_layers = copy.deepcopy(committed_layers)
        logger.info(
            "turn_started",
            attempt_id=attempt.id,
            base_digest=base_digest,
            end_layer_attempt_id=version,
        )
        reach_failpoint("bank.turn_started")
        session = await workspace.thread.run(
            workspace.participant.create_session,
            attempt.opening.context,
            plan,
            end_layers,
            base,
            attempt.id,
        )
        if self._is_local:
            is_complete = await self._send_local_frames(session, base, plan)
        else:
            is_small = is_small_step(plan.max_batch_row_count, len(base))
            is_complete = await self._exchange_frames(call, session, is_small)
        if not is_complete:
            return
        checksum = await workspace.store_pending_end_layers(attempt.id, end_layers)
        reach_failpoint("bank.pending_stored")
        completion = Completion.create(
            workspace.credentials,
            workspace.state.run_id,
            attempt_id=attempt.id,
            end_layer_attempt_id=version,
            end_layer_checksum=checksum,
            data_revision=max(workspace.participant.batch_row_counts, default=None),
        )
        self._requests.put_nowait(messages.TrainRequest(completion=completion.to_bytes()))

    async def _send_local_frames(self, session: BankSession, base: Weights, plan: TurnPlan) -> bool:
        """Return whether the session ran all its steps. Its own frames stay in this process."""
        device = self._workspace.participant.device
        frames = iterate_local_frames(self._settings.model, device, base, plan, session)
        try:
            while (frame := await self._workspace.thread.run(next, frames, None)) is not None:
                self._requests.put_nowait(messages.TrainRequest(frame=frame))
                await self._requests.join()  # Otherwise every chunk would wait in memory.
                reach_failpoint("bank.upload_chunk" if frame else "bank.training_step")
        except InvalidFrameError as error:
            logger.warning("local_turn_failed", attempt_id=self._attempt.id, error=str(error))
            decline = messages.Decline(detail=f"the local turn failed: {error.reason}")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
            return False
        return True

    async def _exchange_frames(self, call: TrainCall, session: BankSession, is_small: bool) -> bool:
        """Return whether the session ran all its steps."""
        # An upload then overlaps with the next batch's preparation, which the leader can time.
        start_count = 1 if session.plan.backward_row_count or not is_small else sys.maxsize
        frames: list[bytes] = []
        is_inline, compute_seconds = dict[int, bool](), 0.0
        while True:
            for frame in frames:
                self._requests.put_nowait(messages.TrainRequest(frame=frame))
            if session.has_due_step:
                frames = await self._workspace.thread.run(session.start, start_count)
                continue
            if session.is_complete:
                logger.info(
                    "turn_trained", attempt_id=self._attempt.id, compute_seconds=compute_seconds
                )
                return True
            await asyncio.sleep(0)  # The leader waits for the write, so it precedes the next read.
            if not isinstance(reply := await call.read(), messages.Frame):
                return False
            started_at, data = monotonic(), reply.data
            if is_inline.get(kind := peek_header(data)[0]):
                frames = session.handle_frame(data, start_count)
            else:
                frames = await self._workspace.thread.run(session.handle_frame, data, start_count)
            compute_seconds += (frame_seconds := monotonic() - started_at)
            is_short = is_small or kind == FrameKind.OUTPUTS
            is_inline[kind] = is_short and frame_seconds < MAX_INLINE_SECONDS
            reach_failpoint("bank.training_step")
