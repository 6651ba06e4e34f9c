"""The sample of a turn's stream, and the optimizer's gain that weights it."""

import pytest
import torch
from torch.nn import functional

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer
from ringvet.model.sessions.frames import FrameCodec, FrameKind, InvalidFrameError
from ringvet.model.sessions.stream_sample import StreamSample, compute_step_weights
from ringvet.model.weights import create_initial_weights

PLAN = TurnPlan(
    step_count=64,
    batch_row_count=128,
    max_batch_row_count=256,
    backbone_learning_rate=0.04,
    end_layer_learning_rate=0,
    damping=1,
)


def train_turn(adam_epsilon, gradient_scale, is_sampled=True, only_step=None, plan=PLAN):
    """Return the update's norm and the trace of the downward moment, for random frames.

    With only_step, the other steps have no gradient, and that step's frames do not depend on it.
    """
    changes = {"adam_epsilon": adam_epsilon, "learning_rate_scale": 0.01}
    config = MODEL_PRESETS["tiny"].model_copy(update=changes)
    session = BackboneTrainer(config).start_session(create_initial_weights(config, 0), plan)
    sample = session.sample_stream(torch.Generator().manual_seed(1)) if is_sampled else None
    codec, generator = FrameCodec(config, 256), torch.Generator().manual_seed(0)
    for step in range(plan.step_count):
        if step == only_step:
            generator.manual_seed(0)
        activations = torch.randn(128, config.input_width, generator=generator)
        gradient = torch.randn(128, config.output_width, generator=generator) * gradient_scale
        gradient *= only_step in (None, step)
        session.handle_frame(codec.encode(FrameKind.ACTIVATIONS, step, activations))
        session.handle_frame(codec.encode(FrameKind.OUTPUT_GRADIENT, step, gradient))
    trace = sample and float(sample.compute_moments().downward.trace())
    return float(session.get_update().norm()), trace


@pytest.mark.parametrize("adam_epsilon", [0.1, 1e-4, 1e-8])
@pytest.mark.parametrize("gradient_scale", [1e-6, 1e-4, 10])
def test_moment_follows_the_size_of_the_update_at_any_gradient_scale(adam_epsilon, gradient_scale):
    """Adam's normalisation and the clipping both undo a scale, so it must not lower the moment."""
    expected_norm, expected_trace = train_turn(adam_epsilon, 1e-3)

    norm, trace = train_turn(adam_epsilon, gradient_scale)

    assert 1 / 3 < (trace / norm) / (expected_trace / expected_norm) < 3


@pytest.mark.parametrize("adam_epsilon", [0.1, 1e-4])
@pytest.mark.parametrize("changes", [{}, {"pipeline_depth": 2}, {"micro_batch_count": 3}])
@pytest.mark.parametrize("step", [0, 3, 63])
def test_moment_follows_the_size_of_the_update_in_any_step(adam_epsilon, changes, step):
    """Momentum applies a gradient from the warm-up at the higher learning rates of later steps."""
    plan = PLAN.model_copy(update=changes)
    expected_norm, expected_trace = train_turn(adam_epsilon, 1e-3, only_step=32, plan=plan)

    norm, trace = train_turn(adam_epsilon, 1e-3, only_step=step, plan=plan)

    assert 2 / 3 < (trace / norm) / (expected_trace / expected_norm) < 3 / 2


def test_row_whose_squared_norm_overflows_is_refused_among_rows_with_large_gradients():
    """Its small gradient still moves the weights, and the other rows would take the sample."""
    sample = StreamSample(PLAN, 4, torch.Generator().manual_seed(0))
    activations, gradient = torch.ones(2048, 4), torch.full((2048, 2), 1e3)
    activations[0], gradient[0], gradient[1::2] = 1e20, 1e-20, -1e3
    sample.add_backward_rows(activations, gradient)

    with pytest.raises(InvalidFrameError, match="overflowed"):
        sample.finish_step(gain=1.0, divisor=1.0)


def test_sampling_does_not_change_the_update():
    assert train_turn(0.1, 1e-3)[0] == train_turn(0.1, 1e-3, is_sampled=False)[0]


def test_moments_estimate_those_of_all_rows_and_omit_branch_indexes():
    generator = torch.Generator().manual_seed(0)
    rows = torch.randn(256, 128, 6, generator=generator)
    gradients = torch.randn(256, 128, 2, generator=generator) * rows[..., :1].square()
    plan = PLAN.model_copy(update={"step_count": 256})
    sample = StreamSample(plan, 4, generator)
    for activations, gradient in zip(rows, gradients, strict=True):
        sample.add_forward_rows(activations)
        sample.add_backward_rows(activations, gradient)
        sample.finish_step(gain=0.5, divisor=2.0)

    moments = sample.compute_moments()

    inputs = functional.pad(rows.flatten(0, 1)[:, :4], (0, 1), value=1.0)
    gradients *= torch.tensor(compute_step_weights(plan, [0.5] * 256))[:, None, None] / 2.0 / 256
    downward = gradients.flatten(0, 1).relu().sum(1)
    upward = (-gradients).flatten(0, 1).relu().sum(1)
    weights = {"downward": downward, "upward": upward, "uniform": 1 / len(inputs)}
    for name, weight in weights.items():
        expected = inputs.T * weight @ inputs
        assert (getattr(moments, name) - expected).norm() < 0.1 * expected.norm(), name
