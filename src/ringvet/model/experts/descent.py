"""Fits detectors by noisy gradient descent. It sees only the noisy sums of PrivateRows."""

import math

import numpy as np
import torch
from torch import Tensor

from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.features import ColumnGroups, FeatureMap
from ringvet.model.experts.gradient import GradientBasis
from ringvet.model.experts.rows import STEP_COUNT, PrivateRows

BIN_HISTOGRAM_SHARE = 0.05
RARE_BIN_COUNT = 0.01
"""The assumed row count of a bin whose noisy count is within two deviations of 0."""
MIN_VALUE_DEVIATIONS = 5.0
"""An added column gets weights only if the noisy count of its values exceeds this many."""
DETECTOR_COUNT = 16
INITIAL_BIAS = -5.8
LEGITIMATE_RATIO = 40.0
"""The weight of all legitimate rows in the loss, relative to that of all fraud rows."""
FRAUD_WEIGHT = 0.9
"""A larger weight clips more rows, which uses more of their budget and biases the gradient."""
MOMENTUM = 0.6
NOISE_STEP, MAX_STEP = 0.022, 2700.0
"""The learning rate keeps a step's noise under NOISE_STEP * sqrt(fraud_count), and is itself
under MAX_STEP / fraud_count, above which descent oscillates."""
NARROW_COLUMN_COUNTS, WHITENING_EXPONENT = (16, 26), 0.3
"""A narrow schema has few irrelevant columns to collect noise. Up to the first column count,
NOISE_STEP doubles and rare features are scaled up; both effects end at the second."""
AVERAGED_STEP_COUNT = 60
BASIS_STEP_COUNT = 4
TILT, TILTED_SHARE = 0.5, 0.8
MIN_FINE_GAIN, MAX_FINE_GAIN, RELEVANCE_GAIN, WEIGHT_GAIN = 0.05, 1.2, 3.0, 2.0
MIN_VARIANCE = 0.01
SHRINKAGE = 0.04
"""The soft threshold of the weights at each step, in deviations of the step's noise."""
MIN_COLUMN_SIGNAL = 0.5
"""A detector drops a column that varies less than this share of the noise of all steps."""


def fit_detectors(rows: PrivateRows, layout: BinLayout) -> Expert:
    """Return DETECTOR_COUNT detectors, some of which hold only noise."""
    descent = _Descent(rows, layout)
    mean = torch.zeros_like(descent.parameters)
    for step in range(STEP_COUNT):
        if step % BASIS_STEP_COUNT == 0:
            descent.update_basis()
        descent.take_step(step)
        if step >= STEP_COUNT - AVERAGED_STEP_COUNT:
            mean.add_(descent.parameters, alpha=1 / AVERAGED_STEP_COUNT)
    descent.parameters = mean
    descent.drop_noisy_columns()
    descent.parameters[-1] += math.log(LEGITIMATE_RATIO)
    return descent.create_expert()


def _mask_read_columns(counts: Tensor, deviation: float, layout: BinLayout) -> Tensor:
    """Return False for each added column whose noisy bin counts do not show any values."""
    is_read = torch.ones(layout.column_count, dtype=torch.bool)
    for column, bin_counts in enumerate(torch.split(counts, layout.column_sizes.tolist())):
        if column >= layout.founding_column_count:
            value_counts = bin_counts[:-1] if layout.is_numeric[column] else bin_counts[1:]
            min_count = MIN_VALUE_DEVIATIONS * deviation * math.sqrt(len(value_counts))
            is_read[column] = value_counts.sum() > min_count
    return is_read


