"""Streaming prediction from a data file to a CSV file of scores."""

import json
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import polars as pl

from ringvet.data.checks.findings import InputFinding
from ringvet.data.checks.reader import CheckedReader
from ringvet.data.encoding import add_absent_sources, encode_features
from ringvet.data.options import InputOptions
from ringvet.data.reading import LabelMode, RowBatch
from ringvet.errors import RingvetError
from ringvet.model.arrays import Rows
from ringvet.model.flooding import FloodDetector
from ringvet.model.inference.alerts import UNCALIBRATED_WARNING, AlertRule
from ringvet.model.inference.thresholds import DEFAULT_ALERT_RATE
from ringvet.model.parallel import count_workers, list_batch_slices, map_in_threads
from ringvet.model.scoring import PartScores, ScoringModel
from ringvet.storage.files import open_atomically, resolve_output_path
from ringvet.storage.outputs import validate_output_path

SCORE_COLUMN = "fraud_score"
PART_COLUMNS = tuple(f"{name}_score" for name in PartScores._fields)
IDENTITY_SUFFIX = ".model.json"
_WORKERS_PER_ENCODER = 4

Scores = TypeVar("Scores")


class PredictionError(RingvetError):
    """The scores cannot be written where they were requested."""


class MismatchError(RingvetError):
    """The rows differ so much from the training rows that their scores would be wrong."""


@dataclass(frozen=True)
class MismatchPolicy:
    """What scoring does with the findings for its input."""

    allow_mismatch: bool = False
    report_warning: Callable[[str], None] = warnings.warn

    def enforce_findings(self, source: str, findings: Sequence[InputFinding]) -> None:
        """Raise MismatchError if a finding is gross and not allowed; otherwise report each."""
        if not self.allow_mismatch and any(finding.is_error for finding in findings):
            lines = [("" if item.is_error else "warning: ") + item.message for item in findings]
            raise MismatchError(
                "\n  ".join([f"{source} does not match what the model was trained on:", *lines])
                + "\nCorrect the input, or pass --allow-mismatch to score it as it is."
            )
        for finding in findings:
            self.report_warning(f"{source}: {finding.message}")


DEFAULT_MISMATCH_POLICY = MismatchPolicy()


@dataclass(frozen=True)
class ScoreColumns:
    """What write_scores writes beside SCORE_COLUMN."""

    with_parts: bool = False
    with_ids: bool = False
    alert_rate: float | None = None
    """Adds is_alert. So does a reason_count, at DEFAULT_ALERT_RATE."""
    reason_count: int = 0


DEFAULT_COLUMNS = ScoreColumns()


def iterate_scores(
    model: ScoringModel,
    score_rows: Callable[[Rows, RowBatch], Scores],
    path: Path,
    options: InputOptions,
    policy: MismatchPolicy,
    label_mode: LabelMode = "none",
    id_names: Sequence[str] = (),
) -> Iterator[Scores]:
    """Yield score_rows(encoded rows, batch) in file order. They are valid once the iteration ends.

    The whole file is judged, after its last batch, because a sorted file starts untypically.
    """
    reader = CheckedReader(path, model.schema, options)

    encoded_batches = map_in_threads(
        lambda batch: (encode_features(batch.features, model.schema), batch),
        reader.select_batches(label_mode, id_names),
        math.ceil(count_workers() / _WORKERS_PER_ENCODER),
    )
    yield from model.map_batches(
        lambda arguments: score_rows(*arguments),
        (
            (rows[item], batch.select_rows(item))
            for rows, batch in encoded_batches
            for item in (list_batch_slices(len(rows), model.batch_row_count) if len(rows) else ())
        ),
    )
    policy.enforce_findings(str(path), reader.list_findings(model.profile))


