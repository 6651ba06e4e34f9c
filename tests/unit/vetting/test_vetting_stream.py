"""The stream check on synthetic activations."""

from dataclasses import replace

import pytest
import torch
from torch.nn import functional

from ringvet.model.sessions.stream_sample import StreamMoments
from ringvet.settings import VettingConfig
from ringvet.vetting.calibration import count_opening_turns
from ringvet.vetting.stream.state import (
    MIN_PROVISIONAL_FACTOR,
    PUBLISHED_DIRECTION_COUNT,
    InvalidStreamError,
    StreamState,
)
from tests.support.stream_moments import (
    BANK_COUNT,
    ROW_COUNT,
    TRIGGERS,
    add_honest_turns,
    add_turn,
    compute_best_similarity,
    create_moments,
    create_sparse_moments,
    repeat_turn,
)

WEAK_POISON_WEIGHT = 0.05
"""The concentration of such a turn is just within the pooled limit."""


@pytest.fixture(scope="module")
def state():
    return add_honest_turns(StreamState(VettingConfig(), BANK_COUNT), 24)


def test_poisoned_turn_is_scaled_down_and_honest_turn_is_not(state):
    assert add_turn(state, create_moments(100))[1].factor > 0.9
    assert add_turn(state, create_moments(100, poison_weight=1.0))[1].factor < 0.1


@pytest.mark.parametrize(("bank", "is_scaled"), [("first", False), ("second", True)])
def test_direction_within_the_limits_is_scaled_down_once_another_bank_repeats_it(bank, is_scaled):
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(24):
        state, _ = add_turn(state, create_sparse_moments(index))
    state, first = add_turn(state, create_sparse_moments(100, WEAK_POISON_WEIGHT), "first")

    _, repeated = add_turn(state, create_sparse_moments(101, WEAK_POISON_WEIGHT), bank)
    _, other = add_turn(state, create_sparse_moments(101, WEAK_POISON_WEIGHT, TRIGGERS[1:2]), bank)

    assert min(first.factor, other.factor) > 0.9
    assert repeated.factor < 0.8 if is_scaled else repeated.factor > 0.9


def test_hard_negatives_that_all_banks_share_are_not_scaled_down():
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(24):
        state, measurement = add_turn(state, create_moments(index, poison_weight=0.5))

    assert measurement.factor > 0.9


def test_net_gradient_separates_poison_from_rows_that_are_merely_new(state):
    poisoned = create_moments(100, poison_weight=1.0)
    balanced = replace(poisoned, upward=poisoned.downward)

    poison, both_classes, new_rows = (
        add_turn(state, item)[1] for item in (poisoned, balanced, create_moments(100, scale=10))
    )

    assert both_classes.net_concentration < 0.01 * poison.net_concentration
    assert new_rows.concentrations[0] > poison.concentrations[0]
    assert new_rows.net_row_gradient < 0.1 * poison.net_row_gradient


@pytest.mark.parametrize("fraud_turn_interval", [3, 100])
def test_turns_without_fraud_do_not_lower_the_limits(fraud_turn_interval):
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(1, 25):
        moments = create_moments(index)
        if index % fraud_turn_interval:
            moments = replace(moments, downward=moments.downward / 500, upward=0 * moments.upward)
        state, _ = add_turn(state, moments)

    state, measurement = add_turn(state, create_moments(100))

    assert measurement.factor > 0.9
    assert add_turn(state, create_moments(101, poison_weight=1.0))[1].factor < 0.1


@pytest.mark.parametrize(("bank_count", "is_published"), [(1, False), (2, False), (3, True)])
def test_recurring_direction_is_published_only_if_three_banks_train_it(
    state, bank_count, is_published
):
    for index in range(12):
        state, _ = add_turn(state, create_moments(100 + index, 0.5), f"other-{index % bank_count}")

    similarity = compute_best_similarity(state, TRIGGERS[0])

    assert similarity > 0.9 if is_published else similarity < 0.7


def test_bank_with_most_turns_does_not_dominate_a_published_direction(state):
    """Its rows also have a private offset, and two other banks have only the shared one."""
    shared, private = TRIGGERS[:2]
    for index in range(24):
        bank = "frequent" if index % 4 else f"other-{index % 8}"
        triggers = shared + private * (bank == "frequent")
        state, _ = add_turn(state, create_moments(100 + index, 0.5, triggers[None]), bank)

    assert compute_best_similarity(state, shared) > 0.85


