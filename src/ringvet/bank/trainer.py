"""A bank's side of its turn."""

import asyncio
import copy
from time import monotonic

import structlog

from ringvet.bank.verifier import Verifier
from ringvet.bank.workspace import TrainCall, Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.sessions.small_backbone import is_small_step
from ringvet.protocol.decisions import find_base_id
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Completion
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport import ring_pb2 as messages

logger = structlog.get_logger()

MAX_INLINE_SECONDS = 0.05
"""A small frame runs on the event loop, saving two thread switches, if the last one was this quick.
A slow disk or head would otherwise delay the heartbeats."""


class Turn:
    """One attempt. It trains a copy of the end layers, so a failure leaves nothing to undo."""

    def __init__(self, workspace: Workspace, verifier: Verifier, attempt: Attempt) -> None:
        self._workspace, self._verifier, self._attempt = workspace, verifier, attempt
        self._requests = asyncio.Queue[messages.TrainRequest]()

    async def run(self, leader: str) -> None:
        call = self._workspace.client.get_stub(leader).Train()
        self._requests.put_nowait(messages.TrainRequest(attempt_id=self._attempt.id))
        try:
            await run_until_first_completes(self._exchange(call), self._write(call))
        finally:
            call.cancel()

    async def _write(self, call: TrainCall) -> None:
        while True:
            await call.write(await self._requests.get())

    async def _exchange(self, call: TrainCall) -> None:
        parent_id = self._attempt.opening.parent_id
        if self._workspace.participant.dataset.row_count == 0:
            decline = messages.Decline(has_no_data=True, detail="the bank's file has no rows")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        elif parent_id != find_base_id(self._workspace.state):
            decline = messages.Decline(detail=f"checkpoint {parent_id} is not the lowest-risk one")
            self._requests.put_nowait(messages.TrainRequest(decline=decline))
        else:
            for checkpoint in self._verifier.list_unscored_checkpoints():
                await self._verifier.score_checkpoint(checkpoint)
            await self._train(call)
        await call.code()
        reach_failpoint("bank.completion_sent")

    async def _train(self, call: TrainCall) -> None:
        workspace, attempt = self._workspace, self._attempt
        assert attempt.opening.plan is not None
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
        plan = TurnPlan.model_validate_json(attempt.opening.plan)
        session = await workspace.thread.run(
            workspace.participant.create_session,
            attempt.opening.context,
            plan,
            end_layers,
            base,
            attempt.id,
        )
        is_small = is_small_step(plan.max_batch_row_count, len(base))
        if not await self._exchange_frames(call, session, is_small):
            return
        checksum = await workspace.store_pending_end_layers(attempt.id, end_layers)
        reach_failpoint("bank.pending_stored")
        completion = Completion.create(
            workspace.credentials,
            workspace.state.run_id,
            attempt_id=attempt.id,
            end_layer_attempt_id=version,
            end_layer_checksum=checksum,
        )
        self._requests.put_nowait(messages.TrainRequest(completion=completion.to_bytes()))

    async def _exchange_frames(self, call: TrainCall, session: BankSession, is_small: bool) -> bool:
        """Return whether the session ran all its steps."""
        frames = await self._workspace.thread.run(session.start)
        is_inline = False
        while True:
            for frame in frames:
                self._requests.put_nowait(messages.TrainRequest(frame=frame))
            if session.is_complete:
                return True
            await asyncio.sleep(0)  # The leader waits for the write, so it precedes the next read.
            if not isinstance(reply := await call.read(), messages.Frame):
                return False
            started_at = monotonic()
            if is_inline:
                frames = session.handle_frame(reply.data)
            else:
                frames = await self._workspace.thread.run(session.handle_frame, reply.data)
            is_inline = is_small and monotonic() - started_at < MAX_INLINE_SECONDS
            reach_failpoint("bank.training_step")
