"""Stores each model that scores without its flagged experts, so that its ID names an export."""

import math
from pathlib import Path

from ringvet.errors import RingvetError
from ringvet.model.export import MODEL_FILE_NAME, export_reduced_model
from ringvet.model.scoring import ScoringModel
from ringvet.serving.following.plan import read_clock
from ringvet.storage.locks import try_lock_directory

REDUCED_DIRECTORY = "reduced"
"""Within the source export, which is deleted together with it. It has a directory for each ID."""
RETRY_INTERVAL_SECONDS = 60.0


class ReducedExports:
    """Any thread may add a model without waiting for a disk. One thread stores them."""

    def __init__(self) -> None:
        self._pending: dict[Path, ScoringModel] = {}
        self._retry_time = -math.inf

    def add_model(self, source_directory: Path, model: ScoringModel, model_id: str) -> None:
        self._pending[source_directory / REDUCED_DIRECTORY / model_id] = model

    def store_pending_models(self) -> str | None:
        """Return the cause of a failure, after which it pauses for RETRY_INTERVAL_SECONDS."""
        if not self._pending or read_clock() < self._retry_time:
            return None
        problem = None
        for directory, model in self._pending.copy().items():
            try:
                if _try_store_model(directory, model):
                    del self._pending[directory]
            except (RingvetError, OSError) as error:
                problem, self._retry_time = str(error), read_clock() + RETRY_INTERVAL_SECONDS
                if isinstance(error, FileNotFoundError):  # The source export was deleted.
                    del self._pending[directory]
        return problem


def _try_store_model(directory: Path, model: ScoringModel) -> bool:
    """Return False while another process writes an export of the same source."""
    with try_lock_directory(source_directory := directory.parents[1]) as is_locked:
        if is_locked and not (directory / MODEL_FILE_NAME).exists():
            export_reduced_model(source_directory, model, directory)
        return is_locked
