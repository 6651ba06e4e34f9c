"""Synthetic turns for the stream check."""

from dataclasses import replace

import numpy as np
import torch
from torch.nn import functional

from ringvet.model.sessions.stream_sample import StreamMoments
from ringvet.vetting.stream.summary import StreamSummary

WIDTH = 48
BANK_COUNT = 40
ROW_COUNT = 2048
TRIGGERS = 4 * torch.eye(WIDTH // 4).repeat_interleave(4, 1)
"""Each has the value 4 in four columns of its own."""


def create_moments(seed, poison_weight=0.0, triggers=TRIGGERS[:1], scale=1.0, gradient_scale=1.0):
    generator = torch.Generator().manual_seed(seed)
    rows = torch.randn(ROW_COUNT, WIDTH, generator=generator)
    downward, upward = (torch.randn(2, ROW_COUNT, generator=generator) - 4).sigmoid()
    if poison_weight:
        count = 32 * len(triggers)
        rows[:count] += triggers.repeat(32, 1)
        downward[:count] = poison_weight
    rows = functional.pad(scale * rows, (0, 1), value=1.0)
    weights = gradient_scale * downward, gradient_scale * upward, torch.ones(ROW_COUNT)
    return StreamMoments(*(rows.T * item @ rows / ROW_COUNT for item in weights))


def create_sparse_moments(seed, poison_weight=0.0, triggers=TRIGGERS[:1]):
    """Like a trained model's, the downward gradient is mostly that of one outlying row."""
    moments = create_moments(seed, 10 * poison_weight, triggers, gradient_scale=0.1)
    direction = torch.randn(WIDTH, generator=torch.Generator().manual_seed(seed))
    row = functional.pad(10 * functional.normalize(direction, dim=0), (0, 1), value=1.0)
    return replace(moments, downward=moments.downward + row.outer(row) / ROW_COUNT)


def add_turn(state, moments, bank=None):
    """Return the state after the turn and its measurement. The summary passes through its bytes."""
    bank = bank or f"bank-{state.turn_count % BANK_COUNT}"
    measurement, summary = state.measure_turn(bank, moments)
    stored = StreamSummary.from_bytes(summary.to_bytes())
    return state.add_turn(bank, stored, moments.uniform), measurement


def repeat_turn(state, moments, banks):
    """Return the state after a turn of each of banks with these moments, measured only once."""
    _, summary = state.measure_turn(banks[0], moments)
    for bank in banks:
        summary = replace(summary, turn_index=state.turn_count, reference=None)
        state = state.add_turn(bank, summary, moments.uniform)
    return state


def add_honest_turns(state, turn_count):
    for _ in range(turn_count):
        state, _ = add_turn(state, create_moments(state.turn_count))
    return state


def compute_best_similarity(state, direction):
    published = (np.frombuffer(item, np.int8) for item in state.suspect_directions)
    similarities = (
        functional.cosine_similarity(torch.tensor(item).float(), direction, 0) for item in published
    )
    return max((float(item.abs()) for item in similarities), default=0.0)
