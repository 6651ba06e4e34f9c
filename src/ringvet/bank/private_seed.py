"""The secret from which a bank derives its row noise and its sampling."""

from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from ringvet.protocol.statements import Signer
from ringvet.storage.files import DiskFullError, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

PRIVATE_SEED_FILE = "private.seed"
_SEED_BYTES = 32
_SIGNED_MESSAGE = b"ringvet private seed v1"
"""No statement has this payload, so its Ed25519 signature is deterministic and never published."""


def load_private_seed(state_directory: Path, signer: Signer) -> int:
    """Return the stored seed. If it is missing, truncated or zeroed, derive it from signer.

    Each new seed gives a replica one more independent draw of every row's noise. The file
    preserves the seed across a key rotation, and the derivation across the loss of state_directory.
    """
    path = state_directory / PRIVATE_SEED_FILE
    seed = path.read_bytes() if path.exists() else b""
    if len(seed) != _SEED_BYTES or not any(seed):
        seed = blake3(signer.sign(_SIGNED_MESSAGE)).digest(_SEED_BYTES)
        with suppress(DiskFullError):  # The next start derives the same seed and tries again.
            write_atomically(path, seed, PRIVATE_FILE_MODE)
    return int.from_bytes(seed)
