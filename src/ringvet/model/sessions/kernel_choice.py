"""Which of a trainer's layers run on compiled kernels. It imports Numba only if some can."""

from dataclasses import dataclass

import torch

from ringvet.model.config import ModelConfig

WIDTH_MULTIPLE = 32
"""The kernels' PANEL_WIDTH."""
MAX_DENSE_WEIGHT_COUNT = 1 << 18
"""Each tile of rows reads all weights of a dense layer, so they must stay in the cache."""


@dataclass(frozen=True)
class KernelChoice:
    has_int8_branches: bool = False
    """In both passes."""
    has_dense_kernels: bool = False
    """For all other products: in float32, and in int8 in passes without a gradient."""
    has_int8_blocks: bool = False
    """Without the dense kernels, in passes without a gradient, which only rank rows."""

    def load_kernels(self) -> None:
        """Without a disk cache, compiling them in a step could exceed its timeout."""
        if self != KernelChoice():
            from ringvet.model.kernels import layers

            if self.has_int8_branches or self.has_int8_blocks:
                layers.load_int8_kernels()
            if self.has_dense_kernels:
                layers.load_dense_kernels()


def choose_kernels(config: ModelConfig, device: torch.device) -> KernelChoice:
    """Custom layers, other widths and processors without AVX2 stay with PyTorch or NumPy."""
    widths = [config.width, config.hidden_width]
    widths += [config.branch_hidden_width] * config.routed_layer_count
    if any(width % WIDTH_MULTIPLE for width in widths) or device.type != "cpu" or config.factory:
        return KernelChoice()
    has_int8_branches = config.mixed_precision and config.routed_layer_count > 0
    has_dense_kernels = (
        # A dense backbone may run in bfloat16 instead, and float32 branches need autograd.
        config.mixed_precision == (config.routed_layer_count > 0)
        and config.input_width % WIDTH_MULTIPLE == 2 * config.output_width % WIDTH_MULTIPLE == 0
        and config.width * max(config.input_width, config.hidden_width) <= MAX_DENSE_WEIGHT_COUNT
    )
    if not (has_dense_kernels or config.mixed_precision):
        return KernelChoice()
    from ringvet.model.kernels.products import find_instruction_set

    if not find_instruction_set():
        return KernelChoice()
    return KernelChoice(has_int8_branches, has_dense_kernels, not has_dense_kernels)
