"""The files in a replica's state directory, and the lock that guards them."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import structlog
from pydantic import ConfigDict, NonNegativeInt, PositiveInt, ValidationError

from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document
from ringvet.protocol.voting import get_majority
from ringvet.storage.files import create_directory, write_atomically
from ringvet.storage.locks import lock_directory

logger = structlog.get_logger()

PREVIOUS_REPLICAS_SUFFIX = "previous-replicas"


class Epoch(Document):
    """Identifies the last recovery that an operator forced. Each epoch has its own etcd cluster."""

    # Version 1 files may also have is_forced, which must not override admission after a restart.
    model_config = ConfigDict(extra="ignore")

    version: Literal[1] = 1
    number: NonNegativeInt


class RequiredHead(Document):
    """The last entry of a peer's local log. In epoch, no shorter ledger may open."""

    epoch: NonNegativeInt
    length: PositiveInt
    entry_hash: Digest
    entry_epoch: NonNegativeInt


class RecoveryRequest(Document):
    """What an operator permits a forced recovery to give up."""

    abandoned_replicas: tuple[str, ...] = ()
    """The replicas that the recovery does not wait for."""
    is_empty_ledger_allowed: bool = False

    def validate_names(self, voter_names: Sequence[str], joining_names: Sequence[str]) -> None:
        names = set(self.abandoned_replicas).difference(joining_names)
        if unknown_names := sorted(names.difference(voter_names)):
            replica_names = ", ".join([*voter_names, *joining_names])
            raise RingvetError(f"--without {unknown_names[0]}: the replicas are {replica_names}")
        if len(voter_names) - len(names) < get_majority(len(voter_names)):
            raise RingvetError(
                f"--without names {len(names)} of {len(voter_names)} replicas, but a recovery "
                "needs a majority. Start an empty replacement for a lost replica."
            )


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
    def previous_etcd_path(self) -> Path:
        return self.directory / f"etcd.{PREVIOUS_REPLICAS_SUFFIX}"

    @property
    def replay_marker_path(self) -> Path:
        """Exists while previous_etcd_path may hold entries that no local log has."""
        return self.directory / "etcd.replay-pending"

    @property
    def replica_set_path(self) -> Path:
        return self.directory / "etcd.replica-set"

    @property
    def required_head_path(self) -> Path:
        return self.directory / "etcd.required-head"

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

    def load_recovery_request(self) -> RecoveryRequest | None:
        """An empty or corrupt file is a request that gives up nothing."""
        try:
            return RecoveryRequest.model_validate_json(self.recovery_request_path.read_bytes())
        except FileNotFoundError:
            return None
        except ValidationError:
            return RecoveryRequest()

    @contextmanager
    def lock(self) -> Iterator[None]:
        create_directory(self.directory, mode=0o700)
        error = RingvetError(f"a replica is running in {self.directory}. Stop it first.")
        with lock_directory(self.directory, error):
            yield
