"""A bank's seat on the panels that check other banks' experts. See docs/protocol.md."""

import asyncio
import secrets
from collections.abc import Callable

import structlog
import torch

from ringvet.bank.view import RingView
from ringvet.data.dataset import Dataset
from ringvet.model.experts.expert import measure_false_positive_rate, validate_expert
from ringvet.model.experts.format import InvalidExpertError
from ringvet.protocol.experts.documents import (
    MAX_DETAIL_LENGTH,
    ExpertFailure,
    ExpertReference,
    ExpertReview,
    ExpertVerdict,
    compute_batch_digest,
)
from ringvet.protocol.statements import Signer
from ringvet.settings import LearningSettings
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient
from ringvet.vetting.participant import NoRowsError

logger = structlog.get_logger()

CHECKED_ROW_COUNT = 4096
RETRY_INTERVAL_SECONDS = 0.5


def check_expert(
    data: bytes, settings: LearningSettings, dataset: Dataset, seed: int | None = None
) -> ExpertFailure | None:
    """Return why the expert in data fails, or None. No fraud row is read.

    The measured rate stays in the bank: it would answer a query that the author chose.
    Raises NoRowsError if dataset has no legitimate row.
    """
    if not dataset.legitimate_count:
        raise NoRowsError("the bank has no legitimate rows to measure false positives on")
    level_counts = settings.data_schema.level_counts
    limit = settings.ensemble.max_expert_false_positive_rate
    try:
        validate_expert(data, level_counts)
    except InvalidExpertError as error:
        detail = str(error).encode("unicode_escape").decode()[:MAX_DETAIL_LENGTH]
        return ExpertFailure(reason="format", detail=detail)
    generator = torch.Generator().manual_seed(secrets.randbits(63) if seed is None else seed)
    rows = dataset.sample_legitimate(CHECKED_ROW_COUNT, generator)
    if measure_false_positive_rate(data, level_counts, rows) > limit:
        detail = f"its rate on the panel's rows exceeds max_expert_false_positive_rate = {limit:g}"
        return ExpertFailure(reason="false_positives", detail=detail)
    return None


async def check_experts(
    client: RingClient,
    credentials: Signer,
    view: RingView,
    settings: LearningSettings,
    get_dataset: Callable[[], Dataset],
) -> None:
    """Vote in each review that a leader assigns to this bank, until cancelled."""
    # By author. A review that timed out, or whose leader changed, then costs no second check.
    results: dict[str, tuple[ExpertReference, ExpertFailure | None]] = {}

    async def create_verdict(review: ExpertReview) -> ExpertVerdict:
        name, checked = credentials.identity.name, {expert for expert, _ in results.values()}
        assigned = [
            expert for expert in review.experts if name in review.list_verifiers(expert.bank)
        ]
        unchecked = [expert for expert in assigned if expert not in checked]
        contents = await client.fetch_experts([expert.digest for expert in unchecked])
        for expert in unchecked:
            data = contents[expert.digest]
            failure = await asyncio.to_thread(check_expert, data, settings, get_dataset())
            results[expert.bank] = expert, failure
        failures = {item.bank: failure for item in assigned if (failure := results[item.bank][1])}
        reach_failpoint("bank.experts_checked")
        logger.info("experts_checked", review_id=review.id, count=len(assigned), failed=[*failures])
        return ExpertVerdict.create(
            credentials,
            review.run_id,
            review_id=review.id,
            batch_digest=compute_batch_digest(review.experts),
            failures=failures,
        )

    while True:
        await view.changes.wait_until(lambda: view.expert_reviews)
        replica = next(iter(view.expert_reviews))
        review = view.expert_reviews.pop(replica)
        try:
            await client.submit_expert_verdict(await create_verdict(review))
        except (RequestRefusedError, NoRowsError) as error:
            logger.info("expert_review_skipped", review_id=review.id, error=str(error))
        except ClusterUnavailableError as error:
            logger.warning("expert_verdict_delayed", review_id=review.id, error=str(error))
            view.expert_reviews.setdefault(replica, review)
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
