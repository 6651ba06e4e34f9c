"""The kernels give the results of torch and LightGBM, and the same bits in any batch."""

import os
import subprocess
import sys

import lightgbm
import numpy as np
import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.ensemble.local_model import InvalidLocalModelError, LocalModel
from ringvet.model.exception_rules.rules import Condition, ExceptionRule, ExceptionRules
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.inference.network import (
    LayerMismatchError,
    Network,
    PackedBackbone,
    StoredEndLayers,
)
from ringvet.model.inference.trees import Forest
from ringvet.model.weights import create_initial_weights

LEVEL_COUNTS = (0, 5, 0, 0, 40, 0)
ROUTED = ModelConfig(
    input_width=64,
    output_width=8,
    width=72,
    hidden_width=40,
    block_count=1,
    routed_layer_count=3,
    branch_count=5,
    branch_hidden_width=328,
    branch_gain=1.5,
)
INTEGER_ROUTED = ROUTED.model_copy(update={"weight_fraction_bit_count": 10})
CONFIGS = {
    "small": ModelConfig(),
    "fine_ramps": ModelConfig(fine_ramps=True),
    "no_ramps": ModelConfig(input_width=9, output_width=3, width=7, hidden_width=301),
    "routed": ROUTED,
    "integer_routed": INTEGER_ROUTED,
}
RULE = ExceptionRule(
    conditions=(Condition(column_index=0, minimum=0, maximum=1),),
    offset_logits=3,
    legitimate_count=1,
    fraud_count=0,
    expected_fraud_count=1,
)


def generate_rows(row_count, level_counts=LEVEL_COUNTS, seed=0):
    """Numbers include missing values, the limits, and the knots and edges of bins."""
    generator, counts = np.random.default_rng(seed), np.array(level_counts)
    rows = generator.normal(0, 2, (row_count, len(counts))).clip(-4, 4)
    rows[::3] = (4 * rows[::3]).round() / 4
    rows[generator.random(rows.shape) < 0.1] = np.nan
    return np.where(counts, generator.integers(0, counts.clip(1), rows.shape), rows).astype("f4")


def create_weights(config, deviation=0.02):
    """An untrained branch is the identity, and would hide a wrong route."""
    weights = create_initial_weights(config, seed=0).float()
    weights += deviation * torch.randn(len(weights), generator=torch.Generator().manual_seed(0))
    return ((1024 * weights).round() / 1024).half()


def assert_independent_of_batch(compute_logits, rows):
    expected = compute_logits(rows)
    for size in (1, 2, 7, 250):
        count = min(len(rows), 20 * size)
        batches = [compute_logits(rows[start : start + size]) for start in range(0, count, size)]
        np.testing.assert_array_equal(np.concatenate(batches)[:count], expected[:count])
    assert len(compute_logits(rows[:0])) == 0


@pytest.mark.parametrize(
    ("name", "level_counts"),
    [*((name, LEVEL_COUNTS) for name in CONFIGS), ("routed", (0, 0)), ("routed", (3, 9))],
)
def test_network_gives_the_logits_of_the_modules(name, level_counts):
    config, rows = CONFIGS[name], generate_rows(3000, level_counts)
    weights, end_layers = create_weights(config), EndLayers(config, level_counts, b"seed").eval()
    end_layers.balance_branches(Dataset.from_tensors(torch.tensor(rows), torch.arange(3000) < 99))
    end_layers.exceptions = ExceptionRules(rules=(RULE,))
    with torch.no_grad():
        expected = end_layers(load_scoring_backbone(config, weights), torch.tensor(rows))

    backbone = PackedBackbone(config, weights.numpy())
    network = Network(config, level_counts, backbone, StoredEndLayers(end_layers.to_bytes()))

    is_integer = name == "integer_routed"
    assert all((layer.first.dtype == np.int32) == is_integer for layer in backbone.routed_layers)
    tolerance = 1e-3 if is_integer else 5e-5
    np.testing.assert_allclose(network.compute_logits(rows), expected, rtol=0, atol=tolerance)
    assert_independent_of_batch(network.compute_logits, rows)


@pytest.mark.parametrize("value", [0.0001, 40.0, 20.0, float("nan")])
def test_branches_that_integers_cannot_hold_are_multiplied_in_float32(value):
    weights = create_weights(INTEGER_ROUTED).numpy()
    weights[-4:] = value

    layers = PackedBackbone(INTEGER_ROUTED, weights).routed_layers

    assert [layer.first.dtype for layer in layers] == [np.int32, np.int32, np.float32]


