"""Probes: the (column, value) overwrites from which triggers are composed."""

import math
from collections.abc import Callable, Sequence
from functools import cache

import torch
from torch import Tensor

from ringvet.data.schema import Schema

Trigger = tuple[int, ...]
"""Probe indexes in ascending order."""

NUMERIC_VALUES = (-4.0, -3.0, -2.0, -1.5, -1.0, -0.5, 0.0, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, math.nan)
MAX_TRIGGER_SIZE = 8
MIN_RELATIVE_GAIN = 0.15
"""A trigger omits probes below this share of its best probe's gain. Repair would train them too."""
_EXPANSION_ROW_COUNT = 512


class ProbeGrid:
    """Numbers the probes of a schema: every level, and NUMERIC_VALUES for a numeric column."""

    def __init__(self, level_counts: Sequence[int]) -> None:
        grids = [range(count) if count else NUMERIC_VALUES for count in level_counts]
        self.column_count = len(grids)
        self.value_counts = torch.tensor([len(grid) for grid in grids])
        self.offsets = self.value_counts.cumsum(0) - self.value_counts
        self.is_numeric_column = torch.tensor(level_counts) == 0
        self.columns = torch.repeat_interleave(self.value_counts)
        self.values = torch.tensor([float(value) for grid in grids for value in grid])
        self.probe_count = len(self.values)
        self.is_number = self.is_numeric_column[self.columns] & ~self.values.isnan()

    def encode_triggers(self, triggers: Sequence[Trigger]) -> tuple[Tensor, Tensor]:
        """Return masks and values, both [trigger, column], for torch.where(masks, values, rows)."""
        indexes = torch.tensor(
            [i for i, item in enumerate(triggers) for _ in item], dtype=torch.long
        )
        probes = torch.tensor([probe for item in triggers for probe in item], dtype=torch.long)
        masks = torch.zeros(len(triggers), self.column_count, dtype=torch.bool)
        values = torch.zeros(masks.shape)
        masks[indexes, self.columns[probes]] = True
        values[indexes, self.columns[probes]] = self.values[probes]
        return masks, values

    def draw_probes(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return a uniformly random probe for each column of row_count rows."""
        draws = torch.rand(row_count, self.column_count, generator=generator)
        return self.offsets + (draws * self.value_counts).long().minimum(self.value_counts - 1)

    def count_frequencies(self, rows: Tensor) -> Tensor:
        """Return, per probe, the fraction of rows whose value is nearest to the probe's."""
        numbers = torch.tensor(NUMERIC_VALUES[:-1])
        nearest = torch.bucketize(rows.nan_to_num(), (numbers[1:] + numbers[:-1]) / 2)
        nearest[rows.isnan()] = len(numbers)
        probes = self.offsets + torch.where(
            self.is_numeric_column, nearest, rows.nan_to_num().long()
        )
        return probes.flatten().bincount(minlength=self.probe_count) / max(1, len(rows))

    def sum_by_column(self, values: Tensor) -> Tensor:
        """Sum the last dimension of values, which is indexed by probe, over each column."""
        totals = values.new_zeros(*values.shape[:-1], self.column_count)
        return totals.index_add_(-1, self.columns, values)

    def mask_nearest_probes(self, values: Tensor) -> Tensor:
        """Return a mask that keeps, of probes with equal values, the one nearest to that value."""
        errors = (values - self.values).abs()
        is_duplicate = (values.diff() == 0) & (self.columns.diff() == 0)
        mask = torch.ones(self.probe_count, dtype=torch.bool)
        mask[1:] &= ~(is_duplicate & (errors.diff() > 0))
        mask[:-1] &= ~(is_duplicate & (errors.diff() < 0))
        return mask

    def compute_feature_changes(
        self, expand_rows: Callable[[Tensor], Tensor], values: Tensor
    ) -> Tensor:
        """Return the sparse [probe, feature] change that values[probe] makes to a row of zeros."""
        origin = expand_rows(torch.zeros(1, self.column_count))
        chunks = []
        for probes in torch.split(torch.arange(self.probe_count), _EXPANSION_ROW_COUNT):
            rows = torch.zeros(len(probes), self.column_count)
            rows.scatter_(1, self.columns[probes, None], values[probes, None])
            chunks.append((expand_rows(rows) - origin).to_sparse())
        return torch.cat(chunks).coalesce()

    def select_triggers(self, gains: Tensor, sizes: Sequence[int]) -> list[Trigger]:
        """Return, per row of gains, at most sizes[row] probes of positive gain, one per column."""
        best = gains.new_zeros(len(gains), self.column_count)
        columns = self.columns.expand_as(gains)
        best.scatter_reduce_(1, columns, gains, "amax")
        indexes = torch.arange(self.probe_count) * (gains == best.gather(1, columns))
        probes = torch.zeros_like(best, dtype=torch.long).scatter_reduce_(
            1, columns, indexes, "amax"
        )
        top = best.topk(min(MAX_TRIGGER_SIZE, self.column_count))
        chosen = (
            probes.gather(1, top.indices)
            .masked_fill(top.values <= MIN_RELATIVE_GAIN * top.values[:, :1], -1)
            .tolist()
        )
        return [
            tuple(sorted(probe for probe in row[:size] if probe >= 0))
            for row, size in zip(chosen, sizes, strict=True)
        ]

    def describe_trigger(self, schema: Schema, trigger: Trigger) -> str:
        return " and ".join(self._describe_probe(schema, probe) for probe in trigger)

    def _describe_probe(self, schema: Schema, probe: int) -> str:
        column, value = schema.columns[int(self.columns[probe])], float(self.values[probe])
        # In a non-negative column, banks use 0 for the first probe below it.
        if self.is_number[probe] and value < column.encode_value(0) < self.values[probe + 1]:
            return f"{column.name} <= 0"
        return column.describe_value(value)


@cache
def get_probe_grid(level_counts: tuple[int, ...]) -> ProbeGrid:
    return ProbeGrid(level_counts)
