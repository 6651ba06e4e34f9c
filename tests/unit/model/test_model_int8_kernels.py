"""The int8 kernels against float32 arithmetic, and a trainer that uses them."""

import os
import subprocess
import sys
from functools import partial

import numba
import numpy as np
import pytest
import torch
from torch.nn.utils import parameters_to_vector

from ringvet.model.backbone import Backbone
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.kernels import team
from ringvet.model.kernels.matrices import allocate_matrices, quantize_matrices
from ringvet.model.kernels.paired_products import pair_row
from ringvet.model.kernels.perceptrons import QuantizedPerceptrons, _multiply_chunk
from ringvet.model.kernels.products import (
    HAS_PAIRED_PRODUCTS,
    MAX_CODE,
    ZERO_CODE,
    find_instruction_set,
)
from ringvet.model.kernels.row_groups import MAX_TILE_ROW_COUNT, group_rows
from ringvet.model.kernels.subtraction import TASK_LENGTH, subtract_base
from ringvet.model.kernels.updates import QuantizedAdam
from ringvet.model.sessions import BackboneTrainer, InvalidFrameError
from ringvet.model.sessions.kernel_choice import KernelChoice, choose_kernels
from ringvet.model.sessions.optimizer import BETAS
from ringvet.model.weights import create_initial_weights

pytestmark = pytest.mark.skipif(not find_instruction_set(), reason="needs AVX2 or VNNI")

ERROR_UNIT = 127 / MAX_CODE
"""The limits are for 8-bit codes. AVX2 has 7."""
COUNT, WIDTH, HIDDEN_WIDTH, GAIN = 5, 64, 96, 2.0
CONFIG = MODEL_PRESETS["routed"].model_copy(
    update={"input_width": 96, "width": 64, "branch_count": 4, "branch_hidden_width": 96}
)
FLOAT_CONFIG = CONFIG.model_copy(update={"mixed_precision": False})
BASE = create_initial_weights(CONFIG, seed=0)


