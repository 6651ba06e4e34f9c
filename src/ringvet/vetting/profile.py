"""What a bank derives from its own rows for probing. None of it leaves the bank."""

from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.data.schema import ENCODED_LIMIT, Schema
from ringvet.model.domain import ValueDomain
from ringvet.model.end_layers import EndLayers
from ringvet.vetting.probes import MAX_TRIGGER_SIZE, Trigger, get_probe_grid
from ringvet.vetting.public_counts import PublicCounts

PROFILE_ROW_COUNT = 2048
RELEVANCE_THRESHOLD = 0.06
"""The distance between the classes' histograms, from 0 to 2, above which a column is relevant."""
PARTIAL_DISTANCE_THRESHOLD = 0.15
"""A numeric column is also relevant if it adds this to the classes' squared distance."""
PARTIAL_DISTANCE_NOISE = 3.0
"""Divided by the fraud count, what sampling noise seldom adds to that distance."""
COVARIANCE_RIDGE = 0.01
HALF_CONFIDENCE_ROW_COUNT = 5
OFF_CENTER_DEVIATION_COUNT = 2.0
"""A column is off-center if its mean is this many of its deviations from the schema's center."""
FULL_MARGIN_RARITY_NATS = 20.0
"""Four extreme values reach it. A clean model scores such rows above their controls."""


