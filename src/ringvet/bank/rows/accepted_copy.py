"""The copy of the data file that 0.3.0 and 0.4.0 kept, until migration.py has imported it."""

import shutil
from pathlib import Path
from typing import Literal

from ringvet.bank.private_files import read_private_file
from ringvet.bank.rows.manifest import DataSummary
from ringvet.data.options import InputOptions
from ringvet.protocol.document import Digest, Document

ACCEPTED_DIRECTORY = "accepted-data"


class AcceptedData(Document):
    version: Literal[1] = 1
    file_name: str
    content_digest: Digest
    """Of the configured data file."""
    copy_digest: Digest | None = None
    """None for the byte copies that 0.3.0 stored."""
    input: InputOptions
    summary: DataSummary


def load_accepted_data(state_directory: Path) -> AcceptedData | None:
    content = read_private_file(state_directory / ACCEPTED_DIRECTORY / "record.bin", AcceptedData)
    return content[0] if content else None


def remove_accepted_copy(state_directory: Path) -> None:
    if (directory := state_directory / ACCEPTED_DIRECTORY).exists():
        shutil.rmtree(directory)
