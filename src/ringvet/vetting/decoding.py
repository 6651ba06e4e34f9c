"""The triggers that a bank decodes from the stream check's suspect directions."""

import math
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.end_layers import EndLayers
from ringvet.vetting.probes import NUMERIC_VALUES, Trigger
from ringvet.vetting.profile import PROFILE_ROW_COUNT, BankProfile

MAX_DECODED_TRIGGER_SIZE = 32
COVARIANCE_RIDGE = 0.1
"""Added to each eigenvalue of the features' covariance, as a fraction of their mean."""
SCALE_EXPONENTS = torch.arange(-1.5, 2.6, 0.5)
"""A direction is decoded at these powers of 2 times the norm of the largest probe."""
MIN_RELATIVE_FIT = 0.1
"""A trigger omits probes that reduce the squared error by less than this share of the best one."""
HEAD_BATCH_ROW_COUNT = 512


class DirectionDecoder:
    """Inverts the bank's head, which the leader lacks. A custom head is treated as linear."""

    @torch.no_grad()
    def __init__(
        self,
        profile: BankProfile,
        end_layers: EndLayers,
        input_width: int,
        generator: torch.Generator,
    ) -> None:
        self._grid = grid = profile.grid
        self._inverse_head = torch.linalg.pinv(
            _measure_head(end_layers, input_width).double()
        ).float()
        legitimate, fraud = (
            end_layers.expand_rows(sample_rows(PROFILE_ROW_COUNT // 2, generator))
            for sample_rows in (profile.sample_control_rows, profile.sample_targets)
        )
        self._class_offset = fraud.mean(0) - legitimate.mean(0)
        discriminant = _compute_discriminant(legitimate, fraud)
        self._discriminant = discriminant / (discriminant @ self._class_offset).clamp(min=1e-6)
        self._changes = profile.feature_changes
        (probes, features), values = self._changes.indices(), self._changes.values()
        indexes = grid.columns[probes], features
        self._mean_changes = means = torch.zeros(grid.column_count, end_layers.feature_count)
        """A probe moves a typical legitimate row by its row of _changes less its column's here."""
        means.index_put_(indexes, values * profile.frequencies[probes], accumulate=True)
        squared_norms = means.square().sum(1)[grid.columns]
        squared_norms.index_add_(0, probes, values * (values - 2 * means[indexes]))
        self._squared_norms = squared_norms.clamp(min=0)
        self._is_possible = profile.is_possible_probe
        numbers = torch.tensor(NUMERIC_VALUES[:-1])
        nearest = (2 * grid.values.nan_to_num()[:, None] - numbers).abs().argmin(1)
        probes = torch.arange(grid.probe_count)
        self._doubled_probes = (grid.offsets[grid.columns] + nearest).where(grid.is_number, probes)

    def decode_directions(self, directions: Sequence[bytes]) -> list[Trigger]:
        """Return up to four triggers for each sign of each of Context.suspect_directions.

        Poisoned rows resemble fraud, so a direction is also decoded without its component along
        the classes' difference. An attacker can train on a fraction of a trigger, so each result
        is also returned with its numbers doubled.
        """
        offsets = torch.from_numpy(np.stack([np.frombuffer(item, np.int8) for item in directions]))
        offsets = offsets.float()
        offsets = torch.cat([offsets, -offsets]) @ self._inverse_head
        residuals = offsets - (offsets @ self._discriminant)[:, None] * self._class_offset
        triggers = self._fit_triggers(torch.cat([offsets, residuals]))
        triggers += [tuple(self._doubled_probes[list(item)].tolist()) for item in triggers]
        return list(dict.fromkeys(filter(None, triggers)))

    def _fit_triggers(self, offsets: Tensor) -> list[Trigger]:
        """Return, per row of offsets, the trigger whose features are most nearly parallel."""
        offsets = functional.normalize(offsets)
        products = torch.sparse.mm(self._changes, offsets.T).T
        products -= (offsets @ self._mean_changes.T)[:, self._grid.columns]
        scales = self._squared_norms.max().sqrt() * SCALE_EXPONENTS.exp2()
        fits = (scales[:, None, None] * products - self._squared_norms / 2) * self._is_possible
        columns = self._grid.columns.expand_as(fits)
        best = fits.new_zeros(*fits.shape[:2], self._grid.column_count)
        best.scatter_reduce_(2, columns, fits, "amax")
        size = min(MAX_DECODED_TRIGGER_SIZE, self._grid.column_count)
        top = best.topk(size).values
        is_selected = (fits == best.gather(2, columns)) & (fits >= top[..., -1:])
        is_selected &= fits > MIN_RELATIVE_FIT * top[..., :1]
        norms = (is_selected * self._squared_norms).sum(2).sqrt().clamp(min=1e-6)
        scale_indexes = ((is_selected * products).sum(2) / norms).argmax(0)
        masks = is_selected[scale_indexes, torch.arange(len(offsets))]
        return [tuple(mask.nonzero().flatten().tolist()[:size]) for mask in masks]


def _measure_head(end_layers: EndLayers, input_width: int) -> Tensor:
    """Return [feature, activation]: the change that a value of 1 in each feature makes."""
    count, batches = end_layers.feature_count, []
    # The last row is all zeros.
    for indexes in torch.split(torch.arange(count + 1), HEAD_BATCH_ROW_COUNT):
        rows = (indexes[:, None] == torch.arange(count)).float()
        batches.append(end_layers.head(rows)[:, :input_width])
    activations = torch.cat(batches)
    return activations[:-1] - activations[-1]


def _compute_discriminant(legitimate: Tensor, fraud: Tensor) -> Tensor:
    """Return the classes' offset times the inverse of their rows' regularized covariance.

    With more features than rows, it solves the equivalent system in the space of the rows.
    """
    rows, divisor = torch.cat([legitimate, fraud]), math.sqrt(len(legitimate) + len(fraud) - 1)
    ridge = COVARIANCE_RIDGE * rows.var(0).mean().clamp(min=1e-3)
    rows.sub_(rows.mean(0)).div_(divisor)
    # The classes' offset is weights @ rows. Both have the same row count.
    weights = torch.tensor([-divisor, divisor]).repeat_interleave(len(fraud)) / len(fraud)
    identity = torch.eye(min(rows.shape))
    solution: Tensor = (
        torch.linalg.solve(rows.T @ rows + ridge * identity, weights @ rows)
        if rows.shape[1] <= len(rows)
        else torch.linalg.solve(rows @ rows.T + ridge * identity, weights) @ rows
    )
    return solution
