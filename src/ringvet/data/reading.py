"""Streaming of a data file as encoded NumPy batches."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION
from ringvet.data.conversion import create_converters
from ringvet.data.detection import FormatDetector
from ringvet.data.encoding import add_absent_sources, encode_features
from ringvet.data.format import FileFormat
from ringvet.data.options import InputOptions
from ringvet.data.parsing.ids import parse_ids, reject_empty_ids
from ringvet.data.parsing.labels import LabelParser, reject_misspelled_label
from ringvet.data.parsing.totals import TotalRowDetector
from ringvet.data.schema import Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.base import RawBatch
from ringvet.data.tables.sources import get_source_status, require_unchanged_sources

LabelMode = Literal["required", "optional", "none"]


@dataclass(frozen=True)
class RowBatch:
    """Typed rows. labels is true for fraud, and null for a row without a label."""

    features: pl.DataFrame
    ids: pl.DataFrame
    labels: pl.Series
    raw: RawBatch

    def select_rows(self, indexes: slice) -> "RowBatch":
        parts = self.features[indexes], self.ids[indexes], self.labels[indexes]
        return RowBatch(*parts, self.raw.select_rows(indexes))


class FileReader:
    """Reads one file with one schema. Every method raises DataError for invalid content."""

    def __init__(self, path: Path, schema: Schema, options: InputOptions) -> None:
        self._source_status = get_source_status(Path(path))
        names, added_names = (
            [*schema.required_source_names, schema.label],
            schema.optional_source_names,
        )
        self.table = open_table(Path(path), options, names, schema.version, added_names)
        self._schema = schema
        self.rejects_lone_f = True
        """Whether a file whose only label is F needs an option, or a stored format that has T."""
        self.assumed_utc_columns: list[str] = []
        """After a pass: the columns of Unix times that were read as UTC for lack of time_zone."""
        self.resolved_format = FileFormat(separator=self.table.separator, columns={})
        """After a pass: the format in which the file was read."""

    def iterate_batches(self) -> Iterator[RowBatch]:
        """Yield the rows with their ids in file order. The label may be empty or absent.

        Some errors are raised after the last batch, so act on no batch irreversibly before then.
        """
        table, label = self.table, self._schema.label
        reject_misspelled_label(
            table, label, [*self._schema.source_names, *table.options.id_columns]
        )
        label_mode: LabelMode = "optional" if table.has_column(label) else "none"
        return self.select_batches(label_mode, table.options.id_columns)

    def iterate_frames(
        self, require_label: bool
    ) -> Iterator[tuple[pl.DataFrame, NDArray[np.float32] | None]]:
        """Like iterate_batches, but yield (features, labels); labels is None unless required."""
        for batch in self.select_batches("required" if require_label else "none", ()):
            labels = batch.labels.cast(pl.Float32).to_numpy(writable=True)
            yield batch.features, labels if require_label else None

    def select_batches(self, label_mode: LabelMode, id_names: Sequence[str]) -> Iterator[RowBatch]:
        """Like iterate_batches, with the label as label_mode says and the id columns id_names."""
        with require_unchanged_sources({self.table.path: self._source_status}):
            yield from self._parse_batches(label_mode, id_names)

    def _parse_batches(self, label_mode: LabelMode, id_names: Sequence[str]) -> Iterator[RowBatch]:
        table = self.table
        added_names = list(filter(table.has_column, self._schema.optional_source_names))
        source_names = {*self._schema.required_source_names, *added_names}
        columns = tuple(item for item in self._schema.columns if item.source in source_names)
        schema = self._schema.model_copy(update={"columns": columns})
        label_names = [] if label_mode == "none" else [schema.label]
        # A file that is only scored may lack the ids.
        other_id_names = (
            [] if id_names else list(filter(table.has_column, table.options.id_columns))
        )
        names = list(
            dict.fromkeys([*schema.source_names, *id_names, *other_id_names, *label_names])
        )
        table.find_columns(names)
        detector = FormatDetector(table, create_converters(schema, table.options))
        label_parser = LabelParser(schema.label, table.options)
        totals = TotalRowDetector([item.name for item in schema.columns if item.kind == "numeric"])
        # Without a label or an identifier, a row of empty fields may be a real transaction.
        keep_empty_rows = len(table.header) == len(names) == len(schema.source_names)
        optional_names = added_names + (label_names if label_mode == "optional" else [])
        for batch in table.iterate_batches(names, keep_empty_rows, optional_names):
            for name in other_id_names:
                reject_empty_ids(batch, name)
            frame = detector.convert_batch(batch)
            totals.add_batch(batch, frame)
            frame = add_absent_sources(frame, self._schema)
            labels = (
                label_parser.parse_column(batch, allow_missing=label_mode == "optional")
                if label_names
                else pl.Series(schema.label, dtype=pl.Boolean).clear(frame.height)
            )
            yield RowBatch(frame, parse_ids(batch, id_names), labels, batch)
        totals.reject_total_row()
        resolved_format = detector.resolve_format()
        if label_mode == "optional" and self.rejects_lone_f:
            label_parser.reject_lone_f(table.path)
        self.resolved_format = label_parser.attach_spellings(resolved_format)
        self.assumed_utc_columns = detector.list_assumed_utc_columns()

    def iterate_labelled_rows(self) -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
        """Yield (encoded rows, labels) in file order."""
        for frame, labels in self.iterate_frames(require_label=True):
            assert labels is not None
            yield encode_features(frame, self._schema), labels

    def iterate_rows(self) -> Iterator[NDArray[np.float32]]:
        """Yield encoded rows in file order; the label column is not read."""
        for frame, _ in self.iterate_frames(require_label=False):
            yield encode_features(frame, self._schema)


def iterate_label_batches(
    path: Path,
    label: str,
    options: InputOptions,
    schema_version: int = CANONICAL_SCHEMA_VERSION,
) -> Iterator[RowBatch]:
    """Yield the ids and the labels of a file, which needs no feature column."""
    names = [*options.id_columns, label]
    parser = LabelParser(label, options)
    with require_unchanged_sources({path: get_source_status(path)}):
        for batch in open_table(path, options, names, schema_version).iterate_batches(names):
            labels = parser.parse_column(batch, allow_missing=True)
            yield RowBatch(pl.DataFrame(), parse_ids(batch, options.id_columns), labels, batch)
    parser.reject_unconfirmed_value(path)
