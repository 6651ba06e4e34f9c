"""Parquet files."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.tables.base import RawBatch, Table

_BATCH_CELL_COUNT = 3_500_000


class ParquetTable(Table):
    """Reads one slice at a time; memory is bounded by the file's largest row group."""

    def __init__(self, path: Path, options: InputOptions) -> None:
        self.path = path
        self.options = options
        self.separator = None
        with self._translate_errors():
            self._scan = pl.scan_parquet(path.resolve(), glob=False, hive_partitioning=False)
            self._dtypes = self._scan.collect_schema()
        self.header = self._dtypes.names()

    def count_rows(self) -> int:
        with self._translate_errors():
            return int(self._scan.select(pl.len()).collect().item())

    def iterate_batches(
        self, names: Sequence[str], keep_empty_rows: bool = False
    ) -> Iterator[RawBatch]:
        selection = self._scan.select(
            self._select_column(index).alias(name)
            for name, index in zip(names, self.find_columns(names), strict=True)
        )
        batch_row_count = _BATCH_CELL_COUNT // len(names)
        for start in range(0, self.count_rows(), batch_row_count):
            with self._translate_errors():
                frame = selection.slice(start, batch_row_count).collect()
            yield RawBatch(self.path, frame, np.arange(frame.height) + start + 1)

    def _select_column(self, index: int) -> pl.Expr:
        """Reduce the column's type to a number, a datetime, text or a nested type."""
        dtype, column = self._dtypes[self.header[index]], pl.nth(index)
        if dtype == pl.Duration:
            return column.dt.total_seconds(fractional=True)
        if dtype == pl.Binary:
            return column.cast(pl.String, strict=False).fill_null(column.bin.encode("hex"))
        if dtype.is_numeric() or dtype.is_nested() or dtype == pl.Datetime:
            return column
        return column.cast(pl.String)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError) as error:
            cause = str(error).partition("\n")[0]
            raise DataError(
                f"{self.path}: not a readable Parquet file: {cause}. Export it again."
            ) from error
