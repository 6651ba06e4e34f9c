"""A complete model for inference: the backbone, a bank's end layers and its ensemble.

The built-in layers run on the CPU as compiled kernels. Only custom layers and CUDA import torch.
"""

import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any, Generic, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import ENCODED_LIMIT, Schema
from ringvet.model.arrays import AnyArray, Array, Rows, convert_like, convert_to_numpy, is_tensor
from ringvet.model.compilation import compile_kernel
from ringvet.model.config import ModelConfig
from ringvet.model.identity import ModelIdentity, compute_input_digest, compute_part_digest
from ringvet.model.inference.ensemble import Ensemble
from ringvet.model.inference.network import Network, PackedBackbone, StoredEndLayers
from ringvet.model.parallel import Batch, Result, count_workers, list_batch_slices, map_in_threads

if TYPE_CHECKING:
    from ringvet.model.backbone import Backbone
    from ringvet.model.end_layers import EndLayers

_MAX_BATCH_ROW_COUNT = 8192
_MAX_BATCH_MULTIPLICATION_COUNT = 60_000_000_000
_LINEAR_LOGIT_LIMIT = 12.0
_ENCODING_ADVICE = (
    "Score raw values with ringvet.Scorer, or read a file with ringvet.data.loading."
    "iterate_batches(path, model.schema, model.input_options, require_label=False)."
)


class PartScores(NamedTuple, Generic[Array]):
    """The float64 columns of `predict --parts`, in [0, 1]. None is a part that the model lacks."""

    fraud: Array
    backbone: Array | None
    expert: Array | None
    local: Array | None
    floor: Array


@dataclass(frozen=True)
class ScoringModel:
    """backbone and end_layers are None without a release. ensemble is then never None.

    The methods take encoded rows as a NumPy array or a tensor, and return the same kind.
    """

    config: ModelConfig
    schema: Schema
    release: Mapping[str, str | int]
    backbone: "PackedBackbone | Backbone | None"
    end_layers: "StoredEndLayers | EndLayers | None"
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS
    profile: TrainingProfile | None = None
    ensemble: Ensemble | None = None
    expert_digests: Mapping[str, str] = field(default_factory=dict)
    """By author."""
    omitted_input_digest: str | None = None
    """The input_digest that the ID leaves out: that of an export of 0.5.0 or earlier."""

    @cached_property
    def identity(self) -> ModelIdentity:
        backbone, ensemble = self.backbone, self.ensemble
        if backbone is None or isinstance(backbone, PackedBackbone):
            weights_digest = backbone.digest if backbone else None
        else:
            from ringvet.model.weights import compute_weights_digest

            # The conversion is exact, since the vector was converted from a float16 checkpoint.
            weights_digest = compute_weights_digest(backbone.vector.half().cpu())
        input_digest = compute_input_digest(self.schema, self.input_options)
        return ModelIdentity(
            input_digest=None if input_digest == self.omitted_input_digest else input_digest,
            weights_digest=weights_digest,
            end_layers_digest=compute_part_digest(self.end_layers),
            expert_digests=dict(self.expert_digests),
            local_model_digest=compute_part_digest(ensemble.local_model if ensemble else None),
            calibration_digest=compute_part_digest(ensemble.calibration if ensemble else None),
        )

    @property
    def is_compiled(self) -> bool:
        """Whether no part runs in torch."""
        return self.backbone is None or isinstance(self.backbone, PackedBackbone)

    @cached_property
    def batch_row_count(self) -> int:
        """The rows of a concurrent batch: at most a second of one core, which bounds its memory."""
        config = self.config
        count = 2 * config.block_count * config.width * config.hidden_width
        if not self.is_compiled:
            from ringvet.model.weights import count_active_parameters

            count = count_active_parameters(config)
        return min(math.ceil(_MAX_BATCH_MULTIPLICATION_COUNT / count), _MAX_BATCH_ROW_COUNT)

    def exclude_experts(self, authors: Container[str]) -> "ScoringModel":
        """Return this model without the experts of authors. No part is loaded or packed again."""
        assert self.ensemble is not None
        digests = {key: item for key, item in self.expert_digests.items() if key not in authors}
        indexes = [index for index, key in enumerate(sorted(self.expert_digests)) if key in digests]
        model = replace(
            self, ensemble=self.ensemble.select_experts(indexes), expert_digests=digests
        )
        vars(model)["_run_layers"] = self._run_layers
        return model

    def map_batches(
        self, function: Callable[[Batch], Result], batches: Iterable[Batch]
    ) -> Iterator[Result]:
        """Yield the results of function, which scores with this model, from all usable cores."""
        if self.is_compiled:
            return map_in_threads(function, batches, count_workers())
        from ringvet.model.threads import map_batches

        return map_batches(function, batches)

    def compute_backbone_logits(self, rows: Array) -> Array | None:
        """Return the logit of each encoded row by the backbone and the end layers alone."""
        if (run_layers := self._run_layers) is None:
            return None
        values, ensemble = convert_to_numpy(rows), self.ensemble
        logits = ensemble.evaluate_part(run_layers, values) if ensemble else run_layers(values)
        return convert_like(logits, rows)

    def compute_logits(self, rows: Array) -> Array:
        """Return the fraud logit of each encoded row, from every part that the model has."""
        if len(rows) > _MAX_BATCH_ROW_COUNT:
            values, slices = (
                convert_to_numpy(rows),
                list_batch_slices(len(rows), _MAX_BATCH_ROW_COUNT),
            )
            return convert_like(
                np.concatenate([self.compute_logits(values[i]) for i in slices]), rows
            )
        logits = self.compute_backbone_logits(rows)
        if self.ensemble is not None:
            return self.ensemble.compute_logits(rows, logits)
        assert logits is not None
        return logits

    def compute_scores(self, rows: Array) -> Array:
        """Return the fraud_score of each encoded row; raise ValueError if rows is not encoded."""
        self._validate_rows(rows)
        return convert_to_scores(self.compute_logits(rows))

    def compute_part_scores(self, rows: Array) -> PartScores[Array]:
        """Without an ensemble, floor is 0, since a backdoor can lower the score without limit."""
        values = self._validate_rows(rows)
        backbone = self.compute_backbone_logits(values)
        logits = [backbone, backbone, None, None, np.full(len(values), -np.inf)]
        if self.ensemble is not None:
            parts = self.ensemble.compute_part_logits(values, backbone)
            logits = [parts.fraud, backbone, parts.expert, parts.local, parts.floor]
        scores: list[Any] = [None if item is None else convert_to_scores(item) for item in logits]
        scores[-1] = np.fmin(scores[-1], scores[0])  # Rounding could reverse their order.
        return PartScores._make(
            item if item is None else convert_like(item, rows) for item in scores
        )

    @cached_property
    def _run_layers(self) -> Callable[[Rows], NDArray[Any]] | None:
        backbone, end_layers = self.backbone, self.end_layers
        if backbone is None or end_layers is None:
            return None
        if isinstance(backbone, PackedBackbone):
            stored = StoredEndLayers(end_layers.to_bytes())
            return Network(self.config, self.schema.level_counts, backbone, stored).compute_logits
        assert not isinstance(end_layers, StoredEndLayers)
        return partial(_run_modules, backbone, end_layers)

    def _validate_rows(self, rows: AnyArray) -> Rows:
        columns, advice = self.schema.columns, _ENCODING_ADVICE
        if not (is_tensor(rows) or isinstance(rows, np.ndarray)):
            raise ValueError(f"rows is a {type(rows).__name__}, expected a Tensor. {advice}")
        if rows.shape[1:] != (len(columns),):
            raise ValueError(
                f"rows has shape {list(rows.shape)}, expected [row_count, {len(columns)}]. {advice}"
            )
        values, level_counts = (
            convert_to_numpy(rows),
            np.array(self.schema.level_counts, np.float32),
        )
        is_index = (values >= 0) & (values < level_counts) & (values == values.round())
        is_invalid = np.where(level_counts > 0, ~is_index, np.abs(values) > ENCODED_LIMIT)
        if is_invalid.any():
            row_index, column_index = np.argwhere(is_invalid)[0]
            raise ValueError(
                f"rows[{row_index}, {column_index}] = {values[row_index, column_index]:g} is not "
                f'an encoded value of column "{columns[column_index].name}". {advice}'
            )
        return values

    def describe_parts(self) -> str:
        """Return a phrase such as "release 7, 20 experts and the local model"."""
        parts = [] if self.backbone is None else [f"release {self.release.get('checkpoint_id')}"]
        if expert_count := len(self.expert_digests):
            parts.append(f"{expert_count} expert{'s' * (expert_count > 1)}")
        if self.ensemble is not None and self.ensemble.local_model is not None:
            parts.append("the local model")
        return " and ".join(filter(None, [", ".join(parts[:-1]), parts[-1]]))


