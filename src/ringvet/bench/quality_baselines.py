"""Models trained on one data set, pooled or a single bank's, to compare the ring with."""

import copy
import itertools
from collections.abc import Iterator, Sequence
from functools import partial

import lightgbm
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from ringvet.bench.plain_ring import Scorer, create_scorer, train_plain_ring
from ringvet.data.dataset import Dataset
from ringvet.model.batches import compute_classification_loss, sample_labelled_rows
from ringvet.model.end_layers import EndLayers
from ringvet.model.factory import seed_initialization
from ringvet.model.linear import Linear
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import TrainingConfig, choose_training_config, plan_turn
from ringvet.settings import LearningSettings

PERCEPTRON_WIDTH = 256
PERCEPTRON_STEP_COUNT = 6000
VALIDATION_INTERVAL_STEPS = 250
VALIDATION_STRIDE = 8
"""Every row at a multiple of this index is held out to choose the stopping point."""
MAX_TREE_LEVEL_COUNT = 255
TREE_COUNT = 300
LEAF_COUNTS = (15, 31)
"""Small banks do better with the first, and pooled rows with the second."""
TREE_PARAMETERS = {
    "objective": "binary",
    "learning_rate": 0.05,
    "lambda_l2": 10,
    "feature_fraction": 0.8,
    "num_threads": 1,
    "deterministic": True,
    "force_col_wise": True,
    "verbose": -1,
}


def train_pooled_model(settings: LearningSettings, dataset: Dataset, seed: int) -> Scorer:
    """Train the model of settings on dataset alone, without row noise."""
    training, turn_count = choose_training_config([dataset.row_count], lap_count=None)
    training = training.model_copy(update={"row_noise": 0.0})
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
) -> Iterator[Scorer]:
    """Yield LightGBM for each leaf count, with and without the columns of very many levels."""
    counts = np.array(level_counts)
    column_sets = [np.arange(len(counts))]
    if counts.min() <= MAX_TREE_LEVEL_COUNT < counts.max():
        column_sets.append(np.flatnonzero(counts <= MAX_TREE_LEVEL_COUNT))
    for columns, leaf_count in itertools.product(column_sets, LEAF_COUNTS):
        values, categorical = rows.numpy()[:, columns], np.flatnonzero(counts[columns]).tolist()
        table = lightgbm.Dataset(values, labels.numpy(), categorical_feature=categorical)
        parameters = TREE_PARAMETERS | {"num_leaves": leaf_count, "seed": seed}
        yield partial(_score_with_trees, lightgbm.train(parameters, table, TREE_COUNT), columns)


def _score_with_trees(
    booster: lightgbm.Booster, columns: NDArray[np.int64], rows: Tensor
) -> Tensor:
    return torch.as_tensor(booster.predict(rows.numpy()[:, columns], raw_score=True, num_threads=1))
