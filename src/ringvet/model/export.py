"""A bank's self-contained model in one file: every part of its score, and its input checks."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Literal, Self

import safetensors.torch
import torch
from pydantic import Field, ValidationError, model_validator
from safetensors import SafetensorError, safe_open
from torch import Tensor

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.backbone import load_scoring_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.ensemble.ensemble import Calibration, Ensemble
from ringvet.model.ensemble.expert import ExpertSet
from ringvet.model.ensemble.local_model import LocalModel
from ringvet.model.identity import ModelIdentity, compute_part_digest
from ringvet.model.scoring import ScoringModel
from ringvet.model.weights import Weights, compute_weights_digest, view_buffer
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import write_atomically

MODEL_FILE_NAME = "model.safetensors"
_MANIFEST_KEY, _MANIFEST_DIGEST_KEY, _MODEL_ID_KEY = "ringvet", "ringvet_digest", "ringvet_model_id"
_BACKBONE_KEY, _LOCAL_MODEL_KEY, _EXPERT_PREFIX = "backbone", "local_model", "expert/"


class InvalidModelError(RingvetError):
    """An exported model is missing, corrupt or of an unknown version."""


class Manifest(Document):
    """The metadata of an exported model.

    Version 2 adds input_options and profile. Version 3 adds the fields after them, may lack the
    backbone and end layers, and is stored with its own digest.
    """

    version: Literal[1, 2, 3] = 3
    model: ModelConfig
    data_schema: Schema
    release: dict[str, str | int]
    weights_digest: Digest | None
    end_layers_digest: Digest | None
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS
    profile: TrainingProfile | None = None
    expert_digests: dict[str, Digest] = Field(default_factory=dict)
    """By author. calibration lists the experts in the order of their authors' names."""
    local_model_digest: Digest | None = None
    calibration: Calibration | None = None

    @model_validator(mode="after")
    def validate_parts(self) -> Self:
        names = set(self.profile.columns if self.profile else ())
        if names and names != set(self.data_schema.source_names):
            raise ValueError("the profile's columns are not those of the schema")
        if self.weights_digest is None and self.calibration is None:
            raise ValueError("the model has neither a backbone nor an ensemble")
        return self

    @property
    def identity(self) -> ModelIdentity:
        return ModelIdentity(
            weights_digest=self.weights_digest,
            end_layers_digest=self.end_layers_digest,
            expert_digests=self.expert_digests,
            local_model_digest=self.local_model_digest,
            calibration_digest=compute_part_digest(self.calibration),
        )


@dataclass(frozen=True)
class SerializedEnsemble:
    experts: Mapping[str, bytes]
    """By author."""
    local_model: bytes | None
    calibration: Calibration

    def compute_expert_digests(self) -> dict[str, str]:
        return {author: compute_digest(data) for author, data in sorted(self.experts.items())}

    def build_ensemble(self, schema: Schema) -> Ensemble:
        return Ensemble(*load_parts(self.experts, self.local_model, schema), self.calibration)


@lru_cache(maxsize=1)  # The banks of a simulation are exported with the same experts.
def _load_experts(experts: tuple[bytes, ...], level_counts: tuple[int, ...]) -> ExpertSet:
    return ExpertSet(experts, level_counts)


def load_parts(
    experts: Mapping[str, bytes], local_model: bytes | None, schema: Schema
) -> tuple[ExpertSet, LocalModel | None]:
    """Deserialize the experts, in the order of their authors' names, and the local model."""
    return (
        _load_experts(tuple(experts[author] for author in sorted(experts)), schema.level_counts),
        None if local_model is None else LocalModel.from_bytes(local_model),
    )


