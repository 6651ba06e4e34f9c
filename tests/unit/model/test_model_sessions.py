import copy
import struct
from functools import partial
from unittest.mock import Mock

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from ringvet.model import layers
from ringvet.model.backbone import load_backbone
from ringvet.model.batches import Batch, compute_classification_loss
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.linear import Linear
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import (
    BackboneTrainer,
    BankSession,
    InvalidFrameError,
    train_in_process,
)
from ringvet.model.sessions.backbone_optimizer import MAX_GRADIENT_NORM
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.model.sessions.optimizer import BETAS
from ringvet.model.sessions.row_sampling import sample_gradient_rows
from ringvet.model.sessions.server import SessionSupersededError
from ringvet.model.weights import create_initial_weights
from tests.support.devices import requires_cuda

CONFIG = MODEL_PRESETS["tiny"].model_copy(update={"cut_encoding": "float32", "adam_epsilon": 1e-8})
BASE = create_initial_weights(CONFIG, seed=0)
LEVEL_COUNTS = (0, 0, 0, 5)
ROW_COUNT = 64
CODEC = FrameCodec(CONFIG, max_row_count=10_000)
ROUTED_FIELDS = {
    "routed_layer_count": 2,
    "branch_count": 4,
    "branch_hidden_width": 8,
    "cut_encoding": "int8",
}


class ProductBatchSource:
    """Rows whose label is the sign of a product, which the linear end layers cannot learn."""

    def create_batch(self, step):
        generator = torch.Generator().manual_seed(step)
        rows = torch.randn(ROW_COUNT, 4, generator=generator)
        rows[:, 3] = torch.randint(5, (ROW_COUNT,), generator=generator)
        labels = (rows[:, 0] * rows[:, 1] > 0).float()
        return Batch(rows, partial(compute_classification_loss, labels=labels))


def create_plan(**fields):
    defaults = {
        "step_count": 8,
        "batch_row_count": ROW_COUNT,
        "max_batch_row_count": 2 * ROW_COUNT,
        "backbone_learning_rate": 3e-3,
        "end_layer_learning_rate": 1e-3,
        "damping": 1.0,
    }
    return TurnPlan(**defaults | fields)


def create_sessions(plan, config=CONFIG, device="cpu"):
    end_layers = EndLayers(config, LEVEL_COUNTS, b"seed")
    bank = BankSession(config, end_layers, ProductBatchSource(), plan)
    return bank, BackboneTrainer(config, device).start_session(
        create_initial_weights(config, 0), plan
    )


def create_plain_backbone():
    backbone = layers.create_backbone(CONFIG)
    vector_to_parameters(BASE.float(), backbone.parameters())
    return backbone


def train_unsplit(end_layers, plan):
    """Return the backbone's update under ordinary PyTorch training."""
    backbone = create_plain_backbone()
    learning_rates = plan.backbone_learning_rate, plan.end_layer_learning_rate
    optimizer = torch.optim.Adam(
        [{"params": backbone.parameters()}, {"params": end_layers.parameters()}], betas=BETAS
    )
    for step in range(plan.step_count):
        batch = ProductBatchSource().create_batch(step)
        (batch.compute_loss(end_layers(backbone, batch.rows)) / plan.micro_batch_count).backward()
        if (step + 1) % plan.micro_batch_count == 0:
            for group, learning_rate in zip(optimizer.param_groups, learning_rates, strict=True):
                group["lr"] = learning_rate * plan.get_learning_rate_factor(step)
            torch.nn.utils.clip_grad_norm_(backbone.parameters(), MAX_GRADIENT_NORM)
            optimizer.step()
            optimizer.zero_grad()
    return parameters_to_vector(backbone.parameters()).detach() - BASE.float()


