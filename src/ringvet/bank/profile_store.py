"""The profile of the rows on which each version of a bank's end layers was trained."""

from contextlib import suppress
from pathlib import Path

import structlog
from pydantic import ValidationError

from ringvet.bank.accepted_data import DataSummary, get_accepted_config
from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile, create_file_profile
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.storage.files import DiskFullError, create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

logger = structlog.get_logger()

PROFILE_DIRECTORY = "profiles"
_CURRENT_FILE = "current.json"


class ProfileStore:
    """current.json describes the rows of the newest turn, and of each version without a file.

    Before it is replaced, it is copied to ATTEMPT_ID.CHECKSUM.json for each of those versions.
    """

    def __init__(self, config: BankConfig) -> None:
        self._config = config
        self._directory = config.state_directory / PROFILE_DIRECTORY
        self._prepared: DataSummary | None = None

    def prepare_profile(self, prepared: DataSummary) -> None:
        """Call after each load of the rows that prepared describes, from any thread."""
        current = self._load(_CURRENT_FILE)
        if current == prepared:
            self._prepared = None
            return
        if not current or current.profile == prepared.profile:
            with suppress(DiskFullError):  # activate_profile then writes it before the next turn.
                self._write_files({_CURRENT_FILE: prepared.to_bytes()})
                self._prepared = None
                return
        self._prepared = prepared

    def activate_profile(self) -> None:
        """Make the prepared profile, if there is one, the current one. Call before each turn."""
        if prepared := self._prepared:
            self._write_files(self.collect_version_files() | {_CURRENT_FILE: prepared.to_bytes()})
            if self._prepared is prepared:
                self._prepared = None

    def find_profile(self, schema: Schema, version: int | None) -> TrainingProfile | None:
        """Return the profile for a version of the end layers, or for the seed's if it is None."""
        names = [] if version is None else self._list_file_names(version)
        if stored := self._load(*names, _CURRENT_FILE):
            return stored.profile
        # The bank has not run since it was upgraded or lost its disk.
        with suppress(DataError, OSError):
            config = get_accepted_config(self._config)
            return create_file_profile(config.data_path, schema, config.input)
        return None

    def find_newest_summary(self) -> DataSummary | None:
        names = [path.name for path in self._directory.glob("[0-9]*.json")]
        names.sort(key=lambda name: int(name.partition(".")[0]), reverse=True)
        return self._load(_CURRENT_FILE, *names)

    def collect_version_files(self) -> dict[str, bytes]:
        """Return the name and content of a profile file for each version that has a profile."""
        profiles = {
            name: self._load(name, _CURRENT_FILE) for name in self._list_file_names("[0-9]*")
        }
        return {name: stored.to_bytes() for name, stored in profiles.items() if stored}

    def _write_files(self, files: dict[str, bytes]) -> None:
        create_directory(self._directory, 0o700)
        for name, data in files.items():
            write_atomically(self._directory / name, data, PRIVATE_FILE_MODE)

    def _list_file_names(self, version: int | str) -> list[str]:
        paths = (self._config.state_directory / END_LAYER_DIRECTORY).glob(
            f"{version}.*.safetensors"
        )
        return [f"{Path(path.stem).stem}.json" for path in paths]

    def _load(self, *names: str) -> DataSummary | None:
        """Return the first of the named files that exists and is intact."""
        for path in (self._directory / name for name in names):
            try:
                return DataSummary.model_validate_json(path.read_bytes())
            except FileNotFoundError:
                continue
            except ValidationError:
                logger.error("profile_damaged", path=str(path))
        return None
