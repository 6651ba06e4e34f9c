"""The backbone as a module whose parameters are views of one flat vector."""

import torch
from torch import Tensor, nn

from ringvet.model.buffers import convert_vector
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.factory import ModelFactoryError, load_factory


def create_empty_backbone(config: ModelConfig) -> nn.Module:
    """Return the backbone on the meta device: shapes only, no allocation or initialisation."""
    factory = load_factory(config)
    with torch.device("meta"):
        layers = factory.create_backbone()
    for name, _ in layers.named_buffers():
        raise ModelFactoryError(
            f'model factory "{config.factory}": the backbone has the buffer "{name}", but a '
            "checkpoint holds parameters only. Use LayerNorm instead of BatchNorm, and compute "
            "constants in forward()."
        )
    return layers


class Backbone(nn.Module):
    """Computes in the type and on the device of vector; takes and returns float32 CPU tensors."""

    def __init__(self, config: ModelConfig, vector: Tensor, requires_grad: bool = False) -> None:
        super().__init__()
        self.vector = vector
        self.layers = create_empty_backbone(config)
        placeholders = list(self.layers.parameters())
        views = vector.split_with_sizes([placeholder.numel() for placeholder in placeholders])
        # .data gives each view its own version counter, so that the optimizer may update vector
        # while the graphs of pipelined steps are still open.
        parameters = {
            id(placeholder): nn.Parameter(view.view(placeholder.shape).data, requires_grad)
            for placeholder, view in zip(placeholders, views, strict=True)
        }
        for module in self.layers.modules():
            for name, placeholder in list(
                module.named_parameters(recurse=False, remove_duplicate=False)
            ):
                module.register_parameter(name, parameters[id(placeholder)])
        self.train(requires_grad)

    def forward(self, activations: Tensor) -> Tensor:
        outputs: Tensor = self.layers(activations.to(self.vector))
        return outputs.to(activations)


def load_backbone(
    config: ModelConfig, weights: Tensor, device: str | torch.device = "cpu"
) -> Backbone:
    """Return a frozen backbone for inference and input gradients. Costs one type conversion."""
    device = parse_device(device)
    return Backbone(config, convert_vector(weights, choose_compute_dtype(config, device), device))


def load_scoring_backbone(config: ModelConfig, weights: Tensor, device: str = "cpu") -> Backbone:
    """Return a frozen float32 backbone for calibration and scores, despite mixed_precision.

    In bfloat16, a row's logit depends on the size of its batch and on the processor.
    """
    return Backbone(config, convert_vector(weights, torch.float32, parse_device(device)))
