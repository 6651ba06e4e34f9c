"""The frames that a selective backward pass adds: screening, selection and row limits."""

import copy
from collections import defaultdict, deque
from unittest.mock import Mock

import pytest
import torch

from ringvet.model.batches import Batch, ClassificationLoss
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.sessions import InvalidFrameError, train_in_process
from ringvet.model.sessions.frames import (
    MIN_COMPILED_ROW_COUNT,
    FrameCodec,
    FrameKind,
    peek_header,
)
from ringvet.model.sessions.head_table import create_head_table
from ringvet.vetting.repair import _RepairLoss
from tests.unit.model.test_model_sessions import (
    CODEC,
    CONFIG,
    ROUTED_FIELDS,
    ROW_COUNT,
    create_plan,
    create_sessions,
    encode_activations,
    encode_gradient,
    train_unsplit,
)


def encode_selection(row_count=4, step=0):
    return CODEC.encode_selection(step, torch.arange(row_count))


def test_stale_screening_leaves_the_gradients_exact():
    plan = create_plan(
        backward_row_count=ROW_COUNT, lookahead_step_count=2, end_layer_learning_rate=0
    )
    bank, server = create_sessions(plan)
    expected = train_unsplit(copy.deepcopy(bank.end_layers), plan)

    train_in_process(bank, server)

    assert (server.get_update() - expected).norm() < 1e-3 * expected.norm()


def test_neither_side_sends_a_large_frame_before_the_one_that_the_other_waits_for():
    plan = create_plan(step_count=20, backward_row_count=8, lookahead_step_count=2)
    bank, server = create_sessions(plan)
    answers = defaultdict(list)

    def exchange(session, frame):
        replies = session.handle_frame(frame)
        answers[peek_header(frame)[0]].append([peek_header(reply)[0] for reply in replies])
        return replies

    frames = deque(bank.start())
    while frames:
        for reply in exchange(server, frames.popleft()):
            frames += exchange(bank, reply)

    expected = [FrameKind.OUTPUTS, FrameKind.ACTIVATION_GRADIENT, FrameKind.SCREENING_OUTPUTS]
    assert answers[FrameKind.OUTPUT_GRADIENT][6:16] == [expected] * 10
    expected = [FrameKind.OUTPUT_GRADIENT, FrameKind.ACTIVATIONS]
    assert answers[FrameKind.OUTPUTS][6:16] == [expected] * 10


@pytest.mark.parametrize(("routed_layer_count", "pipeline_depth"), [(2, 1), (0, 1), (0, 2)])
@pytest.mark.parametrize("micro_batch_count", [1, 3])
@pytest.mark.parametrize("lookahead_step_count", [0, 1, 2])
def test_result_does_not_depend_on_delivery_timing(
    routed_layer_count, pipeline_depth, micro_batch_count, lookahead_step_count
):
    config = CONFIG.model_copy(update=ROUTED_FIELDS | {"routed_layer_count": routed_layer_count})
    plan = create_plan(
        step_count=32,
        pipeline_depth=pipeline_depth,
        backward_row_count=8,
        micro_batch_count=micro_batch_count,
        lookahead_step_count=lookahead_step_count,
    )
    bank, server = create_sessions(plan, config)
    train_in_process(bank, server)

    delayed_bank, delayed_server = create_sessions(plan, config)
    frames = delayed_bank.start()
    while frames:
        replies = [reply for frame in frames for reply in delayed_server.handle_frame(frame)]
        frames = [frame for reply in replies for frame in delayed_bank.handle_frame(reply)]

    assert delayed_bank.is_complete and delayed_server.is_complete
    assert torch.equal(delayed_server.get_update(), server.get_update())
    assert delayed_bank.end_layers.to_bytes() == bank.end_layers.to_bytes()


