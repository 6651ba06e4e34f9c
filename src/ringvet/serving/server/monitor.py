"""Checks a sliding window of the scored rows, and scores it with the shadow model.

It has a process of its own, of low priority, so that none of this delays a request.
"""

import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import structlog
from numpy.typing import NDArray

from ringvet.data.checks import check_batch
from ringvet.data.checks.statistics import compute_statistics
from ringvet.model.flooding import FloodDetector
from ringvet.serving.following.switch import LoadedModel, ModelSwitch, Selection, load_source
from ringvet.serving.scorer import Row, Scorer
from ringvet.serving.server.app import log_error_without_message
from ringvet.serving.server.metrics import WINDOW_METRICS_FILE, GaugeSet
from ringvet.serving.server.sampling import receive_rows
from ringvet.storage.files import DiskFullError, write_atomically

logger = structlog.get_logger()

WINDOW_ROW_COUNT, WINDOW_SECONDS = 10_000, 3600.0
RECEIVE_INTERVAL_SECONDS, MAX_RECEIVED_DATAGRAM_COUNT = 0.25, 1000
MIN_EVALUATION_INTERVAL_SECONDS, MAX_PROCESSOR_SHARE = 2.0, 0.05


class WindowMonitor:
    def __init__(self, alert_rate: float) -> None:
        self._alert_rate = alert_rate
        self._shadow: LoadedModel | None = None
        self._logged_causes: set[tuple[str | None, str]] = set()

    def evaluate_rows(self, selection: Selection, rows: Sequence[Row]) -> GaugeSet:
        gauges = GaugeSet()
        gauges.set_value("window_rows", "Sampled rows in the window.", len(rows))
        source = selection.plan.shadow
        if source is None or (self._shadow and self._shadow.source != source):
            self._shadow = None
        if selection.model is None or not rows:
            return gauges
        scores = self._check_rows(selection.model.scorer, rows, gauges)
        if source is not None:
            self._shadow = self._shadow or load_source(source, self._alert_rate)
            _compare_shadow(
                self._shadow.scorer, rows, scores, selection.model.scorer.threshold, gauges
            )
        return gauges

    def _check_rows(
        self, scorer: Scorer, rows: Sequence[Row], gauges: GaugeSet
    ) -> NDArray[np.float64]:
        model, encoded = scorer.model, scorer.encoder.encode_rows(rows)
        scores = np.array(scorer.compute_scores(encoded))
        alert_share = float((scores > scorer.threshold).mean())
        gauges.set_value("window_alert_share", "Share of the window with is_alert.", alert_share)
        frame = scorer.encoder.create_frame(encoded.converted)
        findings = check_batch(compute_statistics(frame, model.schema), model.profile)
        description = "Findings for which `predict` would refuse the window."
        gauges.set_value("input_errors", description, sum(item.is_error for item in findings))
        # A finding's detail quotes values, so it is neither exported nor logged.
        causes = {(item.column, item.cause): item for item in reversed(findings)}
        for (column, cause), finding in causes.items():
            severity = "error" if finding.is_error else "warning"
            labels = {"column": column or "", "cause": cause, "severity": severity}
            description = "Share of the window that a finding of the input checks affects."
            gauges.set_value("input_finding_share", description, finding.affected_share, **labels)
            if (column, cause) not in self._logged_causes:
                logger.warning("input_mismatch", **labels)
        detector = FloodDetector(model)
        detector.count_alerts(encoded.values, scores)
        warnings = detector.list_warnings()
        description = "Parts that alone raise far more alerts than in calibration."
        gauges.set_value("flooding_parts", description, len(warnings))
        if warnings and (None, "flood") not in self._logged_causes:
            logger.warning("alert_flood", detail=" ".join(warnings))
        self._logged_causes = {*causes, *([(None, "flood")] if warnings else [])}
        return scores


def _compare_shadow(
    shadow: Scorer,
    rows: Sequence[Row],
    served_scores: NDArray[np.float64],
    served_threshold: float,
    gauges: GaugeSet,
) -> None:
    scores = np.array(shadow.compute_scores(shadow.encoder.encode_rows(rows)))
    gauges.set_value("shadow_info", "The shadow model.", 1, model_id=shadow.model_id)
    difference = float(np.abs(scores - served_scores).mean())
    gauges.set_value("shadow_score_difference", "Mean absolute difference.", difference)
    by_served, by_shadow = served_scores > served_threshold, scores > shadow.threshold
    masks = by_served & by_shadow, by_served & ~by_shadow, by_shadow & ~by_served
    for name, count in zip(("both", "served", "shadow"), map(np.count_nonzero, masks), strict=True):
        gauges.set_value(
            "shadow_alerts", "Alerts in the window, by who raised them.", int(count), by=name
        )


def monitor_rows(
    switch: ModelSwitch,
    receiver: socket.socket,
    directory: Path,
    alert_rate: float,
    send_heartbeat: Callable[[], None],
) -> None:
    """Write the window's metrics to directory, for ever."""
    monitor, window = WindowMonitor(alert_rate), deque[tuple[float, Row]](maxlen=WINDOW_ROW_COUNT)
    evaluation_time, evaluated_inputs = 0.0, None
    while True:
        send_heartbeat()
        time.sleep(RECEIVE_INTERVAL_SECONDS)
        now = time.monotonic()
        window.extend((now, row) for row in receive_rows(receiver, MAX_RECEIVED_DATAGRAM_COUNT))
        while window and window[0][0] < now - WINDOW_SECONDS:
            window.popleft()
        selection = switch.select_model()
        source = selection.model and selection.model.scorer.model_id
        inputs = len(window), window[-1][0] if window else 0, source, selection.plan.shadow
        if now < evaluation_time or inputs == evaluated_inputs:
            continue
        start_seconds, evaluated_inputs = time.process_time(), inputs
        try:
            gauges = monitor.evaluate_rows(selection, [row for _, row in window])
        except Exception as error:  # A new model may be unable to read the earlier rows.
            log_error_without_message("window_check_failed", error)
            window.clear()
            continue
        with suppress(DiskFullError, OSError):
            write_atomically(directory / WINDOW_METRICS_FILE, gauges.render_text())
        pause_seconds = (time.process_time() - start_seconds) / MAX_PROCESSOR_SHARE
        evaluation_time = now + max(MIN_EVALUATION_INTERVAL_SECONDS, pause_seconds)
