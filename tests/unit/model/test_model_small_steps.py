import pytest
import torch

from ringvet.model.batches import Batch, ClassificationLoss
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.layers import MixingHead, PoolingTail, create_backbone
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.sessions.small_backbone import SmallBackbone
from ringvet.model.sessions.small_head import SmallHead
from ringvet.model.sessions.small_tail import compute_output_gradient
from ringvet.model.weights import create_initial_weights
from ringvet.vetting.repair import _RepairLoss


@pytest.mark.parametrize("preset", ["tiny", "small"])
def test_open_steps_equal_autograd_in_order(preset):
    torch.manual_seed(0)
    config = MODEL_PRESETS[preset]
    layers = create_backbone(config)
    backbone = SmallBackbone(list(layers.parameters()))
    batches = [torch.randn(row_count, config.input_width) for row_count in (300, 1)]

    for rows, outputs in [(rows, backbone.compute_outputs(rows)) for rows in batches]:
        output_gradient = torch.randn(outputs.shape) / len(rows)
        activation_gradient, gradient = backbone.compute_gradients(output_gradient)

        expected_outputs = layers(rows.requires_grad_())
        leaves = [rows, *layers.parameters()]
        expected = torch.autograd.grad(expected_outputs, leaves, output_gradient)
        torch.testing.assert_close(outputs, expected_outputs)
        torch.testing.assert_close(activation_gradient, expected[0])
        torch.testing.assert_close(gradient, torch.cat([item.flatten() for item in expected[1:]]))


@pytest.mark.parametrize(
    "compute_loss",
    [
        ClassificationLoss(torch.arange(50.0) % 2, torch.linspace(0, 50, 50)),
        _RepairLoss(
            ClassificationLoss(torch.arange(30.0) % 2, torch.ones(30)),
            torch.linspace(-2, 12, 20)[None],
            torch.linspace(0, 5, 20),
        ),
        lambda logits: logits.relu().sum(),
    ],
    ids=["classification", "repair", "other"],
)
@pytest.mark.parametrize("offset", [-200, 0, 200])
def test_tail_gradient_equals_autograd(compute_loss, offset):
    torch.manual_seed(0)
    tail, outputs = PoolingTail(16), 3 * torch.randn(50, 16) + offset

    gradient = compute_output_gradient(tail, outputs, compute_loss)

    compute_loss(tail(outputs.requires_grad_()).squeeze(-1)).backward()
    expected = outputs.grad, tail.log_priors.grad
    torch.testing.assert_close((gradient, gradient.sum(0)), expected, rtol=1e-4, atol=1e-6)


def test_head_equals_autograd_although_its_gains_change_between_the_passes():
    torch.manual_seed(0)
    head, features, gradient = MixingHead(40, 32), torch.randn(50, 40), torch.randn(50, 32)
    expected = head(features.requires_grad_())
    expected_gradients = torch.autograd.grad(expected, [features, head.log_gains], gradient)

    activations, gains = (small_head := SmallHead(head)).compute_activations(features)
    head.log_gains.data += 1
    gradients = small_head.compute_gradients(features, gains, gradient)

    torch.testing.assert_close(activations, expected)
    torch.testing.assert_close(gradients, expected_gradients, rtol=1e-4, atol=1e-4)


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_overflow_gives_a_non_finite_gradient_and_no_warning():
    config = MODEL_PRESETS["tiny"]
    parameters = list(map(torch.ones_like, create_backbone(config).parameters()))
    backbone = SmallBackbone(parameters)

    outputs = backbone.compute_outputs(torch.full((4, config.input_width), 3e38))
    _, gradient = backbone.compute_gradients(torch.ones_like(outputs))

    assert not gradient.norm().isfinite()


@pytest.mark.parametrize(("frozen_name", "trained_name"), [("head", "tail"), ("tail", "head")])
def test_only_the_unfrozen_end_layer_trains(frozen_name, trained_name):
    class ConstantBatchSource:
        def create_batch(self, step):
            return Batch(torch.ones(8, 2), torch.mean)

    config = MODEL_PRESETS["tiny"]
    plan = plan_turn(TrainingConfig(min_step_count=1, max_step_count=1), 0, None, 8)
    end_layers, initial = (EndLayers(config, (0, 0), b"seed") for _ in range(2))
    getattr(end_layers, frozen_name).requires_grad_(False)
    server = BackboneTrainer(config).start_session(create_initial_weights(config, 0), plan)

    train_in_process(BankSession(config, end_layers, ConstantBatchSource(), plan), server)

    changed_names = {
        name.partition(".")[0]
        for name, parameter in end_layers.named_parameters()
        if not parameter.equal(initial.get_parameter(name))
    }
    assert changed_names == {trained_name}
