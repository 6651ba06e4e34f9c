"""Streaming of a data file as batches of tensors."""

from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

from ringvet.data.file_lists import list_tables
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema


def iterate_batches(
    path: Path,
    schema: Schema,
    options: InputOptions = DEFAULT_INPUT_OPTIONS,
    require_label: bool = True,
) -> Iterator[tuple[Tensor, Tensor | None]]:
    """Yield (rows, float32 labels) in file order; labels is None unless require_label."""
    reader = FileReader(path, schema, options)
    if require_label:
        for rows, labels in reader.iterate_labelled_rows():
            yield torch.from_numpy(rows), torch.from_numpy(labels)
    else:
        for rows in reader.iterate_rows():
            yield torch.from_numpy(rows), None


def count_rows(path: Path, schema: Schema, options: InputOptions = DEFAULT_INPUT_OPTIONS) -> int:
    """Return the number of data rows in the files behind path, without parsing their values."""
    return sum(
        FileReader(item, schema, options).table.count_rows() for item in list_tables(Path(path))
    )
