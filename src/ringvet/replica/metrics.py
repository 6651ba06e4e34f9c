"""Prometheus metrics of a replica. docs/monitoring.md lists them."""

import asyncio
from contextlib import AbstractContextManager, nullcontext
from itertools import accumulate

from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from ringvet.consortium.metrics_server import serve_metrics
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.experts.listing import count_expert_statuses
from ringvet.protocol.identity import Role
from ringvet.protocol.owed_turns import count_awaited_owed_turns
from ringvet.replica.counters import PHASE_BUCKET_SECONDS
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger

SCRAPE_TIMEOUT_SECONDS = 5.0
CATCH_UP_TIMEOUT_SECONDS = 2.0


class RingMetrics(Collector):
    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        self._replica, self._log, self._ledger = replica, replica.log, ledger
        self._loop = asyncio.get_running_loop()

    def collect(self) -> list[Metric]:
        """Called on the HTTP server's thread. The state is read on the event loop."""
        reading = asyncio.run_coroutine_threadsafe(self._read_metrics(), self._loop)
        return reading.result(SCRAPE_TIMEOUT_SECONDS)

    async def _try_catch_up(self) -> bool:
        """Return whether the state is current. A resumed process cannot tell that by itself."""
        try:
            await asyncio.wait_for(self._log.catch_up(self._ledger), CATCH_UP_TIMEOUT_SECONDS)
        except (LedgerUnavailableError, TimeoutError):
            return False
        return True

    async def _read_metrics(self) -> list[Metric]:
        gauges = self._read_gauges(await self._try_catch_up())
        return [
            *(GaugeMetricFamily(f"ringvet_{name}", text, value) for name, text, value in gauges),
            *self._read_counters(),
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

    def _read_counters(self) -> list[Metric]:
        counters = self._log.fold.counters
        records = CounterMetricFamily("ringvet_records", "Ledger records.", labels=["type"])
        for record_type, count in counters.record_counts.items():
            records.add_metric([record_type], count)
        attempts = CounterMetricFamily(
            "ringvet_attempts", "Decided attempts.", labels=["kind", "outcome"]
        )
        for kind, outcome_counts in counters.attempt_counts.items():
            for outcome, count in outcome_counts.items():
                attempts.add_metric([kind, outcome], count)
        rows = CounterMetricFamily(
            "ringvet_accepted_rows", "Rows of accepted turns.", counters.accepted_row_count
        )
        phases = HistogramMetricFamily(
            "ringvet_phase_seconds", "Duration of each phase of a turn.", labels=["phase"]
        )
        for phase, seconds in counters.phase_seconds.items():
            counts = map(counters.phase_counts[phase].__getitem__, range(len(PHASE_BUCKET_SECONDS)))
            bounds = map(floatToGoString, PHASE_BUCKET_SECONDS)
            phases.add_metric([phase], list(zip(bounds, accumulate(counts), strict=True)), seconds)
        return [records, attempts, rows, phases]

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

    def _read_gauges(self, is_current: bool) -> list[tuple[str, str, float]]:
        status = self._replica.get_status(self._ledger)
        gauges: list[tuple[str, str, float]] = [
            ("is_leader", "1 on the leader.", status.is_leader),
            (
                "is_ready",
                "1 while it has caught up and lacks no file of a peer.",
                is_current and status.is_healthy(),
            ),
            ("ledger_length", "Entries applied.", status.ledger_length),
            ("connected_banks", "Banks with a live stream.", len(status.connected_banks)),
            ("missing_objects", "Files that await repair.", status.missing_object_count),
            ("lost_deltas", "Unflagged deltas on no replica.", len(status.lost_checkpoint_ids)),
            ("lost_experts", "Banks with an expert on no replica.", len(status.lost_expert_banks)),
        ]
        if archive := status.archive:
            gauges += [
                ("archive_problems", "Warnings about the archives.", len(archive.problems)),
                ("archive_is_deleting", "1 while two targets are complete.", archive.is_deleting),
                ("local_checkpoints", "Checkpoints not archived.", archive.local_checkpoint_count),
                (
                    "archive_recheck_timestamp_seconds",
                    "When the last recheck of the archives ended.",
                    archive.progress.recheck_unix_seconds,
                ),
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
                (
                    "retraining_turns",
                    "Rolled-back turns to train.",
                    count_awaited_owed_turns(state),
                ),
                ("failed_audits", "Failed audits of the next release.", state.failed_audit_count),
                ("last_flag_index", "Ledger index of the newest flag.", state.last_flag_index),
                ("is_paused", "1 while the ring is paused.", state.pause_reason is not None),
            ]
        return gauges


def export_metrics(
    address: str | None, replica: Replica, ledger: ReplicaLedger
) -> AbstractContextManager[None]:
    """Serve the metrics over HTTP on address, unless it is None. Enter before replica runs."""
    return serve_metrics(address, RingMetrics(replica, ledger)) if address else nullcontext()
