"""Checking a whole file against a schema."""

from pathlib import Path

import numpy as np

from ringvet.data.errors import DataError, quote_text
from ringvet.data.names import normalize_name
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import ENCODED_LIMIT, MISSING_INDEX, UNSEEN_INDEX, Schema
from ringvet.protocol.document import Document

_MAX_MISSING_SHARE = 0.95
_MAX_UNSEEN_SHARE = 0.5
_MAX_CLIPPED_SHARE = 0.1


class ColumnReport(Document):
    """Shares of all rows. unseen_share applies to categorical columns, clipped_share to others."""

    name: str
    missing_share: float
    unseen_share: float
    clipped_share: float


class FileReport(Document):
    """What a file contains, as the schema reads it. fraud_count is None if labels were not read."""

    path: Path
    row_count: int
    fraud_count: int | None
    ignored_columns: tuple[str, ...]
    columns: tuple[ColumnReport, ...]
    warnings: tuple[str, ...]

    def format_summary(self) -> str:
        fraud_text = "" if self.fraud_count is None else f", {self.fraud_count:,} of them fraud"
        lines = [f"{self.path}: valid, {self.row_count:,} rows{fraud_text}"]
        if self.ignored_columns:
            lines.append(f"ignored columns: {', '.join(map(quote_text, self.ignored_columns))}")
        return "\n  ".join([*lines, *(f"warning: {warning}" for warning in self.warnings)])


def validate_file(
    path: Path,
    schema: Schema,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
    require_label: bool = True,
) -> FileReport:
    """Read every row as training would; raise DataError at the first that is invalid."""
    reader = FileReader(path, schema, options)
    batches = (
        reader.iterate_labelled_rows()
        if require_label
        else ((rows, np.empty(0, dtype=np.float32)) for rows in reader.iterate_rows())
    )
    is_categorical = np.array(schema.level_counts) > 0
    counts = np.zeros((3, len(schema.columns)))
    row_count = fraud_count = 0
    for rows, labels in batches:
        row_count += len(rows)
        fraud_count += int(labels.sum())
        counts[0] += np.where(is_categorical, rows == MISSING_INDEX, np.isnan(rows)).sum(axis=0)
        counts[1] += is_categorical * (rows == UNSEEN_INDEX).sum(axis=0)
        counts[2] += ~is_categorical * (np.abs(rows) >= ENCODED_LIMIT).sum(axis=0)
    if row_count == 0:
        raise DataError(f"{path}: the file has a header but no data rows.")
    columns = tuple(
        ColumnReport(
            name=column.name, missing_share=missing, unseen_share=unseen, clipped_share=clipped
        )
        for column, (missing, unseen, clipped) in zip(
            schema.columns, (counts.T / row_count).tolist(), strict=True
        )
    )
    warnings = [warning for column in columns for warning in _list_column_warnings(column)]
    if require_label and fraud_count == 0:
        warnings.append("no row is labelled as fraud")
    elif fraud_count > row_count / 2:
        warnings.append("most rows are labelled as fraud; 1, true and yes must mean fraud")
    used_keys = set(map(normalize_name, [*schema.source_names, schema.label]))
    return FileReport(
        path=path,
        row_count=row_count,
        fraud_count=fraud_count if require_label else None,
        ignored_columns=tuple(
            name for name in reader.table.header if normalize_name(name) not in used_keys
        ),
        columns=columns,
        warnings=tuple(warnings),
    )


def _list_column_warnings(column: ColumnReport) -> list[str]:
    checks = [
        (column.missing_share, _MAX_MISSING_SHARE, "are missing"),
        (column.unseen_share, _MAX_UNSEEN_SHARE, "are not levels in the schema; check the codes"),
        (column.clipped_share, _MAX_CLIPPED_SHARE, "are outside the scaled range; check the unit"),
    ]
    return [
        f'column "{column.name}": {share:.0%} of the values {cause}'
        for share, limit, cause in checks
        if share > limit
    ]
