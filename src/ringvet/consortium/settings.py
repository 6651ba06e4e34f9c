"""The rules and learning settings that a deployed consortium may agree to."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ringvet.consortium.config import ConfigError, parse_config, read_toml
from ringvet.data.schema import Schema
from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.model.config import MODEL_PRESETS, ModelConfig, choose_model_config
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.layer_checks import check_custom_layers, check_trainable_parameters
from ringvet.model.schedule import (
    BATCH_ROW_COUNTS,
    MIN_TURN_STEP_COUNT,
    TrainingConfig,
    choose_training_config,
    plan_turn,
)
from ringvet.model.sessions.frames import FrameCodec
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.protocol.voting import compute_audit_panel_size
from ringvet.settings import LearningSettings, VettingConfig
from ringvet.transport.channels import MAX_MESSAGE_BYTES
from ringvet.vetting.panel import choose_audit_panel_size
from ringvet.vetting.repair import count_repair_rows

DEPLOYED_POLICY = "ringvet"
MAX_FRAME_BYTES = MAX_MESSAGE_BYTES - 16
"""A message adds a tag and a length."""
MAX_DEFAULT_FRAME_BYTES = 4 * 2**20
MAX_SNAPSHOT_CHECKPOINT_COUNT = 10_240
"""At up to 1.3 kB each, this leaves 3 MB of a message for the schema and the members."""
MAX_VOTE_BYTES = MAX_ENTRY_BYTES * 7 // 8
"""The rest is for the receipts and a release's list of experts."""
HONEST_VERDICT_BYTES = 2500
MAX_VERDICT_BYTES = 12_000
"""With MAX_EVIDENCE_BYTES of evidence, in base64."""
MIN_VETTING_LIMIT = 0.001
"""A context holds limits with three decimals, and none may be 0."""
_ROUNDED_VETTING_KEYS = (
    *("effect_floor_logits", "loss_floor", "audit_miss_rate", "audit_drift_miss_rate"),
    *("strict_audit_miss_rate", "strict_audit_drift_miss_rate"),
)


class CharterSettings(Document):
    """The tables of the file given to `ringvet consortium init --settings`."""

    rules: RingRules
    model: ModelConfig
    training: TrainingConfig
    vetting: VettingConfig
    ensemble: EnsembleConfig


def validate_deployed_policy(settings: LearningSettings) -> None:
    if settings.policy != DEPLOYED_POLICY:
        raise ConfigError(
            f'the charter has the policy "{settings.policy}", which exists for comparisons in '
            f'`ringvet simulate` only. A deployment requires "{DEPLOYED_POLICY}".'
        )


def validate_deployed_rules(rules: RingRules) -> None:
    if rules.base_selection != "lowest_risk" or rules.order_seed is not None:
        raise ConfigError(
            "rules.base_selection and rules.order_seed exist for `ringvet simulate` only: the "
            "first bypasses the risk rule, and the second lets banks predict their committees"
        )


def _merge_tables(defaults: dict[str, Any], overrides: dict[str, Any]) -> dict[str, Any]:
    return defaults | {
        key: _merge_tables(defaults[key], value)
        if isinstance(value, dict) and isinstance(defaults.get(key), dict)
        else value
        for key, value in overrides.items()
    }


def choose_default_settings(
    schema: Schema, preset: str, row_counts: Sequence[int], lap_count: int | None
) -> tuple[LearningSettings, RingRules]:
    """Return the defaults for banks with row_counts, without the row budget of a simulation."""
    if preset not in MODEL_PRESETS:
        raise ConfigError(f'--model "{preset}" is not one of {", ".join(MODEL_PRESETS)}')
    training, lap_count = choose_training_config(row_counts, lap_count, row_budget=None)
    model = choose_model_config(preset, schema.level_counts, sum(row_counts))
    training = divide_batches(training, model)
    settings = LearningSettings(data_schema=schema, model=model, training=training)
    panel_size = choose_audit_panel_size(row_counts, preset)
    return settings, RingRules(lap_count=lap_count, minimum_audit_panel_size=panel_size)


