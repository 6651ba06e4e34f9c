"""A ring without vetting or a ledger, for measurements that depend on training alone."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.backbone import load_backbone
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.codec.delta import apply_delta, encode_update
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.privacy import RowNoise
from ringvet.model.schedule import TrainingConfig, get_averaging_turn_count, plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, train_in_process
from ringvet.model.weights import Weights, create_initial_weights

Scorer = Callable[[Tensor], Tensor]
"""Maps encoded rows to fraud logits."""

_SCORING_ROW_COUNT = 2048


def create_scorer(
    config: ModelConfig, weights: Weights, end_layers: EndLayers, device: str = "cpu"
) -> Scorer:
    """Return the scorer of weights through end_layers."""
    compute_logits = partial(end_layers, load_backbone(config, weights, device))

    @torch.no_grad()
    def score_rows(rows: Tensor) -> Tensor:
        return torch.cat([compute_logits(batch) for batch in torch.split(rows, _SCORING_ROW_COUNT)])

    return score_rows


@dataclass(frozen=True)
class TrainedRing:
    release: Weights
    end_layers: list[EndLayers]
    bank_indexes: list[int]
    """The banks that trained, in the order of their first turns."""


def train_plain_ring(
    model: ModelConfig,
    training: TrainingConfig,
    level_counts: Sequence[int],
    datasets: Sequence[Dataset],
    lap_count: float,
    seed: int,
    device: str = "cpu",
) -> TrainedRing:
    """Train lap_count shuffled laps with the real sessions, and average the last checkpoints."""
    noise = RowNoise(str(seed).encode(), training.row_noise, level_counts)
    datasets = [dataset.map_rows(noise.perturb_rows) for dataset in datasets]
    trainer = BackboneTrainer(model, device)
    weights = create_initial_weights(model, seed).to(trainer.device)
    release = torch.zeros_like(weights, dtype=torch.float32)
    end_layers = [EndLayers(model, level_counts, str(seed).encode()) for _ in datasets]
    generator = torch.Generator().manual_seed(seed)
    laps = [torch.randperm(len(datasets), generator=generator) for _ in range(math.ceil(lap_count))]
    order = torch.cat(laps)[: round(lap_count * len(datasets))].tolist()
    averaged_count = get_averaging_turn_count(training, len(order))
    for turn_index, bank_index in enumerate(order):
        plan = plan_turn(training, turn_index, len(order), datasets[bank_index].row_count)
        end_layers[bank_index].balance_branches(datasets[bank_index])
        batches = LabelledBatchSource(datasets[bank_index], plan, generator)
        session = trainer.start_session(weights, plan)
        train_in_process(BankSession(model, end_layers[bank_index], batches, plan), session)
        delta = encode_update(model, session.get_update(), plan.damping)
        weights = apply_delta(weights, delta)
        if turn_index >= len(order) - averaged_count:
            release.add_(weights, alpha=1 / averaged_count)
    return TrainedRing(release.half(), end_layers, order[: len(datasets)])
