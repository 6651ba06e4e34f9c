import pytest
import torch

from ringvet.bench.plain_ring import create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset
from ringvet.model.config import choose_model_config
from ringvet.model.end_layers import EndLayers
from ringvet.model.feature_noise import FeatureNoise
from ringvet.model.layers import ACTIVATION_NORM
from ringvet.model.metrics import compute_recall
from ringvet.model.privacy import SecretGenerator
from ringvet.model.schedule import choose_training_config

COLUMN_COUNT = 8
LEVEL_COUNTS = (0,) * COLUMN_COUNT


def generate_rows(pattern, generator, fraud_count=100):
    """Return 3,000 rows whose fraud rows are shifted along the column at index pattern."""
    rows = torch.randn(3000, COLUMN_COUNT, generator=generator)
    rows[:fraud_count, pattern] = 3.2 + 0.3 * rows[:fraud_count, pattern]
    return rows.clamp(-4, 4), (torch.arange(3000) < fraud_count).float()


def test_patterns_reach_every_bank_although_half_of_the_banks_have_no_fraud():
    generator = torch.Generator().manual_seed(0)
    datasets = [
        Dataset.from_tensors(*generate_rows(pattern, generator, fraud_count))
        for pattern in range(4)
        for fraud_count in (100, 0)
    ]
    model = choose_model_config("small", LEVEL_COUNTS)
    training, lap_count = choose_training_config([item.row_count for item in datasets], None)

    ring = train_plain_ring(model, training, LEVEL_COUNTS, datasets, lap_count, seed=0)

    scorer = create_scorer(model, ring.release, ring.end_layers[-1])
    for pattern in range(4):
        rows, labels = generate_rows(pattern, generator)
        assert compute_recall(scorer(rows), labels, false_positive_rate=0.05) > 0.7


def test_feature_noise_spares_the_features_that_the_loss_depends_on():
    features = torch.randn(512, 20, generator=torch.Generator().manual_seed(0))
    noise, generator = FeatureNoise(noise_per_feature=0.1, feature_count=20), SecretGenerator(b"")
    noise.perturb_features(features, generator)[:, :5].sum().backward()

    deviations = (noise.perturb_features(features, generator) - features).std(0)

    assert deviations[:5].max() < 0.05
    assert deviations[5:].min() > 1.5


@pytest.mark.parametrize("level_counts", [(0,), (7,), (0,) * 500, (102,) * 20 + (0,) * 5])
def test_activation_scale_does_not_depend_on_the_schema(level_counts):
    end_layers = EndLayers(choose_model_config("small", level_counts), level_counts, b"seed")
    rows = torch.randn(256, len(level_counts), generator=torch.Generator().manual_seed(0))
    rows[:, torch.tensor(level_counts) > 0] = 2

    activations = end_layers.head(end_layers.expand_rows(rows))

    assert 0.8 < activations.square().sum(1).mean().sqrt() / ACTIVATION_NORM < 1.6
