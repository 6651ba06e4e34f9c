"""Differentially private training of a bank's expert. See docs/expert-privacy.md."""

import math
import secrets
from collections.abc import Sequence

import torch

from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.expert import MAX_DETECTOR_COUNT, Expert
from ringvet.model.ensemble.expert_batches import GradientQuery, RowBatch
from ringvet.model.ensemble.expert_bins import BinLayout
from ringvet.model.ensemble.expert_features import FeatureMap
from ringvet.model.ensemble.expert_privacy import GaussianMechanism
from ringvet.model.privacy import SecretGenerator

MIN_FRAUD_COUNT = 20
COUNT_SHARE, HISTOGRAM_SHARE = 0.01, 0.04
DETECTOR_COUNT, STEP_COUNT, AVERAGED_STEP_COUNT = 16, 120, 48
BATCH_ROW_COUNT, MAX_BATCH_COUNT, MAX_BATCH_VALUE_COUNT = 2000, 30, 500_000
LEGITIMATE_RATIO, CLIP_NORM, BIAS_SCALE = 20.0, 0.18, 0.3


def train_expert(
    dataset: Dataset,
    level_counts: Sequence[int],
    config: EnsembleConfig,
    previous: bytes | None = None,
    seed: int | None = None,
) -> bytes | None:
    """Return an expert, or None if a noisy count of fraud rows is under MIN_FRAUD_COUNT.

    Either result spends the whole privacy budget of every row of dataset. previous is the bank's
    accepted expert. A seed makes the noise predictable: it is for tests and benchmarks only.
    """
    generator = SecretGenerator(secrets.token_bytes(32) if seed is None else str(seed).encode())
    layout, mechanism = BinLayout(level_counts), GaussianMechanism(config, generator)
    counts = torch.tensor([dataset.fraud_count, dataset.legitimate_count]).double()
    counts = mechanism.add_noise(counts * COUNT_SHARE**0.5) / COUNT_SHARE**0.5
    if counts.min() < MIN_FRAUD_COUNT:
        return None
    fraud_count = min(float(counts[0]), MAX_BATCH_VALUE_COUNT / len(level_counts))
    batch_size = max(BATCH_ROW_COUNT, fraud_count)
    legitimate_count = min(float(counts[1]), MAX_BATCH_COUNT * batch_size)
    batch_count = math.ceil(legitimate_count / batch_size)
    sample = dataset.select_rows(
        (generator.draw_uniform(dataset.fraud_count) < fraud_count / counts[0]).numpy(),
        (generator.draw_uniform(dataset.legitimate_count) < legitimate_count / counts[1]).numpy(),
    )
    rows, labels = sample.get_first_rows(sample.fraud_count, sample.legitimate_count)
    bins = layout.compute_bins(rows)
    fraud = RowBatch(bins[labels], layout.bin_count, True, 1 - COUNT_SHARE)
    bins = bins[~labels]
    indexes = (generator.draw_uniform(len(bins)) * batch_count).long()
    batches = [
        RowBatch(bins[indexes == index], layout.bin_count, False, 1 - COUNT_SHARE - HISTOGRAM_SHARE)
        for index in range(batch_count)
    ]
    histogram = bins.flatten().bincount(minlength=layout.bin_count).double()
    histogram = mechanism.add_noise(histogram * math.sqrt(HISTOGRAM_SHARE / layout.column_count))
    histogram = histogram.where(histogram > 2 * mechanism.deviation, 1e-6)
    shares = torch.cat(
        [part / part.sum() for part in torch.split(histogram, layout.column_sizes.tolist())]
    )
    features = FeatureMap(layout, shares)

    step_norm = math.sqrt(1.3 / STEP_COUNT)
    weight = step_norm / CLIP_NORM
    legitimate_weight = weight * LEGITIMATE_RATIO * fraud_count * batch_count / legitimate_count
    rate = 5 / math.hypot(mechanism.deviation * STEP_COUNT**0.5 / 1.2, fraud_count * step_norm / 30)
    weights = torch.zeros(len(features.prior_scales), DETECTOR_COUNT)
    biases = torch.full((DETECTOR_COUNT,), -5.7)
    velocity, bias_velocity = torch.zeros_like(weights), torch.zeros_like(biases)
    mean_weights, mean_biases = torch.zeros_like(weights), torch.zeros_like(biases)
    for step in range(STEP_COUNT):
        norms = features.compute_column_norms(weights / features.prior_scales)
        scales = features.prior_scales * features.expand_columns(
            (1 + 4 * norms.clamp(max=2)) ** 0.4
        )
        scales *= ((features.variances + 0.01) @ scales.square()).rsqrt()
        table, offsets = features.compute_bin_weights(weights)
        squares, square_offsets = features.compute_bin_squares(scales.square())
        query = GradientQuery(
            Expert(table, biases + offsets), squares, square_offsets + BIAS_SCALE**2
        )
        sums, totals = fraud.sum_errors(query, weight, step_norm)
        other_sums, other_totals = batches[step % batch_count].sum_errors(
            query, legitimate_weight, 1.3 * step_norm * batch_count**0.5
        )
        totals += other_totals
        gradient = mechanism.add_noise(scales * features.sum_features(sums + other_sums, totals))
        weights -= rate * velocity.lerp_(scales * gradient, 0.35)
        biases -= rate * bias_velocity.lerp_(
            BIAS_SCALE * mechanism.add_noise(BIAS_SCALE * totals), 0.35
        )
        noise = rate * mechanism.deviation * scales / features.expand_columns(1 + norms)
        weights -= weights.clamp(-0.09 * noise, 0.09 * noise)
        weights *= features.expand_columns(
            (1 - 0.22 / features.compute_column_norms(weights / noise)).relu()
        )
        if step >= STEP_COUNT - AVERAGED_STEP_COUNT:
            mean_weights += weights / AVERAGED_STEP_COUNT
            mean_biases += biases / AVERAGED_STEP_COUNT
    table, offsets = features.compute_bin_weights(mean_weights)
    biases = mean_biases + offsets + math.log(LEGITIMATE_RATIO)
    if previous is not None:
        kept = Expert.from_bytes(previous, layout)
        table = torch.cat([table, kept.weights], 1)[:, :MAX_DETECTOR_COUNT]
        biases = torch.cat([biases, kept.biases])[:MAX_DETECTOR_COUNT] - math.log(2)
    return Expert(table, biases).to_bytes()
