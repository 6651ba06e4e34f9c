"""The rules and learning settings that a deployed consortium may agree to."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ringvet.consortium.config import ConfigError, parse_config, read_toml
from ringvet.data.schema import Schema
from ringvet.model.config import MODEL_PRESETS, ModelConfig, choose_model_config
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.layer_checks import check_custom_layers
from ringvet.model.schedule import TrainingConfig, choose_training_config
from ringvet.protocol.document import Document
from ringvet.protocol.rules import RingRules
from ringvet.vetting.panel import choose_audit_panel_size
from ringvet.vetting.settings import LearningSettings, VettingConfig

DEPLOYED_POLICY = "ringvet"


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
    settings = LearningSettings(data_schema=schema, model=model, training=training)
    panel_size = choose_audit_panel_size(row_counts, preset)
    return settings, RingRules(lap_count=lap_count, minimum_audit_panel_size=panel_size)


def override_settings(
    settings: LearningSettings, rules: RingRules, path: Path
) -> tuple[LearningSettings, RingRules]:
    """Return settings and rules with the keys in the TOML file at path replaced."""
    defaults = settings.model_dump(exclude={"policy", "data_schema"}) | {
        "rules": rules.model_dump()
    }
    tables = dict(parse_config(CharterSettings, _merge_tables(defaults, read_toml(path)), path))
    rules = tables.pop("rules")
    settings = settings.model_copy(update=tables)
    check_custom_layers(settings.model, settings.data_schema.level_counts)
    return settings, rules
