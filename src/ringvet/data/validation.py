"""Checking a whole file against a schema."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import polars as pl
from pydantic import computed_field

from ringvet.data.checks.findings import InputFinding, rank_findings
from ringvet.data.checks.reader import CheckedReader
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError, quote_text
from ringvet.data.names import normalize_name
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.parsing.ids import canonicalize_ids, reject_conflicting_ids
from ringvet.data.reading import FileReader
from ringvet.data.schema import ENCODED_LIMIT, MISSING_INDEX, UNSEEN_INDEX, Schema
from ringvet.protocol.document import Document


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
    unlabelled_count: int = 0
    ignored_columns: tuple[str, ...]
    columns: tuple[ColumnReport, ...]
    findings: tuple[InputFinding, ...]

    @computed_field  # type: ignore[prop-decorator]
    @property
    def warnings(self) -> tuple[str, ...]:
        return tuple(finding.message for finding in self.findings)

    def format_summary(self) -> str:
        fraud_text = "" if self.fraud_count is None else f", {self.fraud_count:,} of them fraud"
        if self.unlabelled_count:
            fraud_text += f" and {self.unlabelled_count:,} unlabelled"
        lines = [f"{self.path}: valid, {self.row_count:,} rows{fraud_text}"]
        if self.ignored_columns:
            lines.append(f"ignored columns: {', '.join(map(quote_text, self.ignored_columns))}")
        return "\n  ".join([*lines, *(f"warning: {warning}" for warning in self.warnings)])


def validate_file(
    path: Path,
    schema: Schema,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
    require_label: bool = True,
    is_bank_file: bool = False,
) -> FileReport:
    """Read every row as training would; raise DataError at the first that is invalid.

    A label may be empty. A bank's file may also have no label column, or no rows.
    """
    reader = CheckedReader(path, schema, options)
    reader.rejects_lone_f = not is_bank_file  # The import knows the bank's earlier files.
    is_categorical = np.array(schema.level_counts) > 0
    spare_starts = [
        item.first_bucket_index if item.kind == "categorical" and item.has_spare_buckets else np.inf
        for item in schema.columns
    ]
    counts = np.zeros((3, len(schema.columns)))
    row_count = fraud_count = labelled_count = 0
    if require_label and not is_bank_file:
        reader.table.find_columns([*schema.required_source_names, schema.label])
    unlabelled_frames = ((frame, None) for frame, _ in reader.iterate_frames(require_label=False))
    for frame, labels in _iterate_training_rows(reader) if require_label else unlabelled_frames:
        rows = encode_features(frame, schema)
        row_count += len(rows)
        labelled_count += 0 if labels is None else labels.count()
        fraud_count += 0 if labels is None else int(labels.sum())
        counts[0] += np.where(is_categorical, rows == MISSING_INDEX, np.isnan(rows)).sum(axis=0)
        counts[1] += is_categorical * ((rows == UNSEEN_INDEX) | (rows >= spare_starts)).sum(axis=0)
        counts[2] += ~is_categorical * (np.abs(rows) >= ENCODED_LIMIT).sum(axis=0)
    if row_count == 0 and not is_bank_file:
        raise DataError(f"{path}: the file has a header but no data rows.")
    columns = tuple(
        ColumnReport(
            name=column.name, missing_share=missing, unseen_share=unseen, clipped_share=clipped
        )
        for column, (missing, unseen, clipped) in zip(
            schema.columns, (counts.T / max(1, row_count)).tolist(), strict=True
        )
    )
    findings = reader.list_findings(profile=None)
    is_labelled = row_count == labelled_count > 0 if is_bank_file else require_label
    label_finding = _check_labels(row_count, fraud_count) if is_labelled else None
    used_keys = set(map(normalize_name, [*schema.source_names, schema.label, *options.id_columns]))
    return FileReport(
        path=path,
        row_count=row_count,
        fraud_count=fraud_count if require_label else None,
        unlabelled_count=row_count - labelled_count if require_label else 0,
        ignored_columns=tuple(
            name for name in reader.table.header if normalize_name(name) not in used_keys
        ),
        columns=columns,
        findings=tuple(rank_findings([*findings, label_finding])),
    )


def _iterate_training_rows(reader: FileReader) -> Iterator[tuple[pl.DataFrame, pl.Series]]:
    """Yield the features and the labels; then raise DataError if one id has two contents."""
    indexes = []
    for batch in reader.iterate_batches():
        if batch.ids.width:
            ids = canonicalize_ids(batch.ids)
            hashes = {"key": ids.hash_rows(), "value_hash": batch.features.hash_rows()}
            indexes.append(pl.DataFrame({**hashes, "label": batch.labels}))
        yield batch.features, batch.labels
    if indexes:
        reject_conflicting_ids(reader.table.path, pl.concat(indexes), reader.table.options)


def validate_bank_files(
    paths: Sequence[Path], schema: Schema, options: InputOptions
) -> FileReport | None:
    """Return the total counts of a bank's files and the findings of the largest, or None."""
    reports = [validate_file(path, schema, options, is_bank_file=True) for path in paths]
    if not (row_count := sum(report.row_count for report in reports)):
        return None
    fraud_count = sum(report.fraud_count or 0 for report in reports)
    largest = max(reports, key=lambda report: report.row_count)
    return largest.model_copy(update={"row_count": row_count, "fraud_count": fraud_count})


def merge_warnings(reports: Sequence[FileReport]) -> list[str]:
    """Return one warning for each column and cause in reports, the most important first.

    Each describes the worst file and names the others, so none has to be left out.
    """
    pairs = [(finding, report.path) for report in reports for finding in report.findings]
    groups: dict[tuple[str | None, str], tuple[str, list[str]]] = {}
    for finding, path in sorted(pairs, key=lambda pair: pair[0].rank):
        key = finding.column, finding.cause
        if key in groups:
            groups[key][1].append(path.name)
        else:
            groups[key] = f"{path}: {finding.message}", []
    return [
        f"{message} (also in {', '.join(names)})" if names else message
        for message, names in groups.values()
    ]


def _check_labels(row_count: int, fraud_count: int) -> InputFinding | None:
    if fraud_count == 0:
        detail = "no row is labelled as fraud"
        return InputFinding(cause="no_fraud", column=None, detail=detail, affected_share=0)
    if fraud_count > row_count / 2:
        detail = "most rows are labelled as fraud; check which label value means fraud"
        return InputFinding(cause="mostly_fraud", column=None, detail=detail, affected_share=1)
    return None
