"""The gRPC handlers that concern experts."""

from collections import Counter
from collections.abc import Sequence

from ringvet.ledger.ledger import LeadershipLostError
from ringvet.protocol.experts.decisions import list_servable_experts
from ringvet.protocol.experts.documents import (
    ExpertProgress,
    ExpertReceipt,
    ExpertSubmission,
    ExpertVerdict,
)
from ringvet.protocol.identity import Role
from ringvet.protocol.validation import require
from ringvet.replica.experts.reviews import ExpertReviewer
from ringvet.replica.handlers import BaseService, limit_size
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.expert_client import EXPERT_PAGE_SIZE

PAGE_BYTES = 1 << 20
FILE_READ_COST_BYTES = 16 << 10
"""Added to the size of each charged expert, so that tiny ones are not free."""
FREE_COPY_COUNT = 2
"""One for a panel and one for scoring. Only further copies use the download limit of turns."""


class ExpertService(BaseService):
    # ruff: noqa: N802  (gRPC fixes the method names)

    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        super().__init__(replica, ledger)
        self._copy_counts: dict[str, Counter[str]] = {}
        """For each servable expert, how often each bank has downloaded it."""
        self._servable_digests: set[str] = set()
        self._servable_head_hash = ""

    def _get_reviewer(self) -> ExpertReviewer:
        require(self._replica.settings.has_experts, "the policy of this run has no experts")
        if self._replica.expert_reviewer is None:
            raise LeadershipLostError("not the leader")
        return self._replica.expert_reviewer

    async def SubmitExpert(self, request: messages.ExpertUpload, context: Context) -> messages.Json:
        async with self._serve(context, Role.BANK) as identity:
            bank = identity.name
            with self._replica.access.count_processor_time(identity):
                submission = ExpertSubmission.model_validate_json(limit_size(request.submission))
            require(submission.signer == bank, f"{bank!r} sent the expert of {submission.signer!r}")
            intake = self._get_reviewer().intake
            await self._replica.renewals.wait_until_recorded(identity)
            if submission.generation > self._log.state.get_expert_generation(bank) + 1:
                await self._catch_up()  # A deposed leader must not report a false conflict.
            with self._replica.access.count_processor_time(identity):
                delay_seconds = intake.add_submission(submission)
            if delay_seconds:
                expert = self._log.state.experts.get(bank)
                progress = ExpertProgress(expert=expert, delay_seconds=delay_seconds)
            else:
                if request.HasField("data"):
                    await intake.add_upload(submission, request.data)
                progress = await intake.wait_for_progress(submission)
        return messages.Json(data=progress.to_bytes())

    async def SubmitExpertVerdict(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.BANK) as identity:
            with self._replica.access.count_processor_time(identity):
                verdict = ExpertVerdict.model_validate_json(limit_size(request.data))
                is_own = verdict.signer == identity.name
                require(is_own, f"{identity.name!r} sent the verdict of {verdict.signer!r}")
            reviewer = self._get_reviewer()
            try:
                with self._replica.access.count_processor_time(identity):
                    reviewer.add_verdict(verdict)
            finally:
                await self._confirm_leadership()
        return messages.Empty()

    async def ExchangeExpertReceipt(
        self, request: messages.Json, context: Context
    ) -> messages.Json:
        async with self._serve(context, Role.REPLICA) as identity:
            self._get_reviewer()
            replicator = self._replica.expert_replicator
            if data := limit_size(request.data):
                replicator.add_receipt(ExpertReceipt.model_validate_json(data))
            batch = replicator.get_awaited_batch(identity.name)
        return messages.Json(data=batch.to_bytes() if batch else b"")

    async def FetchExperts(
        self, request: messages.ExpertDigests, context: Context
    ) -> messages.ExpertPage:
        async with self._serve(context, Role.BANK) as identity:
            await self._catch_up()
            digests = self._select_servable(request.digests[:EXPERT_PAGE_SIZE])
            experts = await self._replica.expert_files.read_experts(digests, PAGE_BYTES)
            if byte_count := self._count_charged_bytes(identity.name, digests, experts):
                await self._replica.access.count_download(identity, byte_count)
            page = dict(zip(digests, experts, strict=False))
            return messages.ExpertPage(
                experts=map(page.__getitem__, self._select_servable([*page]))
            )

    def _count_charged_bytes(
        self, bank: str, digests: Sequence[str], experts: Sequence[bytes]
    ) -> int:
        byte_count = 0
        for digest, data in zip(digests, experts, strict=False):
            counts = self._copy_counts.setdefault(digest, Counter())
            counts[bank] += 1
            if counts[bank] > FREE_COPY_COUNT:
                byte_count += len(data) + FILE_READ_COST_BYTES
        return byte_count

    def _select_servable(self, digests: Sequence[str]) -> list[str]:
        """Refuse only if none is left, since other banks replace experts during a long download."""
        if (state := self._log.state).head_hash != self._servable_head_hash:
            self._servable_digests = list_servable_experts(state)
            self._servable_head_hash = state.head_hash
            for digest in self._copy_counts.keys() - self._servable_digests:
                del self._copy_counts[digest]
        servable = [digest for digest in digests if digest in self._servable_digests]
        for digest in digests[:1]:
            message = f"expert {digest[:16]!r} is withdrawn, replaced, refused or unknown"
            require(bool(servable), message)
        return servable
