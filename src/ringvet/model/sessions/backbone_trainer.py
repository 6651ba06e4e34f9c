"""The backbone's training state and its two passes, which a ServerSession drives."""

import threading
from collections import deque
from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import TYPE_CHECKING

import torch
from torch import Tensor

from ringvet.model.backbone import Backbone
from ringvet.model.buffers import allocate_vector
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.backbone_optimizer import BackboneOptimizer
from ringvet.model.sessions.kernel_choice import choose_kernels
from ringvet.model.sessions.optimizer import choose_betas
from ringvet.model.sessions.server import ServerSession
from ringvet.model.sessions.small_backbone import SmallBackbone, supports_turn
from ringvet.model.thread_team import dedicate_threads_to_kernels
from ringvet.model.weights import Weights, count_parameters
from ringvet.storage.buffers import retain_freed_memory

if TYPE_CHECKING:
    from ringvet.model.kernels.backbone import KernelBackbone


class BackboneTrainer:
    """Holds the backbone's training state. It is reused between turns to avoid allocation."""

    def __init__(self, config: ModelConfig, device: str | torch.device = "cpu") -> None:
        self.config = config
        self.device = parse_device(device)
        # An abandoned session may still be in the middle of a step on another thread.
        self.lock = threading.Lock()
        self.session: ServerSession | None = None
        kernels = choose_kernels(config, self.device)
        kernels.load_kernels()
        is_quantized = kernels.has_int8_branches
        dtype = torch.float32 if is_quantized else choose_compute_dtype(config, self.device)
        vector = allocate_vector(count_parameters(config), dtype, self.device)
        self.backbone = Backbone(config, vector, requires_grad=True)
        self.optimizer = BackboneOptimizer(self.backbone, config.adam_epsilon, is_quantized)
        self._kernel_backbone = (
            self._create_kernel_backbone() if kernels.has_dense_kernels else None
        )
        self._small_backbone: SmallBackbone | None = None
        self._open_row_counts: deque[int] = deque()
        """Of each forward pass without autograd whose backward pass is outstanding."""
        if kernels.has_int8_blocks:
            from ringvet.model.kernels.layers import install_int8_blocks

            install_int8_blocks(self.backbone)

    def preload_base(self, base: Weights) -> None:
        """Shorten a later start_session from base. Any earlier session becomes invalid."""
        with self.lock:
            self.session = None
            self.optimizer.load_base(base)

    def start_session(self, base: Weights, plan: TurnPlan) -> ServerSession:
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            if base.is_cpu:
                retain_freed_memory()
            optimizer, betas = self.optimizer, choose_betas(plan.pipeline_depth)
            step_row_count = plan.batch_row_count * plan.micro_batch_count
            optimizer.start_turn(base, betas, plan.weight_decay, step_row_count)
            self._open_row_counts.clear()
            self._small_backbone = None
            if self._kernel_backbone:
                self._kernel_backbone.start_turn(plan)
            elif optimizer.has_one_bucket and supports_turn(
                self.config, plan, self.backbone.vector
            ):
                self._small_backbone = SmallBackbone(optimizer.shared_parameters)
            self.session = ServerSession(self, base, plan)
            return self.session

    def assign_threads(self) -> AbstractContextManager[None]:
        """Return the context in which to compute a step."""
        return dedicate_threads_to_kernels() if self._kernel_backbone else nullcontext()

    def compute_update(self, base: Weights) -> Tensor:
        """Return the optimizer's update, and leave the cores to the threads that encode it."""
        with self.assign_threads():
            update = self.optimizer.compute_update(base)
        if self._kernel_backbone:
            from ringvet.model.kernels.workers import park_workers

            park_workers()
        return update

    def _create_kernel_backbone(self) -> "KernelBackbone":
        from ringvet.model.kernels.backbone import KernelBackbone
        from ringvet.model.kernels.updates import QuantizedAdam

        optimizer, adams = self.optimizer, self.optimizer.branch_adams.values()
        branches = [adam.perceptrons for adam in adams if isinstance(adam, QuantizedAdam)]
        backbone = KernelBackbone(
            self.config,
            self.backbone.vector,
            optimizer.shared_parameters,
            branches,
            lambda: optimizer.version,
        )
        optimizer.apply_flat_gradient = backbone.apply_gradient
        return backbone

    def compute_outputs(self, activations: Sequence[Tensor]) -> tuple[Tensor, ...]:
        """Return the outputs of each micro-batch, from one forward pass."""
        is_recorded = torch.is_grad_enabled()
        if self._kernel_backbone:
            outputs = self._kernel_backbone.compute_outputs(_join_rows(activations), is_recorded)
        elif self._small_backbone and is_recorded:
            outputs = self._small_backbone.compute_outputs(_join_rows(activations))
        else:
            parts = [rows.requires_grad_(is_recorded) for rows in activations]
            outputs = self.backbone.layers(_join_rows(parts))
        if is_recorded and not outputs.requires_grad:
            self._open_row_counts.append(outputs.shape[0])
        return _split_rows(outputs, activations)

    def add_gradients(
        self,
        activations: Sequence[Tensor],
        outputs: Sequence[Tensor],
        output_gradients: Sequence[Tensor],
    ) -> Sequence[Tensor]:
        """Add the micro-batches' gradient to the next step's. Return that of each activations."""
        backbone = self._kernel_backbone or self._small_backbone
        if backbone is None or outputs[0].requires_grad:
            gradients = torch.autograd.grad(
                outputs,
                [*activations, *self.optimizer.shared_parameters],
                [gradient.to(outputs[0]) for gradient in output_gradients],
                materialize_grads=True,
            )
            self.optimizer.add_gradients(gradients[len(activations) :])
            return gradients[: len(activations)]
        rows, start, parts = _join_rows(output_gradients), 0, []
        while start < rows.shape[0]:  # A dense backbone has a forward pass for each micro-batch.
            span = slice(start, start := start + self._open_row_counts.popleft())
            part, gradient = backbone.compute_gradients(rows[span])
            self.optimizer.add_gradients([gradient])
            parts.append(part)
        return _split_rows(_join_rows(parts), activations)


def _join_rows(parts: Sequence[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(list(parts))


def _split_rows(rows: Tensor, parts: Sequence[Tensor]) -> tuple[Tensor, ...]:
    return (rows,) if len(parts) == 1 else torch.split(rows, list(map(len, parts)))