@pytest.fixture(autouse=True)
def restore_thread_count(request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.manual_seed(0)


def create_perceptrons():
    weights = [
        (torch.randn(COUNT, *shape) / 8).half().float()
        for shape in ((HIDDEN_WIDTH, WIDTH), (WIDTH, HIDDEN_WIDTH))
    ]
    perceptrons = QuantizedPerceptrons(COUNT, WIDTH, HIDDEN_WIDTH, GAIN)
    perceptrons.load_weights(*weights)
    return perceptrons, weights


def create_rows(row_count):
    """Return rows and their uneven routes, which leave perceptron 2 empty."""
    choices = torch.tensor([0, 1, 1, 1, 3, -1, 103, 2**40])
    routes = choices[torch.randint(len(choices), (row_count,))]
    return torch.randn(row_count, WIDTH, requires_grad=True), routes


def compute_expected(inputs, routes, first, second, gates=None):
    hidden = torch.einsum("rw,rhw->rh", inputs, first[routes % COUNT])
    hidden = hidden.relu() if gates is None else hidden * gates
    return inputs + GAIN * torch.einsum("rh,rwh->rw", hidden, second[routes % COUNT])


def get_gates(perceptrons):
    """Return which hidden values passed in int8. Rounding flips a few ReLUs."""
    record = perceptrons.last_records[1]
    return torch.from_numpy(record.hidden_codes[record.groups.rows.argsort()] > 0)


def compute_error(actual, expected):
    return float(((actual - expected).norm() / expected.norm()).detach() / ERROR_UNIT)


@numba.njit
def multiply_codes(codes, row_count, offsets, panels, column_terms, is_first_chunk, sums):
    if HAS_PAIRED_PRODUCTS:
        for row in range(row_count):
            offsets[row] += pair_row(codes, row)
    _multiply_chunk(codes[:row_count], offsets, panels, 0, column_terms, is_first_chunk, sums)


@pytest.mark.parametrize("depth", [32, 64, 96, 256, 1824])
def test_products_of_extreme_codes_are_exact_in_both_layouts(depth):
    choices = np.array([-MAX_CODE, -1, 0, 17, MAX_CODE], np.int64)
    random = np.random.default_rng(0)
    weights = random.choice(choices, (depth, depth))
    weights[:, 0], weights[1], weights[2] = MAX_CODE, MAX_CODE, -MAX_CODE  # Every scale is 1.
    quantize_matrices(torch.from_numpy(weights), matrices := allocate_matrices(1, depth, depth))
    terms, sums = np.empty((depth // 32, 32), np.int32), np.empty((24, depth), np.int32)

    for panels, right in (matrices.forward_panels, weights.T), (matrices.backward_panels, weights):
        for row_count in 3, 12, 13, 24:
            left = random.choice(choices, (32, depth))
            left[0], left[1] = MAX_CODE, -MAX_CODE
            codes, offsets = left.astype(np.int8), (-ZERO_CODE * left.sum(1)).astype(np.int32)
            multiply_codes(codes, row_count, offsets, panels, terms, row_count == 3, sums)
            assert np.array_equal(sums[:row_count], left[:row_count] @ right.astype(float))
            assert np.array_equal(codes[row_count:], left[row_count:])


@pytest.mark.parametrize("thread_count", [1, 7, 64])
@pytest.mark.parametrize("row_count", [0, 1, 33, 257, 8000])
def test_tiles_cover_each_row_once(row_count, thread_count, monkeypatch):
    monkeypatch.setattr(
        "ringvet.model.kernels.row_groups.get_kernel_thread_count", lambda: thread_count
    )
    routes = create_rows(row_count)[1].numpy()

    rows, starts, tiles = group_rows(routes, COUNT)

    assert np.array_equal(rows, (routes % COUNT).argsort(kind="stable"))
    assert np.array_equal(np.diff(starts), np.bincount(routes % COUNT, minlength=COUNT))
    slots = [slot for _, start, size in tiles for slot in range(start, start + size)]
    assert sorted(slots) == list(range(row_count))
    assert np.array_equal(routes[rows[slots]] % COUNT, tiles[:, 0].repeat(tiles[:, 2]))
    assert all(0 < size <= MAX_TILE_ROW_COUNT for size in tiles[:, 2])


@pytest.mark.parametrize("row_count", [1, 7, 1500])
def test_passes_match_float32(row_count):
    (perceptrons, weights), (inputs, routes) = create_perceptrons(), create_rows(row_count)
    output_gradient = torch.randn_like(inputs)

    outputs = perceptrons.compute_outputs(inputs, routes)
    (gradient,) = torch.autograd.grad(outputs, inputs, output_gradient)

    expected = compute_expected(inputs, routes, *weights)
    assert compute_error(outputs - inputs, expected - inputs) < 0.02
    gated = compute_expected(inputs, routes, *weights, get_gates(perceptrons))
    (expected,) = torch.autograd.grad(gated, inputs, output_gradient)
    assert compute_error(gradient - output_gradient, expected - output_gradient) < 0.02


def test_result_of_a_row_depends_on_neither_batch_nor_threads(monkeypatch):
    (perceptrons, _), (inputs, routes) = create_perceptrons(), create_rows(1500)
    torch.set_num_threads(1)
    expected = perceptrons.compute_outputs(inputs, routes)

    with torch.no_grad():
        assert torch.equal(perceptrons.compute_outputs(inputs[9:12], routes[9:12]), expected[9:12])
        torch.set_num_threads(5)
        assert torch.equal(perceptrons.compute_outputs(inputs, routes), expected)
        monkeypatch.setattr(team, "get_team_entry_address", lambda: 0)
        assert torch.equal(perceptrons.compute_outputs(inputs, routes), expected)


@pytest.mark.parametrize("value", [torch.nan, torch.inf])
def test_non_finite_row_stays_non_finite_and_affects_no_other(value):
    (perceptrons, _), (inputs, routes) = create_perceptrons(), create_rows(20)
    expected = perceptrons.compute_outputs(inputs, routes)
    inputs.data[0, 3] = value

    outputs = perceptrons.compute_outputs(inputs, routes)

    assert not outputs[0].isfinite().all() and torch.equal(outputs[1:], expected[1:])


def test_wrong_shape_is_refused():
    with pytest.raises(ValueError, match=r"shape \(3, 8\), expected \[routes, 64\]"):
        create_perceptrons()[0].compute_outputs(torch.ones(3, 8), torch.zeros(3).long())


@pytest.mark.parametrize("stack_index", [0, 1])
@pytest.mark.parametrize("epsilon", [1e-8, 100.0])
def test_updates_match_adamw_on_the_summed_gradients(stack_index, epsilon):
    perceptrons, weights = create_perceptrons()
    moments = [torch.full_like(stack, torch.nan) for stack in weights]
    adam = QuantizedAdam(perceptrons, weights, moments, epsilon)
    adam.start_turn(weights)
    base, expected = weights[stack_index].clone(), weights[stack_index].clone()
    reference = torch.optim.AdamW([expected], 0.01, (0.75, 0.96), epsilon, weight_decay=0.1)

    for row_counts in ([301, 2, 50, 7], [200], [99, 98]):
        passes, expected.grad = [], torch.zeros_like(expected)
        for inputs, routes in map(create_rows, row_counts):
            output_gradient = torch.randn_like(inputs)
            perceptrons.compute_outputs(inputs, routes).backward(output_gradient)
            copies = [stack.clone().requires_grad_() for stack in weights]
            gated = compute_expected(inputs, routes, *copies, get_gates(perceptrons))
            expected.grad += torch.autograd.grad(gated, copies, output_gradient)[stack_index] / 3
            passes.append(adam.pop_factors(divisor=3)[stack_index])
        adam.apply_factors(stack_index, passes, 0.01, 0.1, (0.75, 0.96))
        reference.step()

    # With a small epsilon, the first step is the gradient's sign, which rounding may flip.
    assert compute_error(weights[stack_index] - base, expected - base) < (
        0.03 if epsilon > 1 else 0.12
    )
    torch.testing.assert_close(weights[stack_index][2], expected[2])
    outputs = perceptrons.compute_outputs(inputs, routes)
    assert compute_error(outputs, compute_expected(inputs, routes, *weights)) < 0.02


def train_turn(trainer, step_count=9, scale=1.0, updates_branches=True):
    generator, optimizer = torch.Generator().manual_seed(1), trainer.optimizer
    optimizer.start_turn(BASE, BETAS, weight_decay=0, step_row_count=16_000)
    for _ in range(step_count):
        rows = scale * torch.randn(500, CONFIG.cut_width, generator=generator)
        rows[:, CONFIG.input_width :] = torch.randint(4, (500, 2), generator=generator)
        outputs = trainer.compute_outputs([rows])
        with torch.no_grad():
            trainer.compute_outputs([rows.flip(0)])
        gradient = rows.detach()[:, : CONFIG.output_cut_width].sign() / 500
        trainer.add_gradients([rows], outputs, [gradient])
        optimizer.take_step(learning_rate=1e-3, micro_batch_count=1)
        if updates_branches:
            optimizer.update_branches()
    return optimizer.compute_update(BASE).clone()


@pytest.mark.parametrize("updates_branches", [True, False])
def test_trainer_learns_the_same_update_as_in_float32(updates_branches):
    actual, expected = (
        Backbone(CONFIG, train_turn(BackboneTrainer(config), updates_branches=updates_branches))
        for config in (CONFIG, FLOAT_CONFIG)
    )

    for name, limit in (("shared", 0.03), ("detectors", 0.03), ("routed", 0.12)):
        parts = (getattr(item.layers, name).parameters() for item in (actual, expected))
        assert 0 < compute_error(*map(parameters_to_vector, parts)) < limit


def test_stream_check_gets_the_gain_and_the_divisor_of_float32():
    figures = []
    for config in (CONFIG, FLOAT_CONFIG):
        train_turn(trainer := BackboneTrainer(config))
        indexes = trainer.optimizer.draw_gain_indexes(torch.Generator().manual_seed(0))
        figures.append(
            [trainer.optimizer.measure_gain(indexes), trainer.optimizer.gradient_divisor]
        )

    assert figures[0] == pytest.approx(figures[1], rel=0.02)
    assert figures[0][0] < 0.5 and figures[0][1] > 1


def test_pass_without_gradient_follows_the_trained_weights():
    train_turn(trainer := BackboneTrainer(CONFIG))
    rows = torch.randn(300, CONFIG.cut_width)

    with torch.no_grad():
        (outputs,) = trainer.compute_outputs([rows])
        expected, before = (
            Backbone(CONFIG, v)(rows) for v in (trainer.backbone.vector, BASE.float())
        )

    assert compute_error(outputs - before, expected - before) < 0.03


@pytest.mark.parametrize("has_bfloat16", [False, True])
def test_dense_model_ranks_rows_in_int8(monkeypatch, has_bfloat16):
    monkeypatch.setattr("ringvet.model.devices.has_native_bfloat16", lambda device: has_bfloat16)
    config = CONFIG.model_copy(update={"routed_layer_count": 0, "block_count": 3})
    base, trainer = create_initial_weights(config, seed=0), BackboneTrainer(config)
    trainer.optimizer.start_turn(base, BETAS, weight_decay=0, step_row_count=16_000)
    rows = torch.randn(300, config.cut_width).to(trainer.backbone.vector)

    with torch.no_grad():
        (outputs,) = trainer.compute_outputs([rows])

    (expected,) = trainer.compute_outputs([rows])
    assert 0 < (outputs - expected).std() < 0.05 * ERROR_UNIT * expected.std()


def test_turn_depends_on_neither_threads_nor_an_overflow_in_an_earlier_turn():
    torch.set_num_threads(1)
    expected = train_turn(trainer := BackboneTrainer(CONFIG))
    with pytest.raises(InvalidFrameError, match="overflowed"):
        train_turn(trainer, scale=1e38)

    assert torch.equal(train_turn(trainer), expected)
    torch.set_num_threads(3)
    assert compute_error(train_turn(trainer), expected) < 0.03


@pytest.mark.parametrize(
    "changes", [{"mixed_precision": False}, {"branch_hidden_width": 40}, {"factory": "a:B"}]
)
def test_other_models_and_devices_keep_floating_point(changes):
    assert choose_kernels(CONFIG, torch.device("cpu")) == KernelChoice(True, True)
    assert choose_kernels(CONFIG, torch.device("cuda")) == KernelChoice()
    assert choose_kernels(CONFIG.model_copy(update=changes), torch.device("cpu")) == KernelChoice()


@pytest.mark.parametrize(
    ("name", "features", "expected"),
    [("haswell", "+avx,+avx2,+fma,+f16c", "avx2"), ("generic", "", None)],
)
def test_older_processor_learns_the_same_update(name, features, expected, tmp_path):
    program = (
        "import runpy, sys, torch; tests = runpy.run_path(sys.argv[1]);"
        # Neither processor has bfloat16 instructions, which PyTorch would find on this one.
        "from ringvet.model import devices; devices.has_native_bfloat16 = lambda device: False;"
        f"assert tests['find_instruction_set']() == {expected!r};"
        "torch.save(tests['train_turn'](tests['BackboneTrainer'](tests['CONFIG'])), sys.argv[2])"
    )
    environment = os.environ | {"NUMBA_CPU_NAME": name, "NUMBA_CPU_FEATURES": features}

    command = [sys.executable, "-c", program, __file__, tmp_path / "update"]
    subprocess.run(command, env=environment, check=True)

    update = train_turn(BackboneTrainer(CONFIG))
    assert compute_error(torch.load(tmp_path / "update"), update) < 0.1


@pytest.mark.parametrize("length", [5, 16, TASK_LENGTH + 21])
def test_subtraction_of_the_base_is_exact(length):
    weights, base = torch.randn(2, length, generator=torch.Generator().manual_seed(0))

    update = subtract_base(weights, base.half(), torch.empty(length))

    assert update.equal(weights - base.half())
