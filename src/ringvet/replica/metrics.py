"""Prometheus metrics of a replica. docs/monitoring.md lists them."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Histogram,
    ProcessCollector,
    start_http_server,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from ringvet.consortium.config import split_address
from ringvet.protocol import records
from ringvet.protocol.experts.listing import count_expert_statuses
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import Attempt
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger
from ringvet.transport.channels import BindError

PHASE_BUCKET_SECONDS = (0.05, 0.1, 0.25, 0.5, 1, 1.5, 2.5, 5, 10, 15, 30, 60, 90, 300, 900)
SCRAPE_TIMEOUT_SECONDS = 5.0


class RingMetrics(Collector):
    """Counters follow from the ledger, so they agree between replicas and survive restarts."""

    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        self.registry = registry = CollectorRegistry()
        self._replica, self._log, self._ledger = replica, replica.log, ledger
        self._loop = asyncio.get_running_loop()
        self._records = Counter("ringvet_records", "Ledger records.", ["type"], registry=registry)
        self._attempts = Counter(
            "ringvet_attempts", "Decided attempts.", ["kind", "outcome"], registry=registry
        )
        self._rows = Counter("ringvet_accepted_rows", "Rows of accepted turns.", registry=registry)
        self._phases = Histogram(
            "ringvet_phase_seconds",
            "Duration of each phase of a turn.",
            ["phase"],
            registry=registry,
            buckets=PHASE_BUCKET_SECONDS,
        )
        ProcessCollector(registry=registry)
        registry.register(self)
        self._log.observers.append(self._observe)

    def _observe(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        record = entry.record
        self._records.labels(record.type).inc()
        if attempt is None:
            return
        if isinstance(record, records.AttemptRefused):
            self._attempts.labels(attempt.opening.kind, record.reason).inc()
        elif isinstance(record, records.CheckpointAccepted) and attempt.candidate:
            self._attempts.labels(attempt.opening.kind, "accepted").inc()
            self._rows.inc(attempt.candidate.row_count)
        for phase, seconds in entry.phase_seconds.items() if attempt.slot else ():
            self._phases.labels(phase).observe(seconds)

    def collect(self) -> list[Metric]:
        """Called on the HTTP server's thread. The state is read on the event loop."""
        reading = asyncio.run_coroutine_threadsafe(self._read_metrics(), self._loop)
        return reading.result(SCRAPE_TIMEOUT_SECONDS)

    async def _read_metrics(self) -> list[Metric]:
        gauges = self._read_gauges()
        return [
            *(GaugeMetricFamily(f"ringvet_{name}", text, value) for name, text, value in gauges),
            self._read_expiries(),
            self._read_expert_counts(),
            CounterMetricFamily(
                "ringvet_refused_bank_processes",
                "Second processes of a bank that this replica refused.",
                self._replica.arbiter.refusal_count,
            ),
            CounterMetricFamily(
                "ringvet_download_delay_seconds",
                "Time for which this replica has delayed the downloads of banks.",
                self._replica.access.get_download_delay_seconds(),
            ),
        ]

    def _read_expert_counts(self) -> Metric:
        metric = GaugeMetricFamily(
            "ringvet_experts", "Banks by the status of their latest expert.", labels=["status"]
        )
        counts = count_expert_statuses(self._log.state) if self._log.length else {}
        for status, count in counts.items():
            metric.add_metric([status], count)
        return metric

    def _read_expiries(self) -> Metric:
        """The label is the role, because the endpoint is unauthenticated and names no member."""
        metric = GaugeMetricFamily(
            "ringvet_certificate_expiry_timestamp_seconds",
            "When the first certificate of an active member expires.",
            labels=["role"],
        )
        for role in Role if self._log.length else ():
            members = map(self._log.state.members.__getitem__, self._log.state.list_members(role))
            if expiries := [member.identity.expiry_unix_seconds for member in members]:
                metric.add_metric([role], min(expiries))
        return metric

    def _read_gauges(self) -> list[tuple[str, str, float]]:
        status = self._replica.get_status(self._ledger)
        gauges: list[tuple[str, str, float]] = [
            ("is_leader", "1 on the leader.", status.is_leader),
            ("is_ready", "1 once the replica has caught up.", status.is_ready),
            ("ledger_length", "Entries applied.", status.ledger_length),
            ("connected_banks", "Banks with a live stream.", len(status.connected_banks)),
            ("missing_objects", "Files that await repair.", status.missing_object_count),
        ]
        if self._log.length:
            state = self._log.state
            gauges += [
                ("active_banks", "Banks in the ring.", len(state.list_members(Role.BANK))),
                ("lineage_turns", "Turns in the lineage.", state.tip.height),
                (
                    "released_turns",
                    "Turns in the release.",
                    state.release.height if state.release else 0,
                ),
                ("retraining_turns", "Rolled-back turns to train.", state.count_retraining_turns()),
                ("failed_audits", "Failed audits of the next release.", state.failed_audit_count),
                ("is_paused", "1 while the ring is paused.", state.pause_reason is not None),
            ]
        return gauges


@contextmanager
def export_metrics(address: str | None, replica: Replica, ledger: ReplicaLedger) -> Iterator[None]:
    """Serve the metrics over HTTP on address, unless it is None. Enter before replica runs."""
    if address is None:
        yield
        return
    host, port = split_address(address)
    try:
        server, _ = start_http_server(port, host, RingMetrics(replica, ledger).registry)
    except OSError as error:
        raise BindError(f"cannot listen on metrics_address {address}: {error.strerror}") from error
    try:
        yield
    finally:
        server.shutdown()
        server.server_close()
