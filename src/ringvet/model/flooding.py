"""Detects a backbone or experts that raise far more alerts than they did in calibration."""

import math
import threading
from collections import Counter

import numpy as np

from ringvet.model.arrays import AnyArray, Rows, convert_to_numpy
from ringvet.model.ensemble.curves import count_fitted_rows
from ringvet.model.inference.thresholds import MIN_ALERT_ROW_COUNT
from ringvet.model.parallel import list_batch_slices
from ringvet.model.scoring import ScoringModel, convert_to_scores

ALERT_RANK, TOP_BACKBONE_RANK = -math.log(0.01), -math.log(3e-4)
CONSENSUS_SUPPORT_RANK, LOCAL_SUPPORT_RANK = -math.log(0.3), -math.log(0.02)
"""Ranks on the scale of combination.py. At most 2% of legitimate rows reach either support."""
MAX_BACKBONE_SHARE, MAX_EXPERT_SHARE = 0.001, 0.015
"""Shares of all rows that may be unsupported alerts: about 3 and 2 times the calibrated ones."""
MIN_CALIBRATED_ALERT_COUNT = 3 * MIN_ALERT_ROW_COUNT
"""Neither share is under that of so many calibration rows, since those measure no lower rate."""
UNSUPPORTED_FRAUD_RATIO = 0.2
"""Unsupported alerts expected for each supported one, since a file can hold any share of fraud."""
MIN_ALERT_COUNT = 10
NAMED_EXPERT_COUNT = 3
MIN_RESCORED_ROW_COUNT, FINAL_BATCH_ROW_COUNT = 2048, 512


class FloodDetector:
    """Counts the alerts that neither the experts' consensus nor the local model supports."""

    def __init__(self, model: ScoringModel) -> None:
        self._model = model
        self._row_count = self._supported_count = self._backbone_count = 0
        self._expert_counts: Counter[str] = Counter()
        self._alerts: list[Rows] = []
        self._lock = threading.Lock()

    def count_alerts(self, rows: AnyArray, scores: AnyArray) -> None:
        """Add encoded rows and their fraud_score, from any thread. Only alerts are scored again."""
        ensemble = self._model.ensemble
        if ensemble is None or not (len(ensemble.experts) or ensemble.local_model):
            return
        threshold = ensemble.calibration.logit_curve.map_values(np.array([ALERT_RANK]))
        alerts = convert_to_numpy(rows)[np.asarray(scores) > convert_to_scores(threshold)]
        with self._lock:
            self._row_count += len(rows)
            self._alerts += [alerts] if len(alerts) else []
            if sum(map(len, self._alerts)) < MIN_RESCORED_ROW_COUNT:
                return
            alerts, self._alerts = np.concatenate(self._alerts), []
        self._classify_alerts(alerts)

    def _classify_alerts(self, rows: Rows) -> None:
        model, ensemble = self._model, self._model.ensemble
        assert ensemble is not None
        ranks = ensemble.rank_signals(rows, model.compute_backbone_logits(rows))
        is_supported = ranks["consensus"] > CONSENSUS_SUPPORT_RANK
        is_supported |= ranks["local"] > LOCAL_SUPPORT_RANK
        is_backbone = ~is_supported & (ranks["backbone"] > TOP_BACKBONE_RANK)
        is_minority = ~is_supported & (ranks["minority"] > ranks["backbone"])
        pattern_ranks = np.maximum(ranks["pattern"], ranks["confirmed_pattern"])
        is_pattern = ~is_supported & (
            pattern_ranks > np.maximum(ranks["minority"], ranks["backbone"])
        )
        authors, indexes = sorted(model.expert_digests), []
        if (is_minority := is_minority & ~is_pattern).any():
            indexes = ensemble.find_highest_experts(rows[is_minority])
        if is_pattern.any():
            indexes += ensemble.find_highest_pattern_owners(rows[is_pattern])
        with self._lock:
            self._supported_count += int(is_supported.sum())
            self._backbone_count += int(is_backbone.sum())
            self._expert_counts.update(authors[index] for index in indexes)

    def list_warnings(self) -> list[str]:
        """Return a message for each part that exceeded its share of the rows counted so far."""
        if self._alerts:
            alerts, self._alerts = np.concatenate(self._alerts), []
            slices = list_batch_slices(len(alerts), FINAL_BATCH_ROW_COUNT)
            list(self._model.map_batches(self._classify_alerts, (alerts[item] for item in slices)))
        authors = ", ".join(
            f"{author}: {count:,}"
            for author, count in self._expert_counts.most_common(NAMED_EXPERT_COUNT)
        )
        parts = (
            ("the backbone", self._backbone_count, MAX_BACKBONE_SHARE),
            (f"a few experts ({authors})", self._expert_counts.total(), MAX_EXPERT_SHARE),
        )
        curve = self._model.ensemble and self._model.ensemble.calibration.alert_curve
        min_share = MIN_CALIBRATED_ALERT_COUNT / count_fitted_rows(curve) if curve else 0.0
        expected_count = MIN_ALERT_COUNT + UNSUPPORTED_FRAUD_RATIO * self._supported_count
        return [
            f"{count:,} of {self._row_count:,} rows score high through {part} alone, far more "
            "than in the bank's own rows. They are a new fraud pattern or false alerts. Label the "
            "rows that `ringvet bank sample-alerts` lists, so that the next export can tell."
            for part, count, max_share in parts
            if count > expected_count + max(min_share, max_share) * self._row_count
        ]