class _Descent:
    """parameters is [feature + 1, detector]: the weights, then the biases."""

    def __init__(self, rows: PrivateRows, layout: BinLayout) -> None:
        self._rows, self._features = rows, FeatureMap(layout)
        self._bin_columns = ColumnGroups(layout.column_sizes)
        counts, deviation = rows.release_histogram(
            lambda bins: bins, layout.bin_count, is_fraud=False, share=BIN_HISTOGRAM_SHARE
        )
        # A feature with a prior scale of 0 has no gradient and no noise, so its weight stays 0.
        is_read = _mask_read_columns(counts, deviation, layout)
        self._features.prior_scales *= self._features.columns.expand_groups(is_read[:, None])
        counts = counts.where(counts > 2 * deviation, RARE_BIN_COUNT)
        self._legitimate_shares = self._bin_columns.normalize_groups(counts[:, None])
        narrowness = float(np.interp(layout.column_count, NARROW_COLUMN_COUNTS, (1, 0)))
        self._whitening_exponent = WHITENING_EXPONENT * narrowness
        noise_step = NOISE_STEP * (1 + narrowness) * math.sqrt(rows.fraud_count)
        self._rate = 1 / math.hypot(rows.noise_deviation / noise_step, rows.fraud_count / MAX_STEP)
        # The noise breaks the symmetry between detectors.
        self.parameters = torch.zeros(len(self._features.prior_scales) + 1, DETECTOR_COUNT)
        self.parameters[-1] = INITIAL_BIAS
        self._velocity = torch.zeros_like(self.parameters)

    def create_expert(self) -> Expert:
        return Expert(self._features.values @ self.parameters[:-1], self.parameters[-1])

    def update_basis(self) -> None:
        """Centre each detector's features at its boundary, and scale up those that it uses.

        A row's gradient has a bounded norm, so a feature that is large for no reason takes signal
        from the others.
        """
        features = self._features
        # Tilting the legitimate rows' bins by a detector estimates the rows at its boundary.
        tilts = (TILT * self.create_expert().weights).clamp_(-30, 30).exp_()
        tilted_shares = self._bin_columns.normalize_groups(self._legitimate_shares * tilts)
        relevances = self._bin_columns.sum_groups((tilted_shares - self._legitimate_shares).relu())
        self._bin_shares = self._legitimate_shares.lerp(tilted_shares, TILTED_SHARE)
        means = features.transposed_values @ self._bin_shares
        self._variances = (features.transposed_squares @ self._bin_shares - means.square()).relu_()
        fine_gains = (MIN_FINE_GAIN + RELEVANCE_GAIN * relevances).clamp(max=MAX_FINE_GAIN)
        magnitudes = self.parameters[:-1].abs().minimum(features.prior_scales)
        scales = features.prior_scales + WEIGHT_GAIN * magnitudes
        scales *= features.columns.expand_groups(fine_gains).where(features.is_fine, 1)
        scales *= (self._variances + 3 * MIN_VARIANCE) ** -self._whitening_exponent
        scales *= (scales.square() * (self._variances + MIN_VARIANCE)).sum(0).rsqrt()
        self._basis = GradientBasis(features, means, scales)
        self._step_noise = self._rate * self._rows.noise_deviation * scales

    def take_step(self, step: int) -> None:
        gradient = self._rows.release_gradient(
            step, self.create_expert(), self._basis, FRAUD_WEIGHT, LEGITIMATE_RATIO
        )
        self._velocity.lerp_(gradient.mul_(self._basis.scales), 1 - MOMENTUM)
        change = -self._rate * self._velocity
        thresholds = SHRINKAGE * self._step_noise
        shrinkage = (self.parameters + change)[:-1].clamp_(-thresholds, thresholds)
        self._move_weights(change[:-1] - shrinkage)
        self.parameters[-1] += change[-1]

    def drop_noisy_columns(self) -> None:
        """Remove the weights of columns in which a detector has accumulated only noise."""
        bins, columns = self._bin_columns, self._features.columns
        weights = self.create_expert().weights
        weights -= bins.expand_groups(bins.sum_groups(weights * self._bin_shares))
        variances = bins.sum_groups(weights.square() * self._bin_shares).clamp(min=1e-12)
        noise = STEP_COUNT * columns.sum_groups(self._step_noise.square() * self._variances)
        dropped_shares = (MIN_COLUMN_SIGNAL**2 * noise / variances).clamp(max=1) ** 3
        self._move_weights(-self.parameters[:-1] * columns.expand_groups(dropped_shares))

    def _move_weights(self, change: Tensor) -> None:
        """Change the weights of the centred features. The biases are those of uncentred ones."""
        self.parameters[:-1] += change
        self.parameters[-1] -= (change * self._basis.means).sum(0)
