"""The columns that key=value directories give to the files below them."""

import os
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote

import polars as pl

from ringvet.data.errors import DataError
from ringvet.data.names import has_undecodable_bytes, normalize_name
from ringvet.data.tables.base import RawBatch, Table

_NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__"


def parse_partitions(directory_names: Iterable[str]) -> dict[str, str | None]:
    """Return the value of each key. Either may have bytes that are not UTF-8."""
    values: dict[str, str | None] = {}
    for name in directory_names:
        key, mark, value = (unquote(item, errors="surrogateescape") for item in name.partition("="))
        if mark:
            values[key] = None if value == _NULL_PARTITION_VALUE else value
    return values


def reject_undecodable_partitions(values: dict[str, str | None], path: Path) -> None:
    for key, value in values.items():
        if has_undecodable_bytes(key + (value or "")):
            raise DataError(f"{path}: the partition {key}={value} is not UTF-8. Rename it.")


def find_parent_partitions(path: Path, column_names: Collection[str]) -> dict[str, str | None]:
    """Return the values of column_names that hold for everything at path, by normalized name."""
    values, keys = _parse_parents(path), set(map(normalize_name, column_names))
    return {key: value for name, value in values.items() if (key := normalize_name(name)) in keys}


def list_parent_keys(path: Path) -> list[str]:
    return list(_parse_parents(path))


def _parse_parents(path: Path) -> dict[str, str | None]:
    names = Path(os.path.normpath(path.absolute())).parts  # A link keeps its own partition.
    return parse_partitions(names if path.is_dir() else names[:-1])


class PartitionTable(Table):
    """Adds to table a constant column for each of values, whose keys are normalized names."""

    def __init__(self, table: Table, values: dict[str, str | None]) -> None:
        reject_undecodable_partitions(values, table.path)
        self._table, self._values = table, values
        self.path, self.options, self.separator = table.path, table.options, table.separator
        self.header = [*table.header, *values]
        self.unusable_columns = table.unusable_columns

    def count_rows(self) -> int:
        return self._table.count_rows()

    def iterate_batches(
        self,
        names: Sequence[str],
        keep_empty_rows: bool = False,
        optional_names: Collection[str] = (),
    ) -> Iterator[RawBatch]:
        self.find_columns(names)
        constants = {
            name: pl.lit(self._values[key], pl.String)
            for name in names
            if (key := normalize_name(name)) in self._values
        }
        # One column of the file gives the number of rows.
        own_names = [name for name in names if name not in constants] or self._table.header[:1]
        self._table.reads_ahead = self.reads_ahead
        for batch in self._table.iterate_batches(own_names, keep_empty_rows, optional_names):
            frame = batch.frame.with_columns(item.alias(name) for name, item in constants.items())
            yield replace(batch, frame=pl.DataFrame([frame[name] for name in names]))
