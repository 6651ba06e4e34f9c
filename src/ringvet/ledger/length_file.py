"""The length of a ledger that has no second copy, stored outside its database.

SQLite takes a damaged WAL frame for the end of the WAL, and drops the later commits in silence.
"""

import os
from pathlib import Path

import structlog

from ringvet.ledger.ledger import CorruptEntryError, add_checksum, strip_checksum
from ringvet.storage.files import sync_directory

logger = structlog.get_logger()


def _get_path(database_path: Path) -> Path:
    return Path(f"{database_path}.length")


def load_length(database_path: Path) -> int:
    """Return a length that the database has committed, or 0 if none is known."""
    try:
        return int.from_bytes(strip_checksum(0, _get_path(database_path).read_bytes()))
    except FileNotFoundError:
        return 0
    except (OSError, CorruptEntryError) as error:
        logger.error("ledger_length_unreadable", path=str(database_path), error=str(error))
        return 0


def store_length(database_path: Path, length: int) -> None:
    """Call after the commit, which a failure here cannot undo. One sector is written in place."""
    path, data = _get_path(database_path), add_checksum(0, length.to_bytes(8))
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            is_new = os.fstat(file.fileno()).st_size != len(data)
            file.write(data)
            if is_new:
                file.truncate()
                sync_directory(path.parent)
            os.fsync(file.fileno())
    except OSError as error:
        logger.error("ledger_length_not_stored", path=str(path), error=str(error))
