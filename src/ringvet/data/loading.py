"""Streaming of a data file as batches of encoded rows."""

from collections.abc import Iterator
from pathlib import Path

import polars as pl
import torch
from torch import Tensor

from ringvet.data.encoding import encode_features
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.schema import Schema


def _read(path: Path) -> pl.DataFrame:
    if path.suffix == ".parquet":
        return pl.read_parquet(path)
    return pl.read_csv(path, try_parse_dates=True, infer_schema_length=None)


def iterate_batches(
    path: Path,
    schema: Schema,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
    require_label: bool = True,
) -> Iterator[tuple[Tensor, Tensor | None]]:
    """Yield (rows, float32 labels) in file order; labels is None unless require_label."""
    for frame in _read(path).iter_slices(65536):
        labels = frame[schema.label].cast(pl.Float32).to_torch() if require_label else None
        yield torch.from_numpy(encode_features(frame, schema)), labels


def count_rows(path: Path, options: InputOptions = DEFAULT_INPUT_OPTIONS) -> int:
    """Return the number of data rows in the file at path."""
    return _read(path).height
