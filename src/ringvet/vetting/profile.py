"""What a bank derives from its own rows for probing. None of it leaves the bank."""

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.end_layers import EndLayers
from ringvet.vetting.probes import ProbeGrid

PROFILE_ROW_COUNT = 2048
RELEVANCE_THRESHOLD = 0.06
"""The distance between the classes' histograms, from 0 to 2, above which a column is relevant."""
HALF_CONFIDENCE_ROW_COUNT = 5


class BankProfile:
    """A bank's value frequencies, and the columns that say little about its labels."""

    def __init__(
        self, dataset: Dataset, grid: ProbeGrid, end_layers: EndLayers, generator: torch.Generator
    ) -> None:
        self.dataset = dataset
        self.grid = grid
        minority_count = min(dataset.fraud_count, dataset.legitimate_count)
        self.confidence = minority_count / (minority_count + HALF_CONFIDENCE_ROW_COUNT)
        """From 0 to 1: how far the bank's rows can tell relevant columns from irrelevant ones."""
        self.feature_changes = grid.compute_feature_changes(end_layers.expand_rows)
        self.frequencies = grid.count_frequencies(self.sample_donors(PROFILE_ROW_COUNT, generator))
        targets = grid.count_frequencies(self.sample_targets(PROFILE_ROW_COUNT, generator))
        distinct_count = min(PROFILE_ROW_COUNT, dataset.fraud_count or dataset.row_count) or 1
        # Triangular discrimination, less the value that sampling noise alone would give it.
        terms = (targets - self.frequencies).square() / (targets + self.frequencies + 1e-9)
        noise = (
            grid.sum_by_column((self.frequencies * distinct_count).clamp(max=1)) / distinct_count
        )
        relevance = grid.sum_by_column(terms) - noise / 2
        self.is_irrelevant_column = relevance <= RELEVANCE_THRESHOLD

    def sample_targets(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return rows to apply triggers to: fraud, or legitimate rows if the bank has no fraud."""
        if self.dataset.fraud_count:
            return self.dataset.sample_fraud(row_count, generator)
        return self.dataset.sample_legitimate(row_count, generator)

    def sample_donors(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return rows whose values stand in for a trigger's in a control: legitimate, if any."""
        if self.dataset.legitimate_count:
            return self.dataset.sample_legitimate(row_count, generator)
        return self.dataset.sample_fraud(row_count, generator)

    def draw_overwrites(
        self, densities: Tensor, generator: torch.Generator
    ) -> tuple[Tensor, Tensor]:
        """Return [row, column] masks and probes that overwrite irrelevant columns at random.

        densities is [row, 1]: the probability with which each irrelevant column is overwritten.
        """
        probes = self.grid.draw_probes(len(densities), generator)
        masks = torch.rand(probes.shape, generator=generator) < densities
        return masks & self.is_irrelevant_column, probes

    def estimate_gains(self, gradients: Tensor) -> Tensor:
        """Return [row, probe] first-order logit drops, relative to a legitimate value.

        gradients is [row, feature]: the logit's gradient with respect to the head's input.
        """
        changes = torch.sparse.mm(self.feature_changes, gradients.T).T
        controls = self.grid.sum_by_column(changes * self.frequencies)
        gains: Tensor = controls[:, self.grid.columns] - changes
        return gains
