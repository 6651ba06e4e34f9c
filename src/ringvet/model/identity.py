"""The identity of a whole scoring model, for which a threshold holds."""

from typing import Protocol

from ringvet.protocol.document import Digest, Document, compute_digest

_MODEL_ID_LENGTH = 16


class ModelIdentity(Document):
    """The digest of each part that determines a score. None is a part that the model lacks."""

    weights_digest: Digest | None
    end_layers_digest: Digest | None
    expert_digests: dict[str, Digest]
    """By author."""
    local_model_digest: Digest | None
    calibration_digest: Digest | None

    @property
    def model_id(self) -> str:
        return compute_digest(self.to_bytes())[:_MODEL_ID_LENGTH]


class _Part(Protocol):
    def to_bytes(self) -> bytes: ...


def compute_part_digest(part: _Part | None) -> str | None:
    return None if part is None else compute_digest(part.to_bytes())
