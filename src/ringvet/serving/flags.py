"""Asks the ring whether the parts of a bank's models are flagged, and remembers the answers."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ringvet.bank.witness import WITNESS_FILE, load_witness
from ringvet.consortium.config import BankConfig, ClientConfig
from ringvet.consortium.connection import create_client
from ringvet.errors import RingvetError
from ringvet.protocol.model_status import ModelStatus, SharedParts
from ringvet.storage.files import DiskFullError, list_matching_paths, write_atomically
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

FLAG_DIRECTORY = "flagged-parts"
CHECK_TIMEOUT_SECONDS = 5.0
RING_ERRORS = (ClusterUnavailableError, RequestRefusedError)

LedgerPosition = tuple[int, int]
"""An epoch and a length. A later state of the ring has a greater position."""


class FlaggedModelError(RingvetError):
    """A model has a flagged release or expert."""


@dataclass(frozen=True)
class ModelCheck:
    flagged_parts: dict[str, str]
    """By part key, why the part must not score."""
    failure: str | None = None
    """Why the ring gave no status. flagged_parts then holds only what this bank knew before."""

    def refuse_flagged_model(self, model: Path) -> None:
        if self.flagged_parts:
            raise FlaggedModelError(
                f"{model} must not score: {'; '.join(self.flagged_parts.values())}. "
                "`ringvet bank export` writes a model from the newest unflagged parts."
            )


def get_shared_parts(
    provenance: Mapping[str, str | int], expert_digests: Mapping[str, str]
) -> SharedParts:
    """provenance is the release field of an export's manifest."""
    release_id, digest = provenance.get("checkpoint_id"), provenance.get("digest")
    return SharedParts(
        run_id=str(provenance.get("run_id", "")),
        release_id=None if release_id is None else int(release_id),
        release_digest=None if digest is None else str(digest),
        expert_digests=dict(expert_digests),
    )


def list_part_keys(parts: SharedParts) -> list[str]:
    return [*filter(None, [parts.release_key]), *map(parts.get_expert_key, parts.expert_digests)]


def describe_flag(key: str) -> str:
    """Return a reason for a part of which only the key is known."""
    return f"part {key} is flagged"


def load_known_flags(config: ClientConfig) -> dict[str, str]:
    """Return the reason for each part that the ring last called flagged, by key."""
    flags = {}
    if isinstance(config, BankConfig):
        for path in list_matching_paths(config.state_directory / FLAG_DIRECTORY, "[!.]*"):
            with suppress(FileNotFoundError):
                flags[path.name] = path.read_text(errors="replace") or describe_flag(path.name)
    return flags


def store_known_flags(config: ClientConfig, keys: Iterable[str], flags: Mapping[str, str]) -> bool:
    """Record that, of the parts with keys, exactly flags are flagged. Return False on failure."""
    if not isinstance(config, BankConfig):
        return False
    directory = config.state_directory / FLAG_DIRECTORY
    try:
        stored_keys = {path.name for path in list_matching_paths(directory, "[!.]*")}
        for key in flags.keys() - stored_keys:
            try:
                write_atomically(directory / key, flags[key].encode())
            except (DiskFullError, OSError):
                (directory / key).touch()  # An empty file needs no data block.
        for key in (stored_keys - flags.keys()).intersection(keys):
            (directory / key).unlink(missing_ok=True)
    except OSError:
        return False
    return True


def load_witnessed_position(config: ClientConfig) -> LedgerPosition:
    if isinstance(config, BankConfig) and (
        witness := load_witness(config.state_directory / WITNESS_FILE)
    ):
        return witness.epoch, witness.index + 1
    return 0, 0


def list_release_ids(models: Sequence[SharedParts]) -> list[int]:
    return sorted({parts.release_id for parts in models if parts.release_id is not None})


async def fetch_model_status(
    client: RingClient, models: Sequence[SharedParts], known_position: LedgerPosition
) -> ModelStatus:
    """Return the status of models, from a ledger no older than known_position."""
    status = await client.get_model_status(list_release_ids(models))
    require_position(status, known_position)
    return status


def require_position(status: ModelStatus, known_position: LedgerPosition) -> None:
    if (status.epoch, status.ring.length) < known_position:
        raise ClusterUnavailableError(
            f"the ledger has {status.ring.length} entries in epoch {status.epoch}, and this bank "
            f"has seen {known_position[1]} in epoch {known_position[0]}, so it may lack a flag"
        )


def require_same_run(models: Sequence[SharedParts], status: ModelStatus) -> None:
    if models and all(parts.run_id != status.ring.run_id for parts in models):
        run_id, ring_id = models[0].run_id, status.ring.run_id
        raise RequestRefusedError(
            f"it is from run {run_id!r}, and the configured ring is {ring_id!r}"
        )


def check_models(config: ClientConfig, models: Sequence[SharedParts]) -> ModelCheck:
    async def fetch_status() -> ModelStatus:
        deadline = asyncio.get_running_loop().time() + CHECK_TIMEOUT_SECONDS
        async with create_client(config) as client:
            while True:
                try:
                    return await fetch_model_status(client, models, load_witnessed_position(config))
                except ClusterUnavailableError:
                    if asyncio.get_running_loop().time() > deadline:
                        raise
                    await asyncio.sleep(CHECK_TIMEOUT_SECONDS / 10)

    keys = [key for parts in models for key in list_part_keys(parts)]
    try:
        status = asyncio.run(fetch_status())
        require_same_run(models, status)
    except RING_ERRORS as error:
        known = load_known_flags(config)
        return ModelCheck({key: known[key] for key in keys if key in known}, str(error))
    flags = {
        key: reason for parts in models for key, reason in status.find_flagged_parts(parts).items()
    }
    store_known_flags(config, keys, flags)
    return ModelCheck(flags)
