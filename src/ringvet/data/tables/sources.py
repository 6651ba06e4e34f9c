"""The files behind a data path, and their formats. This module reads no rows."""

import bz2
import gzip
import json
import lzma
import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import IO, Any

from blake3 import blake3

from ringvet.data.errors import DataError, SourceError
from ringvet.data.tables.concatenated_streams import open_streams

PARQUET_SUFFIXES = (".parquet", ".pq")
SIGNATURE_BYTE_COUNT = 512

SourceStatus = list[tuple[Path, int, int, int]]

_INCOMPLETE_SUFFIXES = (".tmp", ".part", ".partial", ".filepart", ".crdownload")
_PARQUET_SIGNATURE = b"PAR1\x15"
_DECOMPRESSORS: dict[bytes, Callable[[Path], Any]] = {
    rb"\x1f\x8b": gzip.open,
    rb"BZh[1-9](?:1AY&SY|\x17rE8P\x90)": partial(open_streams, bz2.BZ2Decompressor),
    rb"\xfd7zXZ\x00": partial(open_streams, partial(lzma.LZMADecompressor, lzma.FORMAT_XZ)),
}
_TABLE_LOG_PATTERNS = {
    "_delta_log": "a Delta",
    ".hoodie": "a Hudi",
    "_spark_metadata": "a Spark streaming",
    "../metadata/*.metadata.json": "an Iceberg",
}
_EXPORT_ADVICE = "Export the rows as CSV or Parquet."
_UNSUPPORTED_SIGNATURES = {
    rb"PK\x03\x04": "a zip archive or a spreadsheet. Extract it, or save it as CSV.",
    rb"\xd0\xcf\x11\xe0": f"an Excel workbook. {_EXPORT_ADVICE}",
    rb"\x28\xb5\x2f\xfd": "compressed with zstd. Decompress it, or use gzip, bzip2 or xz.",
    rb"\x04\x22\x4d\x18": "compressed with lz4. Decompress it, or use gzip, bzip2 or xz.",
    rb"7z\xbc\xaf|Rar!\x1a|(?s:.{257})ustar[\x00 ]": "an archive. Extract it.",
    rb"ARROW1\x00": f"an Arrow IPC file. {_EXPORT_ADVICE}",
    rb"Obj\x01": f"an Avro file. {_EXPORT_ADVICE}",
    rb"SQLite format 3\x00": f"an SQLite database. {_EXPORT_ADVICE}",
    rb"%PDF-": f"a PDF document. {_EXPORT_ADVICE}",
    rb'(?:\xef\xbb\xbf)?\s*\[?\s*\{\s*"[^"]*"\s*:': f"JSON. {_EXPORT_ADVICE}",
    _PARQUET_SIGNATURE: "a Parquet file that was compressed as a whole. Decompress it.",
}


def list_source_files(path: Path) -> list[Path]:
    """Return path if it is a file, or else the parts of the Parquet directory at path in order."""
    if path.is_file():
        return [path]
    if not path.is_dir():
        cause = "not a regular file" if path.exists() else "no such file"
        raise SourceError(f"{path}: {cause}. Pass a CSV file, or a Parquet file or directory.")
    partition = path.resolve()
    while "=" in partition.name:
        _reject_versioned_table(partition := partition.parent)
    parts = list_visible_files(path)
    if other := next((part for part in parts if not is_parquet_file(part)), None):
        raise SourceError(
            f"{path}: {other.relative_to(path)} is not a Parquet file. A directory is read as one "
            "table, so it must hold only Parquet files."
        )
    if not parts:
        raise SourceError(f"{path}: the directory holds no Parquet files.")
    return parts


def is_parquet_file(path: Path) -> bool:
    return path.suffix.lower() in PARQUET_SUFFIXES or _read_head(path).startswith(
        _PARQUET_SIGNATURE
    )


def open_decompressed(path: Path) -> IO[bytes]:
    """Open path for reading, through gzip, bzip2 or xz if its first bytes say so."""
    head = _read_head(path)
    for signature, open_file in _DECOMPRESSORS.items():
        if re.match(signature, head):
            file: IO[bytes] = open_file(path)
            return file
    return path.open("rb")


