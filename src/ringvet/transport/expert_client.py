"""The calls with which experts are published, stored and downloaded."""

from collections.abc import Sequence

import structlog

from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.documents import (
    ExpertBatch,
    ExpertProgress,
    ExpertReceipt,
    ExpertSubmission,
    ExpertVerdict,
)
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.pool import CALL_TIMEOUT_SECONDS, ClusterUnavailableError, ReplicaPool

logger = structlog.get_logger()

EXPERT_PAGE_SIZE = 256
TRANSFER_TIMEOUT_SECONDS = 20.0
FETCH_TIMEOUT_SECONDS = 15.0


class ExpertClient(ReplicaPool):
    """The part of RingClient that concerns experts. Every method is safe to retry."""

    async def submit_expert(
        self, submission: ExpertSubmission, data: bytes | None = None
    ) -> ExpertProgress:
        """Ask each replica once. Pass data only after an answer has required the upload."""
        request = messages.ExpertUpload(submission=submission.to_bytes(), data=data)
        timeout = CALL_TIMEOUT_SECONDS if data is None else TRANSFER_TIMEOUT_SECONDS
        reply = await self._call(
            lambda stub: stub.SubmitExpert(request, timeout=timeout), 0, bulk=data is not None
        )
        return ExpertProgress.parse_report(reply.data)

    async def submit_expert_verdict(self, verdict: ExpertVerdict) -> None:
        request = messages.Json(data=verdict.to_bytes())
        await self._call(
            lambda stub: stub.SubmitExpertVerdict(request, timeout=CALL_TIMEOUT_SECONDS), 0
        )

    async def exchange_expert_receipt(self, receipt: ExpertReceipt | None) -> ExpertBatch | None:
        """Give receipt to the leader, and return the batch that awaits this replica's receipt."""
        request = messages.Json(data=receipt.to_bytes() if receipt else b"")
        reply = await self._call(
            lambda stub: stub.ExchangeExpertReceipt(request, timeout=CALL_TIMEOUT_SECONDS), 0
        )
        return ExpertBatch.model_validate_json(reply.data) if reply.data else None

    async def fetch_expert_page(
        self, digests: Sequence[str], first_replica: str | None = None
    ) -> dict[str, bytes]:
        """Return some of the experts. Raises RequestRefusedError if none is served."""
        request = messages.ExpertDigests(digests=digests[:EXPERT_PAGE_SIZE])
        reply = await self._call(
            lambda stub: stub.FetchExperts(request, timeout=TRANSFER_TIMEOUT_SECONDS),
            FETCH_TIMEOUT_SECONDS,
            bulk=True,
            first_replica=first_replica,
        )
        page = {compute_digest(data): data for data in reply.experts}
        if not page or not page.keys() <= set(digests):
            raise ClusterUnavailableError("a downloaded expert does not match its digest")
        logger.info("experts_fetched", count=len(page), byte_count=sum(map(len, page.values())))
        return page

    async def fetch_experts(self, digests: Sequence[str]) -> dict[str, bytes]:
        """Return the verified experts by digest."""
        experts: dict[str, bytes] = {}
        while missing := [digest for digest in dict.fromkeys(digests) if digest not in experts]:
            experts |= await self.fetch_expert_page(missing)
        return experts
