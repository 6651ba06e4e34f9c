"""A bank's encoded rows, sampled by class."""

from pathlib import Path
from typing import Self

import numpy as np
import polars as pl
import torch
from torch import Tensor

from ringvet.data.encoding import encode_features
from ringvet.data.loading import iterate_batches
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema


class Dataset:
    """Encoded fraud and legitimate rows, each [row_count, column_count] float32."""

    def __init__(self, fraud_rows: Tensor, legitimate_rows: Tensor) -> None:
        self._fraud_rows = fraud_rows
        self._legitimate_rows = legitimate_rows
        self.fraud_count = len(fraud_rows)
        self.legitimate_count = len(legitimate_rows)
        self.row_count = self.fraud_count + self.legitimate_count

    @classmethod
    def from_tensors(cls, rows: Tensor, labels: Tensor) -> Self:
        """Return a dataset held in memory; a non-zero label is fraud."""
        is_fraud = labels.bool()
        return cls(rows[is_fraud], rows[~is_fraud])

    def sample_fraud(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return row_count fraud rows drawn with replacement, or 0 rows if there are none."""
        return _sample_rows(self._fraud_rows, row_count, generator)

    def sample_legitimate(self, row_count: int, generator: torch.Generator) -> Tensor:
        """Return row_count legitimate rows drawn with replacement, or 0 rows if there are none."""
        return _sample_rows(self._legitimate_rows, row_count, generator)


def encode_frame(frame: pl.DataFrame, schema: Schema) -> tuple[Tensor, Tensor]:
    """Return the encoded rows and float32 labels of a typed frame, such as a generator's."""
    labels = frame[schema.label].to_numpy().astype(np.float32)
    return torch.from_numpy(encode_features(frame, schema)), torch.from_numpy(labels)


def open_dataset(
    path: Path, schema: Schema, cache_directory: Path, options: InputOptions = DEFAULT_INPUT_OPTIONS
) -> Dataset:
    """Return the labelled rows of the file at path."""
    batches = list(iterate_batches(path, schema, options, require_label=True))
    labels = torch.cat([labels for _, labels in batches if labels is not None])
    return Dataset.from_tensors(torch.cat([rows for rows, _ in batches]), labels)


def _sample_rows(rows: Tensor, row_count: int, generator: torch.Generator) -> Tensor:
    if len(rows) == 0:
        return rows.clone()
    return rows.index_select(0, torch.randint(len(rows), (row_count,), generator=generator))
