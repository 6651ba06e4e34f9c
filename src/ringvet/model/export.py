"""A bank's self-contained model in one file: every part of its score, and its input checks."""

import json
import os
from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache
from io import BufferedReader
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from pydantic import Field, model_validator
from safetensors import SafetensorError, safe_open

from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.config import ModelConfig
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.local_model import InvalidLocalModelError, LocalModel
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import InvalidExpertError
from ringvet.model.identity import ModelIdentity, compute_input_digest, compute_part_digest
from ringvet.model.inference.ensemble import Ensemble
from ringvet.model.inference.network import LayerMismatchError, PackedBackbone, StoredEndLayers
from ringvet.model.scoring import ScoringModel, create_backbone
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import open_atomically, write_atomically

if TYPE_CHECKING:
    from ringvet.model.end_layers import EndLayers
    from ringvet.model.weights import Weights

MODEL_FILE_NAME = "model.safetensors"
_MANIFEST_KEY, _MANIFEST_DIGEST_KEY, _MODEL_ID_KEY = "ringvet", "ringvet_digest", "ringvet_model_id"
_INPUT_DIGEST_KEY = "ringvet_input_digest"
_BACKBONE_KEY, _LOCAL_MODEL_KEY, _EXPERT_PREFIX = "backbone", "local_model", "expert/"
_MAX_MALICIOUS_COUNT = 100_000
_PART_ERRORS = (
    InvalidExpertError,
    InvalidLocalModelError,
    LayerMismatchError,
    ValueError,
    LookupError,
    ArithmeticError,
)


class InvalidModelError(RingvetError):
    """An exported model is missing, corrupt or of an unknown version."""


