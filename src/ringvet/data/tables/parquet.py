"""Parquet files, and directories of them."""

import json
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from io import BytesIO
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import polars as pl
from pyarrow import ArrowException, ArrowNotImplementedError
from pyarrow.parquet import ColumnSchema, ParquetFile

from ringvet.data.errors import DataError, quote_text
from ringvet.data.names import has_undecodable_bytes
from ringvet.data.options import InputOptions, list_time_zones
from ringvet.data.tables.base import RawBatch, Table, validate_column_count
from ringvet.data.tables.sources import list_source_files

# Without this, polars panics on any file that has a column with a zone such as "+05:30".
os.environ["POLARS_IGNORE_TIMEZONE_PARSE_ERROR"] = "1"
# The same holds for a column of type INTERVAL, even if it is not read.
os.environ["POLARS_IMPORT_INTERVAL_AS_STRUCT"] = "1"
pl.Config.reload_env_vars()

_BATCH_CELL_COUNT = 3_500_000
# The years 0 to 10,000, as days since 1970. polars panics when it formats dates far outside them.
_DAY_RANGE = (-719_528, 2_933_262)
_INTERVAL_TYPE = pl.Struct({"months": pl.Int32, "days": pl.Int32, "nanoseconds": pl.Duration("ns")})
_SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata"
_NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__"