@pytest.mark.parametrize("row_limit", [ROW_COUNT, ROW_COUNT // 2])
def test_selected_gradient_is_unbiased_whatever_the_screening_outputs(row_limit):
    plan = create_plan(step_count=1500, backward_row_count=16, end_layer_learning_rate=0)
    bank, _ = create_sessions(plan)
    batch = bank.batch_source.create_batch(0)
    bank.batch_source = Mock(create_batch=lambda step: batch)
    generator = torch.Generator().manual_seed(0)
    stale, fresh = 0.3 * torch.randn(
        2, CONFIG.input_width, CONFIG.output_width, generator=generator
    )
    activations = bank.end_layers.head(bank.end_layers.expand_rows(batch.rows)).detach()
    loss = batch.compute_loss(bank.end_layers.apply_tail(activations @ fresh.requires_grad_()))
    (expected,) = torch.autograd.grad(loss, fresh)

    def exchange(kind, step, values):
        (reply,) = bank.handle_frame(CODEC.encode(kind, step, values))
        return CODEC.decode(reply, tuple(FrameKind))

    bank.handle_frame(CODEC.encode_row_limit(0, row_limit))
    frame, total = CODEC.decode(bank.start()[0], tuple(FrameKind)), 0
    for step in range(plan.step_count - 1):
        assert len(frame.values) == row_limit
        selection = exchange(FrameKind.SCREENING_OUTPUTS, step, frame.values @ stale)
        selected = frame.values[selection.row_indexes]
        total += selected.T @ exchange(FrameKind.OUTPUTS, step, selected @ fresh).values
        frame = exchange(FrameKind.ACTIVATION_GRADIENT, step, selected)

    assert (total / (plan.step_count - 1) - expected).norm() < 0.06 * expected.norm()


def test_selected_rows_of_any_loss_get_the_weighted_gradient_of_the_whole_batch():
    torch.manual_seed(0)
    loss = ClassificationLoss((torch.rand(10) < 0.5).float(), torch.rand(10))
    logits = torch.randn(2, 10, requires_grad=True)
    indexes, weights = torch.tensor([7, 2, 4]), torch.tensor([1.0, 3.0, 8.0])
    expected = weights * torch.autograd.grad(loss(logits), logits)[0][:, indexes]

    for compute_loss in (loss, loss.__call__):
        batch = Batch(torch.zeros(10, 1), compute_loss)
        batch = batch.select_rows(indexes, weights, torch.zeros(2, 10))
        selected = logits[:, indexes]
        gradient = torch.autograd.grad(batch.compute_loss(selected), selected)[0]
        torch.testing.assert_close(gradient, expected)


@pytest.mark.parametrize("path_count", [1, 2])
def test_selected_rows_of_a_repair_batch_keep_an_explicit_gradient(path_count):
    torch.manual_seed(0)
    labelled_loss = ClassificationLoss((torch.rand(6) < 0.5).float(), torch.rand(6))
    loss = _RepairLoss(labelled_loss, torch.randn(path_count, 4) + 1, torch.rand(4))
    logits = torch.randn(path_count, 10, requires_grad=True)
    indexes, weights = torch.tensor([7, 2, 9, 4]), torch.tensor([1.0, 3.0, 8.0, 2.0])
    expected = weights * torch.autograd.grad(loss(logits), logits)[0][:, indexes]
    screening_logits = torch.zeros(path_count, 10).squeeze(0)

    batch = Batch(torch.zeros(10, 1), loss).select_rows(indexes, weights, screening_logits)
    gradient = batch.compute_loss.compute_gradient(logits.detach()[:, indexes].numpy())

    torch.testing.assert_close(torch.from_numpy(gradient), expected)
    assert not screening_logits.any()


INVALID_SEQUENCES = {
    "selection_first": ("malformed", [encode_selection()]),
    "selection_twice": ("malformed", [encode_activations(), *[encode_selection()] * 2]),
    "selection_of_another_step": ("malformed", [encode_activations(), encode_selection(step=1)]),
    "empty_selection": ("wrong_shape", [encode_activations(), encode_selection(0)]),
    "truncated_selection": ("malformed", [encode_activations(), encode_selection()[:-1]]),
    "gradient_of_all_rows": (
        "wrong_shape",
        [encode_activations(), encode_selection(), encode_gradient()],
    ),
    "row_limit_from_the_bank": ("malformed", [CODEC.encode_row_limit(0, 8)]),
    "beyond_the_lookahead": ("malformed", [encode_activations(step=step) for step in range(3)]),
}


@pytest.mark.parametrize("name", INVALID_SEQUENCES)
def test_frame_outside_the_selective_protocol_is_refused(name):
    reason, frames = INVALID_SEQUENCES[name]
    _, server = create_sessions(create_plan(backward_row_count=8, lookahead_step_count=1))
    for frame in frames[:-1]:
        server.handle_frame(frame)

    with pytest.raises(InvalidFrameError) as error:
        server.handle_frame(frames[-1])

    assert error.value.reason == reason


def test_stream_sample_gets_each_gradient_with_the_selected_activations():
    _, server = create_sessions(create_plan(backward_row_count=8))
    sample = server.sample_stream(torch.Generator())
    sample.add_backward_rows = Mock(wraps=sample.add_backward_rows)
    activations = torch.randn(ROW_COUNT, CONFIG.input_width)
    indexes, gradient = torch.tensor([9, 3, 3]), torch.randn(3, CONFIG.output_width)

    server.handle_frame(CODEC.encode(FrameKind.ACTIVATIONS, 0, activations))
    server.handle_frame(CODEC.encode_selection(0, indexes))
    server.handle_frame(CODEC.encode(FrameKind.OUTPUT_GRADIENT, 0, gradient))

    sample.add_backward_rows.assert_called_once()
    arguments = sample.add_backward_rows.call_args.args
    torch.testing.assert_close(arguments[:2], (activations[indexes], gradient))


@pytest.mark.parametrize(
    ("backward_row_count", "requested", "expected"),
    [(8, 20, 20), (8, 1, 8), (8, 1000, ROW_COUNT), (None, 20, ROW_COUNT)],
)
def test_row_limit_keeps_the_steps_and_their_backward_rows(backward_row_count, requested, expected):
    plan = create_plan(backward_row_count=backward_row_count)
    bank, server = create_sessions(plan)
    server.limit_rows(requested)

    train_in_process(bank, server)

    assert bank.is_complete and server.is_complete
    assert server.row_count == server.forward_row_count == ROW_COUNT + 7 * expected
    assert server.backward_row_count == 8 * (backward_row_count or ROW_COUNT)


def test_rows_beyond_a_row_limit_do_not_count():
    bank, server = create_sessions(create_plan(backward_row_count=8))
    handle_frame = bank.handle_frame
    bank.handle_frame = lambda frame: (
        [] if peek_header(frame)[0] == FrameKind.ROW_LIMIT else handle_frame(frame)
    )
    server.limit_rows(20)

    train_in_process(bank, server)

    assert (server.row_count, server.forward_row_count) == (ROW_COUNT + 7 * 20, 8 * ROW_COUNT)


def test_bank_keeps_its_backward_rows_under_any_row_limit():
    bank, _ = create_sessions(create_plan(backward_row_count=8))

    bank.handle_frame(CODEC.encode_row_limit(0, 1))

    assert peek_header(bank.start()[0]) == (FrameKind.ACTIVATIONS, 8)


@pytest.mark.parametrize(
    ("preset", "level_counts"),
    [
        ("small", (0, 0, 0)),
        ("tiny", (0,) * 12 + (9,)),
        ("routed", (0, 40, 0, 0, 7, 3)),
        ("routed", (0, 0)),
        ("routed", (5, 0)),
        ("routed", (4, 1, 6)),
    ],
)
def test_head_table_equals_the_head(preset, level_counts):
    config = choose_model_config(preset, level_counts, total_row_count=10**7)
    end_layers = EndLayers(config, level_counts, b"seed")
    torch.manual_seed(0)
    rows = (3 * torch.randn(3000, len(level_counts))).clamp(-8, 8)
    rows[:500] = (4 * rows[:500]).round() / 4  # On the knots.
    rows[torch.rand(rows.shape) < 0.1] = torch.nan
    for column, count in enumerate(level_counts):
        if count:
            rows[:, column] = torch.randint(count, (len(rows),))
    expected = end_layers.head(end_layers.expand_rows(rows))
    gradient, parameters = torch.randn(expected.shape), list(end_layers.head.parameters())
    table = create_head_table(end_layers)

    activations = table.apply_head(rows)
    result, result_gradient = table.differentiate_head(rows, gradient)

    torch.testing.assert_close(activations, expected, atol=2e-4, rtol=1e-4)
    torch.testing.assert_close(
        torch.autograd.grad(result, parameters, result_gradient),
        torch.autograd.grad(expected, parameters, gradient),
        atol=0.05,
        rtol=1e-3,
    )


@pytest.mark.parametrize("kind", [FrameKind.ACTIVATIONS, FrameKind.ACTIVATION_GRADIENT])
def test_compiled_codec_gives_the_same_bytes_and_values(kind):
    config = CONFIG.model_copy(update=ROUTED_FIELDS)
    plain, compiled = FrameCodec(config, 500), FrameCodec(config, MIN_COMPILED_ROW_COUNT)
    torch.manual_seed(0)
    values = torch.randn(500, config.cut_width) * torch.logspace(-35, 30, 500)[:, None]
    values[0], values[:, config.input_width :] = 0, torch.randint(128, (500, 2))

    frame = compiled.encode(kind, 0, values)

    assert frame == plain.encode(kind, 0, values)
    assert torch.equal(compiled.decode(frame, (kind,)).values, plain.decode(frame, (kind,)).values)
    for value in (torch.nan, -torch.inf):
        values[3, 5] = value
        with pytest.raises(InvalidFrameError, match="NaN or infinity"):
            compiled.decode(compiled.encode(kind, 0, values), (kind,))
