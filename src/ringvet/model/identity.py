"""The identity of a whole scoring model, for which a threshold holds."""

from typing import Protocol

from pydantic import Field

from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.protocol.document import Digest, Document, compute_digest, encode_json

_MODEL_ID_LENGTH = 16
_NON_VALUE_OPTIONS = {
    *("separator", "quoting", "encoding", "stored_format"),
    *("id_columns", "fraud_values", "legitimate_values"),
}
"""They locate the cells of a file, or concern columns that are not scored."""


class ModelIdentity(Document):
    """The digest of each part that determines a score. None is a part that the model lacks."""

    weights_digest: Digest | None
    end_layers_digest: Digest | None
    expert_digests: dict[str, Digest]
    """By author."""
    local_model_digest: Digest | None
    calibration_digest: Digest | None
    input_digest: Digest | None = Field(default=None, exclude_if=lambda digest: digest is None)
    """None for an export of 0.5.0 or earlier with its own options, which so keeps its ID."""

    @property
    def model_id(self) -> str:
        return compute_digest(self.to_bytes())[:_MODEL_ID_LENGTH]


def compute_input_digest(schema: Schema, options: InputOptions) -> str:
    """Return the digest of everything that decides how the values of a row are encoded."""
    stored_columns = options.stored_format.columns if options.stored_format else {}
    # Defaults are left out, so that a key that a later release adds changes no ID.
    inputs = [
        schema.model_dump(mode="json", exclude_defaults=True),
        options.model_dump(mode="json", exclude_defaults=True, exclude=_NON_VALUE_OPTIONS),
        {name: keys for name, item in stored_columns.items() if (keys := item.model_dump())},
    ]
    return compute_digest(encode_json(inputs))


class _Part(Protocol):
    def to_bytes(self) -> bytes: ...


def compute_part_digest(part: _Part | None) -> str | None:
    return None if part is None else compute_digest(part.to_bytes())