class ParquetTable(Table):
    """Reads one slice at a time; memory is bounded by the largest row group."""

    def __init__(self, path: Path, options: InputOptions) -> None:
        self.path = path
        self.options = options
        self.separator = None
        self._scans = {part: _scan_part(part, path) for part in list_source_files(path)}
        self._verified_columns: dict[Path, set[str]] = {part: set() for part in self._scans}
        first_part, *other_parts = self._scans
        self.header = self._scans[first_part].collect_schema().names()
        for part in other_parts:
            if names := set(self.header) ^ set(self._scans[part].collect_schema()):
                raise DataError(
                    f"{path}: only one of {first_part.relative_to(path)} and "
                    f"{part.relative_to(path)} has the column {quote_text(min(names))}. "
                    "All parts must have the same columns."
                )

    def count_rows(self) -> int:
        return sum(map(self._count_part_rows, self._scans))

    def iterate_batches(
        self, names: Sequence[str], keep_empty_rows: bool = False
    ) -> Iterator[RawBatch]:
        sources = [self.header[index] for index in self.find_columns(names)]
        batch_row_count, row_count = max(1, _BATCH_CELL_COUNT // len(names)), 0
        for part, scan in self._scans.items():
            # Each part keeps its types: a common one would turn local times into Unix times.
            selection = _select_columns(scan, dict(zip(names, sources, strict=True)))
            if unverified := set(sources) - self._verified_columns[part]:
                _verify_checksums(part, unverified)
                self._verified_columns[part] |= unverified
            for start in range(0, self._count_part_rows(part), batch_row_count):
                with _translate_errors(part):
                    frame = selection.slice(start, batch_row_count).collect()
                batch = RawBatch(self.path, frame, np.arange(frame.height) + row_count + 1)
                _reject_impossible_times(batch)
                _reject_clipped_times(batch, part, sources)
                yield batch
                row_count += frame.height

    def _count_part_rows(self, part: Path) -> int:
        with _translate_errors(part):
            return int(self._scans[part].select(pl.len()).collect().item())


def _get_source(part: Path) -> Path | BytesIO:
    """polars and pyarrow take only paths in UTF-8, so any other file is held in memory."""
    path = part.resolve()
    return BytesIO(path.read_bytes()) if has_undecodable_bytes(str(path)) else path


def _scan_part(part: Path, root: Path) -> pl.LazyFrame:
    """Return the rows of part, with a text column for each key=value directory below root."""
    with _translate_errors(part):
        scan = pl.scan_parquet(_get_source(part), glob=False, hive_partitioning=False)
        dtypes = scan.collect_schema()
        validate_column_count(len(dtypes), part)
        spark_schema = pl.read_parquet_metadata(_get_source(part)).get(_SPARK_SCHEMA_KEY, "{}")
        # Spark writes instants as INT96, a type that does not say that it is in UTC.
        columns = {
            field["name"]: pl.nth(dtypes.names().index(field["name"])).dt.replace_time_zone("UTC")
            for field in json.loads(spark_schema).get("fields", [])
            if field["type"] == "timestamp" and dtypes.get(field["name"]) == pl.Datetime("ns")
        }
    for directory_name in part.relative_to(root).parts[:-1]:
        fields = directory_name.partition("=")
        key, mark, value = (unquote(field, errors="surrogateescape") for field in fields)
        if mark and key not in dtypes:
            if has_undecodable_bytes(key + value):
                raise DataError(f"{root}: the partition {directory_name} is not UTF-8. Rename it.")
            columns[key] = pl.lit(None if value == _NULL_PARTITION_VALUE else value, pl.String)
    return scan.with_columns(column.alias(name) for name, column in columns.items())


def _verify_checksums(part: Path, names: set[str]) -> None:
    """polars ignores the checksums of pages, so pyarrow reads the columns once before it."""
    # pyarrow cannot open a file with a type that only polars writes, which stores no checksums.
    with (
        _translate_errors(part),
        suppress(ArrowNotImplementedError),
        ParquetFile(_get_source(part), page_checksum_verification=True) as file,
    ):
        columns = [name for name in file.schema_arrow.names if name in names]
        for _ in file.iter_batches(columns=columns, use_threads=False):
            pass


def _select_columns(scan: pl.LazyFrame, sources: dict[str, str]) -> pl.LazyFrame:
    dtypes = scan.collect_schema()
    indexes = {name: index for index, name in enumerate(dtypes)}
    return scan.select(
        _simplify_column(pl.nth(indexes[source]), dtypes[source]).alias(name)
        for name, source in sources.items()
    )


def _simplify_column(column: pl.Expr, dtype: pl.DataType) -> pl.Expr:
    """Reduce the column's type to a number, a datetime, text, null or a nested type."""
    if dtype == pl.Duration:
        return column.dt.total_seconds(fractional=True)
    if dtype == _INTERVAL_TYPE:  # polars cannot decode its values.
        return pl.concat_list(pl.repeat("INTERVAL", pl.len()))
    if dtype == pl.Date:
        days = column.to_physical()
        text = pl.when(days.is_between(*_DAY_RANGE)).then(column).cast(pl.String)
        return text.fill_null(pl.format("{} days after 1970", days))
    if dtype == pl.Binary:
        return column.map_batches(_decode_bytes, pl.String, is_elementwise=True)
    if (
        isinstance(dtype, pl.Datetime)
        and (zone := dtype.time_zone)
        and zone not in list_time_zones()
    ):
        utc_times = column.to_physical().cast(pl.Datetime(dtype.time_unit))
        if match := re.fullmatch(r"(?:UTC)?(([+-])(\d\d):?(\d\d))", zone):
            local_times = utc_times.dt.offset_by(f"{match[2]}{match[3]}h{match[4]}m".lstrip("+"))
            return local_times.dt.to_string(f"%Y-%m-%dT%H:%M:%S{match[1]}")
        return utc_times.dt.replace_time_zone("UTC")
    if dtype.is_numeric() or dtype.is_nested() or dtype in (pl.Datetime, pl.Null):
        return column
    return column.cast(pl.String)


def _decode_bytes(values: pl.Series) -> pl.Series:
    """Return each value as UTF-8 text or, if it is not valid UTF-8, in hexadecimal."""
    try:
        return values.cast(pl.String)
    except pl.exceptions.ComputeError:
        # polars raises this for one invalid value, even with strict=False.
        return values.map_elements(_decode_value, pl.String)


def _decode_value(value: bytes) -> str:
    try:
        return value.decode()
    except UnicodeDecodeError:
        return value.hex()


def _reject_impossible_times(batch: RawBatch) -> None:
    for values in batch.frame.select(pl.selectors.datetime()):
        days = values.dt.epoch("s") // 86400
        RawBatch(batch.path, days.to_frame(), batch.row_numbers).reject_values(
            values.name,
            ~days.is_between(*_DAY_RANGE),
            "days after 1970 is outside the years 0 to 10,000. Check the column's time unit.",
        )


def _reject_clipped_times(batch: RawBatch, part: Path, sources: Sequence[str]) -> None:
    """polars reads an INT96 time outside the range of nanoseconds as the end of that range."""
    for values, source in zip(batch.frame, sources, strict=True):
        if values.dtype != pl.Datetime:
            continue
        is_clipped = values.to_physical() == np.iinfo(np.int64).max
        if is_clipped.any() and any(
            (column.path, column.physical_type) == (source, "INT96")
            for column in _read_column_schemas(part)
        ):
            row_number = batch.row_numbers[is_clipped.arg_true()[0]]
            raise DataError(
                f"{batch.path}: column {quote_text(source)}, row {row_number:,}: an INT96 time "
                "outside the years 1678 to 2261 cannot be read. Write null instead, or export the "
                "file with spark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS."
            )


def _read_column_schemas(part: Path) -> list[ColumnSchema]:
    with _translate_errors(part), ParquetFile(_get_source(part)) as file:
        return list(file.schema)


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (
        pl.exceptions.PolarsError,
        pl.exceptions.PanicException,
        ArrowException,
        OSError,
        ValueError,
    ) as error:
        cause = str(error).partition("\n")[0]
        raise DataError(
            f"{path}: not a readable Parquet file: {cause}. Export it again."
        ) from error
