"""Keeps a bank's expert and local model in step with its rows, beside its turns."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import grpc
import numpy as np
import structlog

from ringvet.backoff import iterate_backoff_delays
from ringvet.bank.background import BackgroundWorker, JobFailedError
from ringvet.bank.experts.exchange import (
    EXPERT_CACHE_DIRECTORY,
    complete_submission,
    fetch_experts,
    prune_expert_cache,
)
from ringvet.bank.experts.pattern_jobs import create_pattern_record
from ringvet.bank.experts.pattern_publication import create_pattern_entry
from ringvet.bank.experts.privacy_budget import (
    BudgetEntry,
    BudgetStore,
    EntryHeader,
    SubmissionId,
    store_entry,
    store_pattern_record,
)
from ringvet.bank.experts.training_jobs import ExpertFactory, create_budget_entry
from ringvet.bank.local_model_store import (
    create_local_model_file,
    list_added_columns,
    load_local_model,
    store_local_model,
)
from ringvet.bank.rows.configured_files import are_files_imported
from ringvet.bank.rows.manifest import Manifest, load_manifest
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.experts.bins import BinLayout
from ringvet.protocol.experts.decisions import count_distrusted_experts
from ringvet.protocol.experts.documents import BankExpert, ExpertSubmission
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import write_atomically
from ringvet.transport.client import ClusterUnavailableError, RingClient

logger = structlog.get_logger()

Update = Callable[[Manifest, str], Awaitable[None]]
"""Brings one model in step with the stored rows, given their manifest and its data key."""

EXPERT_SOURCE_FILE = "expert-source.txt"
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.5, 60.0
STATE_RETRY_SECONDS = 2.0


def is_expert_current(config: BankConfig, data_key: str) -> bool:
    """Return whether the rows with data_key have yielded a decided expert, or need none."""
    path = config.state_directory / EXPERT_SOURCE_FILE
    return path.exists() and path.read_bytes() == data_key.encode()


def is_local_model_current(config: BankConfig, data_key: str, schema: Schema) -> bool:
    stored = load_local_model(config)
    if stored is None or stored.source_key != data_key:
        return False
    return stored.added_columns == list_added_columns(schema)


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


def _create_closing_entry(pending: BankExpert, epoch: int) -> BudgetEntry:
    """Return an empty generation that supersedes pending, and spends no row."""
    header = EntryHeader(
        base=SubmissionId(generation=pending.generation, digest=pending.digest),
        submission=SubmissionId(generation=pending.generation + 1),
        epoch=epoch,
    )
    return BudgetEntry(header, np.empty(0, np.uint64))


class BackgroundTrainer:
    """Chooses each step from the ledger and the disk alone, so a crash at any point is safe."""

    def __init__(
        self,
        config: BankConfig,
        settings: LearningSettings,
        client: RingClient,
        worker: BackgroundWorker,
        create_expert: ExpertFactory,
        has_settings: Callable[[RingState], bool] = lambda _: True,
    ) -> None:
        self._has_settings = has_settings
        self._config, self._settings, self._client = config, settings, client
        self._worker, self._create_expert = worker, create_expert
        self._name = client.credentials.identity.name
        updates: list[Update] = [self._update_expert, self._update_local_model]
        self._requests = {update: asyncio.Event() for update in updates}

    def request_update(self) -> None:
        """Call after each load of the rows, and when the ledger may have lost entries."""
        for request in self._requests.values() if self._settings.has_experts else ():
            request.set()

    async def run(self) -> None:
        await run_until_first_completes(*map(self._serve_requests, self._requests))

    async def _serve_requests(self, update: Update) -> None:
        request = self._requests[update]
        retry_delays = iterate_backoff_delays(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
        while await request.wait():
            request.clear()
            try:
                await self._run_update(update)
                retry_delays = iterate_backoff_delays(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
            except (RingvetError, OSError, grpc.aio.AioRpcError) as error:
                retry_seconds = round(next(retry_delays), 1)
                logger.warning(
                    "idle_training_failed", error=str(error), retry_seconds=retry_seconds
                )
                with suppress(TimeoutError):
                    await asyncio.wait_for(request.wait(), retry_seconds)
                request.set()

    async def _run_update(self, update: Update) -> None:
        """Start again if a job fails during an import, which deletes the files that it replaces."""
        directory = self._config.state_directory
        while (manifest := await asyncio.to_thread(load_manifest, directory)) and manifest.batches:
            try:
                await update(manifest, manifest.compute_data_key(self._config.label_delay_days))
                return
            except JobFailedError as error:
                if await asyncio.to_thread(load_manifest, directory) == manifest:
                    raise
                logger.info("idle_training_restarted", reason=str(error))

    async def _update_local_model(self, manifest: Manifest, data_key: str) -> None:
        if not await asyncio.to_thread(
            is_local_model_current, self._config, data_key, self._settings.data_schema
        ):
            job = partial(create_local_model_file, self._config, self._settings.data_schema)
            content = await self._worker.run_job(job)
            await asyncio.to_thread(store_local_model, self._config, content)
            logger.info("local_model_stored")

    async def _update_expert(self, manifest: Manifest, data_key: str) -> None:
        directory = self._config.state_directory
        is_examined, is_checked = is_expert_current(self._config, data_key), False
        while True:
            state, epoch = await self._wait_for_state()
            latest = _get_latest_submission(state, self._name)
            budget = await asyncio.to_thread(BudgetStore, directory)
            unsent = budget.find_successor(latest)
            if unsent or (latest.generation and not state.is_expert_decided(self._name)):
                entry = unsent or budget.find_submitted(latest)
                if (expert := await self._complete_submission(state, entry)).is_pending:
                    entry = _create_closing_entry(expert, epoch)
                    await asyncio.to_thread(store_entry, directory, entry)
                continue
            is_migrated = not budget.needs_migration(manifest.has_only_ids)
            if not (is_migrated and budget.is_complete(latest, epoch)):
                await asyncio.to_thread(self._require_present_rows)
            else:
                if not is_checked:
                    is_checked = True
                    budget = await self._check_for_patterns(state, latest, budget, data_key)
                if await self._store_pattern_entry(state, latest, epoch, budget):
                    continue
                if is_examined:
                    break
            if not await self._store_next_entry(state, latest, epoch):
                break
            is_examined = is_migrated
        await asyncio.to_thread(budget.delete_old_experts, latest)
        if not is_expert_current(self._config, data_key):
            path = directory / EXPERT_SOURCE_FILE
            await asyncio.to_thread(write_atomically, path, data_key.encode())

    def _require_present_rows(self) -> None:
        """Raise DataError unless every configured file is imported.

        A disk that lacks a submission may also lack the rows of that submission.
        """
        if not are_files_imported(self._config, self._settings.data_schema):
            raise DataError(
                "the record of spent privacy budget is incomplete, so no expert is trained until "
                f"the bank has imported the present content of {self._config.data_path}"
            )

    async def _wait_for_state(self) -> tuple[RingState, int]:
        """Return the state and its epoch. Ask seldom: every bank asks while the cluster starts."""
        while True:
            with suppress(ClusterUnavailableError):
                state = await self._client.get_state(timeout_seconds=0)
                entries = await self._client.read_entries(state.length - 1, limit=1)
                is_head = entries and entries[0].compute_hash() == state.head_hash
                if is_head and self._has_settings(state):
                    return state, entries[0].epoch
            await asyncio.sleep(STATE_RETRY_SECONDS)

    async def _fetch_own_expert(self, state: RingState) -> bytes | None:
        digest = state.list_experts().get(self._name)
        cache_directory = self._config.state_directory / EXPERT_CACHE_DIRECTORY
        return (await fetch_experts(self._client, cache_directory, [digest]))[0] if digest else None

    async def _check_for_patterns(
        self, state: RingState, latest: SubmissionId, budget: BudgetStore, data_key: str
    ) -> BudgetStore:
        """Store the record of one check of the rows with data_key, and return the new budget."""
        if any(record.header.data_key == data_key for record in budget.pattern_records[-1:]):
            return budget
        directory, experts = self._config.state_directory, []
        if latest.generation:
            cache_directory = directory / EXPERT_CACHE_DIRECTORY
            digests = list(state.list_experts().values())
            replica = random.choice(self._client.replica_names)  # All banks may import at once.
            experts = await fetch_experts(self._client, cache_directory, digests, replica)
            await asyncio.to_thread(prune_expert_cache, cache_directory, state)
        job = partial(
            create_pattern_record,
            self._config,
            self._settings,
            latest.generation,
            experts,
            await self._fetch_own_expert(state),
            count_distrusted_experts(state, state.list_experts()),
        )
        if (record := await self._worker.run_job(job)) is None:
            return budget
        await asyncio.to_thread(store_pattern_record, directory, record)
        header = record.header
        logger.info(
            "patterns_checked",
            surge=round(header.surge),
            fitted_count=round(header.fitted_count),
            has_pattern=record.pattern is not None,
            retracted_count=len(header.retracted_times),
        )
        reach_failpoint("bank.pattern_record_stored")
        return await asyncio.to_thread(BudgetStore, directory)

    async def _store_pattern_entry(
        self, state: RingState, latest: SubmissionId, epoch: int, budget: BudgetStore
    ) -> bool:
        """Return whether there was a generation to store that changes only the patterns."""
        previous = await self._fetch_own_expert(state)
        layout = BinLayout(self._settings.data_schema.level_counts)
        arguments = budget, latest, epoch, previous, layout, self._config.pattern_lifetime_days
        if entry := await asyncio.to_thread(create_pattern_entry, *arguments):
            await asyncio.to_thread(store_entry, self._config.state_directory, entry)
        return entry is not None

    async def _store_next_entry(self, state: RingState, latest: SubmissionId, epoch: int) -> bool:
        """Return whether there was an entry to store."""
        directory, previous = self._config.state_directory, await self._fetch_own_expert(state)
        job = partial(
            create_budget_entry,
            self._name,
            self._config,
            settings=self._settings,
            latest=latest,
            epoch=epoch,
            previous=previous,
            create_expert=self._create_expert,
        )
        entry = await self._worker.run_job(job)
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
        elif entry.shares is not None:
            logger.info("privacy_budget_migrated", **fields)
        else:
            reason = "the record lacks a submission, spent rows have no id, or the epoch changed"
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
