"""FrozenBackbone computes what the float32 backbone does, from the checkpoint's own memory."""

import os
import subprocess
import sys

import pytest
import torch

from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.codec import delta
from ringvet.model.config import ModelConfig
from ringvet.model.frozen_backbone import MAX_GROUP_ROW_COUNT, FrozenBackbone
from ringvet.model.weights import count_parameters

CONFIG = ModelConfig(
    input_width=32,
    width=64,
    hidden_width=160,
    block_count=1,
    routed_layer_count=2,
    branch_count=5,
    branch_hidden_width=96,
    branch_gain=1.5,
)


@pytest.fixture(autouse=True)
def use_compiled_kernels(monkeypatch):
    monkeypatch.setattr(delta, "MIN_COMPILED_PARAMETER_COUNT", 0)


def create_weights(config, seed):
    generator = torch.Generator().manual_seed(seed)
    return (0.1 * torch.randn(count_parameters(config), generator=generator)).half()


def create_activations(row_count):
    """Branch 0 gets most rows, and some routes are out of range."""
    generator = torch.Generator().manual_seed(row_count)
    routes = torch.randint(-3, 9, (row_count, 2), generator=generator)
    routes *= torch.rand(row_count, 2, generator=generator) < 0.4
    return torch.cat([torch.randn(row_count, CONFIG.input_width, generator=generator), routes], 1)


def differentiate_backbone(backbone, activations):
    outputs = backbone(inputs := activations.clone().requires_grad_())
    return outputs.detach(), torch.autograd.grad(outputs.sin().sum(), inputs)[0]


def assert_same_results(backbone, config, weights, activations):
    expected = differentiate_backbone(load_scoring_backbone(config, weights), activations)
    actual = differentiate_backbone(backbone, activations)
    torch.testing.assert_close(actual, expected, rtol=1e-3, atol=1e-3)


@pytest.mark.parametrize("thread_count", [1, 3, 16])
@pytest.mark.parametrize("row_count", [0, 1, 7, 4 * MAX_GROUP_ROW_COUNT + 3])
def test_outputs_and_gradients_equal_those_of_the_float32_backbone(row_count, thread_count):
    weights, previous_count = create_weights(CONFIG, 0), torch.get_num_threads()
    torch.set_num_threads(thread_count)
    try:
        backbone = FrozenBackbone(CONFIG, weights)
        assert_same_results(backbone, CONFIG, weights, create_activations(row_count))
    finally:
        torch.set_num_threads(previous_count)


@pytest.mark.parametrize("hidden_width", [96, 40], ids=["in_place", "converted"])
def test_loaded_weights_replace_the_earlier_ones_without_modifying_them(hidden_width):
    config = CONFIG.model_copy(update={"branch_hidden_width": hidden_width})
    first, second = create_weights(config, 0), create_weights(config, 1)

    backbone = FrozenBackbone(config, first).load_weights(second)

    assert_same_results(backbone, config, second, create_activations(50))
    assert torch.equal(first, create_weights(config, 0))


def test_branches_are_read_from_the_checkpoint_itself():
    weights, activations = create_weights(CONFIG, 0), create_activations(50)
    backbone = FrozenBackbone(CONFIG, weights)

    weights[-CONFIG.branch_count * CONFIG.width * CONFIG.branch_hidden_width :] *= 2

    assert_same_results(backbone, CONFIG, weights, activations)


def test_non_finite_row_stays_non_finite_and_affects_no_other_row():
    backbone, activations = FrozenBackbone(CONFIG, create_weights(CONFIG, 0)), create_activations(9)
    expected = backbone(activations)
    activations[4, 0] = torch.nan

    outputs = backbone(activations)

    is_other = torch.arange(9) != 4
    assert outputs[4].isnan().all()
    assert torch.equal(outputs[is_other], expected[is_other])


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="names an x86 processor")
def test_kernels_for_a_processor_without_avx512_give_the_same_results(tmp_path):
    target = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma,+f16c"}
    test = f"{__file__}::test_branches_are_read_from_the_checkpoint_itself"
    environment = os.environ | target | {"NUMBA_CACHE_DIR": str(tmp_path)}

    subprocess.run([sys.executable, "-m", "pytest", "-q", test], env=environment, check=True)
