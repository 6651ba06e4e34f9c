"""The privacy accounting of expert training. docs/expert-privacy.md has the argument.

Training reads rows only through sums with Gaussian noise. A row that adds a vector of norm c to a
sum with noise of deviation s spends (c / s)^2. While every row's total stays within mu^2, all the
sums together are mu-Gaussian differentially private, even if c and s are chosen adaptively.
"""

import math
from functools import cache

import torch
from opacus.accountants.analysis import gdp
from scipy import optimize
from torch import Tensor

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.privacy import SecretGenerator

ROUNDING_MARGIN = 1e-3
"""The share of mu that is left unspent, to cover float32 rounding in norms and budgets."""


@cache
def compute_mu(epsilon: float, delta: float) -> float:
    """Return the mu of Gaussian differential privacy that training may spend for (epsilon, delta).

    Opacus's conversion is exact for Gaussian mechanisms. Its central-limit approximation for
    subsampling is not used.
    """
    mu = optimize.brentq(lambda mu: gdp.delta_eps_mu(eps=epsilon, mu=mu) - delta, 1e-3, 10)
    return float(mu) * (1 - ROUNDING_MARGIN)


class GaussianMechanism:
    """Adds noise to sums. A contribution of norm 1 spends a row's whole budget."""

    def __init__(self, config: EnsembleConfig, generator: SecretGenerator) -> None:
        self.deviation = 1 / compute_mu(config.epsilon, config.delta)
        self._generator = generator

    def add_noise(self, sums: Tensor) -> Tensor:
        """Return sums plus noise. The noise is drawn and added in float64."""
        uniform = self._generator.draw_uniform(sums.numel()).view(sums.shape)
        noise = uniform.mul_(2).sub_(1).erfinv_().mul_(math.sqrt(2) * self.deviation)
        return noise.add_(sums).float()


class RowBudgets:
    """The squared norm that each row may still contribute. It is as secret as the rows."""

    def __init__(self, row_count: int, budget_share: float) -> None:
        self._remaining = torch.full((row_count,), budget_share)

    def spend_norms(self, norms: Tensor) -> Tensor:
        """Return norms, each reduced to what its row has left, and charge the rows for them."""
        granted = torch.minimum(norms, self._remaining.sqrt())
        self._remaining.sub_(granted.square()).clamp_(min=0)
        return granted
