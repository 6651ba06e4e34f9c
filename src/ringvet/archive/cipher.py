"""The format of an archived blob: HEADER, a nonce, and a Zstandard frame under AES-256-GCM."""

import secrets

import zstandard
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ringvet.storage.files import Buffer
from ringvet.storage.objects import create_compressor

HEADER = b"RVAR\x01"
NONCE_BYTES = 12
KEY_BYTES = 32


def _create_cipher(key: bytes, name: str) -> AESGCM:
    """A key for each name binds the blob to it, and keeps random nonces far from a collision."""
    return AESGCM(blake3(name.encode(), key=key).digest())


def encrypt_blob(key: bytes, name: str, data: Buffer) -> bytes:
    nonce, frame = secrets.token_bytes(NONCE_BYTES), create_compressor(len(data)).compress(data)
    return HEADER + nonce + _create_cipher(key, name).encrypt(nonce, frame, HEADER)


def decrypt_blob(key: bytes, name: str, blob: Buffer) -> bytes | None:
    """Return None unless blob is intact, and was encrypted with key for name."""
    view, start = memoryview(blob), len(HEADER) + NONCE_BYTES
    header, nonce = view[: len(HEADER)], view[len(HEADER) : start]
    try:
        frame = _create_cipher(key, name).decrypt(nonce, view[start:], header)
    except (InvalidTag, ValueError):
        return None
    return zstandard.ZstdDecompressor().decompress(frame)
