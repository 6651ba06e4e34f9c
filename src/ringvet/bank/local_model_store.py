"""A bank's local model on its disk, with the sample of its rows that calibrates the score."""

import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Literal

import numpy as np
import torch
from numpy.typing import NDArray
from pydantic import Field
from torch import Tensor

from ringvet.bank.calibration_rows import select_calibration_indexes
from ringvet.bank.private_files import encode_private_file, get_bytes, read_private_file
from ringvet.bank.rows.accepted_copy import load_accepted_data
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.bank.rows.labels import IS_FRAUD
from ringvet.bank.rows.manifest import get_stored_options
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.encoding import list_filled_columns, pad_rows
from ringvet.data.errors import DataError, SourceError
from ringvet.data.options import InputOptions
from ringvet.data.schema import MISSING_INDEX, Schema
from ringvet.model.ensemble.ensemble import RECENT_ROW_COUNT
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically
from ringvet.storage.locks import create_file_lock

LOCAL_MODEL_FILE = "local-model.bin"
READING_VERSION = 3
"""Increment it when a file gives other rows than before, so that banks rebuild their models."""
_LOCK_FILE = "local-model.lock"


class NoStoredRowsError(DataError):
    """The bank has imported no rows."""


class LocalModelHeader(Document):
    version: Literal[1] = 1
    source_key: Digest
    reading_version: int = 1
    creation_unix_nanoseconds: int = 0
    """A file of 0.3.0 or earlier has the defaults of both fields."""
    input: InputOptions | None = None
    added_columns: dict[str, str] = Field(default_factory=dict, exclude_if=lambda item: not item)


@dataclass(frozen=True)
class StoredLocalModel:
    source_key: str
    """The data key of the rows that it was trained on."""
    file_digest: str
    model: bytes | None
    """None if the bank has too few rows of a class."""
    calibration_rows: Tensor
    calibration_labels: Tensor
    profile: TrainingProfile | None = None
    """Of the same rows. None in a file of 0.3.0 or earlier."""
    has_current_reading: bool = True
    """False if it was trained by a release that may have read other rows from the same file."""
    creation_unix_nanoseconds: int = 0
    input: InputOptions | None = None
    """The options with which its rows were read. None if the file does not record them."""
    added_columns: dict[str, str] = field(default_factory=dict)
    """The list_added_columns of its schema."""
    recent_rows: Tensor | None = None
    """The newest rows that are not known to be fraud. None in a file from before 0.5.0."""
    data_period: tuple[int, int] | None = None
    """The Unix times of its oldest and newest row. None without a time column, or before 0.5.0."""


def list_added_columns(schema: Schema) -> dict[str, str]:
    """Return the digest of each column that an amendment added and the bank reads, by index."""
    return {
        str(index): compute_digest(column.to_bytes())
        for index, column in enumerate(schema.columns)
        if column.is_added and not column.is_withheld
    }


def create_local_model_file(config: BankConfig, schema: Schema) -> bytes:
    """Train on the bank's stored rows, and return the content for store_local_model."""
    if (bank_rows := load_bank_rows(config, schema)) is None:
        raise NoStoredRowsError(f"{config.state_directory} holds no rows")
    newest = bank_rows.manifest.find_newest_batch()
    header = LocalModelHeader(
        source_key=bank_rows.data_key,
        reading_version=READING_VERSION,
        creation_unix_nanoseconds=time.time_ns(),
        input=newest.input if newest else config.input,
        added_columns=list_added_columns(schema),
    )
    indexes, uncovered_columns = select_calibration_indexes(bank_rows)
    dataset = bank_rows.create_dataset()
    if uncovered_columns:
        dataset = dataset.map_rows(lambda rows, _: _clear_columns(rows, schema, uncovered_columns))
    rows = _clear_columns(bank_rows.encoded[indexes], schema, uncovered_columns)
    labels = bank_rows.index.select(IS_FRAUD).to_series().to_numpy()[indexes]
    model = train_local_model(dataset, schema.level_counts, config.thread_count or 1, rows[~labels])
    recent_index, recent_rows = bank_rows.select_recent(RECENT_ROW_COUNT)
    times = bank_rows.index.filter(is_superseded=False)["unix_seconds"]
    has_times = len(times) and any(item.kind == "time" for item in schema.founding_schema.columns)
    return encode_private_file(
        header,
        model=None if model is None else model.to_bytes(),
        rows=rows,
        labels=labels,
        recent_rows=recent_rows[~recent_index.select(IS_FRAUD).to_series().to_numpy()],
        profile=bank_rows.summary.profile.to_bytes(),
        period=np.array([times.min(), times.max()], np.int64) if has_times else None,
    )