def reject_unsupported_format(path: Path, head: bytes) -> None:
    """Raise DataError if head, the first decompressed bytes of path, shows another format."""
    for signature, description in _UNSUPPORTED_SIGNATURES.items():
        if re.match(signature, head):
            raise DataError(f"{path}: cannot be read, because it is {description}")


def get_source_status(path: Path) -> SourceStatus:
    """Return a value that changes whenever a file behind path is written, added or replaced."""
    statuses = [(part, part.stat()) for part in list_source_files(path)]
    return [(part, item.st_ino, item.st_size, item.st_ctime_ns) for part, item in statuses]


@contextmanager
def require_unchanged_sources(statuses: Mapping[Path, SourceStatus]) -> Iterator[None]:
    """Raise SourceError after the block, or instead of its DataError, if a path's status differs.

    A table reopens its path for each pass and each Parquet slice, so it could mix two files.
    """

    def compare_statuses() -> None:
        for path, status in statuses.items():
            if get_source_status(path) != status:
                raise SourceError(f"{path} changed while it was read. Retry when it is complete.")

    try:
        yield
    except DataError:
        compare_statuses()
        raise
    compare_statuses()


def compute_source_digest(path: Path) -> str:
    """Return the digest of the content behind path, the names of a directory's parts included."""
    hasher = blake3()
    for part in list_source_files(path):
        hasher.update(repr((str(part.relative_to(path)), part.stat().st_size)).encode())
        with part.open("rb") as file:
            while chunk := file.read(1 << 20):
                hasher.update(chunk)
    return hasher.hexdigest()


def _reject_versioned_table(directory: Path) -> None:
    for pattern, name in _TABLE_LOG_PATTERNS.items():
        if any(directory.glob(pattern)):
            raise DataError(
                f"{directory}: {name} table may still hold deleted rows or uncommitted ones. "
                f"{_EXPORT_ADVICE}"
            )


def list_visible_files(directory: Path) -> list[Path]:
    """Return the files below directory in order, without those that are no complete data.

    Writers mark bookkeeping files, such as _SUCCESS, with a leading underscore or dot, and a file
    or directory that they are still writing with one of _INCOMPLETE_SUFFIXES.
    """
    _reject_versioned_table(directory)
    paths = list(directory.iterdir())
    uncommitted_names = _list_uncommitted_names(directory, {path.name for path in paths})
    entries = [
        entry
        for entry in paths
        if not entry.name.startswith((".", "_")) or re.match("_[^.]*=", entry.name)
        if entry.name not in uncommitted_names and entry.suffix.lower() not in _INCOMPLETE_SUFFIXES
    ]
    return [
        file
        for entry in sorted(entries, key=_get_natural_sort_key)
        for file in (list_visible_files(entry) if entry.is_dir() else [entry])
    ]


def _list_uncommitted_names(directory: Path, names: set[str]) -> set[str]:
    """Return the parts that the _started_ID and _committed_ID files of Databricks exclude."""
    added_names: set[str] = set()
    removed_names: set[str] = set()
    for path in (directory / name for name in names if name.startswith("_committed_")):
        try:
            commit = json.loads(path.read_bytes())
            added_names.update(commit["added"])
            removed_names.update(commit["removed"])
        except (ValueError, KeyError, TypeError) as error:
            raise SourceError(f"{path}: not a complete commit file. {_EXPORT_ADVICE}") from error
    return removed_names | {
        name
        for name in names - added_names
        if (match := re.search("-tid-([0-9]+)-", name))
        and not names.isdisjoint((f"_started_{match[1]}", f"_committed_{match[1]}"))
    }


def _get_natural_sort_key(path: Path) -> tuple[str, str]:
    """part-2 precedes part-10."""
    return re.sub(r"\d+", lambda match: match[0].zfill(20), path.name), path.name


def _read_head(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(SIGNATURE_BYTE_COUNT)
    except OSError as error:
        raise DataError(f"{path}: cannot be read: {error.strerror}") from error
