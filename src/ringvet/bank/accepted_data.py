"""A bank's private copy of the last data file that it accepted. All training reads this copy."""

import shutil
from pathlib import Path
from typing import Literal, Self

from pydantic import Field

from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile
from ringvet.data.errors import DataError, SourceError
from ringvet.data.options import InputOptions
from ringvet.data.tables.sources import compute_source_digest, list_source_files
from ringvet.protocol.document import Digest, Document
from ringvet.storage.files import create_directory, open_atomically, write_atomically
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
            return compute_source_digest(self.get_copy_path(state_directory)) == self.content_digest
        except DataError:
            return False


def load_accepted_data(state_directory: Path) -> AcceptedData | None:
    content = read_private_file(state_directory / DATA_DIRECTORY / _RECORD_FILE, AcceptedData)
    return content[0] if content else None


def get_accepted_config(config: BankConfig) -> BankConfig:
    """Return the configuration that reads the accepted copy, or config if there is none."""
    accepted = load_accepted_data(config.state_directory)
    return accepted.create_config(config) if accepted else config


def copy_data_file(config: BankConfig, candidate: AcceptedData) -> None:
    """Durably copy config.data_path; raise DataError if it no longer has candidate's content."""
    if candidate.has_intact_copy(config.state_directory):
        return
    create_directory(config.state_directory / DATA_DIRECTORY, 0o700)
    for part in list_source_files(config.data_path):
        path = candidate.get_copy_path(config.state_directory) / part.relative_to(config.data_path)
        with part.open("rb") as source, open_atomically(path, PRIVATE_FILE_MODE) as destination:
            shutil.copyfileobj(source, destination)
    if not candidate.has_intact_copy(config.state_directory):
        raise SourceError(
            f"{config.data_path} changed while it was read. Retry when it is complete."
        )


def store_accepted_data(state_directory: Path, accepted: AcceptedData) -> None:
    """Commit a replacement. Call after copy_data_file."""
    path = state_directory / DATA_DIRECTORY / _RECORD_FILE
    write_atomically(path, encode_private_file(accepted), PRIVATE_FILE_MODE)


def remove_unused_copies(config: BankConfig) -> None:
    """Delete every copy other than config.data_path."""
    for directory in (config.state_directory / DATA_DIRECTORY).glob("[0-9a-f]" * 16):
        if directory != config.data_path.parent:
            shutil.rmtree(directory)