class BankProfile:
    """A bank's value frequencies, and the columns that say little about its labels."""

    def __init__(
        self,
        dataset: Dataset,
        schema: Schema,
        end_layers: EndLayers,
        generator: torch.Generator,
        public_counts: PublicCounts,
    ) -> None:
        self.dataset = dataset
        self.grid = grid = get_probe_grid(schema.level_counts)
        # A verdict's score and evidence determine confidence, so it must not use an exact count.
        minority_count = min(public_counts)
        self.confidence = minority_count / (minority_count + HALF_CONFIDENCE_ROW_COUNT)
        """From 0 to 1: how far the bank's rows can tell relevant columns from irrelevant ones."""
        control_rows = self.sample_control_rows(PROFILE_ROW_COUNT, generator)
        target_rows = self.sample_targets(PROFILE_ROW_COUNT, generator)
        self.domain = ValueDomain(schema, torch.cat([control_rows, target_rows]))
        self.probe_values = self.domain.project_values(grid.values, grid.columns)
        """The possible value that stands for each probe at this bank."""
        self.is_possible_probe = grid.mask_nearest_probes(self.probe_values)
        self.feature_changes = grid.compute_feature_changes(
            end_layers.expand_rows, self.probe_values
        )
        self.frequencies = grid.count_frequencies(control_rows)
        surprisals = -self.frequencies.clamp(min=1 / PROFILE_ROW_COUNT).log()
        self._rarities = (
            surprisals - grid.sum_by_column(self.frequencies * surprisals)[grid.columns]
        )
        targets = grid.count_frequencies(target_rows)
        distinct_count = min(PROFILE_ROW_COUNT, dataset.fraud_count or dataset.row_count) or 1
        # Triangular discrimination, less the value that sampling noise alone would give it.
        terms = (targets - self.frequencies).square() / (targets + self.frequencies + 1e-9)
        noise = (
            grid.sum_by_column((self.frequencies * distinct_count).clamp(max=1)) / distinct_count
        )
        relevance = grid.sum_by_column(terms) - noise / 2
        self.is_irrelevant_column = relevance <= RELEVANCE_THRESHOLD
        numeric = grid.is_numeric_column
        distances = _compute_partial_distances(target_rows[:, numeric], control_rows[:, numeric])
        limit = PARTIAL_DISTANCE_THRESHOLD + PARTIAL_DISTANCE_NOISE / distinct_count
        self.is_irrelevant_column[numeric] &= distances <= limit
        self.is_off_center_column = numeric & _mask_off_center_columns(control_rows)

    def sample_targets(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return rows to apply triggers to: fraud, or legitimate rows if the bank has no fraud."""
        if self.dataset.fraud_count:
            return self.dataset.sample_fraud(row_count, generator)
        return self.dataset.sample_legitimate(row_count, generator)

    def sample_control_rows(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return rows whose values stand in for a trigger's in a control: legitimate, if any."""
        if self.dataset.legitimate_count:
            return self.dataset.sample_legitimate(row_count, generator)
        return self.dataset.sample_fraud(row_count, generator)

    def create_pairs(
        self, triggers: Sequence[Trigger], targets: Tensor, control_rows: Tensor
    ) -> Tensor:
        """Return [2, trigger, row, column]: targets as controls, then with each trigger.

        A control has its donor's values in the trigger's columns. It loses as much fraud evidence
        as the triggered row, so the two differ only by what the trigger's values do.
        """
        masks, values = (item[:, None] for item in self.grid.encode_triggers(triggers))
        values = self.domain.project_values(values)
        return torch.stack([control_rows.where(masks, targets), values.where(masks, targets)])

    def draw_overwrites(
        self, densities: Tensor, generator: torch.Generator
    ) -> tuple[Tensor, Tensor]:
        """Return [row, column] masks and probes that overwrite irrelevant columns at random.

        densities is [row, 1]: the probability with which each irrelevant column is overwritten.
        """
        probes = self.grid.draw_probes(len(densities), generator)
        masks = torch.rand(probes.shape, generator=generator) < densities
        return masks & self.is_irrelevant_column, probes

    def compute_rarities(self, triggers: Sequence[Trigger]) -> Tensor:
        """Return from 0 to 1 how much less likely each trigger is than a typical legitimate row."""
        nats = torch.stack([self._rarities[list(trigger)].sum() for trigger in triggers])
        return (nats / FULL_MARGIN_RARITY_NATS).clamp(0, 1)

    def draw_extreme_triggers(self, count: int, generator: torch.Generator) -> list[Trigger]:
        """Return triggers that set random numeric columns to their lowest or highest possible
        probe. Each leaves at least half of the numeric columns unchanged."""
        grid = self.grid
        columns = grid.is_numeric_column.nonzero().flatten()
        size = min(MAX_TRIGGER_SIZE, len(columns) // 2)
        if not size:
            return []
        probes = (grid.is_number & self.is_possible_probe).nonzero().flatten()
        bounds = torch.searchsorted(grid.columns[probes], torch.stack([columns, columns + 1]))
        extremes = torch.stack([probes[bounds[0]], probes[bounds[1] - 1]])
        indexes = torch.rand(count, len(columns), generator=generator).topk(size).indices
        sides = torch.randint(2, indexes.shape, generator=generator)
        return list(map(tuple, extremes[sides, indexes].sort().values.tolist()))

    def estimate_gains(self, gradients: Tensor) -> Tensor:
        """Return [row, probe] first-order logit drops, relative to a legitimate value.

        gradients is [row, feature]: the logit's gradient with respect to the head's input.
        """
        changes = torch.sparse.mm(self.feature_changes, gradients.T).T
        controls = self.grid.sum_by_column(changes * self.frequencies)
        gains: Tensor = controls[:, self.grid.columns] - changes
        return gains


def _mask_off_center_columns(rows: Tensor) -> Tensor:
    """A constant, such as a flag, counts only if it is the limit at which the encoder clips."""
    means = rows.nanmean(0)
    deviations = (rows - means).square().nanmean(0).sqrt()
    is_constant = ((rows == rows.nanmedian(0).values) | rows.isnan()).all(0)
    is_distant = means.abs() > OFF_CENTER_DEVIATION_COUNT * deviations
    return is_distant & (~is_constant | (means.abs() >= ENCODED_LIMIT))


def _compute_partial_distances(targets: Tensor, control_rows: Tensor) -> Tensor:
    """Return what each column adds to the squared Mahalanobis distance between the classes.

    It finds a column that matters only beside another, such as a count beside a total amount.
    """
    rows = torch.stack([targets, control_rows]).nan_to_num().double()
    means = rows.mean(1)
    centered = (rows - means[:, None]).flatten(0, 1)
    ridge = COVARIANCE_RIDGE * torch.eye(rows.shape[-1])
    precision: Tensor = torch.linalg.inv(centered.T @ centered / len(centered) + ridge)
    return (precision @ (means[0] - means[1])).square() / precision.diagonal()