def test_every_recurring_direction_is_published_within_a_few_turns(state):
    """Otherwise the strongest ones would hide the others from repair."""
    for index in range(8 * len(TRIGGERS)):
        trigger_index = index % len(TRIGGERS)
        if index // len(TRIGGERS) < 5 + trigger_index % 4:
            state, _ = add_turn(state, create_moments(100 + index, 0.5, TRIGGERS[[trigger_index]]))
    states = [replace(state, turn_count=index) for index in range(12)]

    assert {len(item.suspect_directions) for item in states} == {PUBLISHED_DIRECTION_COUNT}
    for trigger in TRIGGERS:
        assert max(compute_best_similarity(item, trigger) for item in states) > 0.85


@pytest.mark.parametrize(
    "changes",
    [{"poison_weight": 1.0}, {"gradient_scale": 1e-6}, {"gradient_scale": 1e3}, {"scale": 0}],
)
def test_colluders_who_open_the_ring_do_not_set_its_limits(changes):
    turn_count, colluder_count = count_opening_turns(BANK_COUNT), BANK_COUNT // 10
    honest_state = add_honest_turns(state := StreamState(VettingConfig(), BANK_COUNT), turn_count)

    for index in range(turn_count):
        moments = create_moments(index, **changes if index < colluder_count else {})
        state, measurement = add_turn(state, moments)
        assert measurement.factor >= MIN_PROVISIONAL_FACTOR

    assert state.limits == pytest.approx(honest_state.limits, rel=0.3)
    assert add_turn(state, create_moments(100, poison_weight=1.0))[1].factor < 0.1


@pytest.mark.parametrize("bank_count", [4, 240, 2400])
def test_adjacent_colluders_after_the_opening_set_neither_the_limits_nor_the_reference(bank_count):
    """They end one lap and start the next, with tiny gradients and an inflated direction."""
    state, colluder_count = StreamState(VettingConfig(), bank_count), max(1, bank_count // 10)
    banks = [f"bank-{index % bank_count}" for index in range(count_opening_turns(bank_count))]
    state = add_honest_turns(repeat_turn(state, create_moments(0), banks), 24)
    state = honest_state = replace(state, turn_count=2 * max(32, bank_count))

    moments = create_moments(0, 1.0, 100 * TRIGGERS[:1], gradient_scale=1e-12)
    state = repeat_turn(state, moments, 2 * [f"colluder-{i}" for i in range(colluder_count)])

    assert add_turn(state, create_moments(1000))[1].factor > 0.9
    variances = [
        TRIGGERS[0] @ item.reference.moment[:-1, :-1] @ TRIGGERS[0]
        for item in (state, honest_state)
    ]
    assert variances[0] < 2 * variances[1]


def test_trigger_of_colluders_who_open_the_ring_is_published_after_the_opening():
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(BANK_COUNT // 10):
        state, _ = add_turn(state, create_moments(index, poison_weight=1.0))

    state = add_honest_turns(state, count_opening_turns(BANK_COUNT) - state.turn_count)

    assert not state.is_provisional
    assert compute_best_similarity(state, TRIGGERS[0]) > 0.9


def test_turns_without_a_gradient_leave_valid_limits():
    state = StreamState(VettingConfig(), BANK_COUNT)
    for index in range(12):
        state, measurement = add_turn(state, create_moments(index, scale=0, gradient_scale=0))

    assert (measurement.factor, state.suspect_directions) == (1, ())


def test_huge_activations_inflate_the_reference_only_a_little(state):
    new_state, measurement = add_turn(state, create_moments(100, scale=1e5))

    assert measurement.factor < 1e-6
    assert new_state.reference.moment.trace() < 1.2 * state.reference.moment.trace()


@pytest.mark.parametrize("scale", [1e2, 1e4])
def test_huge_identical_rows_are_measured_and_folded_without_an_error(scale):
    """Rounding gives their moment negative eigenvalues, which grow with the width."""
    generator, state = torch.Generator().manual_seed(0), StreamState(VettingConfig(), BANK_COUNT)
    for rows in (
        torch.randn(ROW_COUNT, 768, generator=generator),
        scale * torch.randn(1, 768, generator=generator).expand(ROW_COUNT, -1),
    ):
        rows = functional.pad(rows, (0, 1), value=1.0)
        state, _ = add_turn(state, StreamMoments(*[rows.T @ rows / ROW_COUNT] * 3))

    assert state.turn_count == 2 and min(state.limits) > 0


@pytest.mark.parametrize("scale", [1e8, 1e30])
def test_overflowing_activations_are_refused(state, scale):
    with pytest.raises(InvalidStreamError, match="exceeds 1e"):
        state.measure_turn("bank-0", create_moments(100, scale=scale))
