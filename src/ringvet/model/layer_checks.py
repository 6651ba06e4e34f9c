"""Checks a consortium's own layers before a charter fixes them."""

from collections.abc import Sequence

import torch

from ringvet.model.backbone import load_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers, check_end_layer_serialization
from ringvet.model.factory import ModelFactoryError
from ringvet.model.weights import create_initial_weights

ROW_COUNT = 3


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
