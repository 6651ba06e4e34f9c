"""The concentration of a turn's gradient, relative to the spread of earlier turns' rows."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.sessions.stream_sample import StreamMoments

METRIC_NAMES = ("pooled", "local", "upward")
"""pooled whitens downward gradients by the reference, which a minority cannot control. local adds
the turn's own moment: a bank can inflate that, but it is more sensitive where each bank has levels
of its own. upward is pooled for gradients that raise logits, which can lower other rows too.
The fourth concentration of a turn, in recurrence.py, has no spectrum."""
RIDGE = 0.003
"""Added to each eigenvalue of a reference, as a fraction of their mean."""
MAX_WHITENED_EIGENVALUE = 4.0
"""Caps a turn's moment in the reference. 10% of turns then inflate it by at most 1.5."""
DIRECTION_COUNT = 24
ITERATION_COUNT = 4


@dataclass(frozen=True)
class Spectrum:
    """The DIRECTION_COUNT largest eigenvalues of a whitened moment, in descending order."""

    values: Tensor
    directions: Tensor
    """The eigenvectors as rows, mapped back to activations."""

    @property
    def concentration(self) -> float:
        return max(0.0, float(self.values[0]))


@dataclass(frozen=True)
class Reference:
    """The second moment of honest activations."""

    moment: Tensor
    ridge: float = RIDGE
    added_moment: Tensor | None = None
    """What the columns that amendments added are expected to contribute, at any bank."""

    @cached_property
    def regularized_moment(self) -> Tensor:
        moment = add_ridge(self.moment, self.ridge)
        return moment if self.added_moment is None else moment + self.added_moment

    @cached_property
    def coloring(self) -> Tensor:
        """The Cholesky factor, whose inverse whitens."""
        factor: Tensor = torch.linalg.cholesky(self.regularized_moment)
        return factor

    def measure_turn(self, moments: StreamMoments) -> list[Spectrum]:
        """Return the spectrum in each of METRIC_NAMES."""
        # The ridge must exceed the rounding errors of a huge moment of identical rows.
        excess = (moments.uniform.diagonal() - self.moment.diagonal()).mean().clamp(min=0)
        local = self.regularized_moment + moments.uniform
        local.diagonal().add_(RIDGE * excess)
        return [
            compute_spectrum(moments.downward, self.coloring),
            compute_spectrum(moments.downward, torch.linalg.cholesky(local)),
            compute_spectrum(moments.upward, self.coloring),
        ]

    def measure_net_gradient(self, moments: StreamMoments, pooled: Spectrum) -> tuple[float, float]:
        """Return StreamMeasurement's net_concentration and net_row_gradient."""
        (projection,) = self.compute_projections(pooled.directions[:1])
        upward, uniform = (
            max(0.0, float(projection @ moment @ projection))
            for moment in (moments.upward, moments.uniform)
        )
        net_concentration = max(0.0, pooled.concentration - upward)
        return net_concentration, net_concentration / (1 + uniform)

    def compute_projections(self, directions: Tensor) -> Tensor:
        """Return the rows that map activations to their whitened coordinates along directions."""
        whitened = functional.normalize(whiten_rows(directions, self.coloring))
        projections: Tensor = torch.linalg.solve_triangular(
            self.coloring, whitened, upper=False, left=False
        )
        return projections

    def add_moment(self, moment: Tensor, weight: float) -> "Reference":
        """Return the reference moved by weight towards a turn's capped moment."""
        coloring = self.coloring.double()
        whitened = whiten_rows(whiten_rows(moment.double(), coloring).T, coloring)
        values, vectors = torch.linalg.eigh(whitened)
        factor = (coloring @ vectors * values.clamp(0, MAX_WHITENED_EIGENVALUE).sqrt()).float()
        return Reference(self.moment.lerp(factor @ factor.T, weight), RIDGE, self.added_moment)


def measure_own_concentration(moments: StreamMoments, ridge: float) -> float:
    """Return the largest net concentration relative to the turn's own rows, without a reference."""
    coloring = Reference(moments.uniform, ridge).coloring
    return compute_spectrum(moments.downward - moments.upward, coloring).concentration


def create_reference(moments: Sequence[Tensor], ridge: float) -> Reference:
    """Return the mean of the more central half of moments, which excludes a deviating minority.

    The distance is the symmetric Kullback-Leibler divergence. Unlike the Frobenius norm, it is
    large for a moment that inflates a direction in which honest rows hardly vary.
    """
    regularized = torch.stack([add_ridge(moment, RIDGE) for moment in moments])
    precisions = torch.cholesky_inverse(torch.linalg.cholesky(regularized))
    traces = precisions.flatten(1) @ regularized.flatten(1).T
    count = max(1, len(moments) // 2)
    distances = (traces + traces.T).kthvalue(len(moments) // 2 + 1).values
    indexes = distances.argsort(stable=True)[:count].tolist()
    return Reference(torch.stack([moments[index] for index in indexes]).mean(0), ridge)


def compute_spectrum(moment: Tensor, coloring: Tensor) -> Spectrum:
    """Use subspace iteration, since a full decomposition would lengthen the hand-off."""

    def multiply(rows: Tensor) -> Tensor:
        vectors = torch.linalg.solve_triangular(coloring, rows, upper=False, left=False)
        return whiten_rows(vectors @ moment, coloring)

    shape = min(DIRECTION_COUNT, len(moment)), len(moment)
    product = multiply(torch.randn(shape, generator=torch.Generator().manual_seed(0)))
    for _ in range(ITERATION_COUNT):
        basis = torch.linalg.qr(product.T.double()).Q.T.float()
        product = multiply(basis)
    values, vectors = torch.linalg.eigh((product @ basis.T).double())
    return Spectrum(values.flip(0).float(), vectors.T.flip(0).float() @ basis @ coloring.T)


def whiten_rows(rows: Tensor, coloring: Tensor) -> Tensor:
    whitened: Tensor = torch.linalg.solve_triangular(coloring.T, rows, upper=True, left=False)
    return whitened


def add_ridge(moment: Tensor, ridge: float) -> Tensor:
    return moment + ridge * moment.diagonal().mean() * torch.eye(len(moment))
