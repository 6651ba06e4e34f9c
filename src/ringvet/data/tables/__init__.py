"""CSV and Parquet files as streams of unparsed columns."""

from collections.abc import Collection
from pathlib import Path

from ringvet.data.options import InputOptions
from ringvet.data.tables.base import Table
from ringvet.data.tables.delimited import DelimitedTable
from ringvet.data.tables.parquet import ParquetTable
from ringvet.data.tables.sources import is_parquet_file


def open_table(path: Path, options: InputOptions, expected_names: Collection[str] = ()) -> Table:
    """Read the header of the data at path; expected_names tell a header from title rows."""
    if path.is_file() and not is_parquet_file(path):
        return DelimitedTable(path, options, expected_names)
    return ParquetTable(path, options)
