import json

import pytest
from pydantic import ValidationError

from ringvet.consortium.config import ConfigError
from ringvet.consortium.settings import choose_default_settings, override_settings
from ringvet.model.schedule import TrainingConfig, TurnPlan, plan_turn
from ringvet.settings import LearningSettings
from ringvet.simulation.generators import GENERATORS

SETTINGS, RULES = choose_default_settings(GENERATORS["segments"](0).schema, "tiny", [2000] * 4, 1)
RETIRED_PRIVACY = {
    "activation_clip_factor": 2.0,
    "activation_noise": 0.3,
    "gradient_clip_factor": 4.0,
    "gradient_noise": 1.0,
}


def test_stored_charter_that_raised_activation_noise_gets_as_much_row_noise():
    stored = {"privacy": RETIRED_PRIVACY | {"activation_noise": 1.5}}

    assert TrainingConfig.model_validate_json(json.dumps(stored)).row_noise == 0.75


def test_stored_settings_load_without_their_retired_fields():
    stored = SETTINGS.model_dump(mode="json")
    stored["training"] |= {"rehearsal_weight": 0.025, "privacy": RETIRED_PRIVACY}
    del stored["training"]["row_noise"]

    assert LearningSettings.model_validate_json(json.dumps(stored)) == SETTINGS


def test_stored_plan_loads_without_its_retired_fields():
    plan = plan_turn(TrainingConfig(), 0, None, 1000)
    stored = plan.model_dump(mode="json") | {"rehearsal_row_count": 32, "rehearsal_weight": 0.025}
    stored["privacy"] = RETIRED_PRIVACY

    assert TurnPlan.model_validate_json(json.dumps(stored)) == plan


def test_unknown_field_beside_a_retired_one_is_refused():
    with pytest.raises(ValidationError, match="momentum"):
        TrainingConfig.model_validate_json('{"rehearsal_weight": 0, "momentum": 1}')


@pytest.mark.parametrize(
    ("table", "key"), [("training", "privacy"), ("training", "rehearsal_weight")]
)
def test_settings_file_with_a_retired_key_is_refused(tmp_path, table, key):
    path = tmp_path / "settings.toml"
    path.write_text(f"[{table}]\n{key} = 1\n")

    with pytest.raises(ConfigError, match=rf"settings.toml.*{table}: no longer supported: {key}"):
        override_settings(SETTINGS, RULES, path)
