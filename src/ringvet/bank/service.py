"""The bank process: its data, its turns and verdicts, and its expert and local model."""

import asyncio
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import numpy as np
import structlog

from ringvet.bank.accepted_data import AcceptedData
from ringvet.bank.agent import BankAgent
from ringvet.bank.background import BackgroundWorker, JobLimiter
from ringvet.bank.data_file import open_bank_dataset
from ringvet.bank.data_watcher import POLL_INTERVAL_SECONDS, DataWatcher
from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY, EndLayerStore
from ringvet.bank.expert_checks import check_experts
from ringvet.bank.idle_training import IdleTrainer
from ringvet.bank.private_seed import load_private_seed
from ringvet.bank.profile_store import ProfileStore
from ringvet.bank.training_jobs import ExpertFactory, create_honest_expert
from ringvet.bank.view import RingView
from ringvet.bank.workspace import Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_end_layer_seed, load_settings
from ringvet.data.dataset import Dataset
from ringvet.model.delta import compile_codec
from ringvet.model.schedule import MIN_LARGE_BATCH_ROW_COUNT
from ringvet.model.thread_team import reserve_threads
from ringvet.model.threads import set_thread_count
from ringvet.storage.files import DiskFullError, create_directory
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import Credentials
from ringvet.vetting.participant import Participant
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

ParticipantFactory = Callable[[str, LearningSettings, Dataset, int], Participant]


async def run_bank(
    config: BankConfig,
    create_participant: ParticipantFactory | None = None,
    create_expert: ExpertFactory = create_honest_expert,
    limit_job: JobLimiter = nullcontext,
) -> None:
    """Take part in the ring until cancelled.

    create_participant and create_expert, which must be picklable, replace the honest bank.
    """
    with BackgroundWorker(limit_job) as worker:
        await _serve_ring(config, create_participant, create_expert, worker)


async def _create_state_directories(state_directory: Path) -> None:
    """Retry while the disk is full. Without them, the bank has no state to offer the ring."""
    previous_message = None
    while True:
        try:
            create_directory(state_directory, 0o700)
            create_directory(state_directory / END_LAYER_DIRECTORY, 0o700)
            return
        except DiskFullError as error:
            if str(error) != previous_message:
                logger.error("state_directory_not_created", error=(previous_message := str(error)))
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _serve_ring(
    config: BankConfig,
    create_participant: ParticipantFactory | None,
    create_expert: ExpertFactory,
    worker: BackgroundWorker,
) -> None:
    credentials = Credentials.load(config.kit_directory, config.state_directory)
    settings, seed = load_settings(config.kit_directory), load_end_layer_seed(config.kit_directory)
    await _create_state_directories(config.state_directory)
    private_seed = load_private_seed(config.state_directory, credentials)
    set_thread_count(settings.model, config.thread_count, settings.training.batch_row_count)
    reserve_threads()
    compile_codec(settings.model, is_replica=False)
    create_participant = create_participant or partial(Participant, device=config.device)
    profiles = ProfileStore(config)

    def load_participant(data: AcceptedData | None) -> Participant:
        name = credentials.identity.name
        if data is None:
            no_rows = np.empty((0, len(settings.data_schema.columns)), np.float32)
            return create_participant(name, settings, Dataset(no_rows, no_rows), private_seed)
        dataset = open_bank_dataset(data.create_config(config), settings.data_schema)
        participant = create_participant(name, settings, dataset, private_seed)
        if settings.training.batch_row_count >= MIN_LARGE_BATCH_ROW_COUNT:
            participant.noisy_dataset = participant.noisy_dataset.cache_rows()
        profiles.prepare_profile(data.summary)
        logger.info(
            "data_loaded",
            row_count=dataset.row_count,
            fraud_count=dataset.fraud_count,
            content_digest=data.content_digest,
        )
        return participant

    async def run_agent(client: RingClient, view: RingView) -> None:
        def announce_rows(participant: Participant, is_file_rejected: bool) -> None:
            dataset = participant.dataset
            has_only_fraud_rows = dataset.row_count == dataset.fraud_count > 0
            view.announce_readiness(dataset.row_count, is_file_rejected, has_only_fraud_rows)
            if dataset.row_count or not is_file_rejected:
                trainer.request_update()

        watcher = DataWatcher(config, settings, load_participant, announce_rows)
        store = EndLayerStore(config.state_directory, settings, seed)
        await watcher.load_data()
        await run_until_first_completes(
            watcher.run(),
            view.watch_announced_epoch(trainer.request_update),
            check_experts(client, credentials, view, settings, lambda: watcher.latest.dataset),
            run_epochs(client, view, watcher, store),
        )

    async def run_epochs(
        client: RingClient, view: RingView, watcher: DataWatcher[Participant], store: EndLayerStore
    ) -> None:
        await view.changes.wait_until(lambda: view.state)
        while True:
            # A forced recovery reuses attempt ids, so nothing that is keyed by them may survive it.
            workspace = Workspace(credentials, client, view, settings, watcher.latest, store)
            agent = BankAgent(workspace, watcher, profiles)
            await run_until_first_completes(agent.run(), view.wait_for_next_epoch())

    async with create_client(config, credentials) as client:
        view = RingView(client, config.state_directory)
        trainer = IdleTrainer(config, settings, client, worker, create_expert)
        await run_until_first_completes(view.run(), run_agent(client, view), trainer.run())
