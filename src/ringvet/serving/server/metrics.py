"""Prometheus metrics of the server. docs/scoring.md lists them.

Counters are summed over the files of all workers, dead ones included, so they never decrease.
PROMETHEUS_MULTIPROC_DIR must name their directory before prometheus_client is imported.
"""

import math
import os
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

import structlog
from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest, values
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.multiprocess import MultiProcessCollector
from prometheus_client.registry import Collector

from ringvet.serving.following.switch import Selection

logger = structlog.get_logger()

WINDOW_METRICS_FILE = "window.prom"
METRIC_FILE_BYTES = 16 << 10
"""A worker uses under 5 KiB of each of its files."""
LATENCY_BUCKET_SECONDS = (0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5)
BATCH_BUCKET_SIZES = (1, 2, 4, 8, 16, 64, 256)


def allocate_metric_files(directory: Path) -> None:
    """Call before WorkerMetrics. If directory is full, this process's counts are not exported.

    prometheus_client would map sparse files, and a write to one on a full disk raises SIGBUS.
    """
    try:
        for metric_type in ("counter", "histogram"):
            with (directory / f"{metric_type}_{os.getpid()}.db").open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, METRIC_FILE_BYTES)
    except OSError as error:
        logger.error("worker_metrics_disabled", directory=str(directory), error=str(error))
        values.ValueClass = values.MutexValue


class WorkerMetrics:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        requests = Counter(
            "ringvet_score_requests", "Scoring requests by HTTP status.", ["status"], registry=None
        )
        self.get_request_counter = cache(requests.labels)
        self.rows = Counter("ringvet_scored_rows", "Rows that were scored.", registry=None)
        self.alerts = Counter("ringvet_alerts", "Rows with is_alert.", registry=None)
        self.latency = Histogram(
            "ringvet_score_duration_seconds",
            "From a scored request's headers to its response, within the worker.",
            buckets=LATENCY_BUCKET_SECONDS,
            registry=None,
        )
        self.batch_sizes = Histogram(
            "ringvet_score_batch_requests",
            "Requests that were scored together.",
            buckets=BATCH_BUCKET_SIZES,
            registry=None,
        )
        for status in (200, 503):
            self.get_request_counter(status)
        Counter("ringvet_worker_starts", "Workers that have started.", registry=None).inc()

    def count_batch(self, durations: Sequence[float], row_count: int, alert_count: int) -> None:
        """durations has the seconds of each request that was scored."""
        if durations:
            self.get_request_counter(200).inc(len(durations))
            self.rows.inc(row_count)
            self.batch_sizes.observe(len(durations))
        if alert_count:
            self.alerts.inc(alert_count)
        for seconds in durations:
            self.latency.observe(seconds)

    def render_metrics(self, selection: Selection) -> bytes:
        registry = CollectorRegistry()
        MultiProcessCollector(registry, str(self._directory))  # type: ignore[no-untyped-call]
        model, plan, age_seconds = selection.model, selection.plan, selection.get_age_seconds()
        gauges = GaugeSet()
        gauges.set_value("model_ready", "1 if a model may score.", model is not None)
        gauges.set_value(
            "follower_problem", "1 if the ring or an assembly fails.", bool(selection.problem)
        )
        if age_seconds is not None or plan.problem or plan.max_age_seconds:
            description = "For how long a flag could have gone unnoticed."
            value = math.inf if age_seconds is None else age_seconds
            gauges.set_value("knowledge_age_seconds", description, value)
        if model is not None:
            scorer, release = model.scorer, str(model.release_id or "")
            gauges.set_value(
                "model_info", "The model.", 1, model_id=scorer.model_id, release=release
            )
            gauges.set_value("model_has_backbone", "1 if a release scores.", model.has_backbone)
            gauges.set_value(
                "model_experts", "Experts that score.", len(scorer.model.expert_digests)
            )
            gauges.set_value("alert_threshold", "The fraud_score of an alert.", scorer.threshold)
        text = generate_latest(registry) + gauges.render_text()
        with suppress(FileNotFoundError):
            text += (self._directory / WINDOW_METRICS_FILE).read_bytes()
        return text


class GaugeSet(Collector):
    """Gauges that exist for one exposition, so that no label outlives its cause."""

    def __init__(self) -> None:
        self._families: dict[str, GaugeMetricFamily] = {}

    def set_value(self, name: str, description: str, value: float, **labels: str) -> None:
        if name not in self._families:
            self._families[name] = GaugeMetricFamily(
                f"ringvet_{name}", description, labels=[*labels]
            )
        self._families[name].add_metric([*labels.values()], value)

    def collect(self) -> list[GaugeMetricFamily]:
        return list(self._families.values())

    def render_text(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        return generate_latest(registry)
