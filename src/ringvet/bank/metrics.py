"""Prometheus metrics of a bank. docs/monitoring.md lists them.

The endpoint has no authentication. So no metric holds a value, a name or a count of rows, and a
scrape only reads what the polling tasks have stored.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

import grpc
import structlog
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from ringvet.bank.background import BackgroundWorker
from ringvet.bank.experts.privacy_budget import BUDGET_DIRECTORY, ENTRY_PATTERN, BudgetStore
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.experts.training_jobs import MAX_SPENT_SHARE
from ringvet.bank.local_model_store import load_local_model
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import list_import_errors
from ringvet.bank.rows.manifest import Manifest, load_manifest
from ringvet.bank.view import RingView
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import BankConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.metrics_server import serve_metrics
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.protocol.records import RefusalReason
from ringvet.settings import LearningSettings
from ringvet.storage.files import list_matching_paths
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

POLL_INTERVAL_SECONDS = 10.0
GAUGE_DESCRIPTIONS = {
    "connected_replicas": "Replicas with an open stream.",
    "ring_contact_timestamp_seconds": "When a majority last confirmed the ledger, or 0.",
    "release_timestamp_seconds": "When the current release was proposed. 0 without one.",
    "local_model_timestamp_seconds": "When the local model's training began.",
    "newest_row_timestamp_seconds": "The time of the newest stored transaction.",
    "import_timestamp_seconds": "When the newest file of rows arrived.",
    "label_import_timestamp_seconds": "When the newest file of labels arrived.",
    "held_imports": "Configured files that are held, invalid or unreadable.",
    "privacy_epsilon": "The privacy budget of each row.",
    "privacy_unspent_share": "Share of the stored rows on which no expert has spent the budget.",
    "certificate_expiry_timestamp_seconds": "When this bank's certificate expires.",
}

Poll = Callable[[], Awaitable[None]]
Values = dict[str, float | None]
"""By a key of GAUGE_DESCRIPTIONS. None omits the gauge."""


def read_stored_values(config: BankConfig, schema: Schema) -> Values:
    manifest = load_manifest(config.state_directory) or Manifest()
    rows, labels = manifest.list_batches("rows"), manifest.list_batches("labels")
    row_time, label_time = (
        max((item.import_unix_nanoseconds / 1e9 for item in batches), default=None)
        for batches in (rows, labels)
    )
    try:
        held_count = len(list_import_errors(config, schema))
    except DataError:  # data_path is absent or unreadable.
        held_count = 1
    local = load_local_model(config)
    return {
        "newest_row_timestamp_seconds": max(
            filter(None, (item.clock_unix_seconds for item in rows)), default=None
        ),
        "import_timestamp_seconds": row_time,
        "label_import_timestamp_seconds": label_time,
        "held_imports": held_count,
        "local_model_timestamp_seconds": (local and local.creation_unix_nanoseconds / 1e9) or None,
    }


def compute_unspent_share(config: BankConfig, schema: Schema) -> float | None:
    """The result is rounded, since the exact fraction would give the row count."""
    if (rows := load_bank_rows(config, schema)) is None or rows.index.is_empty():
        return None
    entries = BudgetStore(config.state_directory).list_current_entries()
    spent_shares = RowMatcher(rows).compute_shares(entries).possible
    return round(float((spent_shares <= MAX_SPENT_SHARE).mean()), 3)


class BankMetrics(Collector):
    def __init__(
        self, config: BankConfig, view: RingView, get_settings: Callable[[], LearningSettings]
    ) -> None:
        self._config, self._view, self._get_settings = config, view, get_settings
        expiry = config.load_credentials().identity.expiry_unix_seconds
        self._values: Values = {
            "certificate_expiry_timestamp_seconds": expiry,
            "ring_contact_timestamp_seconds": 0,
        }
        self._selection_digest: str | None = None
        self._budget_key: object = None

    def collect(self) -> list[Metric]:
        values = self._values | {
            "connected_replicas": len(self._view.connected_replicas),
            "privacy_epsilon": self._get_settings().ensemble.epsilon,
        }
        turns = CounterMetricFamily(
            "ringvet_bank_turns", "Turns whose decision this process saw.", labels=["outcome"]
        )
        for outcome in ("accepted", *RefusalReason):  # increase() needs the zeros.
            turns.add_metric([outcome], self._view.turn_counts[outcome])
        gauges = (
            GaugeMetricFamily(f"ringvet_bank_{name}", description, value)
            for name, description in GAUGE_DESCRIPTIONS.items()
            if (value := values.get(name)) is not None
        )
        return [*gauges, turns]

    async def poll_disk(self) -> None:
        schema = self._get_settings().data_schema
        values = await asyncio.to_thread(read_stored_values, self._config, schema)
        self._values = self._values | values

    async def poll_ring(self, client: RingClient) -> None:
        """An idle bank gets no entries, so its view does not know the current release."""
        digest = (await client.get_model_status([])).ring.selection_digest
        self._values = self._values | {"ring_contact_timestamp_seconds": time.time()}
        if digest != self._selection_digest:
            release = (await client.get_state()).release
            entries = await client.read_entries(release.id, limit=1) if release else []
            seconds = entries[0].unix_seconds if entries else 0
            self._values = self._values | {"release_timestamp_seconds": seconds}
            self._selection_digest = digest

    async def poll_budget(self, worker: BackgroundWorker) -> None:
        """Matching reads every row, so it runs in a job's process, and only after a change."""
        if (key := await asyncio.to_thread(self._read_budget_key)) != self._budget_key:
            job = partial(compute_unspent_share, self._config, self._get_settings().data_schema)
            share = await worker.run_job(job)
            self._values, self._budget_key = self._values | {"privacy_unspent_share": share}, key

    def _read_budget_key(self) -> object:
        directory = self._config.state_directory
        paths = sorted(list_matching_paths(directory / BUDGET_DIRECTORY, ENTRY_PATTERN))
        return (load_manifest(directory) or Manifest()).compute_data_key(0), paths


async def _repeat_poll(poll: Poll) -> None:
    """A failure leaves the previous values, and never stops the bank."""
    previous_message = None
    while True:
        try:
            await poll()
            previous_message = None
        except (RingvetError, OSError, grpc.aio.AioRpcError) as error:
            if str(error) != previous_message:
                logger.warning("metrics_not_updated", error=(previous_message := str(error)))
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def export_metrics(
    config: BankConfig,
    view: RingView,
    worker: BackgroundWorker,
    get_settings: Callable[[], LearningSettings],
) -> None:
    """Serve the metrics on metrics_address, if it is set, until cancelled."""
    if config.metrics_address is None:
        await asyncio.Future()
        return
    metrics = BankMetrics(config, view, get_settings)
    # get_model_status steers its client away from the leader, which the bank's own client needs.
    async with create_client(config) as client:
        polls: tuple[Poll, ...] = (
            metrics.poll_disk,
            partial(metrics.poll_ring, client),
            partial(metrics.poll_budget, worker),
        )
        with serve_metrics(config.metrics_address, metrics):
            await run_until_first_completes(*map(_repeat_poll, polls))