def divide_batches(training: TrainingConfig, model: ModelConfig) -> TrainingConfig:
    """Return training with the fewest micro-batches whose frames fit MAX_DEFAULT_FRAME_BYTES."""
    byte_count = FrameCodec(model, training.batch_row_count).max_frame_size
    count = math.ceil(byte_count / MAX_DEFAULT_FRAME_BYTES)
    return training.model_copy(update={"micro_batch_count": count})


def override_settings(
    settings: LearningSettings, rules: RingRules, path: Path
) -> tuple[LearningSettings, RingRules]:
    """Return settings and rules with the keys in the TOML file at path replaced."""
    defaults = settings.model_dump(exclude={"policy", "turn_kind", "data_schema"}) | {
        "rules": rules.model_dump()
    }
    tables = dict(parse_config(CharterSettings, _merge_tables(defaults, read_toml(path)), path))
    rules = tables.pop("rules")
    settings = settings.model_copy(update=tables)
    validate_settings(settings, rules)
    return settings, rules


def validate_settings(settings: LearningSettings, rules: RingRules) -> None:
    """Raise a RingvetError for values that are valid each, but with which a ring cannot work."""
    check_custom_layers(settings.model, settings.data_schema.level_counts)
    if settings.turn_kind == "local":
        check_trainable_parameters(settings.model)
        validate_local_turn_size(settings.training)
    else:
        _validate_frame_size(settings)
    _validate_snapshot_size(rules)
    for key in _ROUNDED_VETTING_KEYS:
        if (value := getattr(settings.vetting, key)) < MIN_VETTING_LIMIT:
            raise ConfigError(f"vetting.{key} = {value} must be at least {MIN_VETTING_LIMIT}")


def _validate_frame_size(settings: LearningSettings) -> None:
    training = settings.training
    plan = plan_turn(training, turn_index=0, planned_turn_count=None, row_count=1)
    row_count = plan.batch_row_count + count_repair_rows(plan, settings.vetting)
    byte_count = FrameCodec(settings.model, row_count).max_frame_size
    if byte_count > MAX_FRAME_BYTES:
        raise ConfigError(
            f"training.batch_row_count = {training.batch_row_count} and "
            f"training.micro_batch_count = {training.micro_batch_count} give frames of "
            f"{byte_count:,} bytes with this model, and the limit is {MAX_FRAME_BYTES:,}. "
            "Lower the first or raise the second."
        )


def validate_local_turn_size(training: TrainingConfig) -> None:
    """Require at least the smallest turn that choose_training_config gives."""
    minimums = {"min_step_count": MIN_TURN_STEP_COUNT, "batch_row_count": BATCH_ROW_COUNTS[0]}
    for key, minimum in minimums.items():
        if (value := getattr(training, key)) < minimum:
            raise ConfigError(
                f"training.{key} = {value} must be at least {minimum} with --turns local: the "
                "leader can recover rows from the update of a few rows or steps"
            )


def _validate_snapshot_size(rules: RingRules) -> None:
    if 2 * rules.rollback_horizon + rules.window_size > MAX_SNAPSHOT_CHECKPOINT_COUNT:
        raise ConfigError(
            f"twice rules.rollback_horizon = {rules.rollback_horizon}, plus rules.window_size = "
            f"{rules.window_size}, exceeds the {MAX_SNAPSHOT_CHECKPOINT_COUNT:,} checkpoints that "
            "fit in a snapshot. Older checkpoints can be flagged whatever the horizon."
        )


def validate_vote_size(rules: RingRules, bank_count: int) -> None:
    """Raise ConfigError unless the verdicts of a committee and a panel fit in one ledger entry."""
    verifier_count = min(
        bank_count, rules.committee_size + compute_audit_panel_size(rules, bank_count)
    )
    malicious_count = min(verifier_count, rules.count_malicious_banks(bank_count))
    byte_count = malicious_count * MAX_VERDICT_BYTES
    byte_count += (verifier_count - malicious_count) * HONEST_VERDICT_BYTES
    if byte_count > MAX_VOTE_BYTES:
        raise ConfigError(
            f"the verdicts of {verifier_count} banks can take {byte_count:,} bytes in one ledger "
            f"entry, and the limit is {MAX_VOTE_BYTES:,}. Lower rules.committee_size, "
            "minimum_panel_size, minimum_audit_panel_size or malicious_fraction."
        )
