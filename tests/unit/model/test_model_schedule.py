import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.model.config import ModelConfig, choose_model_config, find_preset_name
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import choose_training_config, plan_turn


@settings(derandomize=True, deadline=None)
@given(
    row_counts=st.lists(st.integers(0, 20_000_000), min_size=1, max_size=300),
    lap_count=st.none() | st.integers(1, 1000),
    claimed_row_count=st.integers(0, 2**63),
)
def test_claimed_row_count_cannot_exceed_the_step_limits(row_counts, lap_count, claimed_row_count):
    config, chosen_lap_count = choose_training_config(row_counts, lap_count)
    plan = plan_turn(config, 0, None, claimed_row_count)

    assert chosen_lap_count == (lap_count or chosen_lap_count) >= 1
    assert config.min_step_count <= plan.step_count <= config.max_step_count
    assert 0 < plan.fraud_row_count < plan.batch_row_count < plan.max_batch_row_count


def test_single_lap_trains_as_many_steps_as_the_default_run():
    def count_run_steps(lap_count):
        config, lap_count = choose_training_config([20_000] * 6, lap_count)
        return 6 * lap_count * plan_turn(config, 0, None, 20_000).step_count

    assert count_run_steps(1) >= 0.95 * count_run_steps(None)


@pytest.mark.parametrize(
    ("row_count", "expected"),
    [(400_000, (65, 6208, 1024)), (800_000, (65, 8000, 1560)), (2_000_000, (125, 8000, 2000))],
)
def test_production_turn_grows_by_its_batches_and_then_by_its_steps(row_count, expected):
    config, _ = choose_training_config([row_count] * 240, lap_count=1, row_budget=None)
    plan = plan_turn(config, 10_000, None, row_count)

    assert (plan.step_count, plan.batch_row_count, plan.backward_row_count) == expected


def test_small_preset_has_a_cut_value_for_every_column_of_a_wide_schema():
    level_counts = (0,) * 500
    config = choose_model_config("small", level_counts)

    assert config.input_width >= 500
    assert find_preset_name(config, level_counts) == "small"


@pytest.mark.parametrize(
    ("level_counts", "total_row_count", "expected_ramp_count"),
    [
        ((0,) * 9 + (34, 258), 900_000, 24),
        ((0,) * 9 + (34, 258), 50_000, 8),
        ((0,) * 16 + (360,), 900_000, 24),
        ((0,) * 16 + (400,), 900_000, 4),
        ((0,) * 17, 900_000, 4),
    ],
)
def test_fine_ramps_need_enough_rows_and_room_in_the_cut(
    level_counts, total_row_count, expected_ramp_count
):
    config = choose_model_config("small", level_counts, total_row_count)

    feature_count = EndLayers(config, level_counts, b"seed").feature_count

    assert feature_count == level_counts.count(0) * (expected_ramp_count + 2) + sum(level_counts)
    assert find_preset_name(config, level_counts) == "small"


def test_stored_model_without_fine_ramps_keeps_its_features_in_a_wide_cut():
    config = ModelConfig.model_validate_json('{"input_width": 224}')

    assert EndLayers(config, (0, 0), b"seed").feature_count == 2 * (8 + 2)


def test_routed_optimizer_approaches_the_small_preset_on_few_rows():
    configs = [choose_model_config("routed", (0, 9), count) for count in (7e5, 4e6, 2e7, 5e8)]
    few, medium, many, most = ((item.adam_epsilon, item.learning_rate_scale) for item in configs)

    assert few[0] > medium[0] > many[0] and few[1] > medium[1] > many[1]
    assert many == most == (1e-4, 0.025)
    assert {find_preset_name(config, (0, 9)) for config in configs} == {"routed"}


def test_dense_preset_with_another_optimizer_is_custom():
    config = choose_model_config("small", (0, 9)).model_copy(update={"adam_epsilon": 1e-3})

    assert find_preset_name(config, (0, 9)) == "custom"
