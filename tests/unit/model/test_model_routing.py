"""The routed backbone, and the bank's choice of branches."""

from functools import partial

import pytest
import torch

from ringvet.data.dataset import Dataset, encode_frame
from ringvet.model.config import MODEL_PRESETS, ModelConfig, choose_model_config, find_preset_name
from ringvet.model.end_layers import EndLayers
from ringvet.model.routed_layer import RoutedLayer, multiply_factors
from ringvet.model.sessions.frames import FrameCodec, FrameKind
from ringvet.model.weights import count_active_parameters, count_parameters
from ringvet.simulation.generators import GENERATORS
from tests.support.devices import requires_cuda

CONFIG = MODEL_PRESETS["routed"]


def create_end_layers(level_counts):
    return EndLayers(choose_model_config("routed", level_counts), level_counts, b"seed")


def compute_routes(end_layers, rows):
    return end_layers.head.compute_routes(end_layers.expand_rows(rows)).long()


def create_bank_rows(name, bank_index=0):
    """Return level counts, rows and labels."""
    if name in GENERATORS:
        generator = GENERATORS[name](0)
        frame = list(generator.generate_banks(2, 40_000, zipf_exponent=0).values())[bank_index]
        return generator.schema.level_counts, *encode_frame(frame, generator.schema)
    rows = torch.randn(40_000, 3, generator=torch.Generator().manual_seed(0)).mul(0.5).exp()
    if name == "one_level":
        rows[:, 0] = 7
    return (100 * (name == "one_level"), 0, 0), rows, torch.zeros(len(rows))


def test_row_uses_a_small_part_of_the_sixty_million_parameters():
    assert 60_000_000 <= count_parameters(CONFIG) < 61_000_000
    assert 2_100_000 < count_active_parameters(CONFIG) < 2_400_000
    assert count_active_parameters(MODEL_PRESETS["full"]) == count_parameters(MODEL_PRESETS["full"])


@pytest.mark.parametrize("name", [*GENERATORS, "one_level", "skewed_numbers"])
def test_every_branch_gets_a_quarter_of_an_even_share_of_new_rows(name):
    level_counts, rows, labels = create_bank_rows(name)
    end_layers = create_end_layers(level_counts)

    end_layers.balance_branches(Dataset.from_tensors(rows[:20_000], labels[:20_000]))

    for routes in compute_routes(end_layers, rows[20_000:]).T:
        counts = routes.bincount(minlength=CONFIG.branch_count)
        assert counts.min() >= 0.25 * len(routes) / CONFIG.branch_count


def test_banks_of_different_regions_agree_on_most_routes():
    level_counts, rows, _ = create_bank_rows("regional")
    banks = [create_end_layers(level_counts) for _ in range(2)]
    for index, end_layers in enumerate(banks):
        end_layers.balance_branches(Dataset.from_tensors(*create_bank_rows("regional", index)[1:]))

    first, second = (compute_routes(end_layers, rows) for end_layers in banks)

    assert 0.9 < (first == second).float().mean() < 1


def test_routes_depend_on_neither_the_batch_nor_storage():
    level_counts, rows, labels = create_bank_rows("transactions")
    end_layers, restored = create_end_layers(level_counts), create_end_layers(level_counts)
    end_layers.balance_branches(Dataset.from_tensors(rows, labels))
    restored.load_bytes(end_layers.to_bytes())

    single_routes = torch.cat([compute_routes(restored, row[None]) for row in rows[:500]])

    assert torch.equal(single_routes, compute_routes(end_layers, rows)[:500])


@pytest.mark.parametrize("row_count", [0, 1, 500])
def test_identical_rows_share_a_branch(row_count):
    end_layers, rows = create_end_layers((0, 5)), torch.ones(row_count, 2)

    end_layers.balance_branches(Dataset.from_tensors(rows, torch.zeros(row_count)))

    assert len(compute_routes(end_layers, torch.ones(3, 2)).unique(dim=0)) == 1


