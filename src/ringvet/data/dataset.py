"""A bank's encoded rows, sampled by class."""

from pathlib import Path
from typing import Self

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.data.cache import StoredRows, open_cache
from ringvet.data.encoding import encode_features
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema

Rows = NDArray[np.float32] | StoredRows


class Dataset:
    """Encoded fraud and legitimate rows, each [row_count, column_count] float32."""

    def __init__(self, fraud_rows: Rows, legitimate_rows: Rows) -> None:
        self._fraud_rows = fraud_rows
        self._legitimate_rows = legitimate_rows
        self.fraud_count = len(fraud_rows)
        self.legitimate_count = len(legitimate_rows)
        self.row_count = self.fraud_count + self.legitimate_count

    @classmethod
    def from_tensors(cls, rows: Tensor, labels: Tensor) -> Self:
        """Return a dataset held in memory; a non-zero label is fraud."""
        is_fraud = labels.bool()
        return cls(rows[is_fraud].numpy(force=True), rows[~is_fraud].numpy(force=True))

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
    """Return the labelled rows of the file at path, through an encoded copy in cache_directory."""
    return Dataset(*open_cache(Path(path), schema, Path(cache_directory), options))


def _sample_rows(rows: Rows, row_count: int, generator: torch.Generator) -> Tensor:
    if len(rows) == 0:
        return torch.from_numpy(rows[np.empty(0, dtype=np.int64)])
    indexes = torch.randint(len(rows), (row_count,), generator=generator)
    return torch.from_numpy(rows[indexes.numpy()])
