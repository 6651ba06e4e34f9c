"""Models trained on one data set, pooled or a single bank's, to compare the ring with."""

import copy
import importlib.util
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from ringvet.bench.plain_ring import Scorer, create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset
from ringvet.model.batches import compute_classification_loss, sample_labelled_rows
from ringvet.model.end_layers import EndLayers
from ringvet.model.factory import seed_initialization
from ringvet.model.linear import Linear
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import NO_PRIVACY, TrainingConfig, choose_training_config, plan_turn
from ringvet.vetting.settings import LearningSettings

PERCEPTRON_WIDTH = 256
PERCEPTRON_STEP_COUNT = 6000
VALIDATION_INTERVAL_STEPS = 250
VALIDATION_STRIDE = 8
"""Every row at a multiple of this index is held out to choose the stopping point."""
MAX_TREE_LEVEL_COUNT = 255


def train_pooled_model(settings: LearningSettings, dataset: Dataset, seed: int) -> Scorer:
    """Train the model of settings on dataset alone, without noise at the cut."""
    training, turn_count = choose_training_config([dataset.row_count], lap_count=None)
    training = training.model_copy(update={"privacy": NO_PRIVACY})
    level_counts = settings.data_schema.level_counts
    ring = train_plain_ring(settings.model, training, level_counts, [dataset], turn_count, seed)
    return create_scorer(settings.model, ring.release, ring.end_layers[0])


def train_perceptron(settings: LearningSettings, rows: Tensor, labels: Tensor, seed: int) -> Scorer:
    """Train a plain perceptron on the head's features: AdamW, weight averaging, early stopping."""
    features = EndLayers(settings.model, settings.data_schema.level_counts, b"")
    is_held_out = torch.arange(len(rows)) % VALIDATION_STRIDE == 0
    dataset = Dataset.from_tensors(rows[~is_held_out], labels[~is_held_out])
    with seed_initialization(seed):
        network = nn.Sequential(
            Linear(features.feature_count, PERCEPTRON_WIDTH),
            nn.ReLU(),
            Linear(PERCEPTRON_WIDTH, PERCEPTRON_WIDTH),
            nn.ReLU(),
            Linear(PERCEPTRON_WIDTH, 1),
            nn.Flatten(0),
        )
    averaging = torch.optim.swa_utils
    average = averaging.AveragedModel(network, multi_avg_fn=averaging.get_ema_multi_avg_fn(0.995))  # type: ignore[no-untyped-call]
    optimizer = torch.optim.AdamW(network.parameters(), lr=2e-3, weight_decay=0.1, fused=True)
    plan = plan_turn(TrainingConfig(batch_row_count=256), 0, None, 0)
    generator = torch.Generator().manual_seed(seed)

    def create_snapshot_scorer() -> Scorer:
        snapshot = copy.deepcopy(average).requires_grad_(False)
        return lambda rows: torch.cat(
            [snapshot(features.expand_rows(batch)) for batch in torch.split(rows, 4096)]
        )

    scorers = []
    for step in range(1, PERCEPTRON_STEP_COUNT + 1):
        batch_rows, batch_labels = sample_labelled_rows(dataset, plan, generator)
        loss = compute_classification_loss(network(features.expand_rows(batch_rows)), batch_labels)
        optimizer.zero_grad()
        torch.autograd.backward(loss)
        optimizer.step()
        average.update_parameters(network)
        if step % VALIDATION_INTERVAL_STEPS == 0:
            scorers.append(create_snapshot_scorer())
    return max(
        scorers, key=lambda scorer: compute_pr_auc(scorer(rows[is_held_out]), labels[is_held_out])
    )


def train_boosted_trees(
    level_counts: Sequence[int], rows: Tensor, labels: Tensor, seed: int
) -> Scorer | None:
    """Train scikit-learn's gradient boosting, or return None if it is not installed."""
    if importlib.util.find_spec("sklearn") is None:
        return None
    trees = importlib.import_module("sklearn.ensemble").HistGradientBoostingClassifier(
        max_iter=600,
        learning_rate=0.06,
        max_leaf_nodes=16,
        min_samples_leaf=40,
        l2_regularization=5,
        categorical_features=[0 < count <= MAX_TREE_LEVEL_COUNT for count in level_counts],
        early_stopping=True,
        n_iter_no_change=20,
        random_state=seed,
    )
    trees.fit(rows.numpy(), labels.numpy())
    return lambda rows: torch.from_numpy(trees.decision_function(rows.numpy()))