def _clear_columns(
    rows: NDArray[np.float32], schema: Schema, columns: Collection[int]
) -> NDArray[np.float32]:
    """Return a copy of rows with missing values in columns."""
    rows = rows.copy()
    for column in columns:
        rows[:, column] = MISSING_INDEX if schema.columns[column].kind == "categorical" else np.nan
    return rows


def store_local_model(
    config: BankConfig,
    content: bytes,
    can_replace: Callable[[StoredLocalModel], bool] | None = None,
) -> None:
    """An intact file stays if can_replace is false for it: the bank may have stored a newer one."""
    create_directory(config.state_directory, 0o700)
    with create_file_lock(config.state_directory / _LOCK_FILE):
        if can_replace is None or not (stored := load_local_model(config)) or can_replace(stored):
            write_atomically(config.state_directory / LOCAL_MODEL_FILE, content, PRIVATE_FILE_MODE)


def load_local_model(config: BankConfig) -> StoredLocalModel | None:
    """Return None if the file is absent or damaged. Another process may be replacing it."""
    content = read_private_file(config.state_directory / LOCAL_MODEL_FILE, LocalModelHeader)
    if content is None:
        return None
    header, arrays, digest = content
    rows, labels = torch.from_numpy(arrays["rows"]), torch.from_numpy(arrays["labels"])
    model, profile_data = get_bytes(arrays, "model"), get_bytes(arrays, "profile")
    profile = TrainingProfile.model_validate_json(profile_data) if profile_data else None
    return StoredLocalModel(
        header.source_key,
        digest,
        model,
        rows,
        labels,
        profile,
        header.reading_version == READING_VERSION,
        header.creation_unix_nanoseconds,
        header.input,
        header.added_columns,
        torch.from_numpy(arrays["recent_rows"]) if "recent_rows" in arrays else None,
        tuple(arrays["period"].tolist()) if "period" in arrays else None,
    )


def load_or_train_local_model(config: BankConfig, schema: Schema) -> StoredLocalModel:
    """Return the stored local model, which may be older than the rows, or else a new one.

    One without has_current_reading is trained again, if the bank has rows. So is one with other
    options than config.input, if the rows were read with config.input. The calibration rows have
    the columns of schema, with missing values in each that no part may read.
    """

    def has_foreign_columns(model: StoredLocalModel) -> bool:
        """A forced recovery has undone their amendment, or the bank has lost its consent."""
        return bool(model.added_columns.items() - list_added_columns(schema).items())

    def is_outdated(model: StoredLocalModel) -> bool:
        return (
            not model.has_current_reading
            or has_foreign_columns(model)
            or (
                model.input not in (None, config.input)
                and get_stored_options(config.state_directory, config.input) == config.input
            )
        )

    while (stored := load_local_model(config)) is None or is_outdated(stored):
        try:
            content = _create_from_any_rows(config, schema, can_import=stored is None)
        except DataError as error:
            if (
                stored is None
                or has_foreign_columns(stored)
                or isinstance(error.__cause__, OSError)
            ):
                raise
            break
        store_local_model(config, content, is_outdated)

    legitimate_rows = stored.calibration_rows[~stored.calibration_labels].numpy()
    filled = list_filled_columns(legitimate_rows[:, : len(schema.columns)], schema.level_counts)
    empty_columns = {*range(schema.founding_count, len(schema.columns))} - {*filled}

    def fit_columns(rows: Tensor) -> Tensor:
        values = pad_rows(rows.numpy()[:, : len(schema.columns)], schema.level_counts)
        return torch.from_numpy(_clear_columns(values, schema, empty_columns))

    rows, recent_rows = fit_columns(stored.calibration_rows), stored.recent_rows
    recent_rows = None if recent_rows is None else fit_columns(recent_rows)
    return replace(stored, calibration_rows=rows, recent_rows=recent_rows)


def _create_from_any_rows(config: BankConfig, schema: Schema, can_import: bool) -> bytes:
    """A bank that has not run since an upgrade or the loss of its disk has stored no rows yet."""
    with suppress(NoStoredRowsError):
        return create_local_model_file(config, schema)
    if can_import or load_accepted_data(config.state_directory):
        try:
            import_configured_files(config, schema, verifies_batches=True)
        except DataError as error:
            if load_bank_rows(config, schema) is None:
                if isinstance(error, SourceError):
                    raise NoStoredRowsError(str(error)) from error
                raise
    return create_local_model_file(config, schema)