class Manifest(Document):
    """The metadata of an exported model.

    Version 2 adds input_options and profile. Version 3 adds the fields after them, may lack the
    backbone and end layers, and is stored with its own digest.
    """

    version: Literal[1, 2, 3, 4] = 4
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
    calibration: ScoreCalibration | None = None
    does_id_cover_input: bool = Field(default=True, exclude=True)
    """False for an export of 0.5.0 or earlier. Stored as a metadata key, which those ignore."""

    @model_validator(mode="after")
    def validate_parts(self) -> Self:
        names = set(self.profile.columns if self.profile else ())
        if names and names != set(self.data_schema.required_source_names):
            raise ValueError("the profile's columns are not those of the schema")
        if self.weights_digest is None and self.calibration is None:
            raise ValueError("the model has neither a backbone nor an ensemble")
        if (self.weights_digest is None) != (self.end_layers_digest is None):
            raise ValueError("the model has only one of a backbone and end layers")
        if calibration := self.calibration:
            column_count, expert_count = len(self.data_schema.columns), len(self.expert_digests)
            if set(map(len, [calibration.value_ranges, *calibration.reference_rows])) != {
                column_count
            }:
                raise ValueError(f"the calibration is not for the schema's {column_count} columns")
            if len(calibration.expert_penalties) != expert_count:
                raise ValueError(f"the calibration is not for the model's {expert_count} experts")
            if calibration.malicious_count > _MAX_MALICIOUS_COUNT:
                raise ValueError(f"malicious_count is over {_MAX_MALICIOUS_COUNT:,}")
        elif self.expert_digests or self.local_model_digest:
            raise ValueError("the model has experts or a local model, and no calibration")
        if not isinstance(self.release.get("checkpoint_id", 0), int):
            raise ValueError("the release's checkpoint_id is not an integer")
        return self

    @property
    def input_digest(self) -> str:
        return compute_input_digest(self.data_schema, self.input_options)

    @property
    def identity(self) -> ModelIdentity:
        return ModelIdentity(
            input_digest=self.input_digest if self.does_id_cover_input else None,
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
    calibration: ScoreCalibration

    def compute_expert_digests(self) -> dict[str, str]:
        return {author: compute_digest(data) for author, data in sorted(self.experts.items())}

    def build_ensemble(self, schema: Schema) -> Ensemble:
        return Ensemble(*load_parts(self.experts, self.local_model, schema), self.calibration)


@lru_cache(maxsize=1)  # The banks of a simulation are exported with the same experts.
def _load_experts(experts: tuple[bytes, ...], level_counts: tuple[int, ...]) -> ExpertSet:
    return ExpertSet(experts, level_counts)


@lru_cache(maxsize=1)  # Most of a server's successive models have the same.
def _load_local_model(data: bytes) -> LocalModel:
    return LocalModel.from_bytes(data)


def load_parts(
    experts: Mapping[str, bytes], local_model: bytes | None, schema: Schema
) -> tuple[ExpertSet, LocalModel | None]:
    """Deserialize the experts, in the order of their authors' names, and the local model."""
    return (
        _load_experts(tuple(experts[author] for author in sorted(experts)), schema.level_counts),
        None if local_model is None else _load_local_model(local_model),
    )


def export_model(
    directory: Path,
    config: ModelConfig,
    schema: Schema,
    weights: "Weights | None",
    end_layers: "EndLayers | StoredEndLayers | None",
    release: Mapping[str, str | int],
    input_options: InputOptions = DEFAULT_INPUT_OPTIONS,
    profile: TrainingProfile | None = None,
    ensemble: SerializedEnsemble | None = None,
) -> Manifest:
    """Write the model to directory as one file, atomically replacing any earlier export."""
    from ringvet.model.weights import compute_weights_digest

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
    tensors: dict[str, NDArray[Any]] = {
        _EXPERT_PREFIX + author: np.frombuffer(data, np.uint8)
        for author, data in (ensemble.experts.items() if ensemble else ())
    }
    if local_model is not None:
        tensors[_LOCAL_MODEL_KEY] = np.frombuffer(local_model, np.uint8)
    if weights is not None and end_layers is not None:
        tensors |= {_BACKBONE_KEY: weights.numpy(), **safetensors.numpy.load(end_layers.to_bytes())}
    content = safetensors.numpy.save(tensors, _create_metadata(manifest))
    write_atomically(directory / MODEL_FILE_NAME, content, 0o600)
    return manifest


def _create_metadata(manifest: Manifest) -> dict[str, str]:
    text = manifest.model_dump_json()
    return {
        _MANIFEST_KEY: text,
        _MANIFEST_DIGEST_KEY: compute_digest(text.encode()),
        _MODEL_ID_KEY: manifest.identity.model_id,
        **({_INPUT_DIGEST_KEY: manifest.input_digest} if manifest.does_id_cover_input else {}),
    }


def export_reduced_model(source_directory: Path, model: ScoringModel, directory: Path) -> None:
    """Export model, which is the export in source_directory after exclude_experts.

    It copies byte ranges, since safetensors would hold the GIL and stop a server for 0.1 s.
    """
    assert model.ensemble is not None
    original = load_manifest(source_directory)
    fields = {"expert_digests": model.expert_digests, "calibration": model.ensemble.calibration}
    if (manifest := original.model_copy(update=fields)).identity != model.identity:
        raise InvalidModelError(f"{source_directory} has changed since it was loaded")
    authors = original.expert_digests.keys() - model.expert_digests.keys()
    omitted_names = {"__metadata__", *(_EXPERT_PREFIX + author for author in authors)}
    with _find_model_file(source_directory).open("rb") as source:
        entries = _read_header(source)
        names = sorted(entries.keys() - omitted_names, key=lambda x: entries[x]["data_offsets"])
        header: dict[str, Any] = {"__metadata__": _create_metadata(manifest)}
        offset, data_offset = 0, source.tell()
        for name in names:
            start, end = entries[name]["data_offsets"]
            header[name] = entries[name] | {"data_offsets": [offset, offset + end - start]}
            offset += end - start
        text = json.dumps(header).encode()
        text += b" " * (-len(text) % 8)
        with open_atomically(directory / MODEL_FILE_NAME, 0o600) as target:
            target.write(len(text).to_bytes(8, "little") + text)
            for start, end in (entries[name]["data_offsets"] for name in names):
                source.seek(data_offset + start)
                target.write(source.read(end - start))


def load_model(directory: Path, device: str = "cpu") -> ScoringModel:
    """Load the export in directory, and verify its digests and that its parts fit together."""
    path = _find_model_file(directory)
    manifest, tensors = _read_model_file(path, read_tensors=True)
    try:
        model = _create_model(path, manifest, tensors, device)
        if model.is_compiled:
            model.compute_logits(np.zeros((1, len(model.schema.columns)), np.float32))
    except _PART_ERRORS as error:
        raise InvalidModelError(
            f"{path} is corrupt: a part does not match its manifest: {error}. Export it again."
        ) from error
    return model


def _create_model(
    path: Path, manifest: Manifest, tensors: dict[str, NDArray[Any]], device: str
) -> ScoringModel:
    def pop_part(name: str, digest: str) -> NDArray[Any]:
        tensor = tensors.pop(name, np.empty(0))
        _verify_digest(path, name, tensor.ravel().view(np.uint8).data, digest)
        return tensor

    ensemble = backbone = end_layers = None
    if manifest.calibration is not None:
        experts = {
            author: pop_part(_EXPERT_PREFIX + author, digest).tobytes()
            for author, digest in manifest.expert_digests.items()
        }
        digest = manifest.local_model_digest
        local_model = pop_part(_LOCAL_MODEL_KEY, digest).tobytes() if digest else None
        ensemble = SerializedEnsemble(experts, local_model, manifest.calibration)
    if manifest.weights_digest is not None:
        weights = pop_part(_BACKBONE_KEY, manifest.weights_digest)
        data = safetensors.numpy.save(tensors, metadata={"version": "1"})
        _verify_digest(path, "the end layers", data, manifest.end_layers_digest)
        backbone = create_backbone(manifest.model, weights, device, manifest.weights_digest)
        is_compiled = isinstance(backbone, PackedBackbone)
        end_layers = StoredEndLayers(data) if is_compiled else _load_end_layers(manifest, data)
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
        None if manifest.does_id_cover_input else manifest.input_digest,
    )


