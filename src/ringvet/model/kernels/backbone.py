"""Both passes of a built-in backbone on the kernels, without autograd."""

import math
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringvet.model.config import ModelConfig
from ringvet.model.kernels.dense import NO_ROWS, DenseLayers
from ringvet.model.kernels.dense_blocks import Record
from ringvet.model.kernels.dense_weights import DenseAdamStep
from ringvet.model.kernels.perceptrons import PassRecord, QuantizedPerceptrons
from ringvet.model.kernels.products import HAS_FAST_BFLOAT16
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.optimizer import AdamStep


class KernelBackbone:
    """Has the passes of SmallBackbone. A pass without a gradient runs wholly in int8."""

    def __init__(
        self,
        config: ModelConfig,
        vector: Tensor,
        shared_parameters: Sequence[Tensor],
        branches: Sequence[QuantizedPerceptrons],
        get_version: Callable[[], int],
    ) -> None:
        """shared_parameters are the first values of vector, and get_version changes with them."""
        shapes = [weight.shape for weight in shared_parameters[::2]]
        self._dense = DenseLayers(vector, shapes, len(config.list_paths()))
        self._shared_span, self._routed_span = slice(len(shapes)), slice(len(shapes), None)
        self._config, self._branches = config, branches
        self._output_width = config.output_cut_width
        self._get_version, self._loaded_version, self._has_codes = get_version, -1, False
        self._open_steps: deque[tuple[Record, list[PassRecord]]] = deque()

    def start_turn(self, plan: TurnPlan) -> None:
        """Discard the open steps, and choose the arithmetic of the dense layers' recorded passes.

        A gradient of sampled rows has far more noise than bfloat16 adds (journal/dense-kernels.md).
        """
        self._open_steps.clear()
        self._loaded_version, self._has_codes = -1, False
        is_permitted = self._config.mixed_precision and plan.backward_row_count is not None
        self._dense.is_bfloat16 = HAS_FAST_BFLOAT16 and is_permitted

    def compute_outputs(self, activations: Tensor, is_recorded: bool = True) -> Tensor:
        """With is_recorded, open a step for compute_gradients."""
        inputs, dense = _convert_rows(activations, self._config.cut_width), self._dense
        self._load_weights(is_int8=not is_recorded)
        record = dense.allocate_record(len(inputs)) if is_recorded else None
        outputs = np.empty((len(inputs), self._output_width), np.float32)
        stream, branch_records = self._allocate_stream(len(inputs)), []
        dense.run_forward(self._shared_span, inputs, outputs, stream, record)
        if self._branches:
            values = torch.from_numpy(stream)
            all_routes = activations.detach()[:, self._config.input_width :].T.long()
            for layer, routes in zip(self._branches, all_routes, strict=True):
                values, item = layer.run_forward(values, layer.group_rows(routes), is_recorded)
                branch_records.append(item)
            dense.run_forward(self._routed_span, values.numpy(), outputs, NO_ROWS, record)
        if record:
            self._open_steps.append((record, branch_records))
        return torch.from_numpy(outputs)

    def compute_gradients(self, output_gradient: Tensor) -> tuple[Tensor, Tensor]:
        """Return the oldest open step's gradients: of its activations, and of the shared
        parameters. Each routed layer keeps the factors of its own."""
        (record, branch_records), dense = self._open_steps.popleft(), self._dense
        outputs = _convert_rows(output_gradient, self._output_width)
        if len(outputs) != (row_count := len(record.derivatives)):
            raise ValueError(f"output_gradient has {len(outputs)} rows, expected {row_count}")
        self._load_weights(is_int8=False)
        stream = self._allocate_stream(len(outputs))
        if self._branches:
            dense.run_backward(self._routed_span, stream, outputs, NO_ROWS, record)
            for layer, item in reversed(list(zip(self._branches, branch_records, strict=True))):
                stream = layer.run_backward(torch.from_numpy(stream), item).numpy()
        gradient = np.empty((len(outputs), self._config.cut_width), np.float32)
        dense.run_backward(self._shared_span, gradient, outputs, stream, record)
        return torch.from_numpy(gradient), dense.compute_weight_gradient(record)

    def apply_gradient(self, gradient: Tensor, moments: Tensor, step: AdamStep) -> None:
        """Update the shared parameters and their moments. get_version must have changed before."""
        (beta, variance_beta), rate = step.betas, step.learning_rate
        constants = [step.divisor, 1 - beta, variance_beta, 1 - variance_beta]
        constants += [math.sqrt(1 - variance_beta**step.number), step.epsilon]
        constants += [rate / (1 - beta**step.number), 1 - rate * step.weight_decay]
        arrays = gradient.numpy(), moments.numpy().reshape(2, -1)
        dense_step = DenseAdamStep(*arrays, *np.array(constants, np.float32))
        self._dense.load_weights(self._has_codes, dense_step)
        self._loaded_version = self._get_version()

    def _load_weights(self, is_int8: bool) -> None:
        """A turn packs codes from its first pass in int8 on."""
        if self._loaded_version != (version := self._get_version()) or is_int8 > self._has_codes:
            self._has_codes |= is_int8
            self._dense.load_weights(self._has_codes)
            self._loaded_version = version

    def _allocate_stream(self, row_count: int) -> Any:
        return torch.empty(row_count, self._config.width).numpy() if self._branches else NO_ROWS


def _convert_rows(rows: Tensor, width: int) -> Any:
    """The kernels check no bounds."""
    if rows.shape[1:] != (width,) or rows.dtype != torch.float32:
        raise ValueError(f"rows are {rows.dtype} {list(rows.shape)}, expected float32 [n, {width}]")
    return np.ascontiguousarray(rows.numpy(force=True))
