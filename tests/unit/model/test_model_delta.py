import struct

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.model.buffers import allocate_vector
from ringvet.model.codec import delta as delta_module
from ringvet.model.codec.delta import (
    Delta,
    InvalidDeltaError,
    apply_delta,
    combine_deltas,
    compute_delta_size,
    decode_delta,
    encode_delta,
    encode_update,
)
from ringvet.model.codec.quantization import BLOCK_SIZE, Blocks
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.weights import (
    InvalidWeightsError,
    compute_weights_digest,
    count_parameters,
    create_initial_weights,
    deserialize_weights,
    serialize_weights,
)
from ringvet.protocol.document import compute_digest
from tests.support.devices import requires_cuda

PARAMETER_COUNT = 300_007
HEADER_SIZE = 24


@pytest.fixture(params=["pytorch", "compiled", pytest.param("cuda", marks=requires_cuda)])
def device(request, monkeypatch):
    if request.param == "compiled":
        monkeypatch.setattr(delta_module, "MIN_COMPILED_PARAMETER_COUNT", 0)
    return "cuda" if request.param == "cuda" else "cpu"


def create_update(seed=0, parameter_count=PARAMETER_COUNT):
    return torch.randn(parameter_count, generator=torch.Generator().manual_seed(seed)) * 1e-3


def compute_relative_error(actual, expected):
    return float((actual.cpu() - expected).norm() / expected.norm())