def load_manifest(directory: Path) -> Manifest:
    """Return the metadata of the export in directory, without reading its parts."""
    return _read_model_file(_find_model_file(directory), read_tensors=False)[0]


def _load_end_layers(manifest: Manifest, data: bytes) -> "EndLayers":
    from ringvet.model.end_layers import EndLayers

    end_layers = EndLayers(manifest.model, manifest.data_schema.level_counts, seed=b"").eval()
    end_layers.load_bytes(data)
    return end_layers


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


def _assign_rule_version(manifest: Manifest, has_model_id: bool) -> Manifest:
    """Three releases wrote manifest version 3, and none of them stored its rule_version."""
    calibration, profile = manifest.calibration, manifest.profile
    if manifest.version > 3 or calibration is None:
        return manifest
    predates_0_4_0 = profile is not None and "max_clipped_shares" not in profile.model_fields_set
    rule_version = 2 if not has_model_id else 3 if predates_0_4_0 else 4
    calibration = calibration.model_copy(update={"rule_version": rule_version})
    return manifest.model_copy(update={"calibration": calibration})


def _read_header(source: BufferedReader) -> dict[str, Any]:
    """Return the header of a safetensors file, and leave source at the start of the data."""
    source.seek(0)
    return dict(json.loads(source.read(int.from_bytes(source.read(8), "little"))))


def _read_weights(source: BufferedReader) -> NDArray[np.float16]:
    """get_tensor holds the GIL while it copies, which would stop a server for 0.1 s."""
    start, end = _read_header(source)[_BACKBONE_KEY]["data_offsets"]
    source.seek(start, os.SEEK_CUR)
    weights = np.zeros((end - start) // 2, np.float16)
    source.readinto(weights.data)
    return weights


def _read_model_file(path: Path, read_tensors: bool) -> tuple[Manifest, dict[str, NDArray[Any]]]:
    try:
        # safe_open opens its argument twice, and an export may replace path in between.
        with path.open("rb") as source, safe_open(f"/dev/fd/{source.fileno()}", "np") as file:
            metadata = file.metadata() or {}
            manifest = Manifest.model_validate_json(text := metadata[_MANIFEST_KEY])
            if (digest := metadata.get(_MANIFEST_DIGEST_KEY)) or manifest.version >= 3:
                _verify_digest(path, "the manifest", text.encode(), digest)
            names = file.keys() if read_tensors else ()
            manifest = _assign_rule_version(manifest, has_model_id=_MODEL_ID_KEY in metadata)
            update = {"does_id_cover_input": _INPUT_DIGEST_KEY in metadata}
            manifest = manifest.model_copy(update=update)
            return manifest, {
                name: _read_weights(source) if name == _BACKBONE_KEY else file.get_tensor(name)
                for name in names
            }
    except (SafetensorError, ValueError, KeyError, TypeError) as error:
        raise InvalidModelError(
            f"{path} is not a ringvet model of version 1 to 4, or is corrupt: {error}"
        ) from error
