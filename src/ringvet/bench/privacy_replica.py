"""What a curious replica recovers from the frames of one turn."""

from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset, RowTransform
from ringvet.model.batches import Batch, compute_classification_loss, sample_labelled_rows
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.metrics import compute_pr_auc
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind

KNOWN_ROW_COUNT = 1000
SEPARATION_ROW_COUNT = 8192
SEPARATION_ITERATION_COUNT = 60
ALIGNMENT_ITERATION_COUNT = 30
ALIGNMENT_ROW_COUNT = 3000
RIDGE_PENALTY = 1e-3


@dataclass(frozen=True)
class Transcript:
    """One turn in wire order. rows and labels are the truth, used for scoring the attacks."""

    activations: Tensor
    outputs: Tensor
    gradients: Tensor
    rows: Tensor
    labels: Tensor


class _RecordingSource:
    def __init__(self, dataset: Dataset, plan: TurnPlan, add_noise: RowTransform) -> None:
        self._dataset, self._plan, self._add_noise = dataset, plan, add_noise
        self._generator = torch.Generator().manual_seed(0)
        self.batches: list[tuple[Tensor, Tensor]] = []

    def create_batch(self, step: int) -> Batch:
        rows, labels = sample_labelled_rows(self._dataset, self._plan, self._generator)
        self.batches.append((rows, labels))
        noisy_rows = torch.from_numpy(self._add_noise(rows.numpy()))
        return Batch(noisy_rows, lambda logits: compute_classification_loss(logits, labels))


class RecordingSession(BankSession):
    """An honest session that keeps the values of every frame, and the rows behind them."""

    def __init__(
        self,
        config: ModelConfig,
        end_layers: EndLayers,
        dataset: Dataset,
        plan: TurnPlan,
        add_noise: RowTransform,
    ) -> None:
        self._source = _RecordingSource(dataset, plan, add_noise)
        super().__init__(config, end_layers, self._source, plan)
        self._recording_codec = FrameCodec(config, plan.max_batch_row_count)
        self._steps: list[tuple[Tensor, ...]] = []

    def get_transcript(self) -> Transcript:
        return Transcript(*map(torch.cat, zip(*self._steps, strict=True)))

    def _train_tail(self, frame: Frame) -> bytes:
        step = self._awaiting_outputs[0]
        reply = super()._train_tail(frame)
        gradients = self._recording_codec.decode(reply, (FrameKind.OUTPUT_GRADIENT,)).values
        truth = (values[step.row_order] for values in self._source.batches[step.index])
        self._steps.append((step.activations.detach(), frame.values, gradients, *truth))
        return reply


def attack_labels(transcript: Transcript) -> dict[str, float]:
    """Return the PR-AUC of label recovery without auxiliary data."""
    predictions = transcript.outputs.logsumexp(1)
    # Only the outputs that dominate the log-sum-exp carry a gradient; the rest is noise.
    errors = -(transcript.gradients * transcript.outputs.softmax(1)).sum(1)
    combined = predictions / predictions.std() + errors / errors.std()
    return {
        name: compute_pr_auc(scores, transcript.labels)
        for name, scores in {"outputs": predictions, "gradients": errors, "both": combined}.items()
    }


def attack_features(
    transcript: Transcript, end_layers: EndLayers, auxiliary_rows: Tensor, is_numeric: Tensor
) -> dict[str, float]:
    """Return the mean squared correlation of each attack's estimates with the numeric columns.

    end_layers supplies the public feature expansion only. auxiliary_rows come from other banks.
    """
    activations, truth = transcript.activations, transcript.rows[:, is_numeric].nan_to_num()
    sources = separate_sources(activations[:SEPARATION_ROW_COUNT])
    auxiliary_features = end_layers.expand_rows(auxiliary_rows)
    aligned = align_distributions(activations, auxiliary_features)
    decoded = predict_linearly(
        auxiliary_features, auxiliary_rows[:, is_numeric].nan_to_num(), aligned
    )
    known, unknown = slice(KNOWN_ROW_COUNT), slice(KNOWN_ROW_COUNT, None)
    predicted = predict_linearly(activations[known], truth[known], activations[unknown])
    return {
        # Each column is credited with its best source, although the replica cannot name it.
        "blind": float(correlate_columns(truth[: len(sources)], sources).square().amax(1).mean()),
        "auxiliary": float(correlate_columns(truth, decoded).diagonal().relu().square().mean()),
        "known rows": float(
            correlate_columns(truth[unknown], predicted).diagonal().square().mean()
        ),
    }


def correlate_columns(first: Tensor, second: Tensor) -> Tensor:
    """Return the correlation of each column of first with each column of second."""
    first, second = (torch.nn.functional.normalize(x - x.mean(0), dim=0) for x in (first, second))
    return first.T @ second


def predict_linearly(
    inputs: Tensor, targets: Tensor, new_inputs: Tensor, penalty: float = RIDGE_PENALTY
) -> Tensor:
    """Fit a ridge regression from inputs to targets, and apply it to new_inputs."""
    centered = inputs - inputs.mean(0)
    gram = centered.T @ centered
    gram += penalty * gram.diagonal().mean() * torch.eye(len(gram))
    coefficients: Tensor = torch.linalg.solve(gram, centered.T @ targets)
    return (new_inputs - inputs.mean(0)) @ coefficients + targets.mean(0)


def separate_sources(mixtures: Tensor) -> Tensor:
    """Return independent components (symmetric FastICA) and principal components."""
    scores, _ = _compute_principal_components(mixtures)
    deviations = scores.std(0)
    whitened = (scores / deviations)[:, deviations > 0.02 * deviations[0]]
    unmixing = torch.eye(whitened.shape[1])
    for _ in range(SEPARATION_ITERATION_COUNT):
        contrast = (whitened @ unmixing).tanh()
        unmixing = _orthogonalize(
            whitened.T @ contrast / len(whitened) - unmixing * (1 - contrast.square()).mean(0)
        )
    return torch.cat([whitened @ unmixing, scores], 1)


def align_distributions(observed: Tensor, reference: Tensor) -> Tensor:
    """Return observed rotated into the coordinates of reference, without any known pair.

    It starts by matching principal axes, then alternates between nearest neighbours and the best
    rotation onto them, on a growing number of axes.
    """
    source, _ = _compute_principal_components(observed)
    target, axes = _compute_principal_components(reference)
    width = min(source.shape[1], target.shape[1])
    source = source[:, :width] * (target[:, 0].std() / source[:, 0].std())
    sample, target = source[:ALIGNMENT_ROW_COUNT], target[:ALIGNMENT_ROW_COUNT, :width]
    rotation = torch.eye(width)
    for iteration in range(ALIGNMENT_ITERATION_COUNT):
        used = slice(4 + 2 * iteration)
        neighbours = torch.cdist((sample @ rotation)[:, used], target[:, used]).argmin(1)
        rotation = _orthogonalize(sample.T @ target[neighbours])
    return source @ rotation @ axes[:width] + reference.mean(0)


def _compute_principal_components(values: Tensor) -> tuple[Tensor, Tensor]:
    """Return the scores and the axes, with signs chosen so that every skewness is positive."""
    centered = values - values.mean(0)
    axes = torch.linalg.eigh(centered.T @ centered).eigenvectors.T.flip(0)
    axes *= torch.where((centered @ axes.T).pow(3).sum(0) < 0, -1.0, 1.0)[:, None]
    return centered @ axes.T, axes


def _orthogonalize(matrix: Tensor) -> Tensor:
    left, _, right = torch.linalg.svd(matrix.double())
    return torch.mm(left, right).float()