@pytest.mark.parametrize("encoding", ["float32", "bfloat16", "int8"])
def test_routes_cross_the_cut_exactly(encoding):
    codec = FrameCodec(CONFIG.model_copy(update={"cut_encoding": encoding}), 128)
    routes = torch.arange(128.0)[:, None].expand(-1, CONFIG.routed_layer_count)
    values = torch.cat([0.01 * torch.randn(128, CONFIG.input_width), routes], 1)

    frame = codec.decode(codec.encode(FrameKind.ACTIVATIONS, 0, values), tuple(FrameKind))

    torch.testing.assert_close(frame.values, values, atol=5e-4, rtol=0)


@pytest.mark.parametrize("thread_count", [1, 5])
@pytest.mark.parametrize("repeat_count", [1, 300])
@pytest.mark.parametrize("grouped_devices", [("cpu",), ()], ids=["grouped", "as_on_cuda"])
def test_routed_layer_equals_each_row_through_its_branch(
    thread_count, repeat_count, grouped_devices, request, monkeypatch
):
    monkeypatch.setattr("ringvet.model.routed_layer.GROUPED_PRODUCT_DEVICES", grouped_devices)
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(thread_count)
    torch.manual_seed(0)
    layer = RoutedLayer(CONFIG.model_copy(update={"branch_count": 5, "branch_gain": 2}))
    routes = torch.tensor([0, 1, 1, 3, -1, 103, 2**40]).repeat(repeat_count)
    # Small integers make the hidden values exact, so rounding cannot flip a ReLU.
    inputs = torch.randint(-1, 2, (len(routes), CONFIG.width)).float().requires_grad_()
    for parameter in layer.parameters():
        parameter.data.random_(-1, 2)
    branch_outputs = (2 * inputs @ layer.input_weights.mT).relu() @ layer.output_weights.mT
    expected = inputs + 2 * branch_outputs[routes % 5, torch.arange(len(routes))]
    output_gradient = torch.randint_like(expected, -1, 2)

    expected_gradients = torch.autograd.grad(
        expected, [inputs, *layer.parameters()], output_gradient
    )

    (outputs := layer(inputs, routes)).backward(output_gradient)

    torch.testing.assert_close(outputs, expected)
    torch.testing.assert_close(inputs.grad, expected_gradients[0])
    torch.testing.assert_close(
        [4 * multiply_factors([item]) for item in layer.pop_gradient_factors(divisor=4)],
        [*expected_gradients[1], *expected_gradients[2]],
    )
    with torch.no_grad():
        torch.testing.assert_close(layer(inputs, routes), expected)


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=requires_cuda)])
def test_branch_without_rows_gets_a_zero_gradient(device):
    layer = RoutedLayer(CONFIG.model_copy(update={"branch_count": 5})).to(device, torch.bfloat16)
    layer.output_weights.data.fill_(0.01)
    inputs = layer.input_weights.new_ones(3, CONFIG.width, requires_grad=True)

    layer(inputs, torch.tensor([1, 3, 1], device=device)).sum().backward()

    gradients = [multiply_factors([item]) for item in layer.pop_gradient_factors(divisor=1)]
    assert [bool(item.any()) for item in gradients] == 2 * [False, True, False, True, False]


@pytest.mark.parametrize("field", ["width", "hidden_width", "output_width", "branch_hidden_width"])
def test_unaligned_width_is_refused(field):
    with pytest.raises(ValueError, match=rf" {field} \(3\)"):
        ModelConfig(routed_layer_count=1, **{field: 3})


def test_branch_gain_follows_the_row_count_and_the_preset_is_still_recognised():
    configs = [choose_model_config("routed", (0, 9), count) for count in (1e4, 6e6, 5e8)]

    assert configs[0].branch_gain < configs[1].branch_gain < configs[2].branch_gain
    assert {find_preset_name(config, (0, 9)) for config in configs} == {"routed"}
