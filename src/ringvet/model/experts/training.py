"""Differentially private training of a bank's expert. See docs/privacy.md."""

import secrets
from collections.abc import Sequence

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.descent import fit_detectors
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.rows import PrivateRows
from ringvet.model.experts.selection import select_detectors
from ringvet.model.privacy import SecretGenerator

MIN_CLASS_ROW_COUNT = 20


def train_expert(
    dataset: Dataset,
    level_counts: Sequence[int],
    config: EnsembleConfig,
    previous: bytes | None = None,
    seed: int | None = None,
) -> bytes | None:
    """Return an expert, or None if the noisy row count of a class is under MIN_CLASS_ROW_COUNT.

    An expert spends the whole privacy budget of every row of dataset, and None spends COUNT_SHARE.
    previous is the bank's accepted expert. A seed makes the noise predictable: it is for tests and
    benchmarks only.
    """
    generator = SecretGenerator(secrets.token_bytes(32) if seed is None else str(seed).encode())
    layout = BinLayout(level_counts)
    previous_expert = None if previous is None else Expert.from_bytes(previous, layout)
    rows = PrivateRows(dataset, layout, config, generator)
    if min(rows.fraud_count, rows.legitimate_count) < MIN_CLASS_ROW_COUNT:
        return None
    return select_detectors(rows, fit_detectors(rows, layout), previous_expert).to_bytes()