def test_split_gradients_equal_unsplit_gradients():
    bank, server = create_sessions(create_plan(step_count=1))
    end_layers, backbone = copy.deepcopy(bank.end_layers), create_plain_backbone()
    batch = ProductBatchSource().create_batch(0)
    batch.compute_loss(end_layers(backbone, batch.rows)).backward()
    torch.nn.utils.clip_grad_norm_(backbone.parameters(), MAX_GRADIENT_NORM)
    adam = server._trainer.optimizer._adam
    adam.apply_gradients = Mock(wraps=adam.apply_gradients)

    train_in_process(bank, server)

    for split, unsplit in zip(bank.end_layers.parameters(), end_layers.parameters(), strict=True):
        torch.testing.assert_close(split.grad, unsplit.grad)
    expected = parameters_to_vector(parameter.grad for parameter in backbone.parameters())
    torch.testing.assert_close(adam.apply_gradients.call_args.args[0], [expected])


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=requires_cuda)])
@pytest.mark.parametrize(
    "plan",
    [
        create_plan(),
        create_plan(step_count=16, micro_batch_count=4, end_layer_learning_rate=0),
        create_plan(lookahead_step_count=2, end_layer_learning_rate=0),
        create_plan(backward_row_count=ROW_COUNT),
        create_plan(micro_batch_count=2, backward_row_count=ROW_COUNT, end_layer_learning_rate=0),
    ],
    ids=["synchronous", "micro_batches", "lookahead", "all_rows_sampled", "sampled_micro_batches"],
)
def test_split_weights_equal_unsplit_weights(plan, device):
    bank, server = create_sessions(plan, device=device)
    end_layers = copy.deepcopy(bank.end_layers)
    expected_update = train_unsplit(end_layers, plan)

    train_in_process(bank, server)

    assert bank.is_complete and server.is_complete
    assert server.row_count == plan.step_count * ROW_COUNT
    assert (server.get_update().cpu() - expected_update).norm() < 1e-3 * expected_update.norm()
    torch.testing.assert_close(bank.end_layers.state_dict(), end_layers.state_dict())


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=requires_cuda)])
@pytest.mark.parametrize(
    ("config_fields", "plan_fields"),
    [
        ({}, {"pipeline_depth": 4}),
        ({}, {"lookahead_step_count": 2, "micro_batch_count": 2}),
        ({}, {"pipeline_depth": 2, "micro_batch_count": 2}),
        ({"cut_encoding": "int8"}, {}),
        ({"cut_encoding": "int8"}, {"backward_row_count": 16, "micro_batch_count": 2}),
        (ROUTED_FIELDS, {}),
        (
            ROUTED_FIELDS | {"mixed_precision": True},
            {"backward_row_count": 16, "pipeline_depth": 2},
        ),
        ({"cut_encoding": "bfloat16", "mixed_precision": True}, {"pipeline_depth": 2}),
    ],
)
def test_every_variant_learns(config_fields, plan_fields, device):
    config = CONFIG.model_copy(update=config_fields)
    bank, server = create_sessions(create_plan(step_count=201, **plan_fields), config, device)

    train_in_process(bank, server)

    assert bank.is_complete and server.is_complete
    weights = create_initial_weights(config, 0) + server.get_update().cpu()
    backbone = load_backbone(config, weights.half(), device)
    batch = ProductBatchSource().create_batch(1000)
    assert batch.compute_loss(bank.end_layers(backbone, batch.rows)) < 0.3


def test_pipelined_result_does_not_depend_on_delivery_timing():
    plan = create_plan(pipeline_depth=2, micro_batch_count=2, lookahead_step_count=1)
    bank, server = create_sessions(plan)
    train_in_process(bank, server)

    delayed_bank, delayed_server = create_sessions(plan)
    frames = delayed_bank.start()
    while frames:
        replies = [reply for frame in frames for reply in delayed_server.handle_frame(frame)]
        frames = [frame for reply in replies for frame in delayed_bank.handle_frame(reply)]

    assert torch.equal(delayed_server.get_update(), server.get_update())
    assert delayed_bank.end_layers.to_bytes() == bank.end_layers.to_bytes()


def encode_activations(row_count=ROW_COUNT, width=CONFIG.input_width, value=1.0, step=0):
    return CODEC.encode(FrameKind.ACTIVATIONS, step, torch.full((row_count, width), value))


def encode_gradient(row_count=ROW_COUNT, value=1.0, step=0):
    values = torch.full((row_count, CONFIG.output_width), value)
    return CODEC.encode(FrameKind.OUTPUT_GRADIENT, step, values)


