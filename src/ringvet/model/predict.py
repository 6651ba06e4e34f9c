"""Streaming prediction from a data file to a CSV file of scores."""

from pathlib import Path

import polars as pl

from ringvet.data.loading import iterate_batches
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.errors import RingvetError
from ringvet.model.export import ScoringModel
from ringvet.storage.files import open_atomically

SCORE_COLUMN = "fraud_score"


class PredictionError(RingvetError):
    """The scores cannot be written where they were requested."""


def write_scores(
    model: ScoringModel,
    input_path: Path,
    output_path: Path,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
) -> int:
    """Write one score per input row, in order, and return the row count.

    Memory does not grow with the file. output_path changes only if every row was scored.
    """
    if output_path.is_dir() or output_path.resolve() == input_path.resolve():
        cause = "a directory" if output_path.is_dir() else "the input file"
        raise PredictionError(f"--output {output_path} is {cause}. Name a new CSV file.")
    if output_path.suffix.lower() == ".parquet":
        raise PredictionError(f"--output {output_path}: scores are CSV. Use the suffix .csv.")
    row_count = 0
    with open_atomically(output_path) as file:
        file.write(f"{SCORE_COLUMN}\n".encode())
        for rows, _ in iterate_batches(input_path, model.schema, options, require_label=False):
            scores = pl.DataFrame({SCORE_COLUMN: model.compute_scores(rows).numpy()})
            file.write(scores.write_csv(include_header=False).encode())
            row_count += len(rows)
    return row_count