def write_scores(
    model: ScoringModel,
    input_path: Path,
    output_path: Path,
    options: InputOptions | None = None,
    policy: MismatchPolicy = DEFAULT_MISMATCH_POLICY,
    columns: ScoreColumns = DEFAULT_COLUMNS,
) -> int:
    """Write SCORE_COLUMN and columns for each input row, in order, and return the row count.

    options defaults to the model's. Memory does not grow with the file. output_path changes only
    if every row was scored and policy accepted the file. The model's identity is written beside
    it, under its name with IDENTITY_SUFFIX appended.
    """
    validate_output_path(output_path, [input_path])
    if output_path.suffix.lower() == ".parquet":
        raise PredictionError(f"--output {output_path}: scores are CSV. Use the suffix .csv.")
    options = options or model.input_options
    id_names = options.id_columns if columns.with_ids else ()
    if columns.with_ids and not id_names:
        raise PredictionError("the model's input options name no id column. Pass --id-column NAME.")
    names, rule = [*id_names, *(PART_COLUMNS if columns.with_parts else [SCORE_COLUMN])], None
    if columns.alert_rate is not None or columns.reason_count:
        rule = AlertRule(
            model, DEFAULT_ALERT_RATE if columns.alert_rate is None else columns.alert_rate
        )
        names += ["is_alert", *(f"reason_{index + 1}" for index in range(columns.reason_count))]
        if not rule.is_calibrated:
            policy.report_warning(UNCALIBRATED_WARNING)
    if len(set(names)) < len(names):
        raise PredictionError(f"an id column has the name of an output column: {', '.join(names)}")
    detector, row_count = FloodDetector(model), 0

    def format_scores(rows: Rows, batch: RowBatch) -> tuple[int, bytes]:
        scores = (
            model.compute_part_scores(rows) if columns.with_parts else [model.compute_scores(rows)]
        )
        fraud_scores = scores[0]
        assert fraud_scores is not None
        detector.count_alerts(rows, fraud_scores)
        values: list[Any] = [*map(_escape_formulas, batch.ids), *scores]
        if rule:
            values.append(is_alert := fraud_scores > rule.threshold)
        if rule and columns.reason_count:
            raw = add_absent_sources(batch.raw.frame, model.schema)
            sources = [raw[name] for name in model.schema.source_names]
            reasons = rule.tabulate_reasons(rows, is_alert, sources, columns.reason_count)
            values += (_format_reasons(reasons, index) for index in range(columns.reason_count))
        frame = pl.DataFrame(dict(zip(names, values, strict=True)))
        return len(rows), frame.write_csv(include_header=False).encode()

    identity_path = resolve_output_path(
        Path(f"{resolve_output_path(output_path)}{IDENTITY_SUFFIX}")
    )
    with open_atomically(identity_path) as identity_file, open_atomically(output_path) as file:
        identity_file.write(_encode_identity(model))
        identity_file.flush()
        file.write(pl.DataFrame(schema=names).write_csv().encode())
        for count, text in iterate_scores(
            model, format_scores, input_path, options, policy, id_names=id_names
        ):
            file.write(text)
            row_count += count
        # A crash between the two renames must not leave the old identity beside the new scores.
        identity_path.unlink(missing_ok=True)
    for message in detector.list_warnings():
        policy.report_warning(f"{input_path}: {message}")
    return row_count


def _format_reasons(reasons: pl.Series, index: int) -> pl.Series:
    fields = reasons.list.get(index, null_on_oob=True).struct
    return _escape_formulas(fields["column"] + " = " + fields["value"].fill_null("(missing)"))


def _escape_formulas(texts: pl.Series) -> pl.Series:
    """Prefix an apostrophe to each text that a spreadsheet would evaluate."""
    is_formula = texts.str.contains(r"^\s*[=+@-]") & ~texts.str.contains(r"^-[0-9]+$")
    return ("'" + texts).zip_with(is_formula.fill_null(False), texts)


def _encode_identity(model: ScoringModel) -> bytes:
    fields = {"model_id": model.identity.model_id, "release": dict(model.release)}
    return f"{json.dumps(fields | model.identity.model_dump(), indent=2)}\n".encode()