def apply_with_numpy(parent, payload, bit_count):
    """An independent reading of the documented format."""
    block_count = -(-len(parent) // 256)
    packed = np.frombuffer(payload[HEADER_SIZE : -2 * block_count], np.uint8)
    steps = (np.frombuffer(payload[-2 * block_count :], "<u2").astype("<u4") << 16).view("<f4")
    planes = [packed.reshape(block_count, -1) >> shift for shift in range(0, 8, bit_count)]
    codes = (np.concatenate(planes, 1) & (2**bit_count - 1)).astype(np.float32)
    values = (codes - np.float32({2: 1.5, 4: 8, 8: 128}[bit_count])) * steps[:, None]
    total = parent.astype(np.float32) + values.ravel()[: len(parent)]
    return total.clip(-65504, 65504).astype(np.float16)


@pytest.mark.parametrize(("bit_count", "max_error"), [(2, 0.36), (4, 0.13), (8, 0.008)])
def test_quantization_error_is_bounded(device, bit_count, max_error):
    update = create_update()
    delta = encode_delta(update.to(device), -0.25, bit_count)

    assert delta.scale == -0.25
    assert len(delta.payload) == compute_delta_size(PARAMETER_COUNT, bit_count)
    assert compute_relative_error(decode_delta(delta, device), -0.25 * update) < max_error


@pytest.mark.parametrize("size", [1e-6, 1e-3, 10.0])
def test_weights_stay_multiples_of_the_resolution(device, size):
    config = MODEL_PRESETS["small"].model_copy(update={"weight_fraction_bit_count": 10})
    initial = create_initial_weights(config, 0)
    update = create_update(0, len(initial)).to(device) * 1e3

    delta = encode_update(config, update, size)
    average = combine_deltas([(-0.3, delta)], config.weight_resolution)
    weights = apply_delta(apply_delta(initial, delta), average)

    assert not weights.equal(initial)
    assert not (weights.double() * 2**10).frac().any()


def test_updates_far_below_the_resolution_add_up(device):
    expected, total = create_update(0) / 10, torch.zeros(PARAMETER_COUNT)
    expected[:1000] = 0
    for index in range(100):
        update = expected * (1 + 1e-6 * index)
        total += decode_delta(encode_delta(update.to(device), resolution=2**-10))

    assert float(total @ expected / (expected @ expected)) == pytest.approx(100, rel=0.02)
    assert compute_relative_error(total / 100, expected) < 0.3
    assert not total[:1000].any()


def test_stochastic_rounding_is_reproducible(device):
    first, second = (encode_delta(create_update().to(device), 1.0, 4, 2**-10) for _ in range(2))

    assert first.payload == second.payload


def test_seed_decides_the_stochastic_rounding(device):
    update = create_update().to(device)

    first, repeated, other = (encode_delta(update, 1.0, 4, 2**-10, seed) for seed in (0, 0, 1))

    assert first.payload == repeated.payload != other.payload


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_non_finite_update_is_refused_with_a_resolution(device, value):
    update = create_update().index_fill_(0, torch.tensor(5), value)

    with pytest.raises(InvalidDeltaError):
        encode_delta(update.to(device), resolution=2**-10)


@pytest.mark.parametrize("bit_count", [2, 4, 8])
def test_apply_is_bit_exact_for_every_finite_weight(device, bit_count):
    random = np.random.default_rng(bit_count)
    every_weight = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    parent = random.permutation(np.resize(every_weight[np.isfinite(every_weight)], PARAMETER_COUNT))
    payload = bytearray(encode_delta(create_update(), bit_count=bit_count).payload)
    block_count = -(-PARAMETER_COUNT // 256)
    payload[HEADER_SIZE:] = random.bytes(len(payload) - HEADER_SIZE)
    steps = (2.0 ** random.uniform(-34, 15, block_count)).astype("<f4").view("<u4") >> 16
    payload[-2 * block_count :] = steps.astype("<u2").tobytes()

    delta = Delta.from_bytes(bytes(payload), PARAMETER_COUNT)
    weights = apply_delta(torch.from_numpy(parent).to(device), delta).cpu()

    assert weights.isfinite().all()
    expected = apply_with_numpy(parent, bytes(payload), bit_count)
    assert compute_weights_digest(weights) == compute_digest(expected.tobytes())


@pytest.mark.parametrize("bit_count", [2, 4, 8])
def test_zero_update_changes_nothing(device, bit_count):
    parent = (create_update() + 1).half().to(device)
    delta = encode_delta(torch.zeros(PARAMETER_COUNT, device=device), bit_count=bit_count)

    assert torch.equal(apply_delta(parent, delta), parent)


@pytest.mark.parametrize("bit_count", [2, 4])
@pytest.mark.parametrize("value", [float("nan"), -float("nan"), float("inf"), -1e30])
def test_non_finite_or_huge_update_is_rejected(device, bit_count, value):
    update = create_update()
    update[1234] = value

    with pytest.raises(InvalidDeltaError, match="steps"):
        encode_delta(update.to(device), bit_count=bit_count)


def test_combination_is_the_weighted_sum(device):
    first, second = encode_delta(create_update(1)), encode_delta(create_update(2))
    expected = 0.5 * decode_delta(first) - 2 * decode_delta(second)

    combined = combine_deltas(iter([(0.5, first), (-2.0, second)]))

    assert compute_relative_error(decode_delta(combined), expected) < 0.13


def test_combination_of_many_deltas_adds_them_in_order(device, monkeypatch):
    monkeypatch.setattr(delta_module, "_CACHED_BLOCK_COUNT", 100)
    terms = [(2.0 ** (index % 3), encode_delta(create_update(index))) for index in range(19)]
    total = sum(coefficient * decode_delta(delta) for coefficient, delta in terms)

    assert combine_deltas(iter(terms)).payload == encode_delta(total).payload


@pytest.mark.parametrize("bit_count", [2, 4, 8])
def test_sums_of_block_groups_are_exact(device, bit_count):
    delta = encode_delta(create_update(), bit_count=bit_count)
    sums = torch.zeros(2, 118, BLOCK_SIZE)
    values = torch.empty(len(delta.get_tensors()[1]), BLOCK_SIZE)
    Blocks(*delta.get_tensors(), bit_count).decode(values.view(-1))
    for index, block in enumerate(values):
        sums[:, index // 10] += torch.stack([block, block.square()])

    assert torch.equal(delta_module.sum_block_groups(delta, 10), sums)


def test_delta_for_another_model_is_rejected():
    delta = encode_delta(create_update())

    with pytest.raises(InvalidDeltaError, match="300007 parameters"):
        Delta.from_bytes(delta.payload, PARAMETER_COUNT + 1)
    with pytest.raises(InvalidDeltaError, match="parent has 5"):
        apply_delta(torch.zeros(5).half(), delta)


def test_header_cannot_request_an_allocation():
    with pytest.raises(InvalidDeltaError):
        Delta.from_bytes(struct.pack("<4sHHQd", b"RVDL", 1, 4, 2**60, 1.0), PARAMETER_COUNT)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(
    edits=st.lists(st.tuples(st.integers(-4, HEADER_SIZE + 4), st.integers(0, 255)), max_size=4),
    length=st.none() | st.integers(0, 400),
)
def test_fuzzed_delta_is_rejected_or_gives_finite_weights(edits, length):
    payload = bytearray(encode_delta(create_update(parameter_count=300)).payload)
    for index, byte in edits:
        payload[index] = byte
    data = bytes(payload if length is None else payload.ljust(length)[:length])
    try:
        delta = Delta.from_bytes(data, 300)
    except InvalidDeltaError:
        return
    assert apply_delta(torch.ones(300).half(), delta).isfinite().all()


def test_weights_survive_serialization():
    config = MODEL_PRESETS["tiny"]
    weights = create_initial_weights(config, seed=3)
    data = bytes(serialize_weights(weights))

    assert torch.equal(weights, create_initial_weights(config, seed=3))
    assert torch.equal(deserialize_weights(data, count_parameters(config)), weights)
    assert compute_weights_digest(weights) == compute_digest(data)
    with pytest.raises(InvalidWeightsError):
        deserialize_weights(data[:-2], count_parameters(config))


def test_full_preset_has_60_million_parameters():
    assert 60_000_000 <= count_parameters(MODEL_PRESETS["full"]) < 61_000_000


def test_buffer_is_recycled_only_after_its_last_view_is_released():
    length = 3_000_001
    vector = allocate_vector(length, torch.float32)
    address, view = vector.data_ptr(), memoryview(vector[:10].numpy())
    del vector
    other = allocate_vector(length, torch.float32)
    assert other.data_ptr() != address

    del view
    assert allocate_vector(length, torch.float32).data_ptr() == address
