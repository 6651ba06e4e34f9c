"""The leader records banks' submissions in batches, and then takes their uploads."""

import asyncio
from collections import defaultdict
from contextlib import suppress

import structlog

from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.decisions import build_submission_record
from ringvet.protocol.experts.documents import MAX_BATCH_SIZE, ExpertProgress, ExpertSubmission
from ringvet.protocol.experts.validation import validate_submission
from ringvet.protocol.validation import InvalidRecordError, require
from ringvet.replica.experts.files import ExpertFiles
from ringvet.replica.leader.context import LeaderContext
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.access import PeerLimits
from ringvet.transport.token_bucket import TokenBucket

logger = structlog.get_logger()

BATCH_INTERVAL_SECONDS = 0.25
LONG_POLL_SECONDS = 1.5


class SubmissionQueue:
    """A successor needs none of its state, since an author repeats its call until a decision."""

    def __init__(self, term: LeaderContext, files: ExpertFiles, limits: PeerLimits) -> None:
        self.changes = ChangeNotifier()
        """Separate from the log's, so that a turn's entries wake none of the waiting authors."""
        self._term, self._files = term, files
        self._queue: dict[str, ExpertSubmission] = {}
        self._uploaded_generations: dict[str, int] = {}
        self._submissions_per_second = rate = limits.expert_submissions_per_hour / 3600
        self._buckets = defaultdict[str, TokenBucket](
            lambda: TokenBucket(rate, limits.burst_expert_submission_count)
        )

    def add_submission(self, submission: ExpertSubmission) -> float:
        """Queue a new submission, or return the seconds until its bank's rate permits it."""
        bank, state = submission.signer, self._term.state
        if bank in self._queue or submission.generation != state.get_expert_generation(bank) + 1:
            return 0.0
        validate_submission(state, submission)
        if (token_count := self._buckets[bank].get_token_count()) < 1:
            return (1 - token_count) / self._submissions_per_second
        self._buckets[bank].add(-1)
        self._queue[bank] = submission
        self.changes.notify()
        return 0.0

    def has_upload(self, bank: str) -> bool:
        """Return whether this disk has the latest expert of bank, and bank itself supplied it.

        A file alone is no proof: a bank could name a flagged delta in order to have it served.
        """
        expert = self._term.state.experts[bank]
        is_supplied = (
            expert.status == "stored" or self._uploaded_generations.get(bank) == expert.generation
        )
        return is_supplied and expert.digest is not None and self._files.contains(expert.digest)

    def _is_upload_required(self, submission: ExpertSubmission) -> bool:
        expert = self._term.state.experts.get(submission.signer)
        return (
            expert is not None
            and expert.is_pending
            and (expert.generation, expert.digest) == (submission.generation, submission.digest)
            and not self.has_upload(submission.signer)
        )

    async def add_upload(self, submission: ExpertSubmission, data: bytes) -> None:
        """Store data if the ledger awaits it. Raises InvalidRecordError for other bytes."""
        if not self._is_upload_required(submission):
            return
        expert = self._term.state.experts[submission.signer]
        require(
            len(data) == expert.byte_count and compute_digest(data) == expert.digest,
            f"the upload of {len(data):,} bytes lacks the submitted byte_count or digest",
        )
        await self._files.write_expert(data)
        reach_failpoint("leader.expert_uploaded")
        self._uploaded_generations[submission.signer] = expert.generation

    async def wait_for_progress(self, submission: ExpertSubmission) -> ExpertProgress:
        """Return once the author has an upload to make or a decision, or else after a timeout."""
        bank, state = submission.signer, self._term.state

        def has_progress() -> bool:
            is_recorded = state.get_expert_generation(bank) >= submission.generation
            is_decided = is_recorded and state.is_expert_decided(bank)
            return is_decided or self._is_upload_required(submission)

        with suppress(TimeoutError):
            async with asyncio.timeout(LONG_POLL_SECONDS):
                await self.changes.wait_until(has_progress)
        return ExpertProgress(
            expert=state.experts.get(bank), is_upload_required=self._is_upload_required(submission)
        )

    async def record_continuously(self) -> None:
        while True:
            await self.changes.wait_until(lambda: self._queue)
            await asyncio.sleep(BATCH_INTERVAL_SECONDS)
            await self._term.wait_for_handoff_end()
            await self._record_batch()
            self.changes.notify()

    async def _record_batch(self) -> None:
        state = self._term.state
        queued = [item for bank, item in self._queue.items() if not state.is_expert_in_review(bank)]
        if not (batch := queued[:MAX_BATCH_SIZE]):
            return
        try:
            await self._term.append_expert_record(build_submission_record(state, batch))
        except InvalidRecordError as error:
            # A command suspended an author or rotated its key. The others' next calls queue again.
            logger.warning("expert_submissions_superseded", error=str(error))
            for submission in batch:
                self._buckets[submission.signer].add(1)
        for submission in batch:
            del self._queue[submission.signer]
