"""Fits the combination of the backbone, the experts and the local model."""

from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.schema import Schema
from ringvet.model.domain import ValueDomain
from ringvet.model.ensemble.calibration import PatternCalibration
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.fitting import fit_calibration
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.model.ensemble.patterns import calibrate_patterns
from ringvet.model.ensemble.shares import fit_support_weight
from ringvet.model.ensemble.signals import (
    compute_penalties,
    rank_experts,
)
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.inference.combination import PatternSignals, compute_signals
from ringvet.model.inference.ensemble import Ensemble
from ringvet.model.inference.reasons import create_reference_rows
from ringvet.model.threads import map_rows

CALIBRATION_FRAUD_COUNT, CALIBRATION_LEGITIMATE_COUNT = 4096, 65536
RECENT_ROW_COUNT = 16384


def select_calibration_rows(dataset: Dataset) -> tuple[Tensor, Tensor]:
    """Return a bounded, deterministic sample of dataset, and its labels."""
    return dataset.get_spaced_rows(CALIBRATION_FRAUD_COUNT, CALIBRATION_LEGITIMATE_COUNT)


def fit_ensemble(
    rows: Tensor,
    labels: Tensor,
    backbone_logits: Tensor | None,
    experts: ExpertSet,
    local_model: LocalModel | None,
    config: EnsembleConfig,
    malicious_bank_count: int,
    schema: Schema,
    recent_rows: Tensor | None = None,
) -> Ensemble:
    """Calibrate the parts on rows, which must be the scoring bank's own.

    Every malicious bank is assumed to have an expert, although some honest banks have none.
    recent_rows are the bank's newest rows that are not known to be fraud.
    """
    is_fraud, malicious_count = labels.bool().numpy(), min(malicious_bank_count, len(experts))
    expert_logits = map_rows(experts.compute_logits, rows)
    penalties = compute_penalties(expert_logits[~is_fraud])
    signals = compute_signals(
        backbone_logits,
        map_rows(local_model.compute_held_out_logits, rows) if local_model else None,
        rank_experts(expert_logits, penalties),
        malicious_count,
    )
    patterns: tuple[PatternCalibration, ...] = ()
    if experts.patterns:
        pattern_logits = map_rows(experts.patterns.compute_logits, rows).numpy()
        recent_rows = rows[:0] if recent_rows is None else recent_rows
        recent_logits = experts.patterns.compute_logits(recent_rows.numpy())
        origins = experts.pattern_owners, experts.pattern_times
        patterns = calibrate_patterns(pattern_logits, recent_logits, *origins, signals, is_fraud)
        signals |= PatternSignals(patterns).compute_signals(pattern_logits)
    value_ranges = ValueDomain(schema, rows).list_ranges()
    weight = fit_support_weight(signals, is_fraud)
    calibration = fit_calibration(
        signals, is_fraud, config, value_ranges, malicious_count, penalties, weight
    )
    reference_rows = create_reference_rows(rows.numpy()[~is_fraud])
    calibration = calibration.model_copy(
        update={"reference_rows": reference_rows, "patterns": patterns}
    )
    return Ensemble(experts, local_model, calibration)
