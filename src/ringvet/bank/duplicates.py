"""A bank's side of the choice between two processes with its identity."""

import asyncio
import secrets
from contextlib import suppress
from pathlib import Path

import structlog

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY, parse_version
from ringvet.errors import RingvetError
from ringvet.protocol.end_layer_versions import VersionKey, compute_version_key, count_missing_turns
from ringvet.storage.files import list_matching_paths, write_atomically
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

    def list_stored_versions(self) -> list[VersionKey]:
        paths = list_matching_paths(self._end_layer_directory, "[0-9]*.safetensors")
        keys = sorted(compute_version_key(*parse_version(path.name)) for path in paths)
        return keys[-MAX_REPORTED_VERSION_COUNT:]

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
        bank, count = client.credentials.identity.name, None
        while self._marker_path.exists() and count is None:
            with suppress(ClusterUnavailableError, RequestRefusedError):
                state = await client.get_state()
                settled_id = state.settled_attempts.get(bank, state.tip.id)
                page = await client.list_end_layer_versions(settled_id)
                count = count_missing_turns(state, bank, self.list_stored_versions(), page.versions)
            await asyncio.sleep(RETRY_INTERVAL_SECONDS if count is None else 0)
        if count:
            logger.error("end_layers_stale", missing_turn_count=count)
            raise DuplicateProcessError(
                f"{self._end_layer_directory} lacks the last {count} turns of {bank!r}, which "
                "another process trained. Copy them with `ringvet bank backup` and `restore`. If "
                f"they are lost, delete {self._marker_path} to continue without them."
            )