INVALID_SEQUENCES = {
    "nan_activations": ("non_finite", [encode_activations(value=float("nan"))]),
    "infinite_gradient": ("non_finite", [encode_activations(), encode_gradient(value=-torch.inf)]),
    "overflowing_gradient": ("non_finite", [encode_activations(), encode_gradient(value=1e30)]),
    "wrong_width": ("wrong_shape", [encode_activations(width=3)]),
    "no_rows": ("wrong_shape", [encode_activations(row_count=0)]),
    "wrong_gradient_rows": ("wrong_shape", [encode_activations(), encode_gradient(row_count=5)]),
    "too_many_rows": ("oversized", [encode_activations(row_count=2 * ROW_COUNT + 1)]),
    "huge_header": ("oversized", [struct.pack("<HHIII", 1, 1, 0, 2**32 - 1, CONFIG.input_width)]),
    "empty": ("malformed", [b""]),
    "truncated": ("malformed", [encode_activations()[:-1]]),
    "skipped_step": ("malformed", [encode_activations(step=1)]),
    "gradient_first": ("malformed", [encode_gradient()]),
    "beyond_pipeline_depth": ("malformed", [encode_activations(), encode_activations(step=1)]),
    "server_kind": ("malformed", [CODEC.encode(FrameKind.OUTPUTS, 0, torch.ones(4, 8))]),
}


@pytest.mark.parametrize("name", INVALID_SEQUENCES)
def test_invalid_frame_is_refused_and_leaves_no_trace(name):
    reason, frames = INVALID_SEQUENCES[name]
    plan = create_plan(step_count=2)
    trainer = BackboneTrainer(CONFIG)
    session = trainer.start_session(BASE, plan)
    for frame in frames[:-1]:
        session.handle_frame(frame)

    with pytest.raises(InvalidFrameError) as error:
        session.handle_frame(frames[-1])

    assert error.value.reason == reason
    next_session = trainer.start_session(BASE, plan)
    train_in_process(create_sessions(plan)[0], next_session)
    fresh_bank, fresh_session = create_sessions(plan)
    train_in_process(fresh_bank, fresh_session)
    assert torch.equal(next_session.get_update(), fresh_session.get_update())


@pytest.mark.parametrize(
    ("indexes", "reason"),
    [
        ([0, ROW_COUNT], "malformed"),
        ([-1], "malformed"),
        ([0] * 9, "oversized"),
        (None, "malformed"),
    ],
)
def test_selection_outside_the_sample_budget_or_the_batch_is_refused(indexes, reason):
    _, server = create_sessions(create_plan(backward_row_count=8))
    server.handle_frame(encode_activations())
    frame = CODEC.encode_selection(0, torch.tensor(indexes)) if indexes else encode_gradient()

    with pytest.raises(InvalidFrameError) as error:
        server.handle_frame(frame)

    assert error.value.reason == reason


def test_selective_turn_counts_the_rows_of_each_pass():
    bank, server = create_sessions(create_plan(backward_row_count=8, micro_batch_count=3))

    train_in_process(bank, server)

    assert (server.row_count, server.forward_row_count) == (8 * ROW_COUNT, 8 * ROW_COUNT)
    assert server.backward_row_count == 8 * 8


def test_sampled_gradient_is_unbiased_and_always_has_the_largest_rows():
    generator = torch.Generator().manual_seed(0)
    gradient = torch.randn(40, 3, generator=generator)
    gradient[7] *= 1000
    gradient[20:25] = 0
    total = torch.zeros_like(gradient, dtype=torch.float64)

    for offset in range(2000):
        indexes, rows = sample_gradient_rows(gradient, 8, (offset + 0.5) / 2000)
        assert len(indexes.unique()) == 8 and 7 in indexes
        total.index_add_(0, indexes, rows.double())

    torch.testing.assert_close(total.float() / 2000, gradient, atol=0.01, rtol=1e-4)


def test_bucketed_optimizer_equals_a_single_bucket(monkeypatch):
    bank, server = create_sessions(create_plan())
    monkeypatch.setattr("ringvet.model.sessions.backbone_optimizer.BUCKET_LENGTH", 100)
    bucketed_bank, bucketed_server = create_sessions(create_plan())

    train_in_process(bank, server)
    train_in_process(bucketed_bank, bucketed_server)

    assert len(bucketed_server._trainer.optimizer._buckets) > 3
    torch.testing.assert_close(bucketed_server.get_update(), server.get_update())


