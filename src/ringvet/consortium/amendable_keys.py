"""What an amendment may do to each key of the rules and the learning settings.

A new key needs a line here, and a numeric one in amendable_ranges.py.
docs/configuration.md summarises the table.
"""

from dataclasses import dataclass
from typing import Any, Literal

from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings


@dataclass(frozen=True)
class KeyRule:
    fixed_reason: str | None = None
    revealing_change: Literal["higher", "lower", "any"] | None = None
    """The change with which a bank reveals more, and which therefore needs its consent."""
    is_common: bool = False
    """Whether the leader and the bank must use one value, so that all banks must consent first."""

    def describe(self) -> str:
        if self.fixed_reason or not self.revealing_change:
            return f"fixed: {self.fixed_reason}" if self.fixed_reason else "free"
        change = (
            "any change" if self.revealing_change == "any" else f"a {self.revealing_change} value"
        )
        banks = "all banks" if self.is_common else "each bank"
        return f"{change} needs the consent of {banks}"

    def is_revealing(self, old_value: Any, new_value: Any) -> bool:
        if old_value == new_value:
            return False
        if self.revealing_change in ("higher", "lower"):
            return bool(new_value > old_value) == (self.revealing_change == "higher")
        return self.revealing_change == "any"


def _create_rules(table: str, names: str, rule: KeyRule) -> dict[str, KeyRule]:
    return {f"{table}.{name}": rule for name in names.split()}


_FREE = KeyRule()

KEY_RULES: dict[str, KeyRule] = {
    "policy": KeyRule("a ring never trains without vetting, or with another kind of it"),
    "turn_kind": KeyRule(revealing_change="any", is_common=True),
    **_create_rules(
        "rules", "lap_count is_continuous", KeyRule("`ringvet consortium set-laps` changes it")
    ),
    "rules.order": KeyRule("the laps that are already planned would lose their panels"),
    **_create_rules(
        "rules", "order_seed base_selection", KeyRule("it exists for `ringvet simulate` only")
    ),
    **_create_rules(
        "rules",
        "window_size rollback_horizon",
        KeyRule("it decided which checkpoints were pruned and archived"),
    ),
    "rules.max_expert_bytes": KeyRule("a replica sizes its requests by it when it starts"),
    **_create_rules(
        "rules",
        """window_check_depth committee_size standby_count malicious_fraction
        panel_capture_probability minimum_panel_size minimum_audit_panel_size max_deferral_count
        release_interval_turns max_extra_turns max_automatic_rollbacks_per_lap
        max_retraining_laps lap_interval_seconds release_interval_seconds averaging_lap_count
        has_full_laps""",
        _FREE,
    ),
    **_create_rules(
        "model",
        """input_width output_width width hidden_width block_count routed_layer_count branch_count
        branch_hidden_width branch_gain fine_ramps factory""",
        KeyRule("the trained backbone and end layers have that shape and scale"),
    ),
    **_create_rules(
        "model",
        "mixed_precision cut_encoding delta_bit_count weight_fraction_bit_count",
        KeyRule("stored checkpoints, deltas and the vetting limits depend on the number formats"),
    ),
    **_create_rules(
        "model",
        "learning_rate_scale adam_epsilon",
        KeyRule("the limits on an update's size assume it. Change training.backbone_learning_rate"),
    ),
    # A second deviation draws independent noise, and the mean of two copies has less than either.
    "training.row_noise": KeyRule(revealing_change="any"),
    **_create_rules(
        "training", "fraud_pool_row_count noise_per_feature", KeyRule(revealing_change="lower")
    ),
    "training.fraud_fraction": KeyRule(revealing_change="higher"),
    # In either kind of turn every bank reads the delta. That of a small turn reveals its few rows.
    # That of a large or slow one reveals the fraud rows, which recur.
    **_create_rules(
        "training",
        "min_step_count batch_row_count",
        KeyRule(revealing_change="any", is_common=True),
    ),
    "training.max_step_count": KeyRule(revealing_change="higher", is_common=True),
    **_create_rules(
        "training",
        "backward_row_fraction min_backward_row_count backbone_learning_rate",
        KeyRule(revealing_change="lower", is_common=True),
    ),
    **_create_rules(
        "training",
        """pass_count end_layer_learning_rate weight_decay
        damping damping_decay_turns averaging_turn_count pipeline_depth micro_batch_count
        lookahead_step_count""",
        _FREE,
    ),
    "vetting.held_out_fraction": KeyRule("releases would be measured on rows that trained them"),
    "vetting.max_exception_rule_count": KeyRule(revealing_change="lower"),
    **_create_rules(
        "vetting",
        """search_flop_count search_iteration_count effect_floor_logits loss_floor
        calibration_ratio cold_start_logits cold_start_half_life_turns calibration_turn_count
        clip_ratio spectral_ratio concentration_ratio upward_concentration_ratio
        recurring_concentration_ratio concentration_refusal_ratio decoded_repair_count
        random_repair_turn_fraction min_suspicion_score full_suspicion_score suspect_turn_count
        suspicion_half_life_turns repair_weight repair_margin_logits repair_row_fraction
        release_weight_exponent audit_miss_rate audit_drift_miss_rate strict_audit_miss_rate
        strict_audit_drift_miss_rate audit_row_count quality_tolerance
        quality_standard_error_count""",
        _FREE,
    ),
    **_create_rules("ensemble", "epsilon delta", KeyRule(revealing_change="higher")),
    **_create_rules("ensemble", "backbone_share max_expert_false_positive_rate", _FREE),
}


def list_values(settings: LearningSettings, rules: RingRules | None = None) -> dict[str, Any]:
    """Return every value but the schema, by its key in KEY_RULES."""
    values = {}
    for name, value in (*settings, *([("rules", rules)] if rules else ())):
        if isinstance(value, str):
            values[name] = value
        elif name != "data_schema":
            values |= {f"{name}.{key}": item for key, item in value}
    return values
