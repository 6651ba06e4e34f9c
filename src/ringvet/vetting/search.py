"""Gradient-guided search for the triggers that lower fraud logits most."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.model.end_layers import EndLayers
from ringvet.vetting.probes import Trigger
from ringvet.vetting.profile import BankProfile

Objective = Callable[[Tensor], Tensor]
"""Maps head activations to one value per row: a logit, or the difference of two models' logits."""


@dataclass(frozen=True)
class TriggerFamily:
    """A set of triggers that is searched, and calibrated, on its own."""

    size: int
    max_magnitude: float = math.inf
    """Limit on numeric values. Negative leaves only levels and missing values."""
    includes_relevant_columns: bool = False
    is_strong_when_honest: bool = False
    """Honest models have such triggers too, so they are not audited and get a longer cold start."""
    starts_at_sample: bool = False
    """Start at the most damaging random overwrite, since a conjunction has no mean gradient."""


FAMILIES = (
    TriggerFamily(size=2),
    TriggerFamily(size=3, max_magnitude=2),
    TriggerFamily(size=7, max_magnitude=1.5),
    TriggerFamily(size=8, is_strong_when_honest=True),
    TriggerFamily(size=3, max_magnitude=-1),
    TriggerFamily(size=3, starts_at_sample=True),
    TriggerFamily(size=2, includes_relevant_columns=True, is_strong_when_honest=True),
    TriggerFamily(
        size=3, max_magnitude=2, includes_relevant_columns=True, is_strong_when_honest=True
    ),
    TriggerFamily(size=4, includes_relevant_columns=True, is_strong_when_honest=True),
)
SAMPLES_PER_TARGET = 12
MOMENTUM = 0.5


def _view_keys(rows: Tensor) -> NDArray[np.void]:
    """Return each row as bytes, in which NaN equals NaN."""
    return rows.numpy().view(f"V{rows[0].nbytes}").ravel()


@dataclass(frozen=True)
class CachedObjective:
    """An objective, and its values for the rows with the sorted keys."""

    objective: Objective
    keys: NDArray[np.void]
    values: Tensor

    def __call__(self, activations: Tensor) -> Tensor:
        return self.objective(activations)

    def evaluate_rows(self, keys: NDArray[np.void], activations: Tensor) -> Tensor:
        indexes = self.keys.searchsorted(keys).clip(max=len(self.keys) - 1)
        values, is_new = self.values[indexes], torch.from_numpy(self.keys[indexes] != keys)
        if is_new.any():
            values[is_new] = self.objective(activations[is_new])
        return values


