"""The privacy boundary of expert training: every public result here is a noisy sum over rows."""

import math
from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.features import SparseMatrix
from ringvet.model.experts.gradient import GradientBasis
from ringvet.model.experts.privacy import GaussianMechanism, PrivacyBudget
from ringvet.model.privacy import SecretGenerator

COUNT_SHARE = 0.02
"""The share of each row's budget that the class counts spend."""
FRAUD_GRADIENT_SHARE, LEGITIMATE_GRADIENT_SHARE = 0.95, 0.38
"""The shares that all gradient steps together spend. The remainder is for histograms."""
LEGITIMATE_SHARE = 0.5
"""A legitimate row spends only this much, so it can join a pattern if it turns out to be fraud."""
STEP_COUNT = 120
BATCH_VALUE_COUNT, MIN_BATCH_ROW_COUNT = 200_000, 1000
"""The size of a batch of legitimate rows, in rows times columns, unless fraud rows are more."""
BATCH_COUNTS = (1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 24, 30)
"""The divisors of STEP_COUNT that may be the number of batches of legitimate rows."""
MAX_BATCH_VALUE_COUNT = 500_000
"""Rows times columns. Larger data sets are subsampled, which bounds time and memory."""


class PartlySpentDataset(Dataset):
    """Each fraud row has only its value in fraud_shares of the budget, and so weighs less."""

    def __init__(self, dataset: Dataset, fraud_shares: NDArray[np.float64]) -> None:
        super().__init__(dataset._fraud_rows, dataset._legitimate_rows)
        self.fraud_shares = fraud_shares


class _Batch:
    def __init__(self, bins: Tensor, bin_count: int, scales: Tensor, max_share: float) -> None:
        self.bins, self.scales = bins, scales
        """scales multiplies all that each row contributes."""
        self.summation = SparseMatrix.create_summation(bins, bin_count)
        self.budget = PrivacyBudget(COUNT_SHARE, max_share)


class PrivateRows:
    """One batch of fraud rows, which every step reads, and batches of legitimate rows.

    Each row draws its batch, or none, independently of all other rows. Adding a row therefore
    changes one batch by that row only. fraud_count and legitimate_count are noisy estimates of
    the rows in batches.
    """

    def __init__(
        self,
        dataset: Dataset,
        layout: BinLayout,
        config: EnsembleConfig,
        generator: SecretGenerator,
    ) -> None:
        self._mechanism = GaussianMechanism(config, generator)
        self.noise_deviation = self._mechanism.deviation
        scales = np.sqrt(
            dataset.fraud_shares
            if isinstance(dataset, PartlySpentDataset)
            else np.ones(dataset.fraud_count)
        )
        counts = torch.tensor([scales.sum(), dataset.legitimate_count], dtype=torch.float64)
        fraud_total, legitimate_total = (
            self._add_noise(counts, math.sqrt(COUNT_SHARE)).clamp(min=1).tolist()
        )
        max_batch_size = MAX_BATCH_VALUE_COUNT / layout.column_count
        self.fraud_count: float = min(fraud_total, max_batch_size)
        batch_size = max(
            BATCH_VALUE_COUNT / layout.column_count, MIN_BATCH_ROW_COUNT, self.fraud_count
        )
        self.legitimate_count: float = min(legitimate_total, BATCH_COUNTS[-1] * batch_size)
        batch_count = min(
            BATCH_COUNTS, key=lambda count: abs(count * batch_size - self.legitimate_count)
        )

        fraud_mask = (
            generator.draw_uniform(dataset.fraud_count).numpy() < self.fraud_count / fraud_total
        )
        draws = generator.draw_uniform(dataset.legitimate_count).numpy()
        indexes = np.floor(draws * (batch_count * legitimate_total / self.legitimate_count))

        def create_batch(selection: Dataset, is_fraud: bool = False) -> _Batch:
            rows, _ = selection.get_first_rows(selection.fraud_count, selection.legitimate_count)
            row_scales = torch.tensor(scales[fraud_mask]) if is_fraud else torch.ones(len(rows))
            max_share = 1 if is_fraud else LEGITIMATE_SHARE
            return _Batch(
                layout.compute_bins(rows), layout.bin_count, row_scales.float(), max_share
            )

        self._fraud = create_batch(
            dataset.select_rows(fraud_mask, np.zeros_like(indexes, bool)), is_fraud=True
        )
        self._legitimate = [
            create_batch(dataset.select_rows(np.zeros_like(fraud_mask), indexes == index))
            for index in range(batch_count)
        ]

    def release_histogram(
        self,
        compute_cells: Callable[[Tensor], Tensor],
        cell_count: int,
        *,
        is_fraud: bool,
        share: float,
    ) -> tuple[Tensor, float]:
        """Return noisy counts of one class's rows per cell, and the deviation of their noise.

        compute_cells maps each row's bins, by themselves, to a fixed number of distinct cells.
        """
        counts = torch.zeros(cell_count, dtype=torch.float64)
        for batch in [self._fraud] if is_fraud else self._legitimate:
            cells = compute_cells(batch.bins)
            scales = batch.scales.double().repeat_interleave(cells.shape[1])
            counts += cells.flatten().bincount(scales, minlength=cell_count)
            unit = batch.budget.spend_share(share) / math.sqrt(cells.shape[1])
        return self._add_noise(counts, unit), self.noise_deviation / unit

    def release_gradient(
        self, step: int, expert: Expert, basis: GradientBasis, fraud_weight: float, ratio: float
    ) -> Tensor:
        """Return the noisy gradient of the fraud rows and of step's batch of legitimate rows.

        Before clipping, the legitimate rows together weigh ratio times as much as the fraud rows.
        """
        batch_count = len(self._legitimate)
        legitimate_weight = (
            fraud_weight * ratio * self.fraud_count * batch_count / self.legitimate_count
        )
        terms = [
            (self._fraud, fraud_weight, FRAUD_GRADIENT_SHARE),
            (
                self._legitimate[step % batch_count],
                legitimate_weight,
                LEGITIMATE_GRADIENT_SHARE * batch_count,
            ),
        ]
        batches = []
        for batch, weight, share in terms:
            max_norm = batch.budget.spend_share(share / STEP_COUNT)
            errors = basis.clip_errors(expert, batch.bins, batch is self._fraud, weight, max_norm)
            batches.append((batch.summation, errors.mul_(batch.scales[:, None])))
        return self._mechanism.add_noise(basis.sum_gradients(batches))

    def _add_noise(self, counts: Tensor, unit: float) -> Tensor:
        return self._mechanism.add_noise(counts.double() * unit) / unit
