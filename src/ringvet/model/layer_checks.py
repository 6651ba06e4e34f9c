"""Checks a consortium's own layers before a charter fixes them."""

from collections.abc import Sequence

import torch

from ringvet.model.backbone import Backbone, load_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers, check_end_layer_serialization
from ringvet.model.factory import ModelFactoryError
from ringvet.model.routed_layer import find_branch_parameters
from ringvet.model.weights import create_initial_weights

ROW_COUNT = 3
GRADIENT_ROW_COUNT = 1024


@torch.enable_grad()
def check_custom_layers(config: ModelConfig, level_counts: Sequence[int]) -> None:
    """Raise ModelFactoryError unless each part of config.factory has its documented shape."""
    if config.factory is None:
        return
    end_layers = EndLayers(config, level_counts, seed=b"")
    backbone, paths = load_backbone(config, create_initial_weights(config, 0)), config.list_paths()
    parts = (
        ("head", end_layers.head, end_layers.feature_count, config.cut_width),
        *(("backbone", backbone, path.cut_width, path.output_cut_width) for path in paths),
        ("tail", end_layers.tail, config.output_width, 1),
    )
    for name, module, input_width, width in parts:
        # As in a turn, where a backbone that modifies its input in place fails.
        values = torch.zeros(ROW_COUNT, input_width, requires_grad=name == "backbone")
        subject = f'model factory "{config.factory}": for input {list(values.shape)}, the {name}'
        try:
            values = module(values)
        except RuntimeError as error:
            raise ModelFactoryError(f"{subject} fails: {error}") from error
        if values.shape != (ROW_COUNT, width):
            raise ModelFactoryError(
                f"{subject} returns {list(values.shape)}, not [{ROW_COUNT}, {width}]"
            )
    check_end_layer_serialization(config, level_counts)


@torch.enable_grad()
def check_trainable_parameters(config: ModelConfig) -> None:
    """Raise ModelFactoryError if a parameter of config.factory's backbone gets no gradient.

    A bank cannot choose such a parameter's value in a split turn, but could in a local turn.
    """
    if config.factory is None:
        return
    backbone = Backbone(config, create_initial_weights(config, 0).float(), requires_grad=True)
    generator = torch.Generator().manual_seed(0)
    rows = torch.randn(GRADIENT_ROW_COUNT, config.cut_width, generator=generator)
    backbone(rows.requires_grad_()).sum().backward()
    branch_parameters = find_branch_parameters(backbone)
    for name, parameter in backbone.layers.named_parameters():
        if parameter.grad is None and parameter not in branch_parameters:
            raise ModelFactoryError(
                f'model factory "{config.factory}": the backbone parameter "{name}" gets no '
                "gradient, but with --turns local a bank could change it. Remove it, or compute "
                "constants in forward()."
            )
