"""Which rows a bank holds out of training. A row's values decide, so no state is stored."""

from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

# Changing either constant moves rows that stored runs have trained on into the held-out set, and
# gives every row a new privacy budget.
_MULTIPLIER_SEED = b"ringvet held-out rows 1"
_OCCURRENCE_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def hash_rows(rows: NDArray[np.float32]) -> NDArray[np.uint64]:
    """Return a multiply-add hash of each row, whose high bits are uniform."""
    # Adding 0 turns -0 into 0. NaN has many bit patterns, and no encoded value is infinite.
    words = np.where(np.isnan(rows), np.float32(np.inf), rows + np.float32(0)).view(np.uint32)
    constants = np.frombuffer(blake3(_MULTIPLIER_SEED).digest(8 * (rows.shape[1] + 1)), "<u8")
    hashes: NDArray[np.uint64] = words @ constants[1:] + constants[0]
    return hashes


def number_copies(hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return hashes made distinct by each one's occurrence number. A first copy keeps its hash."""
    order = hashes.argsort(kind="stable")
    ordered, numbered = hashes[order], np.empty_like(hashes)
    occurrences = np.arange(len(order)) - np.searchsorted(ordered, ordered)
    numbered[order] = ordered + occurrences.astype(np.uint64) * _OCCURRENCE_MULTIPLIER
    return numbered


def split_indexes(
    chunks: Iterable[NDArray[np.float32]], held_out_fraction: float
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the indexes of the training rows, ascending, and of the held-out rows, by hash.

    Reordering or appending rows moves no row to the other side.
    """
    # Copies of a row are numbered, or a schema of few distinct rows could lose a whole class.
    hashes = number_copies(np.concatenate([np.empty(0, np.uint64), *map(hash_rows, chunks)]))
    is_held_out = hashes < np.uint64(int(held_out_fraction * 2**64))
    held_out = np.flatnonzero(is_held_out)
    return np.flatnonzero(~is_held_out), held_out[hashes[held_out].argsort()]
