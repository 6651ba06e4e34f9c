"""A bank's private copy of the last data file that it accepted. All training reads this copy.

It holds the unparsed values of the schema's columns, so the file's input options apply to it.
"""

import shutil
from collections.abc import Iterator
from io import BytesIO
from pathlib import Path
from typing import Literal, Self

import polars as pl
from pydantic import Field

from ringvet.bank import data_file
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.errors import DataError, SourceError
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.data.tables import open_table
from ringvet.data.tables.sources import compute_source_digest
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

DATA_DIRECTORY = "accepted-data"
_RECORD_FILE = "record.bin"


class DataSummary(Document):
    """What a replacement is compared with. The counts are 0 if they were not recorded."""

    source_digest: Digest
    """The compute_source_key of the configured data file."""
    profile: TrainingProfile
    legitimate_count: int = 0
    fraud_count: int = 0
    acceptance_unix_nanoseconds: int = Field(default=0, exclude_if=lambda item: item == 0)
    """Orders summaries, since a forced recovery reuses attempt ids. 0 in 0.3.0 and earlier."""


class AcceptedData(Document):
    version: Literal[1] = 1
    file_name: str
    content_digest: Digest
    """Of the configured data file."""
    copy_digest: Digest | None = None
    """None before copy_data_file, and for the byte copies that 0.3.0 stored."""
    input: InputOptions
    summary: DataSummary

    def get_copy_path(self, state_directory: Path) -> Path:
        return state_directory / DATA_DIRECTORY / self.content_digest[:16] / self.file_name

    def create_config(self, config: BankConfig) -> BankConfig:
        """Return config with the data_path and the input options of the copy."""
        path = self.get_copy_path(config.state_directory)
        return config.model_copy(update={"data_path": path, "input": self.input})

    def has_same_rows(self, other: Self) -> bool:
        return (self.content_digest, self.input) == (other.content_digest, other.input)

    def has_intact_copy(self, state_directory: Path) -> bool:
        try:
            digest = compute_source_digest(self.get_copy_path(state_directory))
        except DataError:
            return False
        return digest == (self.copy_digest or self.content_digest)


def load_accepted_data(state_directory: Path) -> AcceptedData | None:
    content = read_private_file(state_directory / DATA_DIRECTORY / _RECORD_FILE, AcceptedData)
    return content[0] if content else None


def get_accepted_config(config: BankConfig) -> BankConfig:
    """Return the configuration that reads the accepted copy, or config if there is none."""
    accepted = load_accepted_data(config.state_directory)
    return accepted.create_config(config) if accepted else config


def compute_copy_name(schema: Schema, options: InputOptions) -> str:
    """Return a name that differs if the same content could give another copy."""
    digest = compute_digest(schema.to_bytes() + options.to_bytes())
    return f"columns-{data_file.READING_VERSION}-{digest[:16]}"


def iterate_unparsed_frames(config: BankConfig, schema: Schema) -> Iterator[pl.DataFrame]:
    """Yield the columns of config.data_path that schema uses, in at least one frame."""
    names = [*schema.source_names, schema.label]
    batches = open_table(config.data_path, config.input, names).iterate_batches(names)
    frames = (batch.frame for batch in batches)
    yield next(frames, pl.DataFrame(schema=dict.fromkeys(names, pl.String)))
    yield from frames


def copy_data_file(config: BankConfig, schema: Schema, candidate: AcceptedData) -> AcceptedData:
    """Durably copy config.data_path, and return candidate with its copy_digest.

    Raises DataError if the file has changed since candidate was created.
    """
    directory = config.state_directory
    copy_path, accepted = candidate.get_copy_path(directory), load_accepted_data(directory)
    is_same_copy = accepted and accepted.get_copy_path(directory) == copy_path
    if accepted and is_same_copy and accepted.has_intact_copy(directory):
        return candidate.model_copy(update={"copy_digest": accepted.copy_digest})
    create_directory(directory / DATA_DIRECTORY, 0o700)
    stale_paths = set(copy_path.glob("*"))
    # One part for each batch, since the parts of a Parquet directory may differ in their types.
    for index, frame in enumerate(iterate_unparsed_frames(config, schema)):
        frame.write_parquet(buffer := BytesIO(), statistics=False)
        stale_paths.discard(path := copy_path / f"{index}.parquet")
        write_atomically(path, buffer.getbuffer(), PRIVATE_FILE_MODE)
    for path in stale_paths:
        _remove_path(path)
    if data_file.compute_source_key(config, schema) != candidate.summary.source_digest:
        raise SourceError(
            f"{config.data_path} changed while it was read. Retry when it is complete."
        )
    return candidate.model_copy(update={"copy_digest": compute_source_digest(copy_path)})


def store_accepted_data(state_directory: Path, accepted: AcceptedData) -> None:
    """Commit a replacement. Call after copy_data_file."""
    path = state_directory / DATA_DIRECTORY / _RECORD_FILE
    write_atomically(path, encode_private_file(accepted), PRIVATE_FILE_MODE)


def remove_unused_copies(config: BankConfig) -> None:
    """Delete every copy other than config.data_path."""
    for directory in (config.state_directory / DATA_DIRECTORY).glob("[0-9a-f]" * 16):
        if directory != config.data_path.parent:
            shutil.rmtree(directory)
        for path in set(directory.glob("*")) - {config.data_path}:
            _remove_path(path)


def _remove_path(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() else path.unlink()