def export_model(
    directory: Path,
    config: ModelConfig,
    schema: Schema,
    weights: Weights | None,
    end_layers: EndLayers | None,
    release: Mapping[str, str | int],
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS,
    profile: TrainingProfile | None = None,
    ensemble: SerializedEnsemble | None = None,
) -> None:
    """Write the model to directory as one file, atomically replacing any earlier export."""
    local_model = ensemble.local_model if ensemble else None
    manifest = Manifest(
        model=config,
        data_schema=schema,
        release=dict(release),
        weights_digest=None if weights is None else compute_weights_digest(weights),
        end_layers_digest=compute_part_digest(end_layers),
        input_options=input_options,
        profile=profile,
        expert_digests=ensemble.compute_expert_digests() if ensemble else {},
        local_model_digest=None if local_model is None else compute_digest(local_model),
        calibration=ensemble.calibration if ensemble else None,
    )
    tensors = {
        _EXPERT_PREFIX + author: view_buffer(bytearray(data), torch.uint8)
        for author, data in (ensemble.experts.items() if ensemble else ())
    }
    if local_model is not None:
        tensors[_LOCAL_MODEL_KEY] = view_buffer(bytearray(local_model), torch.uint8)
    if weights is not None and end_layers is not None:
        tensors |= {_BACKBONE_KEY: weights, **safetensors.torch.load(end_layers.to_bytes())}
    text = manifest.model_dump_json()
    metadata = {
        _MANIFEST_KEY: text,
        _MANIFEST_DIGEST_KEY: compute_digest(text.encode()),
        _MODEL_ID_KEY: manifest.identity.model_id,
    }
    write_atomically(directory / MODEL_FILE_NAME, safetensors.torch.save(tensors, metadata), 0o600)


def load_model(directory: Path, device: str = "cpu") -> ScoringModel:
    """Load the export in directory and verify its digests."""
    path = _find_model_file(directory)
    manifest, tensors = _read_model_file(path, read_tensors=True)

    def pop_part(name: str, digest: str) -> Tensor:
        tensor = tensors.pop(name, torch.empty(0))
        _verify_digest(path, name, tensor.flatten().view(torch.uint8).numpy().data, digest)
        return tensor

    ensemble = backbone = end_layers = None
    if manifest.calibration is not None:
        experts = {
            author: pop_part(_EXPERT_PREFIX + author, digest).numpy().tobytes()
            for author, digest in manifest.expert_digests.items()
        }
        digest = manifest.local_model_digest
        local_model = pop_part(_LOCAL_MODEL_KEY, digest).numpy().tobytes() if digest else None
        ensemble = SerializedEnsemble(experts, local_model, manifest.calibration)
    if manifest.weights_digest is not None:
        weights = pop_part(_BACKBONE_KEY, manifest.weights_digest)
        end_layers = EndLayers(manifest.model, manifest.data_schema.level_counts, seed=b"").eval()
        end_layers.load_bytes(safetensors.torch.save(tensors))
        _verify_digest(path, "the end layers", end_layers.to_bytes(), manifest.end_layers_digest)
        backbone = load_scoring_backbone(manifest.model, weights, device)
    return ScoringModel(
        manifest.model,
        manifest.data_schema,
        manifest.release,
        backbone,
        end_layers,
        manifest.input_options,
        manifest.profile,
        ensemble.build_ensemble(manifest.data_schema) if ensemble else None,
        manifest.expert_digests,
    )


def load_manifest(directory: Path) -> Manifest:
    """Return the metadata of the export in directory, without reading its parts."""
    return _read_model_file(_find_model_file(directory), read_tensors=False)[0]


def _verify_digest(path: Path, name: str, data: bytes | memoryview, digest: str | None) -> None:
    if compute_digest(data) != digest:
        raise InvalidModelError(
            f"{path} is corrupt: the digest of {name} does not match. Export it again."
        )


def _find_model_file(directory: Path) -> Path:
    path = directory if directory.is_file() else directory / MODEL_FILE_NAME
    if not path.is_file():
        raise InvalidModelError(
            f"{path} does not exist. Pass the directory of an exported model, "
            "such as RUN/banks/BANK/model."
        )
    return path


def _read_model_file(path: Path, read_tensors: bool) -> tuple[Manifest, dict[str, Tensor]]:
    try:
        # safe_open opens its argument twice, and an export may replace path in between.
        with path.open("rb") as source, safe_open(f"/dev/fd/{source.fileno()}", "pt") as file:
            metadata = file.metadata() or {}
            manifest = Manifest.model_validate_json(text := metadata[_MANIFEST_KEY])
            if (digest := metadata.get(_MANIFEST_DIGEST_KEY)) or manifest.version >= 3:
                _verify_digest(path, "the manifest", text.encode(), digest)
            names = file.keys() if read_tensors else ()
            return manifest, {name: file.get_tensor(name) for name in names}
    except (SafetensorError, ValidationError, KeyError) as error:
        raise InvalidModelError(
            f"{path} is not a ringvet model of version 1 to 3, or is corrupt: {error}"
        ) from error
