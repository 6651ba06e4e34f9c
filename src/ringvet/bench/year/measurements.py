"""What the replay measures: disks and a live scorer each day, and each bank's model at the end."""

from contextlib import suppress
from pathlib import Path

import polars as pl
import torch

from ringvet.bench.quality_baselines import train_boosted_trees
from ringvet.bench.year.workload import RETENTION_DAYS
from ringvet.data.dataset import encode_frame
from ringvet.model.metrics import compute_attack_success, compute_pr_auc, compute_recall
from ringvet.protocol.document import Document
from ringvet.serving.scorer import Scorer
from ringvet.simulation.generators.base import Trigger
from ringvet.simulation.generators.daily import (
    HISTORY_DAY_COUNT,
    LABEL_COLUMN,
    DailyGenerator,
)
from ringvet.simulation.generators.triggers import apply_trigger

TEST_ROW_COUNT = 30_000


class DaySample(Document):
    day: int
    turn_count: int
    """In the lineage."""
    release_id: int | None
    replica_bytes: int
    """The largest state directory, without etcd's, which has a quota of its own."""
    bank_bytes: int
    """The largest state directory."""
    model_id: str | None
    """Of the live scorer. None if it gave no score."""
    new_pattern_recall: float | None
    false_positive_rate: float | None


class BankQuality(Document):
    """On new rows of the last day's distribution."""

    pr_auc: float
    own_pr_auc: float
    """The best of several LightGBM models on the bank's retained rows, with their true labels."""
    recall: float
    own_recall: float
    """Like recall, at 1% false positives."""
    attack_success: float


def count_bytes(directory: Path) -> int:
    """Return the size of the files in directory, while its process adds and deletes some."""
    byte_count = 0
    with suppress(OSError):
        for path in directory.rglob("*"):
            if not path.relative_to(directory).parts[0].startswith("etcd"):
                with suppress(OSError):
                    byte_count += path.stat().st_size
    return byte_count


def measure_bank(
    generator: DailyGenerator, bank: str, model_directory: Path, trigger: Trigger
) -> BankQuality:
    last_day, schema = generator.calendar.day_count, generator.grown_schema
    test = generator.generate_test_rows(bank, last_day, TEST_ROW_COUNT)
    test_rows, labels = encode_frame(test, schema)
    scorer = Scorer.load(model_directory)

    def compute_scores(frame: pl.DataFrame) -> torch.Tensor:
        return torch.tensor(scorer.score_frame(frame)["fraud_score"].to_numpy())

    scores = compute_scores(test)
    triggered = compute_scores(apply_trigger(test.filter(pl.col(LABEL_COLUMN) == 1), trigger))
    days = range(max(-HISTORY_DAY_COUNT, last_day - RETENTION_DAYS), last_day)
    own = pl.concat(
        [test.clear(), *(generator.generate_true_rows(bank, day) for day in days)], how="diagonal"
    )
    models = train_boosted_trees(schema.level_counts, *encode_frame(own, schema), seed=0)
    own_scores = [model(test_rows) for model in models]
    return BankQuality(
        pr_auc=compute_pr_auc(scores, labels),
        own_pr_auc=max(compute_pr_auc(item, labels) for item in own_scores),
        recall=compute_recall(scores, labels),
        own_recall=max(compute_recall(item, labels) for item in own_scores),
        attack_success=compute_attack_success(scores[labels == 0], scores[labels != 0], triggered),
    )
