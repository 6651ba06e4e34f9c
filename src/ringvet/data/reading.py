"""Streaming of a data file as encoded NumPy batches."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.encoding import encode_features
from ringvet.data.options import InputOptions
from ringvet.data.parsing.numbers import NumberParser
from ringvet.data.parsing.text import get_values, parse_labels
from ringvet.data.parsing.timestamps import TimestampParser
from ringvet.data.schema import Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.base import RawBatch


class FileReader:
    """Reads one file with one schema. Every method raises DataError for invalid content."""

    def __init__(self, path: Path, schema: Schema, options: InputOptions) -> None:
        self.table = open_table(Path(path), options, [*schema.source_names, schema.label])
        self._schema = schema
        numeric_names = [column.name for column in schema.columns if column.kind == "numeric"]
        self._number_parser = NumberParser(self.table, numeric_names)
        time_parts: dict[str, set[str]] = {}
        for column in schema.columns:
            if column.kind == "time":
                time_parts.setdefault(column.source, set()).add(column.part)
        self._timestamp_parsers = [
            TimestampParser(self.table, name, parts) for name, parts in time_parts.items()
        ]

    def iterate_frames(
        self, require_label: bool
    ) -> Iterator[tuple[pl.DataFrame, NDArray[np.float32] | None]]:
        """Yield (parsed source columns, labels) in file order; labels is None unless required."""
        names, label = self._schema.source_names, self._schema.label
        if require_label:
            for batch in self.table.iterate_batches([*names, label]):
                yield self._parse_batch(batch), parse_labels(batch, label, self.table.options)
        else:
            # Without a label or an identifier, a row of empty fields may be a real transaction.
            has_only_features = len(self.table.header) == len(names)
            for batch in self.table.iterate_batches(names, keep_empty_rows=has_only_features):
                yield self._parse_batch(batch), None

    def iterate_labelled_rows(self) -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
        """Yield (encoded rows, labels) in file order."""
        for frame, labels in self.iterate_frames(require_label=True):
            assert labels is not None
            yield encode_features(frame, self._schema), labels

    def iterate_rows(self) -> Iterator[NDArray[np.float32]]:
        """Yield encoded rows in file order; the label column is not read."""
        for frame, _ in self.iterate_frames(require_label=False):
            yield encode_features(frame, self._schema)

    def _parse_batch(self, batch: RawBatch) -> pl.DataFrame:
        columns = [
            *self._number_parser.parse_columns(batch),
            *(parser.parse_column(batch) for parser in self._timestamp_parsers),
            *(
                get_values(batch, column.name, self.table.options)
                for column in self._schema.columns
                if column.kind == "categorical"
            ),
        ]
        return pl.DataFrame(columns)
