"""The secret from which a bank derives its row noise and its sampling."""

from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from ringvet.protocol.statements import Signer
from ringvet.storage.files import PRIVATE_FILE_MODE, DiskFullError, write_atomically

PRIVATE_SEED_FILE = "private.seed"
_SEED_BYTES = 32
_SIGNED_MESSAGE = b"ringvet private seed v1"
"""No statement has this payload, so its Ed25519 signature is deterministic and never published."""


def read_private_seed(state_directory: Path) -> bytes | None:
    """Return the stored seed, or None if it is missing or damaged."""
    path = state_directory / PRIVATE_SEED_FILE
    content = path.read_bytes() if path.exists() else b""
    seed, checksum = content[:_SEED_BYTES], content[_SEED_BYTES:]
    # A file of 0.3.0 or earlier has no checksum.
    is_intact = checksum in (b"", blake3(seed).digest())
    return seed if is_intact and len(seed) == _SEED_BYTES and any(seed) else None


def store_private_seed(state_directory: Path, seed: bytes) -> None:
    write_atomically(
        state_directory / PRIVATE_SEED_FILE, seed + blake3(seed).digest(), PRIVATE_FILE_MODE
    )


def derive_private_seed(signer: Signer) -> bytes:
    return blake3(signer.sign(_SIGNED_MESSAGE)).digest(_SEED_BYTES)


def load_private_seed(state_directory: Path, signer: Signer) -> int:
    """Return the stored seed, or else derive it from signer.

    Each new seed gives a replica one more independent draw of every row's noise. The file
    preserves the seed across a key rotation, and the derivation across the loss of state_directory.
    """
    stored_seed = read_private_seed(state_directory)
    seed = stored_seed or derive_private_seed(signer)
    if not stored_seed or (state_directory / PRIVATE_SEED_FILE).stat().st_size == _SEED_BYTES:
        with suppress(DiskFullError):  # The next start derives the same seed and tries again.
            store_private_seed(state_directory, seed)
    return int.from_bytes(seed)
