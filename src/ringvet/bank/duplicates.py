"""A bank's side of the choice between two processes with its identity."""

import asyncio
import secrets
from contextlib import suppress
from pathlib import Path

import structlog

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.errors import RingvetError
from ringvet.protocol.end_layer_versions import count_missing_turns
from ringvet.storage.files import write_atomically
from ringvet.transport.client import (
    MAX_REPORTED_VERSION_COUNT,
    ClusterUnavailableError,
    RequestRefusedError,
    RingClient,
)

logger = structlog.get_logger()

MARKER_FILE = "refused-as-duplicate"
RETRY_INTERVAL_SECONDS = 1.0


class DuplicateProcessError(RingvetError):
    """Another process runs as this bank, or has trained since this one was refused."""


class DuplicateGuard:
    """A refused copy looks like a restored backup once the other process stops, so it is marked."""

    def __init__(self, state_directory: Path) -> None:
        self.process_id = secrets.token_hex(16)
        self._end_layer_directory = state_directory / END_LAYER_DIRECTORY
        self._marker_path = state_directory / MARKER_FILE

    def list_stored_versions(self) -> list[int]:
        paths = self._end_layer_directory.glob("[0-9]*.safetensors")
        attempt_ids = sorted(int(path.name.partition(".")[0]) for path in paths)
        return attempt_ids[-MAX_REPORTED_VERSION_COUNT:]

    def record_refusal(self, reason: str) -> DuplicateProcessError:
        """Return the error with which this process must exit."""
        logger.error("duplicate_process", reason=reason)
        write_atomically(self._marker_path, f"{reason}\n".encode())
        return DuplicateProcessError(
            f"{reason}. Run one process for each bank. If the other one is not yours, have the "
            "operator rotate this bank's keys."
        )

    def record_admission(self) -> None:
        if self._marker_path.exists():
            self._marker_path.unlink(missing_ok=True)

    async def check_end_layers(self, client: RingClient) -> None:
        """Raise DuplicateProcessError if this directory was refused and lacks a later turn."""
        bank, state = client.credentials.identity.name, None
        while self._marker_path.exists() and state is None:
            with suppress(ClusterUnavailableError, RequestRefusedError):
                state = await client.get_state()
            await asyncio.sleep(RETRY_INTERVAL_SECONDS if state is None else 0)
        if state and (count := count_missing_turns(state, bank, self.list_stored_versions())):
            logger.error("end_layers_stale", missing_turn_count=count)
            raise DuplicateProcessError(
                f"{self._end_layer_directory} lacks the last {count} turns of {bank!r}, which "
                "another process trained. Copy them with `ringvet bank backup` and `restore`. If "
                f"they are lost, delete {self._marker_path} to continue without them."
            )
