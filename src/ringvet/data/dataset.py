"""A bank's encoded rows, sampled by class."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, Protocol, Self

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.data.cache import MAX_MAPPED_BYTES, open_cache
from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION, canonicalize_column
from ringvet.data.encoding import encode_features
from ringvet.data.options import DEFAULT_INPUT_OPTIONS, InputOptions
from ringvet.data.parsing.text import normalize_punctuation
from ringvet.data.schema import Schema
from ringvet.data.split import hash_rows, split_indexes

_HASHED_VALUE_COUNT = 1 << 18
_MAX_CACHED_VALUE_COUNT = 1 << 20

RowTransform = Callable[[NDArray[np.float32]], NDArray[np.float32]]
KeyedRowTransform = Callable[[NDArray[np.float32], NDArray[np.uint64] | None], NDArray[np.float32]]
"""Maps rows and, if they have ids, their keys to other rows."""


class Rows(Protocol):
    """The encoded rows of one class: an array, StoredRows or a selection of either."""

    def __len__(self) -> int: ...

    def __getitem__(self, indexes: NDArray[np.int64], /) -> NDArray[np.float32]: ...


class RowIdentities(NamedTuple):
    """What stays with a row that has an id when its values or its label are corrected."""

    keys: NDArray[np.uint64]
    split_hashes: NDArray[np.uint64]
    is_provisional: NDArray[np.bool_]
    """The label may well be wrong, so the row is not used to measure quality."""
    revisions: NDArray[np.uint32]
    """The number of the newest batch that has the row or a label for it."""


@dataclass(frozen=True)
class SelectedRows:
    """identities, if there are any, has one item for each of indexes."""

    rows: Rows
    indexes: NDArray[np.int64]
    identities: RowIdentities | None = None

    def __len__(self) -> int:
        return len(self.indexes)

    def __getitem__(self, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        return self.rows[self.indexes[indexes]]


def _get_identities(rows: Rows) -> RowIdentities | None:
    return rows.identities if isinstance(rows, SelectedRows) else None


def _select_rows(rows: Rows, indexes: NDArray[np.int64]) -> SelectedRows:
    if not isinstance(rows, SelectedRows):
        return SelectedRows(rows, indexes)
    identities = rows.identities and RowIdentities._make(item[indexes] for item in rows.identities)
    return SelectedRows(rows.rows, rows.indexes[indexes], identities)


@dataclass(frozen=True)
class _MappedRows:
    rows: Rows
    transform: KeyedRowTransform

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        if self._cached_rows is None:
            return self._transform_rows(indexes)
        return self._cached_rows.take(indexes, axis=0)

    def _transform_rows(self, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        identities = _get_identities(self.rows)
        return self.transform(self.rows[indexes], identities.keys[indexes] if identities else None)

    @cached_property
    def _cached_rows(self) -> NDArray[np.float32] | None:
        """Few rows are read in many small batches, so they are transformed once."""
        if len(self) * self.rows[np.arange(0)].shape[1] > _MAX_CACHED_VALUE_COUNT:
            return None
        return self._transform_rows(np.arange(len(self)))


@dataclass(frozen=True)
class _RepeatedRows:
    """rows, followed by extra_count further copies of those at indexes."""

    rows: Rows
    indexes: NDArray[np.int64]
    extra_count: int

    def __len__(self) -> int:
        return len(self.rows) + self.extra_count * len(self.indexes)

    def __getitem__(self, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        indexes, is_copy = indexes.copy(), indexes >= len(self.rows)
        indexes[is_copy] = self.indexes[(indexes[is_copy] - len(self.rows)) // self.extra_count]
        return self.rows[indexes]


class Dataset:
    """Encoded fraud and legitimate rows, each [row_count, column_count] float32.

    With a founding_count, split_rows ignores the later columns.
    """

    def __init__(
        self, fraud_rows: Rows, legitimate_rows: Rows, *, founding_count: int | None = None
    ) -> None:
        self._founding_count = founding_count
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

    def match_legitimate_rows(
        self, predicate: Callable[[NDArray[np.float32]], NDArray[np.bool_]]
    ) -> NDArray[np.bool_]:
        """Return predicate's mask of the legitimate rows, which are read in chunks."""
        rows = self._legitimate_rows
        masks = (predicate(rows[indexes]) for indexes in _iterate_chunks(rows))
        return np.concatenate([np.empty(0, bool), *masks])

    def get_first_rows(self, fraud_count: int, legitimate_count: int) -> tuple[Tensor, Tensor]:
        """Return at most that many rows of each class, and their boolean labels."""
        return self._get_rows(
            np.arange(min(fraud_count, self.fraud_count)),
            np.arange(min(legitimate_count, self.legitimate_count)),
        )

    def get_spaced_rows(self, fraud_count: int, legitimate_count: int) -> tuple[Tensor, Tensor]:
        """Like get_first_rows, but evenly spaced over the file, which may be sorted."""
        return self._get_rows(
            _space_indexes(fraud_count, self.fraud_count),
            _space_indexes(legitimate_count, self.legitimate_count),
        )

    def _get_rows(
        self, fraud_indexes: NDArray[np.int64], legitimate_indexes: NDArray[np.int64]
    ) -> tuple[Tensor, Tensor]:
        fraud = self._fraud_rows[fraud_indexes]
        legitimate = self._legitimate_rows[legitimate_indexes]
        rows = torch.from_numpy(np.concatenate([fraud, legitimate]))
        return rows, torch.arange(len(rows)) < len(fraud)

    def map_rows(self, transform: KeyedRowTransform) -> "Dataset":
        """Return a view that applies transform, a function of each row alone, on demand."""
        return Dataset(
            _MappedRows(self._fraud_rows, transform), _MappedRows(self._legitimate_rows, transform)
        )

    def find_rows_after(self, revision: int) -> list[NDArray[np.int64]]:
        """Return the indexes of the later fraud and legitimate rows. Rows without ids have none."""
        return [
            np.flatnonzero(identities.revisions > revision) if identities else np.arange(0)
            for identities in map(_get_identities, (self._fraud_rows, self._legitimate_rows))
        ]

    def repeat_rows(self, class_indexes: Sequence[NDArray[np.int64]], count: int) -> "Dataset":
        """Return a view with count copies of the rows at these indexes of each class."""
        classes = zip((self._fraud_rows, self._legitimate_rows), class_indexes, strict=True)
        return Dataset(*(_RepeatedRows(rows, indexes, count - 1) for rows, indexes in classes))

    def cache_rows(self) -> "Dataset":
        """Return an equal dataset that holds each class of at most MAX_MAPPED_BYTES in memory."""
        return Dataset(_cache_class(self._fraud_rows), _cache_class(self._legitimate_rows))

    def split_rows(self, held_out_fraction: float) -> tuple["Dataset", "Dataset"]:
        """Return the training rows and the held-out rows, without copying them.

        The held-out rows are ordered by hash, so their first rows are a stable random sample.
        Copies of a fraud row are in neither (see split_indexes).
        """
        classes = self._fraud_rows, self._legitimate_rows
        identities = list(filter(None, map(_get_identities, classes)))
        fraud_split, (training_indexes, held_out_indexes) = split_indexes(
            _hash_class(self._fraud_rows, self._founding_count),
            _hash_class(self._legitimate_rows, self._founding_count),
            held_out_fraction,
            [item.split_hashes for item in identities],
        )
        if identities:
            held_out_indexes = held_out_indexes[~identities[-1].is_provisional[held_out_indexes]]
        training, held_out = (
            Dataset(*map(_select_rows, classes, indexes))
            for indexes in zip(fraud_split, (training_indexes, held_out_indexes), strict=True)
        )
        return training, held_out

    def select_rows(
        self, fraud_mask: NDArray[np.bool_], legitimate_mask: NDArray[np.bool_]
    ) -> "Dataset":
        """Return the rows of each class at which its mask is true, without copying them."""
        return Dataset(
            _select_rows(self._fraud_rows, np.flatnonzero(fraud_mask)),
            _select_rows(self._legitimate_rows, np.flatnonzero(legitimate_mask)),
        )


