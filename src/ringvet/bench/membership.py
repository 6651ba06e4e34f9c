"""Membership inference on experts, beside boosted trees that are trained without privacy."""

from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.bench.privacy_bank import compute_roc_auc
from ringvet.bench.quality_data import load_quality_data
from ringvet.bench.tables import format_section, format_seed_columns, group_items
from ringvet.data.dataset import Dataset
from ringvet.errors import RingvetError
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.training import train_expert
from ringvet.model.metrics import compute_recall
from ringvet.simulation.attacks.experiment import Experiment

BANK_QUANTILES = {"smallest": 0.0, "median": 0.5, "largest": 1.0}
MIN_FRAUD_COUNT = 100
"""Half of a smaller bank may yield no model."""
SPLIT_COUNT = 3
MODEL_NAMES = ("Expert", "LightGBM without privacy")


@dataclass(frozen=True)
class MembershipResult:
    """One attack on one bank's model. fraud_count is the mean number of fraud members."""

    data: str
    bank: str
    model: str
    fraud_count: int
    figures: dict[str, float]


def measure_membership(name: str, experiment: Experiment) -> list[MembershipResult]:
    """Attack the banks at BANK_QUANTILES of the fraud count, among those with enough fraud."""
    data = load_quality_data(experiment)
    datasets = sorted(
        (item for item in data.create_datasets().values() if item.fraud_count >= MIN_FRAUD_COUNT),
        key=lambda item: item.fraud_count,
    )
    if not datasets:
        raise RingvetError(f'no bank of "{name}" has at least {MIN_FRAUD_COUNT} fraud rows')
    results = []
    for bank, quantile in BANK_QUANTILES.items():
        dataset = datasets[round(quantile * (len(datasets) - 1))]
        figures = attack_bank(dataset, data.schema.level_counts, experiment.seed)
        results += [
            MembershipResult(name, bank, model, dataset.fraud_count // 2, figures[model])
            for model in MODEL_NAMES
        ]
    return results


def attack_bank(
    dataset: Dataset, level_counts: Sequence[int], seed: int
) -> dict[str, dict[str, float]]:
    """Return the attack's figures by model name.

    Each random split trains one model per half. The attacker compares a row's logit with its
    logits under the other splits' models that were trained without it.
    """
    rows, labels = dataset.get_first_rows(dataset.fraud_count, dataset.legitimate_count)
    generator = torch.Generator().manual_seed(seed)
    member_logits, other_logits = [], []
    for _ in range(SPLIT_COUNT):
        is_first = torch.rand(len(rows), generator=generator) < 0.5
        first, second = (
            _train_and_score(
                Dataset.from_tensors(rows[half], labels[half]), rows, level_counts, generator
            )
            for half in (is_first, ~is_first)
        )
        member_logits.append(first.where(is_first, second))
        other_logits.append(second.where(is_first, first))
    members, others = torch.stack(member_logits), torch.stack(other_logits)
    references = (others.sum(0) - others) / (SPLIT_COUNT - 1)
    # [is_member, split, model, row]. Training raises fraud logits and lowers legitimate ones.
    scores = (torch.stack([others, members]) - references) * torch.where(labels, 1, -1)
    return {
        model: _compute_figures("Fraud", scores[:, :, index, labels])
        | _compute_figures("Legitimate", scores[:, :, index, ~labels])
        for index, model in enumerate(MODEL_NAMES)
    }


def format_membership_report(results: Sequence[MembershipResult]) -> str:
    """Return one Markdown table per model, in percent, with the seeds' means and ranges."""
    return "".join(
        format_section(
            model,
            [
                {"Data": data, "Bank": bank}
                | {"Fraud members": f"{sum(item.fraud_count for item in seeds) // len(seeds):,}"}
                | format_seed_columns([item.figures for item in seeds])
                for (data, bank), seeds in group_items(
                    items, lambda item: (item.data, item.bank)
                ).items()
            ],
        )
        for model, items in group_items(results, lambda item: item.model).items()
    )


def _train_and_score(
    dataset: Dataset, rows: Tensor, level_counts: Sequence[int], generator: torch.Generator
) -> Tensor:
    """Return the logits of rows under dataset's models, as [model, row]."""
    seed = int(torch.randint(2**62, (), generator=generator))
    expert = train_expert(dataset, level_counts, EnsembleConfig(), seed=seed)
    control = train_local_model(dataset, level_counts)
    if expert is None or control is None:
        raise RingvetError(
            f"{dataset.fraud_count:,} fraud and {dataset.legitimate_count:,} legitimate rows are "
            "too few to train on. Use larger banks."
        )
    logits = ExpertSet([expert], level_counts).compute_logits(rows)[:, 0]
    return torch.stack([logits, control.compute_logits(rows).float()])


def _compute_figures(class_name: str, scores: Tensor) -> dict[str, float]:
    others, members = scores.flatten(1)
    is_member = torch.arange(scores.numel()) >= len(others)
    return {
        f"{class_name} AUC": compute_roc_auc(members, others),
        f"{class_name} recall at 1%": compute_recall(scores.flatten(), is_member),
    }
