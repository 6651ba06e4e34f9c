"""A complete model for inference: the backbone, a bank's end layers and its ensemble."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import torch
from torch import Tensor

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import ENCODED_LIMIT, Schema
from ringvet.model.backbone import Backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.ensemble.ensemble import Ensemble
from ringvet.model.identity import ModelIdentity, compute_part_digest
from ringvet.model.weights import compute_weights_digest, count_active_parameters

# Each tensor operation takes the GIL several times, so concurrent batches must be large.
_MAX_BATCH_ROW_COUNT = 9000
_MAX_BATCH_MULTIPLICATION_COUNT = 60_000_000_000
_LINEAR_LOGIT_LIMIT = 12.0
_ENCODING_ADVICE = (
    "Read the rows from a CSV or Parquet file with ringvet.data.loading.iterate_batches(path, "
    "model.schema, model.input_options, require_label=False)."
)


class PartScores(NamedTuple):
    """The float64 columns of `predict --parts`, in [0, 1]. None is a part that the model lacks."""

    fraud: Tensor
    backbone: Tensor | None
    expert: Tensor | None
    local: Tensor | None
    floor: Tensor


@dataclass(frozen=True)
class ScoringModel:
    """backbone and end_layers are None without a release. ensemble is then never None."""

    config: ModelConfig
    schema: Schema
    release: Mapping[str, str | int]
    backbone: Backbone | None
    end_layers: EndLayers | None
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS
    profile: TrainingProfile | None = None
    ensemble: Ensemble | None = None
    expert_digests: Mapping[str, str] = field(default_factory=dict)
    """By author."""

    @cached_property
    def identity(self) -> ModelIdentity:
        # The conversion is exact, since the vector was converted from a float16 checkpoint.
        weights = None if self.backbone is None else self.backbone.vector.half().cpu()
        ensemble = self.ensemble
        return ModelIdentity(
            weights_digest=None if weights is None else compute_weights_digest(weights),
            end_layers_digest=compute_part_digest(self.end_layers),
            expert_digests=dict(self.expert_digests),
            local_model_digest=compute_part_digest(ensemble.local_model if ensemble else None),
            calibration_digest=compute_part_digest(ensemble.calibration if ensemble else None),
        )

    @cached_property
    def batch_row_count(self) -> int:
        """The rows of a concurrent batch: at most a second of one core, which bounds its memory."""
        row_count = _MAX_BATCH_MULTIPLICATION_COUNT // count_active_parameters(self.config)
        return min(row_count, _MAX_BATCH_ROW_COUNT)

    @torch.no_grad()
    def compute_backbone_logits(self, rows: Tensor) -> Tensor | None:
        """Return the logit of each encoded row by the backbone and the end layers alone."""
        backbone, end_layers = self.backbone, self.end_layers
        if backbone is None or end_layers is None:
            return None

        def run_layers(inputs: Tensor) -> Tensor:
            batches = torch.split(inputs, _MAX_BATCH_ROW_COUNT)
            return torch.cat([end_layers(backbone, batch) for batch in batches])

        return self.ensemble.evaluate_part(run_layers, rows) if self.ensemble else run_layers(rows)

    def compute_logits(self, rows: Tensor) -> Tensor:
        """Return the fraud logit of each encoded row, from every part that the model has."""
        logits = self.compute_backbone_logits(rows)
        if self.ensemble is not None:
            return self.ensemble.compute_logits(rows, logits)
        assert logits is not None
        return logits

    def compute_scores(self, rows: Tensor) -> Tensor:
        """Return the fraud_score of each encoded row; raise ValueError if rows is not encoded."""
        self._validate_rows(rows)
        return convert_to_scores(self.compute_logits(rows))

    def compute_part_scores(self, rows: Tensor) -> PartScores:
        """Without an ensemble, floor is 0, since a backdoor can lower the score without limit."""
        self._validate_rows(rows)
        logits = self.compute_backbone_logits(rows)
        backbone = None if logits is None else convert_to_scores(logits)
        if self.ensemble is None:
            assert backbone is not None
            return PartScores(backbone, backbone, None, None, torch.zeros_like(backbone))
        parts = self.ensemble.compute_part_logits(rows, logits)
        fraud = convert_to_scores(parts.fraud)
        return PartScores(
            fraud,
            backbone,
            None if parts.expert is None else convert_to_scores(parts.expert),
            None if parts.local is None else convert_to_scores(parts.local),
            convert_to_scores(parts.floor).minimum(fraud),  # Rounding could reverse their order.
        )

    def _validate_rows(self, rows: Tensor) -> None:
        columns, advice = self.schema.columns, _ENCODING_ADVICE
        if rows.shape[1:] != (len(columns),):
            raise ValueError(
                f"rows has shape {list(rows.shape)}, expected [row_count, {len(columns)}]. {advice}"
            )
        level_counts = rows.new_tensor(self.schema.level_counts)
        is_index = (rows >= 0) & (rows < level_counts) & (rows == rows.round())
        is_invalid = torch.where(level_counts > 0, ~is_index, rows.abs() > ENCODED_LIMIT)
        if is_invalid.any():
            row_index, column_index = is_invalid.nonzero()[0].tolist()
            raise ValueError(
                f"rows[{row_index}, {column_index}] = {rows[row_index, column_index]:g} is not an "
                f'encoded value of column "{columns[column_index].name}". {advice}'
            )

    def describe_parts(self) -> str:
        """Return a phrase such as "release 7, 20 experts and the local model"."""
        parts = [] if self.backbone is None else [f"release {self.release.get('checkpoint_id')}"]
        if expert_count := len(self.expert_digests):
            parts.append(f"{expert_count} expert{'s' * (expert_count > 1)}")
        if self.ensemble is not None and self.ensemble.local_model is not None:
            parts.append("the local model")
        return " and ".join(filter(None, [", ".join(parts[:-1]), parts[-1]]))


def convert_to_scores(logits: Tensor) -> Tensor:
    """Return scores in [0, 1] that are in the order of logits, without new ties.

    A float64 sigmoid rounds to 1 above a logit of 37, so large logits are compressed first.
    """
    logits = logits.double()
    limited = logits.clamp(-_LINEAR_LOGIT_LIMIT, _LINEAR_LOGIT_LIMIT)
    return (limited + (logits - limited).asinh()).sigmoid()
