"""CSV and Parquet files as streams of unparsed columns."""

from collections.abc import Collection
from pathlib import Path

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import Table
from ringvet.data.tables.delimited import DelimitedTable
from ringvet.data.tables.parquet import ParquetTable

_PARQUET_SUFFIXES = (".parquet", ".pq")
_UNSUPPORTED_SUFFIXES = (".xlsx", ".xls", ".ods", ".json", ".jsonl", ".zip", ".gz")


def open_table(path: Path, options: InputOptions, expected_names: Collection[str] = ()) -> Table:
    """Read the header of the file at path; expected_names tell a header from title rows."""
    if not path.is_file():
        cause = "not a regular file" if path.exists() else "no such file"
        raise DataError(f"{path}: {cause}. Pass the path of one CSV or Parquet file.")
    if path.suffix.lower() in _UNSUPPORTED_SUFFIXES:
        raise DataError(f"{path}: {path.suffix} files are not read. Save it as CSV or Parquet.")
    if path.suffix.lower() in _PARQUET_SUFFIXES:
        return ParquetTable(path, options)
    return DelimitedTable(path, options, expected_names)
