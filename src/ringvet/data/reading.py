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

    def iterate_labelled_rows(self) -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
        """Yield (rows, labels) in file order."""
        label = self._schema.label
        for batch in self.table.iterate_batches([*self._schema.source_names, label]):
            yield self._encode_batch(batch), parse_labels(batch, label, self.table.options)

    def iterate_rows(self) -> Iterator[NDArray[np.float32]]:
        """Yield rows in file order; the label column is not read."""
        names = self._schema.source_names
        # Without a label or an identifier, a row of empty fields may be a real transaction.
        has_only_features = len(self.table.header) == len(names)
        for batch in self.table.iterate_batches(names, keep_empty_rows=has_only_features):
            yield self._encode_batch(batch)

    def _encode_batch(self, batch: RawBatch) -> NDArray[np.float32]:
        columns = [
            *self._number_parser.parse_columns(batch),
            *(parser.parse_column(batch) for parser in self._timestamp_parsers),
            *(
                get_values(batch, column.name, self.table.options)
                for column in self._schema.columns
                if column.kind == "categorical"
            ),
        ]
        return encode_features(pl.DataFrame(columns), self._schema)
