"""The base class of every typed JSON document, and content digests."""

import json
from typing import Annotated, TypeVar

from blake3 import blake3
from pydantic import BaseModel, ConfigDict, FailFast, StringConstraints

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


def encode_json(value: object) -> bytes:
    """Return the canonical JSON encoding, over which digests and signatures are computed."""
    return json.dumps(value, sort_keys=True, separators=(",", ":")).encode()


def compute_digest(data: bytes | bytearray | memoryview) -> str:
    """Return the BLAKE3 digest of data in hexadecimal."""
    return blake3(data).hexdigest()
