"""Tells the edited rows of a file without ids from its new rows, so that those can be checked.

An error here only weakens or sharpens a check. No privacy budget depends on it.
"""

from collections.abc import Iterable

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.hashing import compute_value_words
from ringvet.data.split import hash_words

MAX_COLUMN_COUNT = 16
MIN_AGREEMENT = 0.5
MIN_DISTINCT_SHARE = 0.9


def mask_edited_rows(
    added_frames: Iterable[pl.DataFrame], removed_frames: Iterable[pl.DataFrame]
) -> NDArray[np.bool_]:
    """Return whether each added row equals a removed row in the columns that were not edited.

    Rows are paired by a value that is unique on both sides. The columns in which most pairs agree
    are the unedited ones, if there are at least two and they identify the removed rows.
    """
    added, removed = _read_words(added_frames), _read_words(removed_frames)
    best_count, best_columns = 0, None
    for column in range(added.shape[1]):
        pairs = _list_unique_values(added[:, column]).join(
            _list_unique_values(removed[:, column]), on="word"
        )
        is_equal = added[pairs["index"].to_numpy()] == removed[pairs["index_right"].to_numpy()]
        is_stable = is_equal.sum(axis=0) > MIN_AGREEMENT * pairs.height
        count = int(is_equal[:, is_stable].all(axis=1).sum())
        if count > best_count and is_stable.sum() >= 2:
            hashes = pl.Series(hash_words(removed[:, is_stable]))
            if hashes.n_unique() >= MIN_DISTINCT_SHARE * len(hashes):
                best_count, best_columns = count, is_stable
    if best_columns is None:
        return np.zeros(len(added), np.bool_)
    return np.isin(hash_words(added[:, best_columns]), hash_words(removed[:, best_columns]))


def _read_words(frames: Iterable[pl.DataFrame]) -> NDArray[np.uint32]:
    def select_columns(frame: pl.DataFrame) -> pl.DataFrame:
        indexes = np.linspace(0, frame.width - 1, min(frame.width, MAX_COLUMN_COUNT)).astype(int)
        return frame.select(pl.nth(indexes.tolist()))

    return np.concatenate([compute_value_words(select_columns(frame)) for frame in frames])


def _list_unique_values(words: NDArray[np.uint32]) -> pl.DataFrame:
    indexes = pl.Series(words).is_unique().arg_true().to_numpy()
    return pl.DataFrame({"index": indexes, "word": words[indexes]})
