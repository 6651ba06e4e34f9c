"""The frames of a local turn, and the leader's bounds on its update."""

import gc
import math
import weakref

import pytest
import torch

from ringvet.model.backbone import Backbone
from ringvet.model.batches import Batch, ClassificationLoss
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.delta import decode_delta, encode_update
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, is_plan_permitted, plan_turn
from ringvet.model.sessions import (
    BackboneTrainer,
    BankSession,
    InvalidFrameError,
    UploadSession,
    iterate_local_frames,
    local,
    train_in_process,
)
from ringvet.model.sessions.optimizer import choose_betas
from ringvet.model.sessions.update_bounds import validate_update
from ringvet.model.weights import create_initial_weights
from tests.local_turns import encode_frames

CONFIGS = {
    "small": MODEL_PRESETS["small"],
    "full": MODEL_PRESETS["full"].model_copy(update={"width": 64, "hidden_width": 512}),
    "routed": MODEL_PRESETS["routed"].model_copy(update={"branch_hidden_width": 16}),
}
TRAINING = TrainingConfig(min_step_count=16, max_step_count=32)
PLAN = plan_turn(TRAINING, 0, None, 0)


class RandomBatchSource:
    def __init__(self, row_count):
        self.row_count = row_count

    def create_batch(self, step):
        rows = torch.randn(self.row_count, 4, generator=torch.Generator().manual_seed(step))
        return Batch(rows, ClassificationLoss((rows[:, 0] > 1).float(), torch.ones(len(rows))))


def create_bank_session(config, plan=PLAN, row_count=None):
    source = RandomBatchSource(row_count or plan.batch_row_count)
    return BankSession(config, EndLayers(config, [0] * 4, b"seed"), source, plan)


def list_frames(config, plan=PLAN, row_count=None):
    base, session = create_initial_weights(config, 0), create_bank_session(config, plan, row_count)
    return list(iterate_local_frames(config, "cpu", base, plan, session))


def upload_frames(config, frames, plan=PLAN):
    session = UploadSession(config, create_initial_weights(config, 0), plan)
    for frame in frames:
        assert not session.is_complete
        assert list(session.iterate_replies(frame)) == []
    assert session.is_complete
    return session


@pytest.mark.parametrize("preset", CONFIGS)
@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"pipeline_depth": 2, "weight_decay": 0.06},
        {"micro_batch_count": 4, "backward_row_count": 32},
    ],
)
def test_uploaded_update_and_row_counts_equal_those_of_a_split_turn(preset, fields):
    config, plan = CONFIGS[preset], PLAN.model_copy(update=fields)
    expected = BackboneTrainer(config).start_session(create_initial_weights(config, 0), plan)
    train_in_process(create_bank_session(config, plan), expected)

    session = upload_frames(config, list_frames(config, plan), plan)

    assert torch.equal(session.get_update(), expected.get_update())
    for name in ("row_count", "forward_row_count", "backward_row_count"):
        assert getattr(session, name) == getattr(expected, name)


def test_frame_sizes_do_not_depend_on_routes_or_repair_rows():
    config = CONFIGS["routed"]
    expected = encode_frames(PLAN, create_initial_weights(config, 0).float())

    for row_count in (PLAN.batch_row_count, PLAN.max_batch_row_count):
        assert list(map(len, list_frames(config, PLAN, row_count))) == list(map(len, expected))


@pytest.mark.parametrize(
    ("index", "extra_byte_count", "reason"),
    [(0, 1, "oversized"), (-1, 4, "oversized"), (-1, -4, "wrong_shape"), (-2, -1, "wrong_shape")],
)
def test_frame_of_another_length_is_refused(index, extra_byte_count, reason):
    frames = encode_frames(PLAN, create_initial_weights(CONFIGS["full"], 0).float())
    frames[index] = bytes(len(frames[index]) + extra_byte_count)

    with pytest.raises(InvalidFrameError) as error:
        upload_frames(CONFIGS["full"], frames)

    assert error.value.reason == reason


