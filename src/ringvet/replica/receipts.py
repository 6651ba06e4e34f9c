"""Stores, rebuilds and checks each candidate, and signs a receipt for it."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog

from ringvet.concurrency import ComputeThread, run_until_first_completes
from ringvet.model.schedule import TurnPlan
from ringvet.protocol.records import AttemptKind, CandidateSealed, list_objects
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.statements import Assessment, Receipt, Signer
from ringvet.replica.log import RingLog
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.vetting.policy import Policy

logger = structlog.get_logger()

RETRY_INTERVAL_SECONDS = 0.2


class ReceiptWriter:
    """Runs on every replica. deliver hands a receipt to the current leader."""

    def __init__(
        self,
        log: RingLog,
        store: CheckpointStore,
        policy: Policy,
        signer: Signer,
        deliver: Callable[[Receipt], Awaitable[None]],
    ) -> None:
        self._log, self._store, self._policy = log, store, policy
        self._signer, self._deliver = signer, deliver
        self._thread = ComputeThread("server-check")

    async def run(self) -> None:
        await run_until_first_completes(
            self._attest_each(lambda state: state.attempt),
            self._attest_each(lambda state: state.audit),
        )

    async def _attest_each(self, get_attempt: Callable[[RingState], Attempt | None]) -> None:
        log = self._log
        while True:
            if log.length and (attempt := get_attempt(log.state)) and attempt.candidate:
                await run_until_first_completes(
                    self._send_receipt(attempt, attempt.candidate), log.wait_until_closed(attempt)
                )
            else:
                await log.changes.wait()

    async def _send_receipt(self, attempt: Attempt, candidate: CandidateSealed) -> None:
        """Deliver the receipt until the attempt closes, since a new leader needs it again."""
        receipt, task = None, asyncio.current_task()
        assert task is not None
        # asyncio.gather raises a child's error in place of a simultaneous cancellation.
        while not task.cancelling():
            try:
                receipt = receipt or await self._create_receipt(attempt, candidate)
                await self._deliver(receipt)
                reach_failpoint("replica.receipt_sent")
            except STORAGE_ERRORS as error:
                logger.warning("receipt_delayed", attempt_id=attempt.id, error=str(error))
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _create_receipt(self, attempt: Attempt, candidate: CandidateSealed) -> Receipt:
        parent_digest = self._log.state.checkpoints[attempt.opening.parent_id].digest
        if candidate.delta_digest:
            await self._store.cache.get_delta(candidate.delta_digest)
        reach_failpoint("replica.before_store")
        assessment, _, _ = await asyncio.gather(
            self._check_delta(attempt, candidate),
            self._store.cache.get_weights(candidate.digest),
            self._store_candidate(parent_digest, candidate),
        )
        reach_failpoint("replica.after_store")
        logger.info("receipt_signed", attempt_id=attempt.id, digest=candidate.digest)
        return Receipt.create(
            self._signer,
            self._log.charter.run_id,
            attempt_id=attempt.id,
            parent_digest=parent_digest,
            digest=candidate.digest,
            assessment=assessment,
        )

    async def _store_candidate(self, parent_digest: str, candidate: CandidateSealed) -> None:
        await self._store.store_ancestry(parent_digest)
        await asyncio.gather(*map(self._store.store_object, list_objects(candidate)))

    async def _check_delta(self, attempt: Attempt, candidate: CandidateSealed) -> Assessment:
        opening = attempt.opening
        if opening.kind is not AttemptKind.TRAIN:
            return Assessment(passed=True, score=0.0)
        assert opening.plan is not None and candidate.delta_digest is not None
        delta = await self._store.cache.get_delta(candidate.delta_digest)
        plan = TurnPlan.model_validate_json(opening.plan)
        report = await self._thread.run(
            self._policy.check_delta, opening.context, delta, plan, candidate.stream
        )
        return Assessment.model_validate(report, from_attributes=True)
