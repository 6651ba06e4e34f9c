"""The threshold above which replicas refuse a turn for its concentration."""

from types import SimpleNamespace

import pytest

from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol.records import StreamMeasurement
from ringvet.settings import VettingConfig
from ringvet.vetting.stream.refusal import compute_refusal_score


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
    settings = SimpleNamespace(vetting=VettingConfig(), model=ModelConfig())
    context = SimpleNamespace(concentration_limit=0.0)
    stream = StreamMeasurement(
        concentrations=(pooled, 0.15, pooled - net_concentration, 0.02),
        limits=(0.094, 0.018, 0.13, 0.03),
        net_concentration=net_concentration,
        net_row_gradient=net_row_gradient,
        min_factor=0.25,
        factor=0.25,
    )

    score = compute_refusal_score(
        settings, context, plan_turn(TrainingConfig(), 0, None, 1), stream
    )

    assert (score >= 1) is is_refused
