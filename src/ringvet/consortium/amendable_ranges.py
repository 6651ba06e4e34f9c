"""The values that an amendment may give to each numeric key.

The types alone admit values that stop the ring for good: a leader that crashes on an enacted value
cannot enact its correction. They also admit values that disable a check of the vetting.
"""

from ringvet.model.schedule import BATCH_ROW_COUNTS, MIN_TURN_STEP_COUNT

YEAR_SECONDS = 365 * 86_400
MIN_MICRO_BATCH_ROW_COUNT = 32
"""In a smaller micro-batch, rounding raises the share of fraud rows far above fraud_fraction."""

_TABLES: dict[str, dict[str, tuple[float, float]]] = {
    "rules": {
        "window_check_depth": (1, 64),
        "committee_size": (3, 1000),
        "standby_count": (0, 16),
        "malicious_fraction": (0.01, 0.49),
        "panel_capture_probability": (1e-12, 1e-3),
        "minimum_panel_size": (5, 1000),
        "minimum_audit_panel_size": (0, 1000),
        "max_deferral_count": (0, 100),
        "release_interval_turns": (1, 100_000),
        "max_extra_turns": (0, 100_000),
        "max_automatic_rollbacks_per_lap": (1, 1000),
        "max_retraining_laps": (1, 1000),
        "lap_interval_seconds": (0, YEAR_SECONDS),
        "release_interval_seconds": (1, YEAR_SECONDS),
        "averaging_lap_count": (0.1, 100),
    },
    "training": {
        "min_step_count": (MIN_TURN_STEP_COUNT, 16_384),
        "max_step_count": (MIN_TURN_STEP_COUNT, 16_384),
        "pass_count": (0.001, 1000),
        "batch_row_count": (BATCH_ROW_COUNTS[0], 65_536),
        "fraud_fraction": (0.01, 0.5),
        "fraud_pool_row_count": (1, 10_000),
        "backbone_learning_rate": (0.001, 0.2),
        "end_layer_learning_rate": (0, 0.01),
        "weight_decay": (0, 1),
        "noise_per_feature": (0, 1),
        "row_noise": (0, 10),
        "damping": (0.05, 1),
        "damping_decay_turns": (1, 10_000),
        "averaging_turn_count": (8, 10_000),
        "pipeline_depth": (1, 8),
        "micro_batch_count": (1, 64),
        "lookahead_step_count": (0, 8),
        "backward_row_fraction": (0.01, 1),
        "min_backward_row_count": (BATCH_ROW_COUNTS[0], 65_536),
    },
    "vetting": {
        "search_flop_count": (1e10, 1e13),
        "search_iteration_count": (1, 8),
        "effect_floor_logits": (0.5, 8),
        "loss_floor": (0.1, 2),
        "calibration_ratio": (1, 8),
        "cold_start_logits": (0, 20),
        "cold_start_half_life_turns": (1, 16),
        "calibration_turn_count": (8, 256),
        "clip_ratio": (1, 6),
        "spectral_ratio": (1.5, 16),
        "concentration_ratio": (1, 5),
        "upward_concentration_ratio": (1, 8),
        "recurring_concentration_ratio": (1, 6),
        "concentration_refusal_ratio": (2, 32),
        "decoded_repair_count": (1, 8),
        "random_repair_turn_fraction": (0.1, 1),
        "min_suspicion_score": (0.05, 0.6),
        "full_suspicion_score": (0.3, 1),
        "suspect_turn_count": (1, 16),
        "suspicion_half_life_turns": (8, 1024),
        "repair_weight": (0.002, 0.05),
        "repair_margin_logits": (1, 10),
        "repair_row_fraction": (0.05, 0.3),
        "max_exception_rule_count": (0, 16),
        "release_weight_exponent": (1, 32),
        "audit_miss_rate": (0.05, 0.9),
        "audit_drift_miss_rate": (0.05, 0.8),
        "strict_audit_miss_rate": (0.05, 0.99),
        "strict_audit_drift_miss_rate": (0.05, 0.9),
        "quality_tolerance": (0, 0.2),
        "quality_standard_error_count": (0, 8),
    },
}

KEY_RANGES = {
    f"{table}.{name}": limits for table, keys in _TABLES.items() for name, limits in keys.items()
}
"""Inclusive. A key that is absent has both limits in its type."""


def find_range_fault(key: str, old_value: float, new_value: float) -> str | None:
    """Return why key cannot have new_value. A charter's value outside the range may approach it."""
    minimum, maximum = KEY_RANGES[key]
    if min(minimum, old_value) <= new_value <= max(maximum, old_value):
        return None
    return f"{key} = {new_value} is outside the range of an amendment, {minimum:g} to {maximum:g}"
