"""Parquet files, and directories of them."""

import json
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from io import BytesIO
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow
from pyarrow.parquet import ParquetFile

from ringvet.data.errors import DataError
from ringvet.data.names import normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch, Table, find_columns, validate_column_count
from ringvet.data.tables.column_types import import_array, reject_impossible_times
from ringvet.data.tables.partitions import parse_partitions, reject_undecodable_partitions
from ringvet.data.tables.sources import list_source_files

_BATCH_CELL_COUNT = 3_500_000
_BUFFER_BYTE_COUNT = 1 << 18
_SPARK_SCHEMA_KEY = b"org.apache.spark.sql.parquet.row.metadata"


class ParquetTable(Table):
    """Reads one slice at a time. The header holds the columns of all parts."""

    def __init__(self, path: Path, options: InputOptions, schema_version: int) -> None:
        self.path = path
        self.options = options
        self.separator = None
        self._parts = [_Part(part, path, schema_version) for part in list_source_files(path)]
        self.header = header = list(self._parts[0].header)
        keys = set(self._parts[0].keys)
        for part in self._parts[1:]:
            header += [name for name in part.header if normalize_name(name) not in keys]
            keys |= part.keys
        self.unusable_columns = unusable_columns = {}
        for part in self._parts:
            for key in keys - part.keys:
                unusable_columns[key] = f"{part.path.relative_to(path)} does not have it"
            for key in map(normalize_name, part.partition_values):
                unusable_columns[key] = "it is a partition key, which a file to score lacks"

    def list_part_headers(self) -> list[tuple[Path, Sequence[str]]]:
        return [(part.path, part.header) for part in self._parts]

    def count_rows(self) -> int:
        return sum(part.row_count for part in self._parts)

    def iterate_batches(
        self,
        names: Sequence[str],
        keep_empty_rows: bool = False,
        optional_names: Collection[str] = (),
    ) -> Iterator[RawBatch]:
        self.find_columns(names)
        offsets = np.cumsum([0, *(part.row_count for part in self._parts)]).tolist()
        locations = [(offsets[index], part.path) for index, part in enumerate(self._parts)]
        row_count = 0
        frames = self._iterate_frames(names, optional_names)
        for frame in _merge_frames(frames, _BATCH_CELL_COUNT // len(names)):
            batch = RawBatch(self.path, frame, np.arange(frame.height) + row_count + 1, locations)
            reject_impossible_times(batch)
            yield batch
            row_count += frame.height

    def _iterate_frames(
        self, names: Sequence[str], optional_names: Collection[str]
    ) -> Iterator[pl.DataFrame]:
        for part in (part for part in self._parts if part.row_count):
            absent_names = [
                name for name in optional_names if normalize_name(name) not in part.keys
            ]
            for frame in part.iterate_frames([name for name in names if name not in absent_names]):
                yield frame.hstack([pl.Series(name).clear(frame.height) for name in absent_names])


def _merge_frames(frames: Iterable[pl.DataFrame], max_row_count: int) -> Iterator[pl.DataFrame]:
    """Merge small parts, but only of equal types: a common type would change a time's meaning."""
    group: list[pl.DataFrame] = []
    row_count = 0
    for frame in frames:
        if group and (row_count + frame.height > max_row_count or frame.schema != group[0].schema):
            yield pl.concat(group, rechunk=True)
            group, row_count = [], 0
        group.append(frame)
        row_count += frame.height
        if 2 * row_count > max_row_count:
            yield pl.concat(group, rechunk=True)
            group, row_count = [], 0
    if group:
        yield pl.concat(group, rechunk=True)


class _Part:
    """One file, with a text column for each key=value directory between root and it."""

    def __init__(self, path: Path, root: Path, schema_version: int) -> None:
        self.path, self._schema_version = path, schema_version
        with _open_file(path) as file:
            self._names = file.schema_arrow.names
            self.row_count: int = file.metadata.num_rows
        validate_column_count(len(self._names), path)
        self.keys = set(map(normalize_name, self._names))
        self.partition_values = {
            key: value
            for key, value in parse_partitions(path.relative_to(root).parts[:-1]).items()
            if normalize_name(key) not in self.keys
        }
        reject_undecodable_partitions(self.partition_values, root)
        self.header = [*self._names, *self.partition_values]
        self.keys.update(map(normalize_name, self.partition_values))

    def iterate_frames(self, names: Sequence[str]) -> Iterator[pl.DataFrame]:
        sources = [self.header[index] for index in find_columns(self.path, self.header, names)]
        with _open_file(self.path) as file:
            utc_names, interval_names = _list_spark_instants(file), _list_intervals(file)
            for batch in file.iter_batches(
                max(1, _BATCH_CELL_COUNT // len(names)),
                columns=list(set(sources) - self.partition_values.keys()),
            ):
                columns = {}
                for name, source in zip(names, sources, strict=True):
                    if source in self.partition_values:
                        value = self.partition_values[source]
                        values = pl.repeat(value, batch.num_rows, dtype=pl.String, eager=True)
                    elif source in interval_names:  # As a list, it is refused as a feature.
                        values = pl.Series([["INTERVAL"]]).new_from_index(0, batch.num_rows)
                    else:
                        values = import_array(batch[source], self._schema_version)
                    if source in utc_names and getattr(values.dtype, "time_zone", "") is None:
                        values = values.dt.replace_time_zone("UTC")
                    columns[name] = values
                yield pl.DataFrame(columns)


def _list_spark_instants(file: ParquetFile) -> set[str]:
    """Spark writes instants as INT96, a type that does not say that it is in UTC."""
    schema = json.loads((file.metadata.metadata or {}).get(_SPARK_SCHEMA_KEY, "{}"))
    return {field["name"] for field in schema.get("fields", []) if field["type"] == "timestamp"}


def _list_intervals(file: ParquetFile) -> set[str]:
    return {column.path for column in file.schema if column.converted_type == "INTERVAL"}


@contextmanager
def _open_file(path: Path) -> Iterator[ParquetFile]:
    """Errors of reading inside the block become DataError."""
    try:
        with path.open("rb") as source:
            try:
                file = ParquetFile(
                    source,
                    buffer_size=_BUFFER_BYTE_COUNT,
                    pre_buffer=False,
                    # Nanoseconds would overflow for the placeholder years 1 and 9999.
                    coerce_int96_timestamp_unit="us",
                    page_checksum_verification=True,
                )
            except pyarrow.ArrowNotImplementedError:
                # pyarrow cannot open a file with the 128-bit integers that only polars writes.
                frame = pl.read_parquet(path.read_bytes())
                frame.cast({pl.Int128: pl.String, pl.UInt128: pl.String}).write_parquet(
                    buffer := BytesIO()
                )
                file = ParquetFile(buffer)
            yield file
    except (
        pl.exceptions.PolarsError,
        pl.exceptions.PanicException,
        pyarrow.ArrowException,
        OSError,
        ValueError,
    ) as error:
        cause = str(error).partition("\n")[0]
        raise DataError(
            f"{path}: not a readable Parquet file: {cause}. Export it again."
        ) from error
