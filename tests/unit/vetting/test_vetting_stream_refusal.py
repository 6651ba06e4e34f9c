"""The threshold above which replicas refuse a turn for its concentration."""

from types import SimpleNamespace

import pytest

from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol.records import StreamMeasurement
from ringvet.settings import VettingConfig
from ringvet.vetting.stream.refusal import compute_refusal_score
from ringvet.vetting.stream.state import StreamState, count_noise_batches
from tests.support.stream_moments import (
    add_turn,
    create_moments,
    create_sparse_moments,
    repeat_turn,
)


def compute_score(stream, turn_index=0):
    settings = SimpleNamespace(vetting=VettingConfig(), model=ModelConfig())
    context = SimpleNamespace(concentration_limit=0.0)
    plan = plan_turn(TrainingConfig(), turn_index, None, 1)
    return compute_refusal_score(settings, context, plan, stream)


@pytest.mark.parametrize(
    ("pooled", "net_concentration", "net_row_gradient", "is_refused"),
    [
        pytest.param(3.0, 3.0, 0.2, True, id="heavy poison"),
        pytest.param(3.0, 2.1, 0.14, True, id="heavy poison with cover rows"),
        pytest.param(12.0, 4.3, 0.002, False, id="new levels after banks with little fraud"),
        pytest.param(35.0, 35.0, 0.005, False, id="new rows without concentrated errors"),
        pytest.param(0.3, 0.3, 0.14, False, id="a few rows with wrong labels"),
    ],
)
def test_only_a_concentration_of_downward_errors_is_refused(
    pooled, net_concentration, net_row_gradient, is_refused
):
    stream = StreamMeasurement(
        concentrations=(pooled, 0.15, pooled - net_concentration, 0.02),
        limits=(0.094, 0.018, 0.13, 0.03),
        net_concentration=net_concentration,
        net_row_gradient=net_row_gradient,
        min_factor=0.25,
        factor=0.25,
    )

    assert (compute_score(stream) >= 1) is is_refused


@pytest.mark.parametrize("bank_count", [4, 12, 240, 2400])
def test_small_activations_in_the_first_turns_get_no_honest_turn_refused(bank_count):
    state, colluder_count = StreamState(VettingConfig(), bank_count), max(1, bank_count // 10)
    moments = create_moments(0, scale=0.08, gradient_scale=1e-7)
    state = repeat_turn(state, moments, [f"colluder-{i}" for i in range(colluder_count)])

    while state.is_provisional:
        bank = f"bank-{state.turn_count % bank_count}"
        state, stream = add_turn(state, create_sparse_moments(state.turn_count), bank)
        assert compute_score(stream, state.turn_count) < 1

    honest, poisoned = (
        add_turn(state, create_sparse_moments(1000, weight))[1] for weight in (0, 1)
    )
    assert honest.factor > 0.9
    assert compute_score(honest) < 1 <= compute_score(poisoned)


def test_heavy_poison_is_refused_after_one_honest_turn():
    state, _ = add_turn(StreamState(VettingConfig(), 2400), create_sparse_moments(0))

    assert compute_score(add_turn(state, create_sparse_moments(1, poison_weight=1))[1]) >= 1


@pytest.mark.parametrize(("batch_row_count", "is_poison"), [(128, False), (8000, True)])
def test_noise_threshold_of_an_opening_turn_falls_with_its_batch_size(batch_row_count, is_poison):
    """The own concentration is about 0.02, which only the gradient of few rows has by chance."""
    plan = plan_turn(TrainingConfig(batch_row_count=batch_row_count), 1, None, 1)
    state, _ = add_turn(StreamState(VettingConfig(), 240), create_moments(0, gradient_scale=0.01))
    moments = create_moments(1, poison_weight=6, gradient_scale=0.01)

    stream, _ = state.measure_turn("bank-1", moments, count_noise_batches(plan))

    assert (stream.net_concentration > 0) is is_poison
