"""The files in a replica's state directory, and the lock that guards them."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import structlog
from pydantic import ConfigDict, NonNegativeInt, ValidationError

from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.storage.files import create_directory, write_atomically

logger = structlog.get_logger()


class Epoch(Document):
    """The number of recoveries that an operator has forced. Each epoch has its own etcd cluster."""

    # Version 1 files may also have is_forced, which must not override admission after a restart.
    model_config = ConfigDict(extra="ignore")

    version: Literal[1] = 1
    number: NonNegativeInt


@dataclass(frozen=True)
class StateLayout:
    directory: Path

    @property
    def ledger_path(self) -> Path:
        return self.directory / "ledger.sqlite"

    @property
    def objects_directory(self) -> Path:
        return self.directory / "objects"

    @property
    def epoch_path(self) -> Path:
        return self.directory / "epoch.json"

    @property
    def recovery_request_path(self) -> Path:
        return self.directory / "recovery-requested"

    @property
    def discarded_log_marker_path(self) -> Path:
        return self.directory / "etcd.discarded"

    @property
    def lock_path(self) -> Path:
        return self.directory / "lock"

    def load_epoch(self) -> int:
        """A replica that has lost the file learns the epoch from its ledger and its peers."""
        try:
            return Epoch.model_validate_json(self.epoch_path.read_bytes()).number
        except FileNotFoundError:
            return 0
        except ValidationError:
            logger.error("epoch_file_corrupt", path=str(self.epoch_path))
            return 0

    def save_epoch(self, epoch: int) -> None:
        write_atomically(self.epoch_path, Epoch(number=epoch).to_bytes())

    @contextmanager
    def lock(self) -> Iterator[None]:
        create_directory(self.directory, mode=0o700)
        with self.lock_path.open("a") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise RingvetError(
                    f"a replica is running in {self.directory}. Stop it first."
                ) from None
            yield
