"""Loads the compiled kernels of a step ahead of the first turn, which they would delay."""

import torch

from ringvet.model.config import ModelConfig
from ringvet.model.devices import parse_device
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.model.sessions.head_table import create_head_table
from ringvet.model.sessions.kernel_choice import choose_kernels


def load_step_kernels(
    model: ModelConfig, training: TrainingConfig, device: str, *, is_bank: bool, is_local: bool
) -> None:
    """Run one row through only what the turns will use, since Numba costs time and memory.

    With is_local, a bank runs both ends of its steps, and a replica runs neither.
    """
    if is_local and not is_bank:
        return
    if is_local or not is_bank:
        choose_kernels(model, parse_device(device)).load_kernels()
    plan = plan_turn(training, turn_index=0, planned_turn_count=None, row_count=0)
    codec, kind = FrameCodec(model, plan.max_batch_row_count), FrameKind.ACTIVATIONS
    activations = torch.zeros(1, model.cut_width)
    if model.cut_encoding == "int8":
        codec.decode(codec.encode(kind, 0, activations), (kind,))
    if plan.backward_row_count and is_bank:
        built_in = model.model_copy(update={"factory": None})
        table, rows = create_head_table(EndLayers(built_in, [0], b"")), torch.zeros(1, 1)
        assert table is not None
        table.differentiate_head(rows, table.apply_head(rows))
