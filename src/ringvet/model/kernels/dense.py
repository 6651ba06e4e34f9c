"""Both passes of a built-in backbone's narrow dense layers, several layers to a parallel region.

Widths must be multiples of PANEL_WIDTH.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ringvet.model.kernels.dense_backward import (
    TASK_WIDTH,
    apply_backward_tiles,
    sum_weight_gradients,
)
from ringvet.model.kernels.dense_blocks import (
    DETECTORS,
    HIDDEN,
    INPUT,
    RESIDUAL,
    TILE_ROW_COUNT,
    Record,
)
from ringvet.model.kernels.dense_forward import apply_forward_tiles, apply_int8_tiles
from ringvet.model.kernels.dense_weights import NO_STEP, DenseAdamStep, PackedWeights, pack_weights
from ringvet.model.kernels.products import BLOCK_ROW_COUNT, PANEL_WIDTH
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import get_scratch_array
from ringvet.model.layer_constants import DETECTORS_PER_OUTPUT
from ringvet.model.thread_team import get_kernel_thread_count

NO_ROWS = np.empty((0, 0), np.float32)
MAX_CACHED_BYTES = 4 << 20
"""A larger record leaves the caches before the weights' gradient reads it."""


class _Layer(NamedTuple):
    kind: int
    input_width: int
    output_width: int
    weight_start: int
    """In the parameters, and in each packed copy. The bias follows the weights."""
    input_panel: int
    """In a record."""
    gradient_panel: int
    pooled_column: int


class DenseLayers:
    """The input layer, the residual blocks, and the detectors once for each path, in that order.

    Arrays of rows are contiguous float32, and may have more columns than a layer reads.
    """

    def __init__(self, vector: Tensor, shapes: Sequence[torch.Size], path_count: int) -> None:
        """vector starts with each layer's weights and bias. shapes are those of the weights."""
        kinds = [INPUT, *[HIDDEN, RESIDUAL] * (len(shapes) // 2 - 1), DETECTORS]
        layers, panel_count, length = list[_Layer](), 0, 0
        for kind, (output_width, input_width) in zip(kinds, shapes, strict=True):
            for path in range(path_count if kind == DETECTORS else 1):
                panels = panel_count, panel_count + input_width // PANEL_WIDTH
                column = path * output_width // DETECTORS_PER_OUTPUT
                layers.append(_Layer(kind, input_width, output_width, length, *panels, column))
                panel_count = panels[1] + output_width // PANEL_WIDTH
            length += output_width * (input_width + 1)
        self._layers, self._panel_count = np.array(layers), panel_count
        self._max_width, self._detector_count = max(map(max, shapes)), path_count * shapes[-1][0]
        self.is_bfloat16 = False
        """Whether recorded passes round their products' operands. After a change, load the weights
        again and discard all records."""
        forward, backward, codes, scales = torch.empty(4, length).numpy()  # Aligned.
        self._weights = PackedWeights(
            vector.detach()[:length].numpy(), forward, backward, codes.view(np.int32), scales
        )
        # The detectors have the longest tasks, so they come first.
        self._panel_tasks, self._gradient_tasks = (
            np.array(
                [
                    (index, row, column)
                    for index, (row_count, column_count) in reversed(list(enumerate(shapes)))
                    for row in range(0, row_count, height)
                    for column in range(0, column_count, width)
                ]
            )
            for height, width in ((PANEL_WIDTH, self._max_width), (TASK_WIDTH, TASK_WIDTH))
        )

    def load_weights(self, has_codes: bool, step: DenseAdamStep = NO_STEP) -> None:
        """Apply step to the parameters. Pack them for recorded passes, and with has_codes also
        for those in int8."""
        arguments = step, has_codes, self.is_bfloat16, self._get_tiles(), self._get_codes()
        pack_weights(self._panel_tasks, self._layers, self._weights, *arguments)

    def allocate_record(self, row_count: int) -> Record:
        word_count = (row_count + -row_count % BLOCK_ROW_COUNT) >> self.is_bfloat16
        panels = torch.empty(self._panel_count, word_count, PANEL_WIDTH).numpy()
        derivatives = torch.empty(row_count, self._detector_count).numpy()
        return Record(panels, derivatives, self.is_bfloat16, panels.nbytes > MAX_CACHED_BYTES)

    def run_forward(
        self, span: slice, inputs: Any, outputs: Any, stream: Any, record: Record | None
    ) -> None:
        """Apply the layers in span, which ends with one path's detectors. Write their columns of
        outputs, and the residual stream unless that is NO_ROWS. Without a record, use int8."""
        arguments = self._layers[span], self._weights, inputs, outputs, stream
        if record:
            apply_forward_tiles(*arguments, record, self._get_tiles(), _get_blocks())
        else:
            shape = get_kernel_thread_count(), 2, TILE_ROW_COUNT
            offsets = get_scratch_array("offsets", shape, np.int32)
            apply_int8_tiles(*arguments, self._get_tiles(), self._get_codes(), offsets)

    def run_backward(
        self, span: slice, gradient: Any, output_gradient: Any, stream_gradient: Any, record: Record
    ) -> None:
        """The reverse of run_forward. Write gradient, which is that of its inputs."""
        arrays = gradient, output_gradient, stream_gradient, record, self._get_tiles()
        apply_backward_tiles(self._layers[span], self._weights, *arrays, _get_blocks())

    def compute_weight_gradient(self, record: Record) -> Tensor:
        """Return the gradient of all parameters, after run_backward of every layer."""
        gradient = torch.empty(len(self._weights.parameters))
        shape = get_kernel_thread_count(), TASK_WIDTH + 1, TASK_WIDTH
        arrays = gradient.numpy(), get_scratch_array("sums", shape, np.float32), _get_blocks()
        sum_weight_gradients(self._gradient_tasks, self._layers, record, *arrays)
        return gradient

    def _get_tiles(self) -> Any:
        """Each thread has the operands of two consecutive layers, and the residual stream. Rows
        whose stride is a power of two would evict each other."""
        shape = get_kernel_thread_count(), 3, TILE_ROW_COUNT, self._max_width + LANE_COUNT
        return get_scratch_array("tiles", shape, np.float32)

    def _get_codes(self) -> Any:
        shape = get_kernel_thread_count(), TILE_ROW_COUNT * self._max_width
        return get_scratch_array("codes", shape, np.int8)


def _get_blocks() -> Any:
    shape = get_kernel_thread_count(), BLOCK_ROW_COUNT, PANEL_WIDTH
    return get_scratch_array("blocks", shape, np.float32)
