"""The privacy accounting of expert training. docs/privacy.md has the argument.

Training reads rows only through sums with Gaussian noise. A sum to which a row adds a vector of
norm at most c, with noise of deviation s, spends (c / s)^2. Sums that spend mu^2 in all are
together mu-Gaussian differentially private, even if each query depends on earlier answers.
"""

import math
from functools import cache

from scipy import optimize, special
from torch import Tensor

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.privacy import SecretGenerator

ROUNDING_MARGIN = 1e-3
"""The share of mu that is left unspent, to cover float32 rounding in norms and sums."""


def compute_delta(epsilon: float, mu: float) -> float:
    """Return the smallest delta for which a mu-Gaussian mechanism is (epsilon, delta)-private.

    This is exact: the two normal distributions' mass where the privacy loss exceeds epsilon.
    """
    first, second = (float(special.ndtr(sign * mu / 2 - epsilon / mu)) for sign in (1, -1))
    return first - math.exp(epsilon) * second


@cache
def compute_mu(epsilon: float, delta: float) -> float:
    """Return the mu of Gaussian differential privacy that may be spent for (epsilon, delta)."""
    mu = optimize.brentq(lambda mu: compute_delta(epsilon, mu) - delta, 1e-3, 10)
    return float(mu) * (1 - ROUNDING_MARGIN)


def subtract_spent_share(config: EnsembleConfig, spent_share: float) -> EnsembleConfig:
    """Return config with the epsilon that a row has left after it has spent that share of mu^2."""
    if not spent_share:
        return config
    mu = compute_mu(config.epsilon, config.delta) * math.sqrt(1 - spent_share)
    epsilon = optimize.brentq(lambda item: compute_delta(item, mu) - config.delta, 0, 500)
    return config.model_copy(update={"epsilon": float(epsilon)})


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


class PrivacyBudget:
    """The squared norm that each of a group of rows has contributed to noisy sums."""

    def __init__(self, spent_share: float, max_share: float = 1.0) -> None:
        self.spent_share, self._max_share = spent_share, max_share

    def spend_share(self, share: float) -> float:
        """Charge share of the budget, and return the norm that it allows each row to add."""
        if self.spent_share + share > self._max_share + 1e-9:
            raise ValueError(
                f"share {share:g} exceeds the privacy budget: {self.spent_share:g} is spent"
            )
        self.spent_share += share
        return math.sqrt(share)
