"""A bank's self-contained copy of a release: the backbone, its end layers and its input checks."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Self

import safetensors.torch
import torch
from pydantic import ValidationError, model_validator
from safetensors import SafetensorError, safe_open
from torch import Tensor

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.backbone import Backbone, load_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import Weights, compute_weights_digest
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import write_atomically

MODEL_FILE_NAME = "model.safetensors"
_BACKBONE_KEY, _MANIFEST_KEY = "backbone", "ringvet"
# Large enough for efficient matrix products, small enough to bound the activations' memory.
_BATCH_ROW_COUNT = 4096
_LINEAR_LOGIT_LIMIT = 12.0


class InvalidModelError(RingvetError):
    """An exported model is missing, corrupt or of an unknown version."""


class Manifest(Document):
    """The metadata of an exported model. Version 1 has no input_options and no profile."""

    version: Literal[1, 2] = 2
    model: ModelConfig
    data_schema: Schema
    release: dict[str, str | int]
    weights_digest: Digest
    end_layers_digest: Digest
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS
    profile: TrainingProfile | None = None

    @model_validator(mode="after")
    def validate_profile(self) -> Self:
        names = set(self.profile.columns if self.profile else ())
        if names and names != set(self.data_schema.source_names):
            raise ValueError("the profile's columns are not those of the schema")
        return self


@dataclass(frozen=True)
class ScoringModel:
    """A complete model for inference."""

    config: ModelConfig
    schema: Schema
    release: Mapping[str, str | int]
    backbone: Backbone
    end_layers: EndLayers
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS
    profile: TrainingProfile | None = None

    @torch.no_grad()
    def compute_logits(self, rows: Tensor) -> Tensor:
        """Return the fraud logit of each encoded row."""
        batches = torch.split(rows, _BATCH_ROW_COUNT)
        return torch.cat([self.end_layers(self.backbone, batch) for batch in batches])

    def compute_scores(self, rows: Tensor) -> Tensor:
        """Return scores in [0, 1] that are in the order of the logits, without new ties.

        A float64 sigmoid rounds to 1 above a logit of 37, so large logits are compressed first.
        """
        logits = self.compute_logits(rows).double()
        limited = logits.clamp(-_LINEAR_LOGIT_LIMIT, _LINEAR_LOGIT_LIMIT)
        return (limited + (logits - limited).asinh()).sigmoid()


def export_model(
    directory: Path,
    config: ModelConfig,
    schema: Schema,
    weights: Weights,
    end_layers: EndLayers,
    release: Mapping[str, str | int],
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS,
    profile: TrainingProfile | None = None,
) -> None:
    """Write the model to directory as one file, atomically replacing any earlier export."""
    manifest = Manifest(
        model=config,
        data_schema=schema,
        release=dict(release),
        weights_digest=compute_weights_digest(weights),
        end_layers_digest=compute_digest(end_layers.to_bytes()),
        input_options=input_options,
        profile=profile,
    )
    tensors = {_BACKBONE_KEY: weights, **end_layers.state_dict()}
    data = safetensors.torch.save(tensors, {_MANIFEST_KEY: manifest.model_dump_json()})
    write_atomically(directory / MODEL_FILE_NAME, data, mode=0o600)


def load_model(directory: Path, device: str = "cpu") -> ScoringModel:
    """Load the export in directory and verify its digests."""
    path = directory if directory.is_file() else directory / MODEL_FILE_NAME
    manifest, tensors = _read_model_file(path)
    weights = tensors.pop(_BACKBONE_KEY, torch.empty(0, dtype=torch.float16))
    end_layers = EndLayers(manifest.model, manifest.data_schema.level_counts, seed=b"")
    end_layers.load_bytes(safetensors.torch.save(tensors))
    if (
        compute_weights_digest(weights) != manifest.weights_digest
        or compute_digest(end_layers.to_bytes()) != manifest.end_layers_digest
    ):
        raise InvalidModelError(f"{path} is corrupt: its digests do not match. Export it again.")
    backbone = load_backbone(manifest.model, weights, device)
    return ScoringModel(
        manifest.model,
        manifest.data_schema,
        manifest.release,
        backbone,
        end_layers.eval(),
        manifest.input_options,
        manifest.profile,
    )


def _read_model_file(path: Path) -> tuple[Manifest, dict[str, Tensor]]:
    if not path.is_file():
        raise InvalidModelError(
            f"{path} does not exist. Pass the directory of an exported model, "
            "such as RUN/banks/BANK/model."
        )
    try:
        with safe_open(path, "pt") as file:
            manifest = Manifest.model_validate_json((file.metadata() or {})[_MANIFEST_KEY])
            return manifest, {name: file.get_tensor(name) for name in file.keys()}  # noqa: SIM118
    except (SafetensorError, ValidationError, KeyError) as error:
        raise InvalidModelError(
            f"{path} is not a version 1 or 2 ringvet model, or is corrupt: {error}"
        ) from error
