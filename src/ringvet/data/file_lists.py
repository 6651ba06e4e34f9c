"""The files behind a bank's data path, which may be a directory of files in any format."""

from collections.abc import Collection
from pathlib import Path

from ringvet.data.errors import SourceError
from ringvet.data.names import normalize_name
from ringvet.data.tables import sources
from ringvet.protocol.document import compute_digest, encode_json

_INCOMPLETE_SUFFIXES = (".tmp", ".part", ".partial", ".filepart", ".crdownload")


def list_tables(path: Path) -> list[Path]:
    """Return what to open: a file, a Parquet directory, or another one's files by name."""
    if not path.is_dir():
        return sources.list_source_files(path)
    files = sources.list_visible_files(path)
    if files and all(map(sources.is_parquet_file, files)):
        return [path]
    return [file for file in files if file.suffix.lower() not in _INCOMPLETE_SUFFIXES]


def list_input_files(path: Path, column_names: Collection[str]) -> list[Path]:
    """Like list_tables, but with each Parquet part by itself, so that only new ones are read.

    Parts stay together if one of column_names is a partition key, which no part contains.
    """
    parts = [part for table in list_tables(path) for part in sources.list_source_files(table)]
    directories = {name for part in parts for name in part.relative_to(path).parts[:-1]}
    keys = {normalize_name(name.partition("=")[0]) for name in directories if "=" in name}
    return parts if keys.isdisjoint(map(normalize_name, column_names)) else list_tables(path)


def get_input_status(path: Path) -> sources.SourceStatus:
    """Raise SourceError if path has no file."""
    if not (tables := list_tables(path)):
        raise SourceError(f"{path}: the directory holds no files.")
    return [status for table in tables for status in sources.get_source_status(table)]


def compute_input_digest(path: Path) -> str:
    """Return the digest of the content of all files behind path."""
    digests = list(map(sources.compute_source_digest, list_tables(path)))
    return digests[0] if len(digests) == 1 else compute_digest(encode_json(digests))