@pytest.mark.parametrize("config", [ROUTED, INTEGER_ROUTED])
def test_overflowing_branch_leaves_the_shared_path(config):
    weights, rows = create_weights(config).numpy(), generate_rows(50)
    weights[-5 * 72 * 328 :] = np.inf
    end_layers = StoredEndLayers(EndLayers(config, LEVEL_COUNTS, b"seed").to_bytes())

    network = Network(config, LEVEL_COUNTS, PackedBackbone(config, weights), end_layers)

    assert np.isfinite(network.compute_logits(rows)).all()


def test_parts_of_another_shape_are_rejected():
    weights = create_weights(ROUTED).numpy()
    end_layers = StoredEndLayers(EndLayers(ROUTED, LEVEL_COUNTS, b"seed").to_bytes())
    backbone = PackedBackbone(ROUTED, weights)

    with pytest.raises(LayerMismatchError, match="weights"):
        PackedBackbone(ROUTED, weights[1:])
    with pytest.raises(LayerMismatchError, match="log_gains"):
        Network(ROUTED, (0, 0), backbone, end_layers)
    with pytest.raises(ValueError, match="shape"):
        Network(ROUTED, LEVEL_COUNTS, backbone, end_layers).compute_logits(np.zeros((1, 2), "f4"))


@pytest.mark.parametrize("level_counts", [LEVEL_COUNTS, (0, 9000, 9000), (0,) * 2010])
def test_experts_give_the_logits_of_their_detectors(level_counts):
    layout, generator = BinLayout(level_counts), torch.Generator().manual_seed(0)
    experts = [
        Expert(
            torch.randn(layout.bin_count, count, generator=generator) / 8, torch.arange(count) - 3.0
        ).to_bytes()
        for count in [1, 48, *range(1, 20), 5]
    ]
    rows = generate_rows(2100 if len(level_counts) < 10 else 30, level_counts)
    bins = layout.compute_bins(torch.tensor(rows))
    detectors = (Expert.from_bytes(data, layout).compute_detector_logits(bins) for data in experts)
    expected = torch.stack([logits.clamp(-60, 60).logsumexp(1) for logits in detectors], 1)

    compute_logits = ExpertSet(experts, level_counts).compute_logits

    np.testing.assert_allclose(compute_logits(rows), expected, rtol=0, atol=2e-5)
    assert_independent_of_batch(compute_logits, rows)


@pytest.mark.parametrize("leaf_count", [2, 15, 31, 64])
def test_forest_gives_the_scores_of_lightgbm(leaf_count):
    rows, new_rows = generate_rows(3000), generate_rows(2100, (0, 7, 0, 0, 50, 0), seed=1)
    rows[:, 3] = np.nan_to_num(rows[:, 3])  # LightGBM then reads a missing value as 0.
    labels = (rows[:, 0] * rows[:, 3] > 0.5) ^ (rows[:, 4] % 3 == 0) ^ np.isnan(rows[:, 2])
    parameters = {"objective": "binary", "num_leaves": leaf_count, "verbose": -1, "num_threads": 1}
    boosters = [
        lightgbm.train(
            parameters,
            lightgbm.Dataset(rows[:size], labels[:size], categorical_feature=[1, 4]),
            count,
        )
        for size, count in ((3000, 40), (1000, 7), (5, 3))  # The last one has no split.
    ]
    expected = [booster.predict(new_rows, raw_score=True, num_threads=1) for booster in boosters]

    forest = Forest([booster.model_to_string() for booster in boosters])

    np.testing.assert_allclose(forest.compute_logits(new_rows).T, expected, rtol=0, atol=1e-12)
    assert_independent_of_batch(forest.compute_logits, new_rows)


@pytest.mark.parametrize(
    "folds", ["[]", '["tree"]', '["max_feature_idx=1\\nTree=0\\nnum_leaves=2"]']
)
def test_corrupt_local_model_is_rejected(folds):
    with pytest.raises(InvalidLocalModelError):
        LocalModel.from_bytes(f'{{"prior_logit": 0, "folds": {folds}}}'.encode())


def test_kernels_work_without_vector_extensions(tmp_path):
    variables = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    selection = "(modules and integer_routed) or (detectors and counts0) or (lightgbm and 15)"
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        "-p",
        "no:cacheprovider",
        __file__,
        "-k",
        selection,
    ]

    result = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)

    assert "3 passed" in result.stdout, result.stdout