@pytest.mark.parametrize("preset", CONFIGS)
@pytest.mark.parametrize(
    ("value", "reason"),
    [(math.nan, "non_finite"), (-math.inf, "non_finite"), (3e38, "oversized"), (-1, "oversized")],
)
def test_one_invalid_value_in_any_parameter_is_refused(preset, value, reason):
    base = create_initial_weights(config := CONFIGS[preset], 0)
    update = Backbone(config, torch.zeros(len(base)))

    for parameter in update.parameters():
        update.vector.zero_()
        parameter.view(-1)[-1] = value
        with pytest.raises(InvalidFrameError) as error:
            upload_frames(config, encode_frames(PLAN, update.vector)).get_update()
        assert error.value.reason == reason


def test_branch_cannot_change_as_much_as_a_shared_parameter():
    base = create_initial_weights(config := CONFIGS["routed"], 0)
    update = Backbone(config, torch.zeros(len(base)))
    update.vector[0] = 0.005
    validate_update(config, PLAN, base, update.vector)

    update.layers.routed[0].output_weights[0, 0, 0] = 0.005

    with pytest.raises(InvalidFrameError, match=r"routed\.0\.output_weights"):
        validate_update(config, PLAN, base, update.vector)


@pytest.mark.parametrize("pipeline_depth", [1, 2])
@pytest.mark.parametrize("weight_decay", [0.0, 5.0])
@pytest.mark.parametrize("is_growing", [False, True])
def test_worst_gradients_of_a_split_turn_pass_the_bounds_unless_scaled(
    pipeline_depth, weight_decay, is_growing
):
    """A constant gradient maximises the norm, and one that grows by beta2 / beta1 a single step."""
    config = CONFIGS["small"].model_copy(update={"adam_epsilon": 1e-12 if is_growing else 0.1})
    plan = PLAN.model_copy(update={"pipeline_depth": pipeline_depth, "weight_decay": weight_decay})
    base, trainer = create_initial_weights(config, 0), BackboneTrainer(config)
    session, (beta1, beta2) = trainer.start_session(base, plan), choose_betas(pipeline_depth)
    for step in range(plan.step_count):
        scale = 1e-3 * (beta2 / beta1) ** (step - plan.step_count) if is_growing else 1e6
        trainer.optimizer.add_gradients([scale * base.float().sign()])
        rate = plan.backbone_learning_rate * plan.get_learning_rate_factor(step)
        trainer.optimizer.take_step(rate, 1)
    update = session.get_update()

    validate_update(config, plan, base, update)
    with pytest.raises(InvalidFrameError, match="largest change" if is_growing else "norm"):
        validate_update(config, plan, base, (10 if is_growing else 3) * update)


def test_bank_cannot_amplify_its_update_by_predicting_the_stochastic_rounding():
    """The bank keeps the values that a rehearsal rounded up, and a regular sample of the others."""
    config = CONFIGS["routed"]
    update = torch.full([1 << 20], config.weight_resolution / 10)
    is_kept = decode_delta(encode_update(config, update)) > 0
    is_kept[::257] = True
    crafted = update * is_kept

    gain = decode_delta(encode_update(config, crafted)).sum() / crafted.sum()

    assert gain == pytest.approx(1, abs=0.1)


def test_abandoned_turn_frees_its_trainer_without_garbage_collection(monkeypatch):
    trainers, config = weakref.WeakSet(), CONFIGS["small"]

    def create_trainer(*arguments):
        trainers.add(trainer := BackboneTrainer(*arguments))
        return trainer

    monkeypatch.setattr(local, "BackboneTrainer", create_trainer)
    base, session = create_initial_weights(config, 0), create_bank_session(config)
    gc.disable()
    try:
        frames = iterate_local_frames(config, "cpu", base, PLAN, session)
        next(frames)
        assert len(trainers) == 1
        del frames
        assert len(trainers) == 0
    finally:
        gc.enable()


@pytest.mark.parametrize("fields", [{}, {"micro_batch_count": 4}, {"min_step_count": 64}])
@pytest.mark.parametrize("row_count", [0, 3000, 10**9])
def test_every_plan_of_an_honest_leader_is_permitted(fields, row_count):
    training = TRAINING.model_copy(update=fields)
    plan = plan_turn(training, 100, None, row_count)

    assert is_plan_permitted(training, plan.model_validate_json(plan.model_dump_json()))