def _run_modules(backbone: "Backbone", end_layers: "EndLayers", rows: Rows) -> NDArray[Any]:
    import torch

    batches = torch.split(torch.from_numpy(rows), _MAX_BATCH_ROW_COUNT)
    with torch.no_grad():
        return torch.cat([end_layers(backbone, batch) for batch in batches]).numpy()


def create_backbone(
    config: ModelConfig, weights: AnyArray, device: str = "cpu", digest: str | None = None
) -> "PackedBackbone | Backbone":
    """Return the backbone of a ScoringModel. digest is that of weights, if it is known."""
    weights = np.asarray(weights)
    if device != "cpu" or config.factory:
        import torch

        from ringvet.model.backbone import load_scoring_backbone
        from ringvet.model.devices import parse_device

        if config.factory or parse_device(device).type != "cpu":
            return load_scoring_backbone(config, torch.tensor(weights), device)
    return PackedBackbone(config, weights, digest)


def convert_to_scores(logits: Array) -> Array:
    """Return scores in [0, 1] that are in the order of logits, without new ties.

    A float64 sigmoid rounds to 1 above a logit of 37, so large logits are compressed first.
    """
    return convert_like(_convert_to_scores(convert_to_numpy(logits, np.float64)), logits)


@compile_kernel()
def _convert_to_scores(logits: Any) -> Any:
    scores = np.empty(len(logits))
    for index, logit in enumerate(logits):
        limited = min(max(logit, -_LINEAR_LOGIT_LIMIT), _LINEAR_LOGIT_LIMIT)
        scores[index] = 1 / (1 + math.exp(-limited - math.asinh(logit - limited)))
    return scores
