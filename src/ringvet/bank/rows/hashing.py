"""Hashes of ids and of values. They are stored, so none may depend on a library's version."""

from pathlib import Path

import numpy as np
import polars as pl
from blake3 import blake3
from numpy.typing import NDArray

from ringvet.consortium.kits import load_end_layer_seed
from ringvet.data.schema import Schema
from ringvet.data.split import hash_words

_MISSING_WORD = 0xFFFF_FFFF
MIN_DISTINCT_SHARE = 0.99
"""If fewer rows have distinct values, two equal rows may well be two transactions."""


def load_id_key(kit_directory: Path) -> bytes:
    """Return the secret of hash_ids. It outlasts a lost state directory and a key rotation.

    An id may contain a card number, which an unkeyed hash in a backup would not hide.
    """
    return blake3(load_end_layer_seed(kit_directory), derive_key_context="ringvet ids v1").digest()


def prefix_length(part: pl.Expr) -> pl.Expr:
    """Return the text that one part of an id adds to the hashed message."""
    return pl.format("{}:{}", part.str.len_bytes(), part)


def hash_ids(ids: pl.DataFrame, id_key: bytes) -> NDArray[np.uint64]:
    """Return the key of each row of ids, which has one column of text for each part of an id."""
    parts = (prefix_length(pl.nth(index)) for index in range(ids.width))
    texts = ids.select(pl.concat_str(parts).cast(pl.Binary)).to_series()
    return np.frombuffer(b"".join([blake3(text, key=id_key).digest(8) for text in texts]), "<u8")


def compute_value_words(features: pl.DataFrame) -> NDArray[np.uint32]:
    """Return [row, column] words that equal values share, whatever the format of their file."""
    words = np.empty((features.width, features.height), np.uint32)
    for index, values in enumerate(features):
        words[index] = _compute_column_words(values)
    return words.T


# A number beyond the range of float32 becomes an infinity of the right sign.
@np.errstate(over="ignore")
def _compute_column_words(values: pl.Series) -> NDArray[np.uint32]:
    if values.dtype.is_numeric():
        numbers = values.to_numpy().astype(np.float32) + np.float32(0)  # -0 becomes 0.
        return np.where(np.isnan(numbers), np.uint32(_MISSING_WORD), numbers.view(np.uint32))
    if values.dtype.is_temporal():
        return values.dt.epoch("s").fill_null(_MISSING_WORD).to_numpy().astype(np.uint32)
    texts = values.drop_nulls().unique()
    table = np.frombuffer(b"".join(blake3(text.encode()).digest(4) for text in texts), "<u4")
    codes = values.cast(pl.Enum(texts)).to_physical().cast(pl.Int64).fill_null(-1)
    return np.append(table, np.uint32(_MISSING_WORD)).take(codes.to_numpy())


def hash_values(features: pl.DataFrame) -> NDArray[np.uint64]:
    return hash_words(compute_value_words(features))


def normalize_codes(values: pl.DataFrame, schema: Schema) -> pl.DataFrame:
    """Give the spellings of one code, such as 0742 and 742, one text."""
    for column in schema.columns:
        if column.kind == "categorical" and column.source in values:
            texts = values[column.source].drop_nulls().unique()
            codes = pl.Series(list(map(column.normalize_value, texts)), dtype=pl.String)
            if not codes.equals(texts):
                values = values.with_columns(values[column.source].replace(texts, codes))
    return values


def are_values_identifying(value_hashes: pl.Series) -> bool:
    """Return whether rows with equal values are most likely the same transaction."""
    return value_hashes.n_unique() >= MIN_DISTINCT_SHARE * len(value_hashes)
