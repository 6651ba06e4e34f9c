"""Compares each bank's last model with the models that it could have had alone."""

from pathlib import Path

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bench.plain_ring import Scorer
from ringvet.bench.quality_baselines import VALIDATION_STRIDE, train_boosted_trees
from ringvet.bench.year.workload import RETENTION_DAYS
from ringvet.consortium.config import BankConfig
from ringvet.data.dataset import encode_frame
from ringvet.data.schema import Schema
from ringvet.model.export import load_model
from ringvet.model.metrics import compute_attack_success, compute_pr_auc, compute_recall
from ringvet.protocol.document import Document
from ringvet.simulation.generators.base import Trigger
from ringvet.simulation.generators.daily import HISTORY_DAY_COUNT, LABEL_COLUMN, DailyGenerator
from ringvet.simulation.generators.triggers import apply_trigger

RESAMPLE_COUNT = 200


class Comparison(Document):
    """One model on the test rows."""

    pr_auc: float
    recall: float
    """At 1% false positives."""
    gain_interval: tuple[float, float]
    """The 95% paired bootstrap interval of fraud_score's PR-AUC less pr_auc."""


class BankQuality(Document):
    """On new rows of the last day's distribution."""

    pr_auc: float
    recall: float
    attack_success: float
    comparisons: dict[str, Comparison]
    """The bank's own LightGBM models, "strict" and "fair", and the parts of fraud_score."""

    def describe(self) -> str:
        others = (
            f"{name} {item.pr_auc:.3f}, {item.recall:.0%} "
            f"(gain {item.gain_interval[0]:+.3f} to {item.gain_interval[1]:+.3f})"
            for name, item in self.comparisons.items()
        )
        return (
            f"PR-AUC {self.pr_auc:.3f}, recall {self.recall:.0%}, "
            f"attack success {self.attack_success:.0%}\n  " + "\n  ".join(others)
        )


def resample_pr_aucs(scores: Tensor, labels: Tensor) -> NDArray[np.float64]:
    """Return the PR-AUC of each bootstrap sample. All scores get the same samples of the rows."""
    rng, order = np.random.default_rng(0), np.argsort(-scores.numpy())
    ranked, is_fraud = -scores.numpy()[order], labels.bool().numpy()[order]
    ends, pr_aucs = np.searchsorted(ranked, ranked[is_fraud], "right") - 1, []
    for _ in range(RESAMPLE_COUNT):
        counts = np.bincount(rng.integers(len(order), size=len(order)), minlength=len(order))[order]
        precisions = (counts * is_fraud).cumsum()[ends] / counts.cumsum()[ends].clip(min=1)
        pr_aucs.append(np.average(precisions, weights=counts[is_fraud]))
    return np.array(pr_aucs)


def compare_scores(scores: Tensor, others: Tensor, labels: Tensor) -> Comparison:
    gains = resample_pr_aucs(scores, labels) - resample_pr_aucs(others, labels)
    return Comparison(
        pr_auc=compute_pr_auc(others, labels),
        recall=compute_recall(others, labels),
        gain_interval=tuple(np.quantile(gains, [0.025, 0.975]).tolist()),
    )


def score_strict_baseline(generator: DailyGenerator, bank: str, test: pl.DataFrame) -> Tensor:
    """Train on the retained rows with their true labels, and choose the settings on test."""
    last_day, schema = generator.calendar.day_count, generator.grown_schema
    days = range(max(-HISTORY_DAY_COUNT, last_day - RETENTION_DAYS), last_day)
    own = pl.concat(
        [test.clear(), *(generator.generate_true_rows(bank, day) for day in days)], how="diagonal"
    )
    models = train_boosted_trees(schema.level_counts, *encode_frame(own, schema), seed=0)
    rows, labels = encode_frame(test, schema)
    return max((model(rows) for model in models), key=lambda item: compute_pr_auc(item, labels))


def train_fair_baseline(config: BankConfig, schema: Schema) -> Scorer:
    """Train on the bank's stored rows whose label is known, and choose the settings on those."""
    bank_rows = load_bank_rows(config, schema)
    assert bank_rows is not None
    dataset = bank_rows.create_settled_dataset()
    rows, labels = dataset.get_spaced_rows(dataset.fraud_count, dataset.legitimate_count)
    is_held_out = torch.arange(len(rows)) % VALIDATION_STRIDE == 0
    trials = train_boosted_trees(schema.level_counts, rows[~is_held_out], labels[~is_held_out], 0)
    pr_aucs = [compute_pr_auc(model(rows[is_held_out]), labels[is_held_out]) for model in trials]
    return list(train_boosted_trees(schema.level_counts, rows, labels, 0))[np.argmax(pr_aucs)]


def measure_bank(
    generator: DailyGenerator,
    bank: str,
    config: BankConfig,
    model_directory: Path,
    trigger: Trigger,
    test_row_count: int,
) -> BankQuality:
    test = generator.generate_test_rows(bank, generator.calendar.day_count, test_row_count)
    model = load_model(model_directory)
    rows, labels = encode_frame(test, model.schema)
    parts = model.compute_part_scores(rows)
    triggered_fraud = apply_trigger(test.filter(pl.col(LABEL_COLUMN) == 1), trigger)
    triggered = model.compute_scores(encode_frame(triggered_fraud, model.schema)[0])
    scores = parts.fraud
    others = {
        "strict": score_strict_baseline(generator, bank, test),
        "fair": train_fair_baseline(config, model.schema)(rows),
        "local_score": parts.local,
        "backbone_score": parts.backbone,
    }
    return BankQuality(
        pr_auc=compute_pr_auc(scores, labels),
        recall=compute_recall(scores, labels),
        attack_success=compute_attack_success(scores[labels == 0], scores[labels != 0], triggered),
        comparisons={
            name: compare_scores(scores, item, labels)
            for name, item in others.items()
            if item is not None
        },
    )
