import math

import pytest
import safetensors.torch
import torch

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert, measure_false_positive_rate, validate_expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import (
    MAX_DETECTOR_COUNT,
    MAX_EXPERT_BYTES,
    MAX_WEIGHT,
    InvalidExpertError,
)
from ringvet.model.experts.training import train_expert
from ringvet.model.metrics import compute_threshold

CONFIG = EnsembleConfig()
LEVEL_COUNTS = (0, 0, 0, 0, 6)
LAYOUT = BinLayout(LEVEL_COUNTS)


def create_rows(row_count, seed, pattern=None):
    """Fraud of pattern 0 or 1 has a narrow interval in that column, and one level."""
    generator = torch.Generator().manual_seed(seed)
    rows = torch.randn(row_count, 5, generator=generator).clamp(-4, 4)
    rows[:, 4] = torch.randint(6, (row_count,), generator=generator)
    if pattern is not None:
        rows[:, pattern], rows[:, 4] = 1.5 + 0.05 * rows[:, pattern], pattern
    return rows


def train_pattern(pattern, seed, previous=None):
    dataset = Dataset(create_rows(300, seed, pattern).numpy(), create_rows(6000, seed).numpy())
    return train_expert(dataset, LEVEL_COUNTS, CONFIG, previous, seed)


def measure_recall(expert, fraud_rows):
    experts = ExpertSet([expert], LEVEL_COUNTS)
    threshold = compute_threshold(experts.compute_logits(create_rows(10_000, 99))[:, 0], 0.03)
    return float((experts.compute_logits(fraud_rows) > threshold).float().mean())


def create_random_expert(detector_count, scale=1.0, bias=0.0):
    generator = torch.Generator().manual_seed(detector_count)
    values = scale * torch.randn(LAYOUT.bin_count + 1, detector_count, generator=generator)
    return Expert(values[1:], values[0] + bias).to_bytes()


def save_tensors(**changes):
    tensors = {"weights": torch.zeros(LAYOUT.bin_count, 2).half(), "biases": torch.zeros(2).half()}
    return safetensors.torch.save(tensors | changes)


def create_zero_expert(bin_count, detector_count):
    return Expert(torch.zeros(bin_count, detector_count), torch.zeros(detector_count)).to_bytes()


@pytest.fixture(scope="module")
def expert():
    return train_pattern(0, seed=0)


def test_expert_recalls_its_pattern_with_few_false_positives(expert):
    assert measure_recall(expert, create_rows(500, 50, pattern=0)) > 0.98
    assert measure_recall(expert, create_rows(500, 50, pattern=1)) < 0.1
    assert 0 < measure_false_positive_rate(expert, LEVEL_COUNTS, create_rows(5000, 51)) < 0.03
    assert measure_false_positive_rate(expert, LEVEL_COUNTS, create_rows(0, 51)) == 0


@pytest.mark.parametrize("value", [-4, 4, math.nan])
def test_extreme_values_in_irrelevant_columns_do_not_hide_fraud(expert, value):
    rows = create_rows(500, 50, pattern=0)
    rows[:, 1:4] = value

    assert measure_recall(expert, rows) > 0.98


def test_replacement_learns_a_new_pattern_and_keeps_the_old_one(expert):
    replacement = train_pattern(1, seed=1, previous=expert)

    for pattern in (0, 1):
        assert measure_recall(replacement, create_rows(500, 50, pattern)) > 0.95


def test_replacement_of_a_full_expert_merges_similar_detectors(expert):
    parsed = Expert.from_bytes(expert, LAYOUT)
    full = parsed.select_detectors(torch.arange(MAX_DETECTOR_COUNT) % len(parsed.biases))
    replacement = train_pattern(1, seed=1, previous=full.to_bytes())

    assert len(Expert.from_bytes(replacement, LAYOUT).biases) == MAX_DETECTOR_COUNT
    for pattern in (0, 1):
        assert measure_recall(replacement, create_rows(500, 50, pattern)) > 0.95


def test_replacement_lowers_a_detector_that_fires_on_new_legitimate_rows():
    replacement = train_pattern(0, seed=1, previous=create_random_expert(1, scale=0.2, bias=2))

    assert measure_false_positive_rate(replacement, LEVEL_COUNTS, create_rows(5000, 51)) < 0.1


