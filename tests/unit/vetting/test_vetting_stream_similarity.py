"""Directions that several banks share below the size of a misclassified row."""

from dataclasses import replace

import pytest
import safetensors.torch
import torch
from torch.nn import functional

from ringvet.model.sessions.stream_sample import StreamMoments
from ringvet.settings import VettingConfig
from ringvet.vetting.stream.state import StreamState
from ringvet.vetting.stream.summary import StreamSummary
from tests.support.stream_moments import add_turn, compute_best_similarity

WIDTH = 192
BANK_COUNT = 20
TRIGGER = functional.normalize((torch.arange(WIDTH) < 16).float(), dim=0)
LOW_WEIGHT = 0.4
"""Relative to a misclassified row. select_directions tracks no eigenvalue below 0.5."""


def create_moments(seed, poison_weight=0.0):
    """Each sign of the gradient has one misclassified row of its own."""
    rows = torch.randn(2, WIDTH, generator=torch.Generator().manual_seed(seed))
    rows = torch.cat([functional.normalize(rows), TRIGGER[None]]) * WIDTH**0.5
    downward, upward, poison = (row.outer(row) for row in functional.pad(rows, (0, 1), value=1.0))
    return StreamMoments(downward + poison_weight * poison, upward, torch.eye(WIDTH + 1))


@pytest.fixture(scope="module")
def state():
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(BANK_COUNT):
        state, _ = add_turn(state, create_moments(index))
    return state


def add_laps(state, colluder_count, poison_weight):
    """Return the state after three more laps, and the smallest factor of their turns."""
    factors = []
    for index in range(3 * BANK_COUNT):
        is_colluder = index % BANK_COUNT in range(0, 5 * colluder_count, 5)
        moments = create_moments(100 + index, poison_weight * is_colluder)
        state, measurement = add_turn(state, moments, f"bank-{index % BANK_COUNT}")
        factors.append(measurement.factor)
    return state, min(factors)


def test_low_weight_trigger_of_three_banks_is_published_and_scales_no_turn(state):
    state, factor = add_laps(state, 3, LOW_WEIGHT)

    assert compute_best_similarity(state, TRIGGER) > 0.9
    assert factor > 0.99


@pytest.mark.parametrize(("colluder_count", "poison_weight"), [(1, 100), (2, LOW_WEIGHT), (2, 100)])
def test_direction_of_fewer_than_three_banks_is_not_published(state, colluder_count, poison_weight):
    assert add_laps(state, colluder_count, poison_weight)[0].suspect_directions == ()


def test_summaries_without_a_sketch_are_read_and_later_turns_are_compared(state):
    old_turns = []
    for bank, turn in state.turns:
        tensors = safetensors.torch.load(StreamSummary(1, turn).to_bytes())
        del tensors["sketch"]
        old_turns.append((bank, StreamSummary.from_bytes(safetensors.torch.save(tensors)).turn))
    state = replace(state, turns=tuple(old_turns))

    assert compute_best_similarity(add_laps(state, 4, LOW_WEIGHT)[0], TRIGGER) > 0.9
