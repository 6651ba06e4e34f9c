"""The immutable Parquet files of a batch, each named by its digest.

The index has one row of INDEX_SCHEMA for each row, label or deleted id. The values, which only a
batch of rows has, are the typed source columns in the same order. The repeats list the file's other
rows, which an earlier batch has.

An index in memory also has label_verdict: true for a replaced label that a file of rows brings
back, false for a label that a file of labels does not bring back, and otherwise null. 0.5.0 accepts
no further column, so the file has the verdicts in its metadata, and null for each ignored label.
"""

import base64
import zlib
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.parquet
from blake3 import blake3
from numpy.typing import NDArray

from ringvet.storage.files import PRIVATE_FILE_MODE, open_atomically

INDEX_SCHEMA = pl.Schema(
    {
        "key": pl.UInt64,
        "label": pl.Int8,
        "value_hash": pl.UInt64,
        "encoded_hash": pl.UInt64,
        "split_hash": pl.UInt64,
        "unix_seconds": pl.Int64,
        "version_id": pl.Int64,
        "label_verdict": pl.Boolean,
    }
)
FILE_PATTERN = "*.parquet"
_STAGED_FILE = "staged.parquet"
_CHUNK_BYTES = 1 << 20
_VERDICT_KEY = "label_verdicts"
_IGNORED_ZERO, _IGNORED_ONE, _APPLIED = 1, 2, 3


def get_file_path(directory: Path, digest: str) -> Path:
    return directory / f"{digest[:32]}.parquet"


def compute_file_digest(path: Path) -> str:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()


def is_file_intact(directory: Path, digest: str) -> bool:
    try:
        return compute_file_digest(get_file_path(directory, digest)) == digest
    except FileNotFoundError:
        return False


def write_frames(
    directory: Path,
    frames: Iterable[pl.DataFrame],
    compression: str = "zstd",
    metadata: dict[str, str] | None = None,
    **options: object,
) -> str:
    """Store one or more frames as the row groups of a file, and return its digest.

    options are those of pyarrow's ParquetWriter.
    Call with the store's lock. The next commit makes the file's name durable.
    """
    with (
        open_atomically(path := directory / _STAGED_FILE, PRIVATE_FILE_MODE) as file,
        ExitStack() as stack,
    ):
        writer = None
        for frame in frames:
            table = frame.to_arrow(compat_level=pl.CompatLevel.oldest())
            writer = writer or stack.enter_context(
                pyarrow.parquet.ParquetWriter(
                    file, table.schema, compression=compression, write_statistics=False, **options
                )
            )
            writer.write_table(table)
        if writer and metadata:
            writer.add_key_value_metadata(metadata)
    path.replace(get_file_path(directory, digest := compute_file_digest(path)))
    return digest


def write_index(directory: Path, index: pl.DataFrame) -> str:
    index, metadata = complete_index(index), {}
    if index["label_verdict"].count():
        verdict, label = pl.col("label_verdict"), pl.col("label")
        code = pl.when(verdict).then(_APPLIED).when(~verdict).then(_IGNORED_ZERO + label)
        codes = index.select(code.fill_null(0).cast(pl.Int8)).to_series().to_numpy()
        metadata[_VERDICT_KEY] = base64.b64encode(zlib.compress(codes.tobytes())).decode()
        index = index.with_columns(label=pl.when(verdict.fill_null(True)).then(label))
    # Hashes do not compress.
    frames = [index.drop("label_verdict")]
    return write_frames(directory, frames, "none", metadata, use_dictionary=False)


def write_repeats(directory: Path, rows: pl.DataFrame) -> str | None:
    if rows.is_empty():
        return None
    frame = rows.select("version_id", "label", "added_hash").sort("version_id")
    encodings = {"version_id": "DELTA_BINARY_PACKED"}
    return write_frames(directory, [frame], use_dictionary=False, column_encoding=encodings)


def read_repeats(directory: Path, digest: str) -> pl.DataFrame:
    """added_hash is null in the files of 0.5.0."""
    rows = pl.read_parquet(get_file_path(directory, digest), glob=False)
    return rows if "added_hash" in rows else rows.with_columns(added_hash=pl.lit(None, pl.UInt32))


def complete_index(index: pl.DataFrame) -> pl.DataFrame:
    """Return the columns of INDEX_SCHEMA, with nulls in those that index lacks."""
    absent = (pl.lit(None).alias(name) for name in INDEX_SCHEMA if name not in index)
    return index.with_columns(absent).select(INDEX_SCHEMA.names()).cast(INDEX_SCHEMA)


def read_index(directory: Path, digest: str) -> pl.DataFrame | None:
    """Return None if the file is absent or damaged."""
    try:
        content = get_file_path(directory, digest).read_bytes()
    except FileNotFoundError:
        return None
    if blake3(content).hexdigest() != digest:
        return None
    index = pl.read_parquet(content)
    if text := pl.read_parquet_metadata(content).get(_VERDICT_KEY):
        code = pl.lit(pl.Series(np.frombuffer(zlib.decompress(base64.b64decode(text)), np.int8)))
        is_ignored = code.is_between(_IGNORED_ZERO, _IGNORED_ONE)
        return index.with_columns(
            label=pl.when(is_ignored).then(code - _IGNORED_ZERO).otherwise("label"),
            label_verdict=pl.when(code > 0).then(code == _APPLIED),
        )
    return index.hstack([pl.Series("label_verdict", dtype=pl.Boolean).clear(index.height)])


def iterate_values(directory: Path, digest: str, mask: NDArray[np.bool_]) -> Iterator[pl.DataFrame]:
    """Yield the rows at which mask is true, one row group at a time and in at least one frame."""
    with get_file_path(directory, digest).open("rb") as file:
        table = pyarrow.parquet.ParquetFile(file)
        yield pl.DataFrame(table.schema_arrow.empty_table())
        for group in range(table.num_row_groups):
            row_count = table.metadata.row_group(group).num_rows
            is_selected, mask = mask[:row_count], mask[row_count:]
            if is_selected.any():
                rows = pl.DataFrame(table.read_row_group(group, use_threads=False))
                yield rows.filter(is_selected)
