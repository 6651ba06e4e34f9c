"""The bank process: its data, its turns and verdicts, and its expert and local model."""

import asyncio
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import numpy as np
import structlog

from ringvet.bank.agent import BankAgent
from ringvet.bank.amendments import SettingsFollower
from ringvet.bank.background import BackgroundWorker, JobLimiter
from ringvet.bank.background_training import BackgroundTrainer
from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY, EndLayerStore
from ringvet.bank.experts.checks import check_experts
from ringvet.bank.experts.training_jobs import ExpertFactory, create_honest_expert
from ringvet.bank.metrics import export_metrics
from ringvet.bank.prefetch import prefetch_deltas
from ringvet.bank.private_seed import load_private_seed
from ringvet.bank.pruned_end_layers import EndLayerBackups
from ringvet.bank.pruning import prune_continuously
from ringvet.bank.rows.bank_rows import BankRows
from ringvet.bank.rows.data_watcher import POLL_INTERVAL_SECONDS, DataWatcher
from ringvet.bank.rows.labels import IS_PENDING
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.bank.view import RingView
from ringvet.bank.workspace import Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.bank_settings import load_bank_settings
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_end_layer_seed
from ringvet.data.dataset import Dataset
from ringvet.model.codec.delta import compile_codec
from ringvet.model.exception_rules.description import describe_rules
from ringvet.model.frozen_backbone import compile_frozen_backbone
from ringvet.model.linear import limit_kernel_caches
from ringvet.model.schedule import MIN_LARGE_BATCH_ROW_COUNT
from ringvet.model.sessions.optimizer import verify_adam_kernel
from ringvet.model.sessions.preloading import load_step_kernels
from ringvet.model.thread_team import reserve_threads
from ringvet.model.threads import set_thread_count
from ringvet.settings import LearningSettings
from ringvet.storage.files import DiskFullError, create_directory
from ringvet.transport.client import RingClient
from ringvet.transport.credentials import Credentials
from ringvet.vetting.participant import Participant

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
    settings, seed = load_bank_settings(config), load_end_layer_seed(config.kit_directory)
    await _create_state_directories(config.state_directory)
    private_seed = load_private_seed(config.state_directory, credentials)
    if not settings.model.routed_layer_count:  # Branches reuse hundreds of kernels.
        limit_kernel_caches()
    set_thread_count(settings.model, config.thread_count, settings.training.batch_row_count)
    reserve_threads()
    verify_adam_kernel()
    compile_codec(settings.model, is_replica=False)
    compile_frozen_backbone(settings.model, config.device)
    is_local = settings.turn_kind == "local"
    load_step_kernels(
        settings.model, settings.training, config.device, is_bank=True, is_local=is_local
    )
    create_participant = create_participant or partial(Participant, device=config.device)
    profiles, backups = ProfileStore(config), EndLayerBackups(config)
    trainer: BackgroundTrainer

    def load_participant(settings: LearningSettings, rows: BankRows | None) -> Participant:
        name = credentials.identity.name
        if rows is None:
            no_rows = np.empty((0, len(settings.data_schema.columns)), np.float32)
            return create_participant(name, settings, Dataset(no_rows, no_rows), private_seed)
        dataset = rows.create_dataset()
        participant = create_participant(name, settings, dataset, private_seed)
        participant.batch_row_counts = rows.manifest.get_newest_batch_sizes()
        if not participant.dataset.legitimate_count:
            # Their unreported fraud is far below the false-positive rate that fails an expert.
            participant.expert_check_dataset = rows.select_dataset(IS_PENDING)
        if settings.training.batch_row_count >= MIN_LARGE_BATCH_ROW_COUNT:
            participant.noisy_dataset = participant.noisy_dataset.cache_rows()
        profiles.prepare_profile(rows.summary)
        logger.info(
            "data_loaded",
            row_count=dataset.row_count,
            fraud_count=dataset.fraud_count,
            stored_row_count=rows.index.height,
            content_digest=rows.manifest.compute_content_digest(),
        )
        for text in describe_rules(participant.exceptions, rows.schema, rows.iterate_values()):
            logger.info("exception_rule_found", rule=text)
        return participant

    async def run_agent(client: RingClient, view: RingView) -> None:
        def announce_rows(participant: Participant, is_file_rejected: bool) -> None:
            dataset = participant.dataset
            has_only_fraud_rows = dataset.row_count == dataset.fraud_count > 0
            view.announce_readiness(
                dataset.row_count,
                is_file_rejected,
                has_only_fraud_rows and not participant.expert_check_dataset.legitimate_count,
                # Such a bank declines its turns, so its new rows must start no lap.
                None if has_only_fraud_rows else participant.batch_row_counts,
            )
            if dataset.row_count or not is_file_rejected:
                trainer.request_update()

        watcher = DataWatcher(
            config, settings.data_schema, partial(load_participant, settings), announce_rows
        )
        store = EndLayerStore(config.state_directory, settings, seed, backups)
        await watcher.load_data()
        await run_until_first_completes(
            watcher.run(),
            prune_continuously(config, backups, view, credentials.identity.name),
            view.watch_announced_epoch(trainer.request_update),
            check_experts(
                client, credentials, view, settings, lambda: watcher.latest.expert_check_dataset
            ),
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
            await run_until_first_completes(
                agent.run(), prefetch_deltas(workspace, client), view.wait_for_next_epoch()
            )

    async with create_client(config, credentials) as client:
        view = RingView(client, config.state_directory)
        follower = SettingsFollower(config, client, view)

        async def run_with_current_settings() -> None:
            """Everything but the connection starts again, so no job spans two sets of settings."""
            nonlocal settings, trainer
            while True:
                settings = follower.adopted.settings
                column_count = sum(not item.is_withheld for item in settings.data_schema.columns)
                logger.info("settings_loaded", column_count=column_count)
                trainer = BackgroundTrainer(
                    config, settings, client, worker, create_expert, follower.is_current
                )
                await run_until_first_completes(
                    follower.wait_for_change(), run_agent(client, view), trainer.run()
                )
                await follower.adopt_changes()

        metrics = export_metrics(config, view, worker, lambda: follower.adopted.settings)
        await run_until_first_completes(view.run(), run_with_current_settings(), metrics)
