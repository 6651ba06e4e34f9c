"""One consistent version of a bank's current rows, as training reads them."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
import polars as pl
import structlog
from numpy.typing import NDArray

from ringvet.bank.rows.control_rows import mask_suspect_rows
from ringvet.bank.rows.history import IS_ROW, KEY, History, resolve_rows
from ringvet.bank.rows.labels import IS_FRAUD, IS_PENDING, classify_rows, mask_superseded_rows
from ringvet.bank.rows.manifest import (
    CACHE_DIRECTORY,
    DataSummary,
    Manifest,
    get_row_directory,
    load_manifest,
)
from ringvet.consortium.config import BankConfig
from ringvet.data.cache import open_entry, prune_cache
from ringvet.data.dataset import Dataset, RowIdentities, Rows, SelectedRows
from ringvet.data.encoding import encode_features
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.protocol.document import compute_digest

logger = structlog.get_logger()


class StaleRowsError(RingvetError):
    """A batch file of the loaded manifest no longer exists."""


@dataclass(frozen=True)
class BankRows:
    """index has one row for each transaction, in the order of their import.

    Its columns are those of resolve_rows and of classify_rows, and is_superseded. label is the
    one that a file stated, or null. A null label counts as legitimate once the row is_mature.
    """

    manifest: Manifest
    index: pl.DataFrame
    data_key: str
    schema: Schema
    history: History
    cache_directory: Path

    @property
    def has_ids(self) -> bool:
        return self.manifest.has_ids

    @property
    def summary(self) -> DataSummary:
        assert self.manifest.summary is not None
        return self.manifest.summary

    def iterate_values(self) -> Iterator[pl.DataFrame]:
        """Yield the typed source columns of the rows of index, or raise StaleRowsError."""
        try:
            yield from self.history.iterate_values(self.index)
        except FileNotFoundError as error:
            raise StaleRowsError(
                f"{error.filename} was deleted after the rows were loaded, as an import or the "
                "retention does with a replaced batch file. The rows must be loaded again."
            ) from error

    @cached_property
    def encoded(self) -> Rows:
        """The encoded rows of index. Once they are open, no later import affects them."""

        def iterate_rows() -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
            for frame in self.iterate_values():
                yield encode_features(frame, self.schema), np.zeros(frame.height, np.float32)

        # Labels are not part of the entry, so a file of labels causes no encoding.
        digests = [batch.values_digest for batch in self.manifest.list_batches("rows")]
        positions = self.index.select("batch", "position").to_numpy().tobytes()
        digest = compute_digest(repr(digests).encode() + positions)
        source = self.history.directory
        try:
            prune_cache(source, self.cache_directory)
            return open_entry(source, digest, self.schema, self.cache_directory, iterate_rows)[1]
        except (DataError, OSError) as error:  # The disk is full or read-only.
            logger.warning("rows_not_cached", error=str(error))
        no_rows = np.empty((0, len(self.schema.columns)), np.float32)
        return np.concatenate([no_rows, *(rows for rows, _ in iterate_rows())])

    def create_dataset(self) -> Dataset:
        """Return the rows that turns and the local model train on."""
        is_control = np.array(self.index["is_control"])
        if len(indexes := np.flatnonzero(is_control)):
            settled = self.select_dataset(pl.col("is_settled"))
            is_suspect = mask_suspect_rows(self.encoded[indexes], settled, self.schema.level_counts)
            is_control[indexes[is_suspect]] = False
        dataset = self.select_dataset(~IS_PENDING | pl.Series(is_control))
        has_pending_rows = self.index.select(IS_PENDING.any()).item()
        if has_pending_rows and dataset.legitimate_count < dataset.fraud_count:
            return self.select_dataset(IS_FRAUD)  # A few cleared alerts are no legitimate class.
        return dataset

    def create_settled_dataset(self) -> Dataset:
        """Return the fraud rows, and the legitimate rows whose label is final."""
        return self.select_dataset(IS_FRAUD | pl.col("is_settled"))

    def select_dataset(self, is_selected: pl.Expr | pl.Series) -> Dataset:
        rows = self.index.with_row_index().with_columns(self._batch_numbers)
        rows = rows.filter(is_selected & ~pl.col("is_superseded"))
        names = ("key", "split_hash", "is_control", "batch_number")
        classes = rows.filter(IS_FRAUD), rows.filter(~IS_FRAUD)
        fraud, legitimate = (
            SelectedRows(
                self.encoded,
                item["index"].to_numpy().astype(np.int64),
                RowIdentities(*map(np.array, item.select(names))) if self.has_ids else None,
            )
            for item in classes
        )
        return Dataset(fraud, legitimate, founding_count=self.schema.founding_count)

    @cached_property
    def _batch_numbers(self) -> pl.Series:
        """For each row of index, the newest claimed_revision of the batches that have it."""
        events, result = self.history.events, self.index["revision"].alias("batch_number")
        if events.height == self.index.height:
            return result
        # A row's other events are the few that index lacks, so only those are joined.
        events = events.filter(~IS_ROW | KEY.is_duplicated())
        newest = events.select(KEY, number="revision").group_by(KEY).max()
        later = self.index.select(KEY).join(newest, "key", "left", maintain_order="left")["number"]
        return later.fill_null(0).clip(lower_bound=result).alias(result.name)

    def select_recent(self, max_row_count: int) -> tuple[pl.DataFrame, NDArray[np.float32]]:
        """Return the newest rows of index, pending ones included, and their encoded values."""
        rows = self.index.with_row_index().filter(~pl.col("is_superseded"))
        rows = rows.top_k(max_row_count, by=["unix_seconds", "index"]).sort("index")
        return rows.drop("index"), self.encoded[rows["index"].to_numpy().astype(np.int64)]


def load_bank_rows(config: BankConfig, schema: Schema) -> BankRows | None:
    """Return None if no intact rows are stored. A damaged batch is logged and left out."""
    directory = get_row_directory(config.state_directory)
    while manifest := load_manifest(config.state_directory):
        history = History.load(directory, schema, manifest.batches)
        # An import deletes the files that it has replaced.
        if not history.damaged_batches or load_manifest(config.state_directory) == manifest:
            break
    else:
        return None
    for batch in history.damaged_batches:
        detail = "restore a bank backup, or import the file again"
        logger.error("batch_damaged", batch=batch.number, file=batch.source_name, detail=detail)
    row_batches = [batch for batch in manifest.batches if batch.kind == "rows"]
    if all(batch in history.damaged_batches for batch in row_batches):
        return None
    rows = resolve_rows(history.events)
    rows = rows.with_columns(
        is_superseded=False if manifest.has_ids else mask_superseded_rows(rows)
    )
    return BankRows(
        manifest,
        classify_rows(rows, manifest.clock_unix_seconds, config.label_delay_days),
        manifest.compute_data_key(config.label_delay_days),
        schema,
        history,
        config.state_directory / CACHE_DIRECTORY,
    )
