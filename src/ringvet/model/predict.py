"""Streaming prediction from a data file to a CSV file of scores."""

import json
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import polars as pl
import torch
from torch import Tensor

from ringvet.data.checks.findings import Finding
from ringvet.data.checks.reader import CheckedReader
from ringvet.data.encoding import encode_features
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.model.flooding import FloodDetector
from ringvet.model.scoring import PartScores, ScoringModel
from ringvet.model.threads import list_batch_slices, map_batches
from ringvet.storage.files import open_atomically, resolve_output_path
from ringvet.storage.outputs import validate_output_path

SCORE_COLUMN = "fraud_score"
PART_COLUMNS = tuple(f"{name}_score" for name in PartScores._fields)
IDENTITY_SUFFIX = ".model.json"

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

    def enforce(self, source: str, findings: Sequence[Finding]) -> None:
        """Raise MismatchError if a finding is gross and not allowed; otherwise report each."""
        if not self.allow_mismatch and any(finding.is_gross for finding in findings):
            lines = [("" if item.is_gross else "warning: ") + item.message for item in findings]
            raise MismatchError(
                "\n  ".join([f"{source} does not match what the model was trained on:", *lines])
                + "\nCorrect the input, or pass --allow-mismatch to score it as it is."
            )
        for finding in findings:
            self.report_warning(f"{source}: {finding.message}")


DEFAULT_MISMATCH_POLICY = MismatchPolicy()


def iterate_scores(
    model: ScoringModel,
    score_rows: Callable[[Tensor], Scores],
    path: Path,
    options: InputOptions,
    policy: MismatchPolicy,
    require_label: bool,
) -> Iterator[tuple[Tensor, Tensor | None, Scores]]:
    """Yield (encoded rows, labels, scores) in file order. They are valid once the iteration ends.

    The whole file is judged, after its last batch, because a sorted file starts untypically.
    """
    reader = CheckedReader(path, model.schema, options)

    def iterate_batches() -> Iterator[tuple[Tensor, Tensor | None]]:
        for frame, labels in reader.iterate_frames(require_label):
            rows = torch.from_numpy(encode_features(frame, model.schema))
            for batch in list_batch_slices(len(rows), model.batch_row_count) if len(rows) else ():
                yield rows[batch], None if labels is None else torch.from_numpy(labels[batch])

    yield from map_batches(lambda batch: (*batch, score_rows(batch[0])), iterate_batches())
    policy.enforce(str(path), reader.list_findings(model.profile))


def write_scores(
    model: ScoringModel,
    input_path: Path,
    output_path: Path,
    options: InputOptions | None = None,
    policy: MismatchPolicy = DEFAULT_MISMATCH_POLICY,
    with_parts: bool = False,
) -> int:
    """Write SCORE_COLUMN, or PART_COLUMNS, for each input row, in order, and return the row count.

    options defaults to the model's. Memory does not grow with the file. output_path changes only
    if every row was scored and policy accepted the file. The model's identity is written beside
    it, under its name with IDENTITY_SUFFIX appended.
    """
    validate_output_path(output_path, [input_path])
    if output_path.suffix.lower() == ".parquet":
        raise PredictionError(f"--output {output_path}: scores are CSV. Use the suffix .csv.")
    options = options or model.input_options
    names, row_count = PART_COLUMNS if with_parts else (SCORE_COLUMN,), 0
    detector = FloodDetector(model)

    def score_rows(rows: Tensor) -> PartScores | tuple[Tensor]:
        columns = model.compute_part_scores(rows) if with_parts else (model.compute_scores(rows),)
        detector.count_alerts(rows, columns[0])
        return columns

    identity_path = resolve_output_path(
        Path(f"{resolve_output_path(output_path)}{IDENTITY_SUFFIX}")
    )
    with open_atomically(identity_path) as identity_file, open_atomically(output_path) as file:
        identity_file.write(_encode_identity(model))
        identity_file.flush()
        file.write(f"{','.join(names)}\n".encode())
        for rows, _, columns in iterate_scores(
            model, score_rows, input_path, options, policy, require_label=False
        ):
            frame = pl.DataFrame(
                {
                    name: None if scores is None else scores.numpy()
                    for name, scores in zip(names, columns, strict=True)
                }
            )
            file.write(frame.write_csv(include_header=False).encode())
            row_count += len(rows)
        # A crash between the two renames must not leave the old identity beside the new scores.
        identity_path.unlink(missing_ok=True)
    for message in detector.list_warnings():
        policy.report_warning(f"{input_path}: {message}")
    return row_count


def _encode_identity(model: ScoringModel) -> bytes:
    fields = {"model_id": model.identity.model_id, "release": dict(model.release)}
    return f"{json.dumps(fields | model.identity.model_dump(), indent=2)}\n".encode()
