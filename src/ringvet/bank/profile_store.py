"""The profile of the rows on which each version of a bank's end layers was trained."""

from contextlib import suppress
from pathlib import Path

import structlog
from pydantic import ValidationError

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile, create_file_profile
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

logger = structlog.get_logger()

PROFILE_DIRECTORY = "profiles"
_CURRENT_FILE = "current.json"


class StoredProfile(Document):
    """source_digest covers the data file's size and times, the schema and the input options."""

    source_digest: Digest
    profile: TrainingProfile


class ProfileStore:
    """current.json describes the loaded data file, and every version without a file of its own.

    Before it is replaced, it is copied to ATTEMPT_ID.CHECKSUM.json for each of those versions.
    """

    def __init__(self, config: BankConfig) -> None:
        self._config = config
        self._directory = config.state_directory / PROFILE_DIRECTORY

    def update(self, schema: Schema) -> None:
        """Profile the data file unless it is unchanged. Call between turns, after each load."""
        config, status = self._config, self._config.data_path.stat()
        source_digest = compute_digest(
            f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}".encode()
            + schema.to_bytes()
            + config.input.to_bytes()
        )
        current = self._load(_CURRENT_FILE)
        if current and current.source_digest == source_digest:
            return
        profile = create_file_profile(config.data_path, schema, config.input)
        files = {} if current and current.profile == profile else self.collect_version_files()
        files[_CURRENT_FILE] = StoredProfile(
            source_digest=source_digest, profile=profile
        ).to_bytes()
        create_directory(self._directory, 0o700)
        for name, data in files.items():
            write_atomically(self._directory / name, data, PRIVATE_FILE_MODE)

    def find_profile(self, schema: Schema, version: int | None) -> TrainingProfile | None:
        """Return the profile for a version of the end layers, or for the seed's if it is None."""
        names = [] if version is None else self._list_file_names(version)
        if stored := self._load(*names, _CURRENT_FILE):
            return stored.profile
        # The bank has not run since it was upgraded or lost its disk.
        with suppress(DataError, OSError):
            return create_file_profile(self._config.data_path, schema, self._config.input)
        return None

    def collect_version_files(self) -> dict[str, bytes]:
        """Return the name and content of a profile file for each version that has a profile."""
        profiles = {
            name: self._load(name, _CURRENT_FILE) for name in self._list_file_names("[0-9]*")
        }
        return {name: stored.to_bytes() for name, stored in profiles.items() if stored}

    def _list_file_names(self, version: int | str) -> list[str]:
        paths = (self._config.state_directory / END_LAYER_DIRECTORY).glob(
            f"{version}.*.safetensors"
        )
        return [f"{Path(path.stem).stem}.json" for path in paths]

    def _load(self, *names: str) -> StoredProfile | None:
        """Return the first of the named files that exists and is intact."""
        for path in (self._directory / name for name in names):
            try:
                return StoredProfile.model_validate_json(path.read_bytes())
            except FileNotFoundError:
                continue
            except ValidationError:
                logger.error("profile_damaged", path=str(path))
        return None