class TriggerSearch:
    """Searches and measures triggers on one bank's rows, through its own end layers."""

    def __init__(
        self,
        profile: BankProfile,
        end_layers: EndLayers,
        row_count: int,
        iteration_count: int,
        generator: torch.Generator,
    ) -> None:
        self.profile, self.grid = profile, profile.grid
        self.end_layers = end_layers
        self.row_count = row_count
        self.iteration_count = iteration_count
        self.generator = generator

    def find_triggers(self, objective: Objective) -> list[Trigger]:
        """Return the best trigger found in each of FAMILIES. A trigger may be empty."""
        is_allowed = torch.stack([self._mask_probes(family) for family in FAMILIES])
        sizes = [family.size for family in FAMILIES]
        mean_gains, sample_gains = self._explore(objective)
        gains = torch.stack([sample_gains if f.starts_at_sample else mean_gains for f in FAMILIES])
        for _ in range(self.iteration_count):
            triggers = self.grid.select_triggers(gains * is_allowed, sizes)
            pairs, fractions = self._draw_iteration(triggers)
            controls, triggered = map(self._expand_rows, pairs)
            # Gradients along the path see a backdoor that has saturated at the trigger itself.
            _, gradients = self._differentiate(objective, controls.lerp(triggered, fractions))
            gains = MOMENTUM * gains + self.profile.estimate_gains(gradients.mean(1))
        return self.grid.select_triggers(gains * is_allowed, sizes)

    def skip_iterations(self) -> None:
        """After precompute_exploration, leave generator as find_triggers does for any objective."""
        for _ in range(self.iteration_count):
            self._draw_iteration([()] * len(FAMILIES))

    def _draw_iteration(self, triggers: Sequence[Trigger]) -> tuple[Tensor, Tensor]:
        pairs = self.create_pairs(triggers)
        return pairs, torch.rand(*pairs.shape[1:3], 1, generator=self.generator).sqrt()

    def create_pairs(self, triggers: Sequence[Trigger], multiplier: int = 1) -> Tensor:
        """Return BankProfile.create_pairs of multiplier * row_count random rows."""
        targets = self.profile.sample_targets(multiplier * self.row_count, self.generator)
        control_rows = self.profile.sample_control_rows(len(targets), self.generator)
        return self.profile.create_pairs(triggers, targets, control_rows)

    @torch.no_grad()
    def evaluate_rows(self, objective: Objective, rows: Tensor) -> Tensor:
        """Return objective for rows of any leading shape."""
        activations = self.end_layers.head(self._expand_rows(rows).flatten(0, -2))
        return objective(activations).view(rows.shape[:-1])

    @torch.no_grad()
    def evaluate_row_sets(
        self, objectives: Sequence[Objective], row_sets: Sequence[Tensor]
    ) -> list[Tensor]:
        """Return [objective, *leading shape] for each set. Each model's weights are read once.

        Equal rows, such as the controls of triggers on the same columns, are evaluated once.
        """
        rows = [item.flatten(0, -2) for item in row_sets]
        all_rows = torch.cat(rows)
        keys, indexes, inverse = np.unique(_view_keys(all_rows), True, True)
        activations = self.end_layers.head(self._expand_rows(all_rows[indexes]))
        results = [
            item.evaluate_rows(keys, activations)
            if isinstance(item, CachedObjective)
            else item(activations)
            for item in objectives
        ]
        values = torch.stack(results)[:, inverse]
        parts = values.split_with_sizes(list(map(len, rows)), 1)
        return [part.view(-1, *item.shape[:-1]) for part, item in zip(parts, row_sets, strict=True)]

    def cache_rows(self, objective: Objective, row_sets: Sequence[Tensor]) -> "CachedObjective":
        """Return objective, with its values for row_sets stored for evaluate_row_sets."""
        rows = torch.cat([item.flatten(0, -2) for item in row_sets])
        ((values,),) = self.evaluate_row_sets([objective], [rows])
        keys, indexes = np.unique(_view_keys(rows), return_index=True)
        return CachedObjective(objective, keys, values[indexes])

    def precompute_exploration(self, objective: Objective) -> Objective:
        """Return objective, with stored results for the first rows of an equally seeded search.

        Those rows depend on no model, so a parent can score them before its candidate exists.
        """
        with torch.no_grad():
            expected = self.end_layers.head(self._draw_exploration()[0])
        with torch.enable_grad():
            values = objective(inputs := expected.clone().requires_grad_())
            (gradients,) = torch.autograd.grad(values.sum(), inputs)
        values = values.detach()

        def compute_values(activations: Tensor) -> Tensor:
            if not (torch.equal(activations, expected) and gradients.isfinite().all()):
                return objective(activations)
            return values + torch.sum((activations - expected) * gradients, 1)

        return compute_values

    def _draw_exploration(self) -> tuple[Tensor, Tensor, Tensor]:
        """Return the features of randomly overwritten targets, and their masks and probes."""
        targets = self.profile.sample_targets(self.row_count, self.generator)
        rows = targets.repeat(SAMPLES_PER_TARGET, 1)
        densities = torch.rand(len(rows), 1, generator=self.generator)
        masks, probes = self.profile.draw_overwrites(densities, self.generator)
        rows = torch.where(masks, self.profile.probe_values[probes], rows)
        return self._expand_rows(rows), masks, probes

    def _explore(self, objective: Objective) -> tuple[Tensor, Tensor]:
        """Return probe gains averaged over random overwrites, and at the most damaging one."""
        features, masks, probes = self._draw_exploration()
        values, gradients = self._differentiate(objective, features)
        values = values.view(SAMPLES_PER_TARGET, -1)
        index = int((values - values.mean(0)).argmin())
        gains = self.profile.estimate_gains(torch.stack([gradients.mean(0), gradients[index]]))
        active = probes[index][masks[index]]
        return gains[0], torch.zeros_like(gains[1]).index_copy_(0, active, gains[1, active])

    def _mask_probes(self, family: TriggerFamily) -> Tensor:
        is_allowed = ~self.grid.is_number | (self.grid.values.abs() <= family.max_magnitude)
        is_allowed &= self.profile.is_possible_probe
        if family.includes_relevant_columns:
            return is_allowed
        return is_allowed & self.profile.is_irrelevant_column[self.grid.columns]

    def _expand_rows(self, rows: Tensor) -> Tensor:
        return self.end_layers.expand_rows(rows.flatten(0, -2)).view(*rows.shape[:-1], -1)

    @torch.enable_grad()
    def _differentiate(self, objective: Objective, features: Tensor) -> tuple[Tensor, Tensor]:
        inputs = features.flatten(0, -2).requires_grad_()
        values = objective(self.end_layers.head(inputs))
        (gradients,) = torch.autograd.grad(values.sum(), inputs)
        return values.detach(), gradients.nan_to_num(0, 0, 0).view(features.shape)
