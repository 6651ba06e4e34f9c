"""The built-in head, backbone and tail."""

import math

import torch
from torch import Tensor, nn

from ringvet.model.config import ModelConfig
from ringvet.model.layer_constants import DETECTOR_GAIN, DETECTOR_OFFSET, DETECTORS_PER_OUTPUT
from ringvet.model.linear import Linear, apply_linear
from ringvet.model.routed_layer import RoutedLayer

ACTIVATION_NORM = 14.0
"""Approximate norm of a row at the cut, fixed so that one learning rate suits every schema."""


class MixingHead(nn.Module):
    """Trainable per-feature gains, followed by a secret rotation.

    The rotation is not trained: banks would train it in different directions, and the backbone
    would then learn a different function for each of them.
    """

    rotation: Tensor

    def __init__(self, feature_count: int, width: int) -> None:
        super().__init__()
        self.log_gains = nn.Parameter(0.01 * torch.randn(feature_count))
        # The first features get orthogonal directions, and any beyond width get random ones.
        directions = nn.functional.normalize(torch.randn(feature_count, width))
        nn.init.orthogonal_(directions[:width])
        scale = ACTIVATION_NORM / math.sqrt(feature_count)
        self.register_buffer("rotation", (scale * directions.T).contiguous())

    def forward(self, features: Tensor) -> Tensor:
        return apply_linear(features * self.log_gains.exp(), self.rotation)


class ResidualBlock(nn.Module):
    """A two-layer perceptron with a skip connection."""

    def __init__(self, width: int, hidden_width: int) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            Linear(width, hidden_width), nn.ReLU(inplace=True), Linear(hidden_width, width)
        )

    def forward(self, inputs: Tensor) -> Tensor:
        residual: Tensor = self.layers(inputs)
        return inputs + residual


class RoutedBackbone(nn.Module):
    """Returns the outputs of the shared path, which skips the branches, then the routed path's.

    A row's last values are its branch indexes. Rows without them take only the shared path.
    """

    def __init__(self, config: ModelConfig, shared: nn.Module, detectors: nn.Module) -> None:
        super().__init__()
        self.shared, self.detectors, self._input_width = shared, detectors, config.input_width
        self.routed = nn.ModuleList(RoutedLayer(config) for _ in range(config.routed_layer_count))

    def forward(self, inputs: Tensor) -> Tensor:
        activations, routes = inputs.tensor_split([self._input_width], 1)
        values = self.shared(activations)
        shared_outputs: Tensor = self.detectors(values)
        if not routes.shape[1]:
            return shared_outputs
        for layer, layer_routes in zip(self.routed, routes.detach().T, strict=True):
            values = layer(values, layer_routes.long())
        return torch.cat([shared_outputs, self.detectors(values)], 1)


class DetectorLayer(nn.Module):
    """Linear detectors, pooled in groups by log-sum-exp.

    The pooling sends a row's gradient to the detectors that respond to it. A bank therefore
    leaves alone the detectors of fraud patterns that its own rows lack.
    """

    def __init__(self, width: int, output_width: int) -> None:
        super().__init__()
        self.detectors = Linear(width, DETECTORS_PER_OUTPUT * output_width)
        self.detectors.weight.data.mul_(DETECTOR_GAIN)

    def forward(self, inputs: Tensor) -> Tensor:
        logits: Tensor = self.detectors(inputs).float() * DETECTOR_GAIN
        groups = torch.unflatten(logits, -1, (DETECTORS_PER_OUTPUT, -1))
        # This equals groups.logsumexp(-2), which takes 2.5 times as long.
        pooled = groups[..., 0, :] - groups.log_softmax(-2)[..., 0, :]
        return pooled - DETECTOR_OFFSET


class PoolingTail(nn.Module):
    """Averages the odds of the backbone's outputs, each with a trainable prior."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.log_priors = nn.Parameter(0.1 * torch.randn(width))

    def forward(self, outputs: Tensor) -> Tensor:
        return (outputs + self.log_priors).logsumexp(-1, keepdim=True) - math.log(outputs.shape[-1])


def create_head(config: ModelConfig, feature_count: int) -> nn.Module:
    """Return a module from feature_count values per row to config.input_width."""
    return MixingHead(feature_count, config.input_width)


def create_backbone(config: ModelConfig) -> nn.Module:
    """Return a module from config.cut_width values per row to config.output_cut_width."""
    input_layer = Linear(config.input_width, config.width)
    input_layer.weight.data.mul_(math.sqrt(config.input_width) / ACTIVATION_NORM)
    blocks = [ResidualBlock(config.width, config.hidden_width) for _ in range(config.block_count)]
    detectors = DetectorLayer(config.width, config.output_width)
    if config.routed_layer_count:
        return RoutedBackbone(config, nn.Sequential(input_layer, *blocks), detectors)
    return nn.Sequential(input_layer, *blocks, detectors)


def create_tail(config: ModelConfig) -> nn.Module:
    """Return a module from config.output_width values per row to one fraud logit."""
    return PoolingTail(config.output_width)
