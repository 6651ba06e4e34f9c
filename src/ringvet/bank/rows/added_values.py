"""The values of the columns that amendments added.

A row's identity and its versions depend on the founding columns alone. A file that repeats a
version with other added values is stored as a further event of that version.
"""

from pathlib import Path

import numpy as np
import polars as pl
from blake3 import blake3

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.hashing import compute_value_words, normalize_codes
from ringvet.data.schema import Schema

_WORD_MULTIPLIER = np.uint64(0x9E37_79B9_7F4A_7C15)


def list_added_names(directory: Path, values_digest: str | None, schema: Schema) -> list[str]:
    """Return the added columns of a file of values. schema may lack some, as after a restore."""
    if values_digest is None:
        return []
    names = pl.read_parquet_schema(batch_files.get_file_path(directory, values_digest))
    required_names = set(schema.required_source_names)
    return [name for name in names if name not in required_names]


def read_added_values(directory: Path, values_digest: str | None, schema: Schema) -> pl.DataFrame:
    """The result has no rows if the file has no added column."""
    if not (values_digest and (names := list_added_names(directory, values_digest, schema))):
        return pl.DataFrame()
    path = batch_files.get_file_path(directory, values_digest)
    return pl.read_parquet(path, columns=names, glob=False)


def hash_added_values(values: pl.DataFrame, row_count: int) -> pl.Series:
    """Return a hash for each row, on which empty columns have no effect. It is 0 if all are."""
    hashes = np.zeros(row_count, np.uint64)
    for column, words in zip(values, compute_value_words(values).T, strict=True):
        seed = np.frombuffer(blake3(column.name.encode()).digest(8), "<u8")
        mixed = (words + seed) * _WORD_MULTIPLIER
        mixed = (mixed ^ mixed >> np.uint64(32)) * _WORD_MULTIPLIER
        hashes += mixed * column.is_not_null().to_numpy()
    return pl.Series("added_hash", (hashes >> np.uint64(32)).astype(np.uint32))


def resolve_added_values(
    versions: pl.Series, is_forced: pl.Series, values: pl.DataFrame, schema: Schema
) -> pl.DataFrame:
    """Return the current values of each item of versions.

    The arguments describe events in their order. In each column, an empty value removes none, and
    a value that the version had before applies only if it is forced.
    """
    version, result = pl.col("version"), pl.DataFrame({"version": versions})
    words = compute_value_words(normalize_codes(values, schema)).T
    columns = []
    for column, column_words in zip(values, words, strict=True):
        events = result.with_row_index().with_columns(word=column_words, is_forced=is_forced)
        events = events.filter(column.is_not_null())
        is_new = version.xor(pl.col("word").cast(pl.UInt64)).is_first_distinct()
        events = events.filter(pl.col("is_forced") | is_new).filter(version.is_last_distinct())
        indexes = result.join(events, "version", "left", maintain_order="left")["index"]
        columns.append(column.gather(indexes))
    return pl.DataFrame(columns)
