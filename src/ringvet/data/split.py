"""Which rows a bank holds out of training. The values with which a row first arrived decide."""

from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

# Changing either constant moves rows that stored runs have trained on into the held-out set, and
# gives every row a new privacy budget.
_MULTIPLIER_SEED = b"ringvet held-out rows 1"
_OCCURRENCE_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
MAX_MEAN_COPY_COUNT = 10
"""Above this many legitimate rows for each distinct one, values do not identify a transaction."""

SplitIndexes = tuple[NDArray[np.int64], NDArray[np.int64]]
"""The indexes of the training rows, ascending, and of the held-out rows, ordered by hash."""


def hash_rows(rows: NDArray[np.float32]) -> NDArray[np.uint64]:
    """Return a multiply-add hash of each row, whose high bits are uniform."""
    # Adding 0 turns -0 into 0. NaN has many bit patterns, and no encoded value is infinite.
    words = np.where(np.isnan(rows), np.float32(np.inf), rows + np.float32(0)).view(np.uint32)
    return hash_words(words)


def hash_words(words: NDArray[np.uint32]) -> NDArray[np.uint64]:
    constants = np.frombuffer(blake3(_MULTIPLIER_SEED).digest(8 * (words.shape[1] + 1)), "<u8")
    hashes: NDArray[np.uint64] = words @ constants[1:] + constants[0]
    return hashes


def number_copies(hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return hashes made distinct by each one's occurrence number. A first copy keeps its hash."""
    order = hashes.argsort(kind="stable")
    ordered, numbered = hashes[order], np.empty_like(hashes)
    occurrences = np.arange(len(order)) - np.searchsorted(ordered, ordered)
    numbered[order] = ordered + occurrences.astype(np.uint64) * _OCCURRENCE_MULTIPLIER
    return numbered


def mask_first_copies(hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Return whether each hash is the first occurrence of its value."""
    is_first: NDArray[np.bool_] = number_copies(hashes) == hashes
    return is_first


def split_indexes(
    fraud_hashes: NDArray[np.uint64],
    legitimate_hashes: NDArray[np.uint64],
    held_out_fraction: float,
    stored_hashes: Sequence[NDArray[np.uint64]] = (),
) -> tuple[SplitIndexes, SplitIndexes]:
    """Return the split of each class. Reordering or appending rows moves none to the other side.

    Only the first copy of a fraud row is used, since oversampling would otherwise hold out rows
    that are trained on. The exception is a file whose legitimate rows repeat too: its equal rows
    are separate transactions, and holding out one value could remove a whole fraud pattern.
    stored_hashes has each class's numbered hashes as of the rows' import, which no edit changes.
    """
    numbered = number_copies(legitimate_hashes)
    distinct_count = np.count_nonzero(numbered == legitimate_hashes)
    has_few_values = len(numbered) > MAX_MEAN_COPY_COUNT * distinct_count
    is_used = mask_first_copies(fraud_hashes) | has_few_values
    fraud_numbered, numbered = stored_hashes or (number_copies(fraud_hashes), numbered)
    training, held_out = _split_hashes(fraud_numbered, held_out_fraction)
    fraud_split = training[is_used[training]], held_out[is_used[held_out]]
    return fraud_split, _split_hashes(numbered, held_out_fraction)


def _split_hashes(hashes: NDArray[np.uint64], held_out_fraction: float) -> SplitIndexes:
    is_held_out = hashes < np.uint64(int(held_out_fraction * 2**64))
    held_out = np.flatnonzero(is_held_out)
    return np.flatnonzero(~is_held_out), held_out[hashes[held_out].argsort()]
