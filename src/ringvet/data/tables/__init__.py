"""CSV and Parquet files as streams of unparsed columns."""

from collections.abc import Collection
from pathlib import Path

from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import Table
from ringvet.data.tables.delimited import DelimitedTable
from ringvet.data.tables.parquet import ParquetTable
from ringvet.data.tables.partitions import PartitionTable, find_parent_partitions
from ringvet.data.tables.sources import is_parquet_file


def open_table(
    path: Path,
    options: InputOptions,
    expected_names: Collection[str] = (),
    schema_version: int = CANONICAL_SCHEMA_VERSION,
    optional_names: Collection[str] = (),
) -> Table:
    """Read the header of the data at path; expected_names tell a header from title rows.

    Those, optional_names and the id columns may also be keys of the directories above the data.
    schema_version selects the text of typed values, which codes and ids are hashed in.
    """
    values = find_parent_partitions(path, [*expected_names, *optional_names, *options.id_columns])
    table: Table
    if path.is_file() and not is_parquet_file(path):
        table = DelimitedTable(path, options, expected_names)
    else:
        table = ParquetTable(path, options, schema_version)
    values = {key: value for key, value in values.items() if not table.has_column(key)}
    return PartitionTable(table, values) if values else table
