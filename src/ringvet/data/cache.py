"""The encoded copy of a data file, from which rows are sampled in bounded memory.

Layout: a JSON CacheHeader padded to 4,096 bytes, the legitimate rows, then the fraud rows, as
row-major little-endian float32.
"""

import mmap
import os
import shutil
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO, Literal

import numpy as np
import polars as pl
from blake3 import blake3
from numpy.typing import NDArray
from pydantic import ValidationError

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema
from ringvet.data.tables.sources import compute_source_digest
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.locks import create_file_lock

# Larger sections are read row by row, so that they do not count toward resident memory.
MAX_MAPPED_BYTES = 256 << 20

_HEADER_BYTES = 4096
_CHUNK_BYTES = 1 << 20
_DTYPE = np.dtype("<f4")
# Any change to the code that reads and encodes rows invalidates every entry.
_READER_DIGEST = compute_digest(
    b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.rglob("*.py")))
    + pl.__version__.encode()
).encode()

RowSource = Callable[[], Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]]
"""Yields encoded rows and their labels."""


class CacheHeader(Document):
    """source_digest covers the data, the schema, the options and the reader's code."""

    version: Literal[1] = 1
    source_digest: Digest
    content_digest: Digest
    legitimate_count: int
    fraud_count: int


class StoredRows:
    """The rows of one class. They stay readable if the cache file is replaced."""

    def __init__(self, file: BinaryIO, offset: int, row_count: int, column_count: int) -> None:
        self._offset = offset
        self._row_count = row_count
        self._column_count = column_count
        self._row_bytes = column_count * _DTYPE.itemsize
        self.end_offset = offset + row_count * self._row_bytes
        self._mapped_rows = None
        if row_count * self._row_bytes <= MAX_MAPPED_BYTES:
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            values = np.frombuffer(mapping, _DTYPE, row_count * column_count, offset)
            self._mapped_rows = values.reshape(row_count, column_count)
        else:
            self._descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._descriptor)

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        if self._mapped_rows is not None:
            return self._mapped_rows.take(indexes, axis=0)
        offsets = (self._offset + indexes * self._row_bytes).tolist()
        rows = [os.pread(self._descriptor, self._row_bytes, offset) for offset in offsets]
        return np.frombuffer(bytearray().join(rows), _DTYPE).reshape(-1, self._column_count)


def open_cache(
    path: Path, schema: Schema, cache_directory: Path, options: InputOptions
) -> tuple[StoredRows, StoredRows]:
    """Return the (fraud, legitimate) rows of path, encoding it unless a valid copy exists."""
    # The reader fails if the file changes from here on, so its rows are those of source_digest.
    reader = FileReader(path, schema, options)
    digest = compute_digest(compute_source_digest(path).encode() + options.to_bytes())
    return open_entry(path, digest, schema, cache_directory, reader.iterate_labelled_rows)


def open_entry(
    path: Path, content_digest: str, schema: Schema, cache_directory: Path, read_rows: RowSource
) -> tuple[StoredRows, StoredRows]:
    """Like open_cache, for the rows of any path. content_digest changes whenever they do."""
    cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    cache_path = _get_entry_path(path, cache_directory)
    source_digest = compute_digest(content_digest.encode() + schema.to_bytes() + _READER_DIGEST)
    with create_file_lock(cache_path.with_suffix(".lock")):
        header = _read_valid_header(cache_path, source_digest)
        if header is None:
            header = _replace_entry(cache_path, path, read_rows, source_digest)
        with cache_path.open("rb") as file:
            column_count = len(schema.columns)
            legitimate_rows = StoredRows(file, _HEADER_BYTES, header.legitimate_count, column_count)
            offset = legitimate_rows.end_offset
            return StoredRows(file, offset, header.fraud_count, column_count), legitimate_rows


def prune_cache(path: Path, cache_directory: Path) -> None:
    """Delete the entries of all data files other than path. Open rows stay readable."""
    for entry_path in cache_directory.glob("[0-9a-f]" * 16 + ".*"):
        if entry_path.stem != _get_entry_path(path, cache_directory).stem:
            entry_path.unlink(missing_ok=True)


def _get_entry_path(path: Path, cache_directory: Path) -> Path:
    return cache_directory / f"{compute_digest(os.fsencode(path.resolve()))[:16]}.rows"


def _create_private_file(path: Path) -> BinaryIO:
    return os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600), "w+b")


def _hash_rows(file: BinaryIO, legitimate_count: int, fraud_count: int) -> str:
    file.seek(_HEADER_BYTES)
    hasher = blake3(f"{legitimate_count} {fraud_count}".encode())
    while chunk := file.read(_CHUNK_BYTES):
        hasher.update(chunk)
    return hasher.hexdigest()


def _read_valid_header(cache_path: Path, source_digest: str) -> CacheHeader | None:
    """Return None if the entry is absent, stale or corrupt. This check replaces fsync."""
    try:
        with cache_path.open("rb") as file:
            header = CacheHeader.model_validate_json(file.read(_HEADER_BYTES))
            if header.source_digest != source_digest:
                return None
            content_digest = _hash_rows(file, header.legitimate_count, header.fraud_count)
    except (FileNotFoundError, ValidationError):
        return None
    return header if header.content_digest == content_digest else None


def _replace_entry(
    cache_path: Path, path: Path, read_rows: RowSource, source_digest: str
) -> CacheHeader:
    cache_path.unlink(missing_ok=True)
    partial_path = cache_path.with_suffix(".partial")
    try:
        with _create_private_file(partial_path) as file:
            header = _write_entry(file, read_rows, source_digest, cache_path.parent)
        partial_path.replace(cache_path)
    except OSError as error:
        raise DataError(
            f"{cache_path.parent}: cannot write the encoded copy of {path}: {error.strerror}. "
            "It needs 4 bytes per row and feature."
        ) from error
    finally:
        partial_path.unlink(missing_ok=True)
    return header


def _write_entry(
    file: BinaryIO, read_rows: RowSource, source_digest: str, scratch_directory: Path
) -> CacheHeader:
    row_count = fraud_count = 0
    file.seek(_HEADER_BYTES)
    with TemporaryFile(dir=scratch_directory) as fraud_file:
        for rows, labels in read_rows():
            is_fraud = labels == 1
            file.write(rows[~is_fraud].astype(_DTYPE, copy=False).tobytes())
            fraud_file.write(rows[is_fraud].astype(_DTYPE, copy=False).tobytes())
            row_count += len(rows)
            fraud_count += int(is_fraud.sum())
        fraud_file.seek(0)
        shutil.copyfileobj(fraud_file, file)
    header = CacheHeader(
        source_digest=source_digest,
        content_digest=_hash_rows(file, row_count - fraud_count, fraud_count),
        legitimate_count=row_count - fraud_count,
        fraud_count=fraud_count,
    )
    file.seek(0)
    file.write(header.to_bytes().ljust(_HEADER_BYTES))
    return header
