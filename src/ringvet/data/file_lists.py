"""The files behind a bank's data path, which may be a directory of files in any format."""

from collections.abc import Collection
from pathlib import Path

from ringvet.data.errors import DataError, SourceError
from ringvet.data.names import normalize_name
from ringvet.data.tables import sources
from ringvet.data.tables.partitions import find_parent_partitions, parse_partitions
from ringvet.protocol.document import compute_digest, encode_json


def list_tables(path: Path) -> list[Path]:
    """Return what to open: a file, a Parquet directory, or another one's files by name."""
    if not path.is_dir():
        return sources.list_source_files(path)
    files = sources.list_visible_files(path)
    return [path] if files and all(map(sources.is_parquet_file, files)) else files


def list_input_files(path: Path, column_names: Collection[str]) -> list[Path]:
    """Like list_tables, but with each Parquet part by itself, so that only new ones are read.

    Parts stay together if one of column_names is a partition key, since a part with one label or
    one code would not resemble the bank's rows. A file that cannot be opened is listed too.
    """
    if not path.is_dir():
        return sources.list_source_files(path)
    files = sources.list_visible_files(path)
    keys = parse_partitions({name for file in files for name in file.relative_to(path).parts[:-1]})
    if set(map(normalize_name, keys)).isdisjoint(map(normalize_name, column_names)):
        return files
    try:
        return list_tables(path)
    except DataError:
        return files


def get_input_status(path: Path) -> sources.SourceStatus:
    """Raise SourceError if path has no file."""
    if not (tables := list_tables(path)):
        raise SourceError(f"{path}: the directory holds no files.")
    return [status for table in tables for status in sources.get_source_status(table)]


def compute_input_digest(path: Path, column_names: Collection[str] = ()) -> str:
    """Return the digest of all files behind path, and of their partitions among column_names."""
    digests = []
    for table in list_tables(path):
        digests.append(sources.compute_source_digest(table))
        if values := find_parent_partitions(table, column_names):
            digests.append(ascii(sorted(values.items())))
    return digests[0] if len(digests) == 1 else compute_digest(encode_json(digests))
