"""The base class of every typed JSON document, and content digests."""

import json
from typing import Annotated, ClassVar, Self, TypeVar

from blake3 import blake3
from pydantic import (
    BaseModel,
    ConfigDict,
    FailFast,
    StringConstraints,
    ValidationInfo,
    model_validator,
)

Digest = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]
Item = TypeVar("Item")
Items = Annotated[tuple[Item, ...], FailFast()]
"""Stops at the first invalid item, since an error takes a hundred times the bytes of its input."""


class Document(BaseModel):
    """An immutable value that rejects unknown fields and non-finite numbers."""

    model_config = ConfigDict(
        frozen=True,
        extra="forbid",
        allow_inf_nan=False,
        ser_json_bytes="base64",
        val_json_bytes="base64",
    )

    def to_bytes(self, exclude: set[str] | None = None) -> bytes:
        return encode_json(self.model_dump(mode="json", exclude=exclude))

    @classmethod
    def parse_report(cls, data: bytes) -> Self:
        """Parse a replica's unsigned reply, without the fields that a newer release has added."""
        return cls.model_validate_json(data, extra="ignore")


class EvolvingDocument(Document):
    """A document whose stored copies may contain fields that have since been removed.

    Stored documents are JSON, and model_validate_json ignores retired_fields. In any other input,
    such as a user's TOML file, they are an error. Signatures must cover the stored text.
    """

    retired_fields: ClassVar[frozenset[str]] = frozenset()

    @model_validator(mode="before")
    @classmethod
    def drop_retired_fields(cls, data: object, info: ValidationInfo) -> object:
        if not isinstance(data, dict) or not (names := cls.retired_fields & data.keys()):
            return data
        if info.mode != "json":
            raise ValueError(
                f"no longer supported: {', '.join(sorted(names))}. Delete each of these keys "
                "(see docs/upgrading.md)"
            )
        return {name: value for name, value in data.items() if name not in names}


def encode_json(value: object) -> bytes:
    """Return the canonical JSON encoding, over which digests and signatures are computed."""
    return json.dumps(value, sort_keys=True, separators=(",", ":")).encode()


def compute_digest(data: bytes | bytearray | memoryview) -> str:
    """Return the BLAKE3 digest of data in hexadecimal."""
    return blake3(data).hexdigest()
