"""Feature selection from the bank's side of the cut."""

import torch
from torch import Tensor

from ringvet.model.privacy import SecretGenerator

REFERENCE_FEATURE_COUNT = 5
RELEVANCE_THRESHOLD = 0.2
"""A feature gets half the noise at this fraction of the top features' sensitivity."""
NOISE_LEVELS = (0.5, 2.0)
"""Lower levels gain nothing and are skipped. Higher ones are reduced to the upper limit."""


class FeatureNoise:
    """Adds noise to the features that the loss is least sensitive to.

    The head's rotation hides the features from the backbone, so the server cannot penalise the
    weights of irrelevant ones. Noise on a feature acts as such a penalty.
    """

    def __init__(self, noise_per_feature: float, feature_count: int) -> None:
        self._noise_level = min(noise_per_feature * feature_count, NOISE_LEVELS[1])
        self.is_enabled = self._noise_level >= NOISE_LEVELS[0]
        self._squared_gradients = torch.zeros(feature_count)

    def perturb_features(self, features: Tensor, generator: SecretGenerator) -> Tensor:
        """Return features plus noise in proportion to each feature's deviation in the batch.

        Back-propagation through the result, or record_gradient, updates the sensitivities.
        """
        if not self.is_enabled:
            return features
        features = features.detach()
        if self._squared_gradients.any():
            deviations = (features - features.mean(0)).square().mean(0).sqrt()
            sensitivities = self._squared_gradients.sqrt()
            top = sensitivities.topk(min(REFERENCE_FEATURE_COUNT, len(sensitivities))).values
            relevance = sensitivities / (RELEVANCE_THRESHOLD * top.mean())
            deviations *= self._noise_level / (1 + relevance**4)
            features = features.addcmul(generator.draw_normal(features.shape), deviations)
        features.requires_grad_().register_hook(self.record_gradient)  # type: ignore[no-untyped-call]
        return features

    def record_gradient(self, gradient: Tensor) -> None:
        self._squared_gradients += gradient.square().sum(0)