def encode_frame(frame: pl.DataFrame, schema: Schema) -> tuple[Tensor, Tensor]:
    """Return the encoded rows and float32 labels of an already parsed frame, such as a generator's.

    No InputOptions apply: times must be local and without a zone, and missing values null.
    Read a bank's rows with loading.iterate_batches instead.
    """
    for name in schema.required_source_names:
        if time_zone := getattr(frame[name].dtype, "time_zone", None):
            raise ValueError(
                f'column "{name}" has the time zone {time_zone}, and encode_frame applies no input '
                "options. Write frame to a file, and pass ringvet.data.loading.iterate_batches "
                "its path and the model's input_options."
            )
    labels = frame[schema.label].to_numpy().astype(np.float32)
    frame = frame.with_columns(
        normalize_punctuation(frame[column.source], DEFAULT_INPUT_OPTIONS, column.levels)
        for column in schema.columns
        if column.kind == "categorical" and schema.version >= 3 and not column.code_type
        if not column.extends and column.source in frame
    )
    frame = frame.with_columns(
        canonicalize_column(frame[column.source], column.code_type == "decimal")
        for column in schema.columns
        if column.kind == "categorical" and schema.version >= CANONICAL_SCHEMA_VERSION
        if not column.extends and column.source in frame
    )
    return torch.from_numpy(encode_features(frame, schema)), torch.from_numpy(labels)


def open_dataset(
    path: Path, schema: Schema, cache_directory: Path, options: InputOptions = DEFAULT_INPUT_OPTIONS
) -> Dataset:
    """Return the labelled rows of the file at path, through an encoded copy in cache_directory."""
    return Dataset(*open_cache(Path(path), schema, Path(cache_directory), options))


def _space_indexes(max_index_count: int, row_count: int) -> NDArray[np.int64]:
    index_count = min(max_index_count, row_count)
    return np.arange(index_count) * row_count // max(1, index_count)


def _iterate_chunks(rows: Rows) -> Iterator[NDArray[np.int64]]:
    chunk_row_count = max(1, _HASHED_VALUE_COUNT // rows[np.arange(0)].shape[1])
    for start in range(0, len(rows), chunk_row_count):
        yield np.arange(start, min(len(rows), start + chunk_row_count))


def _hash_class(rows: Rows, column_count: int | None) -> NDArray[np.uint64]:
    hashes = (hash_rows(rows[indexes][:, :column_count]) for indexes in _iterate_chunks(rows))
    return np.concatenate([np.empty(0, np.uint64), *hashes])


def _cache_class(rows: Rows) -> Rows:
    shape = len(rows), rows[np.arange(0)].shape[1]
    if shape[0] * shape[1] * np.dtype(np.float32).itemsize > MAX_MAPPED_BYTES:
        return rows
    values = np.empty(shape, np.float32)
    for indexes in _iterate_chunks(rows):
        values[indexes] = rows[indexes]
    return values


def _sample_rows(rows: Rows, row_count: int, generator: torch.Generator) -> Tensor:
    if len(rows) == 0:
        return torch.from_numpy(rows[np.empty(0, dtype=np.int64)])
    indexes = torch.randint(len(rows), (row_count,), generator=generator)
    if isinstance(rows, np.ndarray):  # take is twice as fast as indexing.
        return torch.from_numpy(rows.take(indexes.numpy(), axis=0))
    return torch.from_numpy(rows[indexes.numpy()])
