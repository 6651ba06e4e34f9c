"""A bank publishes its own expert and downloads the others. See docs/protocol.md."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import structlog

from ringvet.backoff import iterate_backoff_delays
from ringvet.errors import RingvetError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.decisions import list_servable_experts
from ringvet.protocol.experts.documents import BankExpert, ExpertSubmission
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Signer
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import DiskFullError
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import ClusterUnavailableError, RingClient

logger = structlog.get_logger()

EXPERT_CACHE_DIRECTORY = "experts"
FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.5, 2.0
MAX_DELAY_SECONDS = 60.0


class ExpertConflictError(RingvetError):
    """The ledger holds another expert for the generation, or the generation is not the next."""


async def publish_expert(
    client: RingClient, credentials: Signer, generation: int, data: bytes | None
) -> BankExpert:
    """Return the submission once it is accepted, refused, empty (for None) or withdrawn.

    No byte of data leaves before the ledger holds the submission. The call waits through outages
    and may be repeated. Raises RequestRefusedError if the bank is suspended.
    """
    submission = ExpertSubmission.create(
        credentials,
        await _fetch_run_id(client),
        generation=generation,
        digest=None if data is None else compute_digest(data),
        byte_count=len(data or b""),
    )
    return await complete_submission(client, submission, lambda _: data)


async def complete_submission(
    client: RingClient,
    submission: ExpertSubmission,
    get_upload: Callable[[BankExpert], bytes | None],
) -> BankExpert:
    """Like publish_expert. get_upload maps the ledger's record of submission to its bytes.

    If an upload is required and get_upload returns None, the result is still pending.
    """
    upload, generation = None, submission.generation
    retry_delays = iterate_backoff_delays(FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS)
    while True:
        try:
            progress = await client.submit_expert(submission, upload)
        except ClusterUnavailableError:
            upload = None
            await asyncio.sleep(next(retry_delays))
            continue
        expert = _find_submission(submission, progress.expert)
        if expert and not expert.is_pending:
            log = logger.warning if expert.refusal else logger.info
            fields = expert.refusal.model_dump() if expert.refusal else {}
            log(f"expert_{expert.status}", generation=generation, digest=expert.digest, **fields)
            return expert
        upload = None
        if expert and progress.is_upload_required:
            if (upload := get_upload(expert)) is None:
                return expert
            reach_failpoint("bank.before_expert_upload")
        if progress.delay_seconds:
            logger.warning("expert_rate_limited", delay_seconds=round(progress.delay_seconds))
            await asyncio.sleep(min(progress.delay_seconds, MAX_DELAY_SECONDS))


async def _fetch_run_id(client: RingClient) -> str:
    while True:
        with suppress(ClusterUnavailableError):
            return (await client.get_model_status(())).ring.run_id
        await asyncio.sleep(FIRST_RETRY_SECONDS)


def _find_submission(submission: ExpertSubmission, expert: BankExpert | None) -> BankExpert | None:
    """Return expert if it is submission, or None if the ledger has yet to record submission."""
    generation, digest = (expert.generation, expert.digest) if expert else (0, None)
    if submission.generation == generation + 1:
        return None
    if (submission.generation, submission.digest) != (generation, digest):
        raise ExpertConflictError(
            f"{submission.signer!r} cannot publish generation {submission.generation} with digest "
            f"{submission.digest}: the ledger holds generation {generation} with digest {digest}"
        )
    return expert


async def fetch_experts(
    client: RingClient,
    cache_directory: Path,
    digests: Sequence[str],
    first_replica: str | None = None,
) -> list[bytes]:
    """Return the experts in the order of digests, downloading those that the cache lacks.

    Raises RequestRefusedError if one of those was withdrawn or replaced: read the state again.
    The cache keeps the others.
    """
    experts = await asyncio.to_thread(_read_cache, cache_directory, digests)
    while missing := [digest for digest in digests if digest not in experts]:
        page = await client.fetch_expert_page(missing, first_replica)
        await asyncio.to_thread(_write_cache, cache_directory, page)
        experts |= page
    return [experts[digest] for digest in digests]


def prune_expert_cache(cache_directory: Path, state: RingState) -> None:
    """Delete the cached experts that are withdrawn, or replaced in every served release."""
    cache = ObjectStore(cache_directory)
    for digest in set(cache.list_digests()) - list_servable_experts(state):
        cache.delete(digest)


def _read_cache(cache_directory: Path, digests: Sequence[str]) -> dict[str, bytes]:
    experts = {}
    for digest in digests:
        with suppress(ObjectUnavailableError, DiskFullError, OSError):
            experts[digest] = bytes(ObjectStore(cache_directory).get(digest))
    return experts


def _write_cache(cache_directory: Path, experts: Mapping[str, bytes]) -> None:
    with suppress(DiskFullError, OSError):  # The next call downloads them again.
        cache = ObjectStore(cache_directory)
        for digest, data in experts.items():
            cache.put(data, digest)
