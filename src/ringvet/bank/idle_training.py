"""Keeps a bank's expert and local model in step with its data file, beside its turns."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import grpc
import numpy as np
import structlog

from ringvet.bank.accepted_data import get_accepted_config
from ringvet.bank.background import BackgroundWorker, Result
from ringvet.bank.data_admission import is_data_file_accepted
from ringvet.bank.data_file import compute_source_key
from ringvet.bank.expert_exchange import complete_submission, fetch_experts
from ringvet.bank.local_model_store import (
    create_local_model_file,
    load_local_model,
    store_local_model,
)
from ringvet.bank.privacy_budget import (
    BudgetEntry,
    EntryHeader,
    PrivacyBudget,
    SubmissionId,
    compute_encoding_key,
    store_entry,
)
from ringvet.bank.release_download import EXPERT_CACHE_DIRECTORY
from ringvet.bank.training_jobs import ExpertFactory, create_budget_entry
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError
from ringvet.errors import RingvetError
from ringvet.protocol.experts.documents import BankExpert, ExpertSubmission
from ringvet.protocol.state import RingState
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

Update = Callable[[BankConfig, str], Awaitable[None]]
"""Brings one model in step with the accepted data, given its config and compute_source_key."""

EXPERT_SOURCE_FILE = "expert-source.txt"
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.5, 60.0
STATE_RETRY_SECONDS = 2.0


def is_expert_current(config: BankConfig, source_key: str) -> bool:
    """Return whether the data file with source_key has yielded a decided expert, or needs none."""
    path = config.state_directory / EXPERT_SOURCE_FILE
    return path.exists() and path.read_bytes() == source_key.encode()


def is_local_model_current(config: BankConfig, source_key: str) -> bool:
    stored = load_local_model(config)
    return stored is not None and stored.source_key == source_key


def _run_on_accepted_copy(job: Callable[..., Result], config: BankConfig) -> Result:
    """Choose the copy when job starts. A replacement deletes the one for which it was queued."""
    return job(config=get_accepted_config(config))


def _get_latest_submission(state: RingState, bank: str) -> SubmissionId:
    if expert := state.experts.get(bank):
        return SubmissionId(generation=expert.generation, digest=expert.digest)
    return SubmissionId()


def _get_upload(entry: BudgetEntry | None, recorded: BankExpert) -> bytes | None:
    """Return the bytes of a submission that the ledger has recorded, or None to abandon it.

    A flag before that record cleared accepted_digest, and a flag after it withdraws the submission.
    """
    if entry is None:
        reason = "the bank no longer has its bytes"
    elif recorded.accepted_digest or entry.header.is_standalone or recorded.generation == 1:
        return entry.expert
    else:
        reason = "it holds the detectors of a withdrawn expert"
    logger.warning("expert_abandoned", generation=recorded.generation, reason=reason)
    return None


def _create_closing_entry(pending: BankExpert, encoding_key: str, epoch: int) -> BudgetEntry:
    """Return an empty generation that supersedes pending, and spends no row."""
    header = EntryHeader(
        base=SubmissionId(generation=pending.generation, digest=pending.digest),
        submission=SubmissionId(generation=pending.generation + 1),
        encoding_key=encoding_key,
        epoch=epoch,
    )
    return BudgetEntry(header, np.empty(0, np.uint64), np.empty(0, np.uint64))


class IdleTrainer:
    """Chooses each step from the ledger and the disk alone, so a crash at any point is safe."""

    def __init__(
        self,
        config: BankConfig,
        settings: LearningSettings,
        client: RingClient,
        worker: BackgroundWorker,
        create_expert: ExpertFactory,
    ) -> None:
        self._config, self._settings, self._client = config, settings, client
        self._worker, self._create_expert = worker, create_expert
        self._name = client.credentials.identity.name
        updates: list[Update] = [self._update_expert, self._update_local_model]
        self._requests = {update: asyncio.Event() for update in updates}

    def request_update(self) -> None:
        """Call after each load of the data file, and when the ledger may have lost entries."""
        for request in self._requests.values() if self._settings.has_experts else ():
            request.set()

    async def run(self) -> None:
        await run_until_first_completes(*map(self._serve_requests, self._requests))

    async def _serve_requests(self, update: Update) -> None:
        request, retry_seconds = self._requests[update], MIN_RETRY_SECONDS
        while await request.wait():
            request.clear()
            try:
                schema = self._settings.data_schema
                config = await asyncio.to_thread(get_accepted_config, self._config)
                await update(config, await asyncio.to_thread(compute_source_key, config, schema))
                retry_seconds = MIN_RETRY_SECONDS
            except (RingvetError, OSError, grpc.aio.AioRpcError) as error:
                logger.warning(
                    "idle_training_failed", error=str(error), retry_seconds=retry_seconds
                )
                with suppress(TimeoutError):
                    await asyncio.wait_for(request.wait(), retry_seconds)
                request.set()
                retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)

    async def _update_local_model(self, config: BankConfig, source_key: str) -> None:
        if not await asyncio.to_thread(is_local_model_current, self._config, source_key):
            job = partial(create_local_model_file, schema=self._settings.data_schema)
            content = await self._worker.run_job(partial(_run_on_accepted_copy, job, config))
            await asyncio.to_thread(store_local_model, self._config, content)
            logger.info("local_model_stored")

    async def _update_expert(self, config: BankConfig, source_key: str) -> None:
        directory, encoding_key = config.state_directory, compute_encoding_key(config.input)
        is_examined = is_expert_current(self._config, source_key)
        while True:
            state, epoch = await self._wait_for_state()
            latest = _get_latest_submission(state, self._name)
            budget = await asyncio.to_thread(PrivacyBudget, directory)
            unsent = budget.find_successor(latest)
            is_partial = budget.has_partial_fingerprints(len(self._settings.data_schema.columns))
            is_migrated = not (is_partial or budget.list_unmigrated_entries())
            if unsent or (latest.generation and not state.is_expert_decided(self._name)):
                entry = unsent or budget.find_submitted(latest)
                if (expert := await self._complete_submission(state, entry)).is_pending:
                    entry = _create_closing_entry(expert, encoding_key, epoch)
                    await asyncio.to_thread(store_entry, directory, entry)
                continue
            if not (is_migrated and budget.is_complete(latest, encoding_key, epoch)):
                await asyncio.to_thread(self._require_present_rows, config)
            elif is_examined:
                break
            if not await self._store_next_entry(config, state, latest, epoch):
                break
            is_examined = is_migrated
        if not is_expert_current(self._config, source_key):
            path = directory / EXPERT_SOURCE_FILE
            await asyncio.to_thread(write_atomically, path, source_key.encode())

    def _require_present_rows(self, config: BankConfig) -> None:
        """Raise DataError unless config reads a copy of the data file's present content.

        A disk that lacks a submission also has a copy that may lack the rows of that submission.
        """
        is_accepted = is_data_file_accepted(self._config, self._settings.data_schema)
        if not is_accepted or config != get_accepted_config(self._config):
            raise DataError(
                "the record of spent privacy budget is incomplete, so no expert is trained until "
                f"the bank has accepted the present content of {self._config.data_path}"
            )

    async def _wait_for_state(self) -> tuple[RingState, int]:
        """Return the state and its epoch. Ask seldom: every bank asks while the cluster starts."""
        while True:
            with suppress(ClusterUnavailableError):
                state = await self._client.get_state(timeout_seconds=0)
                entries = await self._client.read_entries(state.length - 1, limit=1)
                if entries and entries[0].compute_hash() == state.head_hash:
                    return state, entries[0].epoch
            await asyncio.sleep(STATE_RETRY_SECONDS)

    async def _store_next_entry(
        self, config: BankConfig, state: RingState, latest: SubmissionId, epoch: int
    ) -> bool:
        """Return whether there was an entry to store."""
        directory, previous = self._config.state_directory, None
        if digest := state.list_experts(None).get(self._name):
            (previous,) = await fetch_experts(
                self._client, directory / EXPERT_CACHE_DIRECTORY, [digest]
            )
        job = partial(
            create_budget_entry,
            self._name,
            settings=self._settings,
            latest=latest,
            epoch=epoch,
            previous=previous,
            create_expert=self._create_expert,
        )
        entry = await self._worker.run_job(partial(_run_on_accepted_copy, job, config))
        if entry is None:
            logger.info("expert_kept", reason="too few new rows have privacy budget left")
            return False
        await asyncio.to_thread(store_entry, directory, entry)
        fields = {
            "generation": entry.header.submission.generation,
            "row_count": len(entry.row_hashes),
        }
        if entry.header.base:
            logger.info("privacy_budget_spent", has_expert=entry.expert is not None, **fields)
            reach_failpoint("bank.budget_stored")
        else:
            reason = (
                "the record lacks a submission or fingerprints, or [input] or the epoch changed"
            )
            logger.warning("privacy_budget_assumed_spent", reason=reason, **fields)
        return True

    async def _complete_submission(self, state: RingState, entry: BudgetEntry | None) -> BankExpert:
        """Submit entry or, if that was lost, repeat the ledger's pending submission."""
        if entry:
            fields = dict(entry.header.submission, byte_count=len(entry.expert or b""))
        else:
            names = {"generation", "digest", "byte_count"}
            fields = state.experts[self._name].model_dump(include=names)
        submission = ExpertSubmission.create(self._client.credentials, state.run_id, **fields)
        return await complete_submission(self._client, submission, partial(_get_upload, entry))
