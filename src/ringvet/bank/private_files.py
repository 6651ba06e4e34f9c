"""The format of a bank's private arrays: a hexadecimal digest, then a safetensors file."""

from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import safetensors.numpy
import structlog
from numpy.typing import NDArray

from ringvet.protocol.document import Document, compute_digest

logger = structlog.get_logger()

Header = TypeVar("Header", bound=Document)
Arrays = dict[str, NDArray[Any]]

_DIGEST_LENGTH = 64
_HEADER_KEY = "header"


def encode_private_file(header: Document | bytes, **values: NDArray[Any] | bytes | None) -> bytes:
    """Bytes are stored as an array of uint8, and a value of None is left out."""
    header_bytes = header if isinstance(header, bytes) else header.to_bytes()
    arrays = {
        name: np.frombuffer(value, np.uint8) if isinstance(value, bytes) else value.copy("C")
        for name, value in (values | {_HEADER_KEY: header_bytes}).items()
        if value is not None
    }
    data = safetensors.numpy.save(arrays)
    return compute_digest(data).encode() + data


def is_intact(content: bytes) -> bool:
    return compute_digest(content[_DIGEST_LENGTH:]).encode() == content[:_DIGEST_LENGTH]


def read_private_file(path: Path, header_type: type[Header]) -> tuple[Header, Arrays, str] | None:
    """Return the header, the arrays and the digest, or None if path is absent or damaged."""
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    if not is_intact(content):
        logger.error("private_file_damaged", path=str(path))
        return None
    return decode_private_file(content, header_type)


def decode_private_file(content: bytes, header_type: type[Header]) -> tuple[Header, Arrays, str]:
    """Return the header, the arrays and the digest of content, for which is_intact is true."""
    arrays = safetensors.numpy.load(content[_DIGEST_LENGTH:])
    header = header_type.model_validate_json(arrays.pop(_HEADER_KEY).tobytes())
    return header, arrays, content[:_DIGEST_LENGTH].decode()


def get_bytes(arrays: Arrays, name: str) -> bytes | None:
    return arrays[name].tobytes() if name in arrays else None
