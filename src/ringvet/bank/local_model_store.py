"""A bank's local model on its disk, with the sample of its rows that calibrates the score."""

import fcntl
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import torch
from torch import Tensor

from ringvet.bank import data_file
from ringvet.bank.accepted_data import get_accepted_config, load_accepted_data
from ringvet.bank.data_file import compute_source_key, open_bank_dataset
from ringvet.bank.private_files import encode_private_file, get_bytes, read_private_file
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile, create_file_profile
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.model.ensemble.ensemble import select_calibration_rows
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.protocol.document import Digest, Document
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

LOCAL_MODEL_FILE = "local-model.bin"
_LOCK_FILE = "local-model.lock"


class LocalModelHeader(Document):
    version: Literal[1] = 1
    source_key: Digest
    reading_version: int = 1
    creation_unix_nanoseconds: int = 0
    """A file of 0.3.0 or earlier has the defaults of both fields."""
    input: InputOptions | None = None


@dataclass(frozen=True)
class StoredLocalModel:
    source_key: str
    """The compute_source_key of the data file that it was trained on."""
    file_digest: str
    model: bytes | None
    """None if the data file has too few rows of a class."""
    calibration_rows: Tensor
    calibration_labels: Tensor
    profile: TrainingProfile | None = None
    """Of the same data file. None in a file of 0.3.0 or earlier."""
    has_current_reading: bool = True
    """False if it was trained by a release that may have read other rows from the same file."""
    creation_unix_nanoseconds: int = 0
    input: InputOptions | None = None
    """The options with which its rows were read. None if the file does not record them."""


def create_local_model_file(config: BankConfig, schema: Schema) -> bytes:
    """Train on the bank's data file, and return the content for store_local_model."""
    header = LocalModelHeader(
        source_key=compute_source_key(config, schema),
        reading_version=data_file.READING_VERSION,
        creation_unix_nanoseconds=time.time_ns(),
        input=config.input,
    )
    # Both are read before the training, during which a replacement may delete the file.
    dataset = open_bank_dataset(config, schema)
    profile = create_file_profile(config.data_path, schema, config.input)
    model = train_local_model(dataset, schema.level_counts, config.thread_count or 1)
    rows, labels = select_calibration_rows(dataset)
    return encode_private_file(
        header,
        model=None if model is None else model.to_bytes(),
        rows=rows.numpy(),
        labels=labels.numpy(),
        profile=profile.to_bytes(),
    )


def store_local_model(
    config: BankConfig,
    content: bytes,
    can_replace: Callable[[StoredLocalModel], bool] | None = None,
) -> None:
    """An intact file stays if can_replace is false for it: the bank may have stored a newer one."""
    create_directory(config.state_directory, 0o700)
    with (config.state_directory / _LOCK_FILE).open("ab") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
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
        header.reading_version == data_file.READING_VERSION,
        header.creation_unix_nanoseconds,
        header.input,
    )


def load_or_train_local_model(config: BankConfig, schema: Schema) -> StoredLocalModel:
    """Return the stored local model, which may be older than the data file, or else a new one.

    One without has_current_reading is trained again, if the accepted copy is intact and valid.
    So is one with other options than config.input, if the copy was accepted with config.input.
    """

    def is_outdated(model: StoredLocalModel) -> bool:
        return not model.has_current_reading or (
            model.input not in (None, config.input)
            and get_accepted_config(config).input == config.input
        )

    while (stored := load_local_model(config)) is None or is_outdated(stored):
        accepted = load_accepted_data(config.state_directory)
        if stored and not (accepted and accepted.has_intact_copy(config.state_directory)):
            break
        try:
            content = create_local_model_file(get_accepted_config(config), schema)
        except DataError as error:
            if stored is None or isinstance(error.__cause__, OSError):
                raise
            break
        store_local_model(config, content, is_outdated)
    return stored