@pytest.mark.parametrize("backward_row_count", [None, 16])
def test_start_in_two_calls_gives_the_same_frames(backward_row_count):
    plan = create_plan(lookahead_step_count=2, backward_row_count=backward_row_count)
    (bank, _), (other, _) = create_sessions(plan), create_sessions(plan)

    first = bank.start(1)

    assert len(first) == 1
    assert first + bank.start() == other.start()


@pytest.mark.parametrize("backward_row_count", [None, 16])
def test_starting_one_step_at_a_time_gives_the_same_update(backward_row_count):
    plan = create_plan(lookahead_step_count=2, backward_row_count=backward_row_count)
    (bank, server), (other_bank, other_server) = create_sessions(plan), create_sessions(plan)
    train_in_process(other_bank, other_server)

    def start_due_steps():
        return [*bank.start(1), *start_due_steps()] if bank.has_due_step else []

    frames = start_due_steps()
    while frames:
        for reply in server.handle_frame(frames.pop(0)):
            frames += [*bank.handle_frame(reply, max_start_count=1), *start_due_steps()]

    assert bank.is_complete and server.get_update().equal(other_server.get_update())


def test_step_budget_is_enforced():
    bank, server = create_sessions(create_plan(step_count=2, pipeline_depth=4))
    train_in_process(bank, server)

    with pytest.raises(InvalidFrameError, match="expected none"):
        server.handle_frame(encode_activations(step=2))


def test_abandoned_session_cannot_change_the_next_turn():
    trainer = BackboneTrainer(CONFIG)
    abandoned = trainer.start_session(BASE, create_plan())
    abandoned.handle_frame(encode_activations())
    current = trainer.start_session(BASE, create_plan())

    with pytest.raises(SessionSupersededError):
        abandoned.handle_frame(encode_gradient())
    assert not current.get_update().any()


@pytest.mark.parametrize("preloaded_seed", [0, 1], ids=["accepted", "refused"])
def test_preloaded_base_changes_no_later_turn(preloaded_seed):
    config, plan = CONFIG.model_copy(update=ROUTED_FIELDS), create_plan()
    bases = [create_initial_weights(config, seed) for seed in range(2)]
    trainer = BackboneTrainer(config)

    def train_turn():
        bank, _ = create_sessions(plan, config)
        train_in_process(bank, server := trainer.start_session(bases[0], plan))
        return server.get_update().clone()

    expected = train_turn()
    trainer.preload_base(bases[preloaded_seed])

    assert train_turn().equal(expected)
    assert train_turn().equal(expected)


@settings(max_examples=600, deadline=None, derandomize=True)
@given(
    encoding=st.sampled_from(["float32", "bfloat16", "int8"]),
    edits=st.lists(st.tuples(st.integers(0, 40), st.integers(0, 255)), max_size=5),
    length=st.none() | st.integers(0, 2000),
)
def test_fuzzed_frame_is_refused_or_finite_and_within_the_plan(encoding, edits, length):
    codec = FrameCodec(CONFIG.model_copy(update={"cut_encoding": encoding}), max_row_count=4)
    data = bytearray(codec.encode(FrameKind.ACTIVATIONS, 0, torch.ones(3, CONFIG.input_width)))
    for index, byte in edits:
        data[index] = byte
    try:
        frame = codec.decode(
            bytes(data if length is None else data.ljust(length)[:length]), tuple(FrameKind)
        )
    except InvalidFrameError:
        return
    assert frame.values.isfinite().all()
    assert 1 <= len(frame.values) <= 4


@pytest.mark.parametrize("shape", [(256, 128), (4, 100, 128), (3, 128)])
def test_linear_layer_matches_pytorch(shape):
    torch.manual_seed(0)
    layer, inputs = Linear(128, 192), torch.randn(shape, requires_grad=True)
    results = []
    for forward in (Linear.forward, torch.nn.Linear.forward):
        outputs = forward(layer, inputs)
        gradients = torch.autograd.grad(outputs.sin().sum(), [inputs, *layer.parameters()])
        results.append([outputs, *gradients])

    torch.testing.assert_close(*results, atol=1e-4, rtol=1e-4)
