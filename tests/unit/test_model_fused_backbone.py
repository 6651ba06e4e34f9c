import pytest
import torch
from torch import nn

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.layers import create_backbone


@pytest.mark.parametrize("preset", ["tiny", "small"])
@pytest.mark.parametrize("row_count", [1, 300])
@pytest.mark.parametrize("trains_weights", [True, False])
def test_fused_backbone_equals_its_layers(preset, row_count, trains_weights):
    torch.manual_seed(0)
    config = MODEL_PRESETS[preset]
    backbone = create_backbone(config).requires_grad_(trains_weights)
    inputs = torch.randn(row_count, config.input_width, requires_grad=True)
    output_gradient = torch.randn(row_count, config.output_width)
    leaves = [inputs, *backbone.parameters()] if trains_weights else [inputs]

    actual, expected = backbone(inputs), nn.Sequential(*backbone)(inputs)

    assert actual.grad_fn.name() == "FusedBackboneBackward"
    torch.testing.assert_close(actual, expected)
    torch.testing.assert_close(
        torch.autograd.grad(actual, leaves, output_gradient),
        torch.autograd.grad(expected, leaves, output_gradient),
        rtol=1e-4,
        atol=1e-4,
    )


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_fused_backbone_overflows_without_a_warning():
    config = MODEL_PRESETS["tiny"]
    inputs = torch.full((4, config.input_width), 3e38, requires_grad=True)
    backbone = create_backbone(config)
    nn.init.ones_(backbone[0].weight)

    outputs = backbone(inputs)
    outputs.sum().backward()

    assert not outputs.isfinite().all()
    assert not inputs.grad.isfinite().all()