@pytest.mark.parametrize(("fraud_count", "legitimate_count"), [(0, 0), (2, 500), (500, 0)])
def test_too_few_rows_of_a_class_yield_no_expert(fraud_count, legitimate_count):
    dataset = Dataset(create_rows(fraud_count, 0).numpy(), create_rows(legitimate_count, 1).numpy())

    assert train_expert(dataset, LEVEL_COUNTS, CONFIG, seed=0) is None


def test_empty_dataset_yields_a_valid_expert_when_noise_inflates_its_counts():
    dataset = Dataset.from_tensors(torch.zeros(0, 2), torch.zeros(0))
    config = EnsembleConfig(epsilon=0.1)
    experts = (train_expert(dataset, (0, 3), config, seed=seed) for seed in range(20))
    logits = ExpertSet([next(filter(None, experts))], (0, 3)).compute_logits(torch.zeros(1, 2))

    assert logits.isfinite().all()


INVALID_EXPERTS = {
    "empty": (b"", "not in safetensors format"),
    "truncated": (save_tensors()[:-1], "not in safetensors format"),
    "oversized": (bytes(MAX_EXPERT_BYTES + 1), "1,048,577 bytes"),
    "nan": (save_tensors(biases=torch.tensor([0, math.nan]).half()), "biases contain NaN"),
    "infinite": (save_tensors(biases=torch.tensor([0, -math.inf]).half()), "infinity"),
    "large": (save_tensors(biases=torch.tensor([0, -2000]).half()), "2000; the limit is 1000"),
    "dtype": (save_tensors(biases=torch.zeros(2)), "F32"),
    "extra_tensor": (save_tensors(code=torch.zeros(1).half()), "code"),
    "scalar_bias": (save_tensors(biases=torch.zeros(()).half()), "shapes"),
    "other_schema": (create_zero_expert(7, 2), "shapes"),
    "no_detectors": (create_zero_expert(LAYOUT.bin_count, 0), "shapes"),
    "many_detectors": (create_zero_expert(LAYOUT.bin_count, MAX_DETECTOR_COUNT + 1), "shapes"),
}


@pytest.mark.parametrize("name", INVALID_EXPERTS)
def test_invalid_expert_is_refused_with_its_cause(name):
    data, cause = INVALID_EXPERTS[name]

    with pytest.raises(InvalidExpertError, match=cause):
        validate_expert(data, LEVEL_COUNTS)


def test_logit_is_the_log_sum_exp_of_the_detectors():
    data, rows = create_random_expert(7), create_rows(100, 0)
    detectors = Expert.from_bytes(data, LAYOUT).compute_detector_logits(LAYOUT.compute_bins(rows))
    logits = ExpertSet([data], LEVEL_COUNTS).compute_logits(rows)

    torch.testing.assert_close(logits[:, 0], detectors.logsumexp(1))


def test_logits_are_finite_and_independent_of_other_experts_and_rows():
    experts = [
        create_random_expert(count, MAX_WEIGHT if count % 2 else 1) for count in range(1, 49, 5)
    ]
    rows = create_rows(2100, 0)
    rows[0, :4] = torch.tensor([math.nan, math.inf, -math.inf, 4])
    expert_set = ExpertSet(experts, LEVEL_COUNTS)
    logits = expert_set.compute_logits(rows)
    columns = [ExpertSet([data], LEVEL_COUNTS).compute_logits(rows) for data in experts]

    assert logits.isfinite().all()
    assert torch.equal(logits, torch.cat(columns, 1))
    for selection in (slice(0, 1), slice(5, 700), slice(2099, 2100)):
        assert torch.equal(logits[selection], expert_set.compute_logits(rows[selection]))


def test_no_experts_or_no_rows_give_empty_logits(expert):
    assert ExpertSet([], LEVEL_COUNTS).compute_logits(create_rows(3, 0)).shape == (3, 0)
    assert ExpertSet([expert], LEVEL_COUNTS).compute_logits(create_rows(0, 0)).shape == (0, 1)


@pytest.mark.parametrize("level_counts", [(3,), (0,) * 500 + (20_002,), (0, 300) * 5000])
def test_largest_expert_of_any_schema_fits_the_size_limit(level_counts):
    layout = BinLayout(level_counts)
    bins = layout.compute_bins(torch.tensor([level_counts]).float() - 1)

    assert len(create_zero_expert(layout.bin_count, MAX_DETECTOR_COUNT)) <= MAX_EXPERT_BYTES
    assert len(bins.unique()) == layout.column_count
    assert 0 <= bins.min() <= bins.max() < layout.bin_count
