"""What `ringvet data detect` prints: the format of each column, or why it has none."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
import tomli_w

from ringvet.data.conversion import create_converters
from ringvet.data.detection import FormatDetector
from ringvet.data.errors import CellError, DataError, quote_text
from ringvet.data.format import ColumnFormat
from ringvet.data.inference.choices import SCHEMA_VERSION, Kind, create_converter
from ringvet.data.inference.kinds import classify_column
from ringvet.data.inference.samples import FileSample
from ringvet.data.inference.times import NUMERIC_TIME, UNKNOWN_TIME
from ringvet.data.inference.vocabulary import choose_code_type
from ringvet.data.names import escape_column_name, normalize_name
from ringvet.data.options import InputOptions
from ringvet.data.parsing.codes import CodeConverter
from ringvet.data.parsing.converter import Converter, describe_value
from ringvet.data.parsing.timestamps import TimeConverter
from ringvet.data.schema import Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.base import RawBatch, Table


@dataclass(frozen=True)
class ColumnResult:
    name: str
    kind: str
    column_format: ColumnFormat
    example: str


@dataclass(frozen=True)
class FormatReport:
    """errors holds one for each column that cannot be read."""

    table: Table
    columns: Sequence[ColumnResult]
    errors: Sequence[DataError]

    def iterate_lines(self) -> Iterator[str]:
        separator = self.table.separator
        container = f"text with the separator {quote_text(separator)}" if separator else "Parquet"
        yield f"{self.table.path}: {container}"
        rows = [("COLUMN", "KIND", "EXAMPLE", "FORMAT")]
        rows += [
            (quote_text(item.name), item.kind, item.example, item.column_format.describe_keys())
            for item in self.columns
        ]
        widths = [max(map(len, cells)) for cells in zip(*rows, strict=True)]
        for row in rows:
            yield "  ".join(map(str.ljust, row, widths)).rstrip()

    def format_toml(self) -> str:
        """Return the [input.columns] tables that state the detected formats."""
        columns = {
            item.name: keys for item in self.columns if (keys := item.column_format.model_dump())
        }
        return tomli_w.dumps({"input": {"columns": columns}})


def detect_formats(path: Path, schema: Schema | None, options: InputOptions) -> FormatReport:
    """Read the columns of schema or, without one, those that `schema infer` would consider."""
    names = [*schema.required_source_names, schema.label] if schema else []
    table = open_table(path, options, names, schema.version if schema else SCHEMA_VERSION)
    converters = create_converters(schema, options) if schema else _classify_columns(table)
    errors: list[DataError] = []
    while converters:
        try:
            return FormatReport(table, _read_columns(table, converters), errors)
        except CellError as error:
            errors.append(error)
            converters = [item for item in converters if item.name != error.column]
    return FormatReport(table, [], errors)


def _classify_columns(table: Table) -> list[Converter]:
    names = [
        escape_column_name(name)
        for name in table.header
        if name and normalize_name(name) not in table.unusable_columns
    ]
    if not (batch := next(table.iterate_batches(names), None)):
        raise DataError(f"{table.path}: the file has a header but no data rows.")
    row_count = batch.frame.height
    samples = [FileSample(table, batch, np.zeros(row_count, bool), row_count, 0)]
    converters = []
    for name in names:
        kind = classify_column(name, samples)
        if isinstance(
            kind := Kind.TIMESTAMP if kind in (NUMERIC_TIME, UNKNOWN_TIME) else kind, Kind
        ):
            code_type = choose_code_type(name, samples) if kind is Kind.CATEGORICAL else None
            converters.append(create_converter(name, kind, code_type, table.options))
    return converters


def _read_columns(table: Table, converters: Sequence[Converter]) -> list[ColumnResult]:
    names = [converter.name for converter in converters]
    detector, examples = FormatDetector(table, converters), dict.fromkeys(names, "")
    for batch in table.iterate_batches(names):
        for values in detector.convert_batch(batch):
            examples[values.name] = examples[values.name] or _describe_example(batch, values)
    formats = detector.resolve_format().columns.values()
    return [
        ColumnResult(item.name, _describe_kind(item), column_format, examples[item.name])
        for item, column_format in zip(converters, formats, strict=True)
    ]


def _describe_example(batch: RawBatch, values: pl.Series) -> str:
    for index in values.is_not_null().arg_true().head(1):
        text = batch.frame[values.name][[index]].cast(pl.String)[0]
        reading = describe_value(values[[index]])
        return quote_text(text) + ("" if reading == text else f" -> {quote_text(reading)[1:-1]}")
    return ""


def _describe_kind(converter: Converter) -> str:
    if isinstance(converter, CodeConverter):
        return "integer code" if converter.column.code_type == "integer" else "code"
    return "time" if isinstance(converter, TimeConverter) else "number"
