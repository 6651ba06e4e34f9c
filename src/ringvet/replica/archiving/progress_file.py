"""The ArchiveProgress of an objects/ directory. It is stored there, to move with the objects."""

from pathlib import Path

from pydantic import ValidationError

from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.state import RingState
from ringvet.storage.files import write_atomically

PROGRESS_FILE = "archived.json"


def load_archive_progress(state: RingState, *objects_directories: Path) -> ArchiveProgress:
    """Return the furthest that applies to state. Without any, nothing counts as archived."""
    candidates = []
    for directory in objects_directories:
        try:
            data = (directory / PROGRESS_FILE).read_bytes()
            candidates.append(ArchiveProgress.model_validate_json(data).restrict_to(state))
        except (OSError, ValidationError):
            continue
    return max(candidates, key=lambda item: item.first_local_id, default=ArchiveProgress())


def save_archive_progress(objects_directory: Path, progress: ArchiveProgress) -> None:
    write_atomically(objects_directory / PROGRESS_FILE, progress.to_bytes())
