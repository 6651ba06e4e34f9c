"""The frames of a local turn, and the leader's bounds on its update."""

import gc
import random
import struct
import weakref

import pytest
import torch
import zstandard

from ringvet.model.backbone import Backbone
from ringvet.model.batches import Batch, ClassificationLoss
from ringvet.model.codec.delta import Delta, decode_delta, encode_delta, encode_update
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TrainingConfig, is_plan_permitted, plan_turn
from ringvet.model.sessions import (
    BackboneTrainer,
    BankSession,
    InvalidFrameError,
    train_in_process,
)
from ringvet.model.sessions.optimizer import choose_betas
from ringvet.model.sessions.update_bounds import validate_update
from ringvet.model.weights import create_initial_weights
from ringvet.replica.leader.local_turns import UploadSession
from ringvet.transport import upload
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk, decompress_chunk
from ringvet.transport.upload import iterate_local_frames
from ringvet.vetting.spectral import measure_delta
from tests.support.local_turns import encode_frames, list_decompressed_sizes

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
def test_uploaded_update_and_row_counts_match_those_of_a_split_turn(preset, fields):
    config, plan = CONFIGS[preset], PLAN.model_copy(update=fields)
    expected = BackboneTrainer(config).start_session(create_initial_weights(config, 0), plan)
    train_in_process(create_bank_session(config, plan), expected)

    session = upload_frames(config, list_frames(config, plan), plan)

    expected_update = expected.get_update()
    assert (session.get_update() - expected_update).norm() < 0.02 * expected_update.norm()
    for name in ("row_count", "forward_row_count", "backward_row_count"):
        assert getattr(session, name) == getattr(expected, name)


def test_decompressed_frame_sizes_do_not_depend_on_routes_or_repair_rows():
    config = CONFIGS["routed"]
    expected = encode_frames(PLAN, create_initial_weights(config, 0).float())

    for row_count in (PLAN.batch_row_count, PLAN.max_batch_row_count):
        frames = list_frames(config, PLAN, row_count)
        assert list_decompressed_sizes(frames) == list_decompressed_sizes(expected)


def test_upload_takes_less_than_a_byte_for_each_parameter():
    frames = list_frames(CONFIGS["small"])

    assert sum(map(len, frames)) < len(create_initial_weights(CONFIGS["small"], 0))


def edit_payload(offset, data):
    """Return a function that overwrites the decompressed bytes of a chunk from offset."""

    def edit_chunk(frame):
        payload = bytearray(decompress_chunk(frame))
        payload[offset : offset + len(data) or None] = data
        return compress_chunk(payload)

    return edit_chunk


@pytest.mark.parametrize(
    ("index", "edit_frame", "reason"),
    [
        (0, lambda frame: b"x", "oversized"),
        (-1, lambda frame: b"", "malformed"),
        (-1, lambda frame: frame[:-9], "malformed"),
        (-1, lambda frame: frame + bytes(2 * CHUNK_BYTES), "oversized"),
        (-1, lambda frame: compress_chunk(bytes(4)), "wrong_shape"),
        (-1, lambda frame: compress_chunk(bytes(CHUNK_BYTES)), "oversized"),
        (-1, lambda frame: compress_chunk(bytes(64 * CHUNK_BYTES)), "malformed"),
        (-1, lambda frame: zstandard.compress(bytes(64 * CHUNK_BYTES)), "malformed"),
        (-1, edit_payload(6, struct.pack("<H", 4)), "malformed"),
        (-1, edit_payload(-2, b"\xc0\x7f"), "malformed"),
    ],
    ids=[
        *("step_with_data", "empty", "truncated", "padded", "short", "long"),
        *("undeclared_bomb", "declared_bomb", "bit_count", "nan_step"),
    ],
)
def test_invalid_frame_is_refused(index, edit_frame, reason):
    frames = list_frames(CONFIGS["small"])
    frames[index] = edit_frame(frames[index])

    with pytest.raises(InvalidFrameError) as error:
        upload_frames(CONFIGS["small"], frames).get_update()

    assert error.value.reason == reason


def test_mutated_upload_is_refused_or_gives_a_finite_update():
    config, generator, refused_count = CONFIGS["small"], random.Random(0), 0
    *step_frames, chunk = list_frames(config)
    for _ in range(200):
        mutated = bytearray(chunk)
        mutated[generator.randrange(generator.choice([64, len(chunk)]))] = generator.randrange(256)
        try:
            assert (
                upload_frames(config, [*step_frames, bytes(mutated)]).get_update().isfinite().all()
            )
        except InvalidFrameError:
            refused_count += 1

    assert refused_count > 0


def test_forged_header_does_not_lower_the_spectral_size_of_the_sealed_delta():
    config, frames = CONFIGS["small"], list_frames(CONFIGS["small"])
    forged = edit_payload(12, struct.pack("<fd", 1.0, 1e6))(frames[-1])
    updates = [
        upload_frames(config, [*frames[:-1], item]).get_update() for item in (frames[-1], forged)
    ]

    expected, actual = (measure_delta(encode_update(config, item), 1.0) for item in updates)

    assert measure_delta(Delta.from_bytes(decompress_chunk(forged), len(updates[0])), 1.0).size == 0
    assert actual == expected and actual.spectral_size > 0


def test_update_of_several_chunks_arrives_whole():
    update = torch.randn(3 * CHUNK_BYTES, generator=torch.Generator().manual_seed(0))
    decoder, chunks = upload.UploadDecoder(len(update)), list(upload.iterate_upload_chunks(update))

    for chunk in chunks:
        assert not decoder.is_complete
        decoder.add_chunk(chunk)

    assert len(chunks) == 4
    assert torch.equal(decoder.decode_update(), decode_delta(encode_delta(update, bit_count=8)))


@pytest.mark.parametrize("preset", CONFIGS)
@pytest.mark.parametrize("value", [1e6, -1])
def test_one_excessive_value_in_any_parameter_is_refused(preset, value):
    base = create_initial_weights(config := CONFIGS[preset], 0)
    update = Backbone(config, torch.zeros(len(base)))

    for parameter in update.parameters():
        update.vector.zero_()
        parameter.view(-1)[-1] = value
        with pytest.raises(InvalidFrameError) as error:
            upload_frames(config, encode_frames(PLAN, update.vector)).get_update()
        assert error.value.reason == "oversized"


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

    monkeypatch.setattr(upload, "BackboneTrainer", create_trainer)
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
