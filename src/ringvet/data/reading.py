"""Streaming of a data file as encoded NumPy batches."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.encoding import encode_features
from ringvet.data.options import InputOptions
from ringvet.data.parsing.labels import LabelParser
from ringvet.data.parsing.letter_codes import LetterCodeValidator
from ringvet.data.parsing.numbers import NumberParser
from ringvet.data.parsing.text import get_values, normalize_punctuation
from ringvet.data.parsing.timestamps import TimestampParser
from ringvet.data.parsing.totals import TotalRowDetector
from ringvet.data.schema import CategoricalColumn, Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.base import RawBatch, Table
from ringvet.data.tables.sources import get_source_status, require_unchanged_sources


class FileReader:
    """Reads one file with one schema. Every method raises DataError for invalid content."""

    def __init__(self, path: Path, schema: Schema, options: InputOptions) -> None:
        self._source_status = get_source_status(Path(path))
        self.table = open_table(Path(path), options, [*schema.source_names, schema.label])
        self._schema = schema
        self.assumed_utc_columns: list[str] = []
        """After a pass: the columns of Unix times that were read as UTC for lack of time_zone."""

    def iterate_frames(
        self, require_label: bool
    ) -> Iterator[tuple[pl.DataFrame, NDArray[np.float32] | None]]:
        """Yield (parsed source columns, labels) in file order; labels is None unless required.

        Some errors are raised after the last batch, so act on no batch irreversibly before then.
        """
        with require_unchanged_sources({self.table.path: self._source_status}):
            yield from self._parse_frames(require_label)

    def _parse_frames(
        self, require_label: bool
    ) -> Iterator[tuple[pl.DataFrame, NDArray[np.float32] | None]]:
        table, schema = self.table, self._schema
        numeric_names = [column.name for column in schema.columns if column.kind == "numeric"]
        level_columns = [column for column in schema.columns if column.kind == "categorical"]
        number_parser = NumberParser(table, numeric_names)
        letter_code_validators = [
            LetterCodeValidator(table, item.name) for item in level_columns if item.has_truth_levels
        ]
        timestamp_parsers = create_timestamp_parsers(table, schema)
        label_parser = LabelParser(schema.label, table.options)
        totals = TotalRowDetector(numeric_names)
        names = [*schema.source_names, schema.label] if require_label else schema.source_names
        # Without a label or an identifier, a row of empty fields may be a real transaction.
        keep_empty_rows = not require_label and len(table.header) == len(names)
        for batch in table.iterate_batches(names, keep_empty_rows):
            for validator in letter_code_validators:
                validator.reject_conflicts(batch)
            frame = pl.DataFrame(
                [
                    *number_parser.parse_columns(batch),
                    *(parser.parse_column(batch) for parser in timestamp_parsers.values()),
                    *(self._parse_categories(batch, column) for column in level_columns),
                ]
            )
            totals.add_batch(batch, frame)
            yield frame, label_parser.parse_column(batch) if require_label else None
        totals.reject_total_row()
        for parser in timestamp_parsers.values():
            parser.reject_lost_times()
        self.assumed_utc_columns = [
            name for name, parser in timestamp_parsers.items() if parser.has_assumed_utc
        ]

    def _parse_categories(self, batch: RawBatch, column: CategoricalColumn) -> pl.Series:
        options = self.table.options
        values = get_values(batch, column.name, options)
        # Models with an earlier schema were trained on the hashes of the original punctuation.
        if self._schema.version < 3:
            return values
        return normalize_punctuation(values, options, column.levels)

    def iterate_labelled_rows(self) -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
        """Yield (encoded rows, labels) in file order."""
        for frame, labels in self.iterate_frames(require_label=True):
            assert labels is not None
            yield encode_features(frame, self._schema), labels

    def iterate_rows(self) -> Iterator[NDArray[np.float32]]:
        """Yield encoded rows in file order; the label column is not read."""
        for frame, _ in self.iterate_frames(require_label=False):
            yield encode_features(frame, self._schema)


def create_timestamp_parsers(table: Table, schema: Schema) -> dict[str, TimestampParser]:
    """Return a parser for each timestamp column that schema uses, by the column's name."""
    time_parts: dict[str, set[str]] = {}
    for column in schema.columns:
        if column.kind == "time":
            time_parts.setdefault(column.source, set()).add(column.part)
    # Models with a version 1 schema were trained on the UTC hours of Unix times.
    return {
        name: TimestampParser(table, name, parts, allow_utc_unix_time=schema.version == 1)
        for name, parts in time_parts.items()
    }
