"""Moves a bank's old end layers and their profiles into its own backups, and back for a flag."""

from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import structlog
from pydantic import Field

from ringvet.bank.end_layer_store import (
    COMMITTED,
    END_LAYER_DIRECTORY,
    get_stem,
    get_stem_pattern,
    has_valid_checksum,
    parse_version,
)
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY, ProfileStore, has_valid_digest
from ringvet.consortium.config import BankConfig
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    create_directory,
    evict_cached_pages,
    list_matching_paths,
    write_atomically,
)

logger = structlog.get_logger()

PRUNED_FILE = "pruned-end-layers.bin"


class BackupUnavailableError(RingvetError):
    """A backup with pruned end layers is not there. The bank waits, since older ones are worse."""


class PrunedRange(Document):
    first_id: int
    last_name: str
    """The file with the highest attempt id."""

    def covers(self, attempt_id: int) -> bool:
        return self.first_id <= attempt_id <= parse_version(self.last_name).attempt_id

    def is_in_listing(self, file_names: Collection[str]) -> bool:
        """A backup that was added later has last_name too, but no file of first_id."""
        return self.last_name in file_names and self.first_id in map(_get_attempt_id, file_names)


class PrunedVersions(Document):
    ranges: dict[str, PrunedRange] = Field(default_factory=dict)
    """By the backup's directory."""


def load_pruned_versions(state_directory: Path) -> dict[str, PrunedRange]:
    content = read_private_file(state_directory / PRUNED_FILE, PrunedVersions)
    return content[0].ranges if content else {}


def add_pruned_versions(state_directory: Path, added: dict[str, PrunedRange]) -> None:
    ranges = load_pruned_versions(state_directory)
    for directory, item in added.items():
        both = item, ranges.get(directory, item)
        ranges[directory] = PrunedRange(
            first_id=min(each.first_id for each in both),
            last_name=max((each.last_name for each in both), key=_get_attempt_id),
        )
    data = encode_private_file(PrunedVersions(ranges=ranges))
    write_atomically(state_directory / PRUNED_FILE, data, PRIVATE_FILE_MODE)


def _get_attempt_id(file_name: str) -> int:
    return parse_version(file_name).attempt_id


def _write_and_verify(path: Path, data: bytes) -> None:
    write_atomically(path, data, PRIVATE_FILE_MODE)
    with path.open("rb") as file:
        evict_cached_pages(file.fileno())
        if file.read() != data:
            raise BackupUnavailableError(f"{path} differs when it is read back")


class EndLayerBackups:
    """The directories of end_layer_backups. The methods block, for ever on a hung volume."""

    def __init__(self, config: BankConfig) -> None:
        self._config, self._state_directory = config, config.state_directory
        self._directory = config.state_directory / END_LAYER_DIRECTORY
        self._restored_ids: list[int] = []
        """The versions that this process last copied back, which it does not prune again."""

    def is_used(self) -> bool:
        return (
            bool(self._config.end_layer_backups) or (self._state_directory / PRUNED_FILE).exists()
        )

    def _describe_remedy(self) -> str:
        return (
            "Mount it, or put its new path in end_layer_backups. If it is lost, delete "
            f"{self._state_directory / PRUNED_FILE} to continue with older end layers."
        )

    def check_directories(self) -> None:
        """Raise BackupUnavailableError unless each is a separate one, and has what it was given."""
        ranges, seen = load_pruned_versions(self._state_directory), set[Path]()
        for directory in self._config.end_layer_backups:
            if not directory.is_dir():
                raise BackupUnavailableError(f"{directory} does not exist. Mount or create it.")
            if directory.resolve().is_relative_to(self._state_directory.resolve()):
                raise BackupUnavailableError(f"{directory} is inside state_directory")
            if directory.resolve() in seen:
                raise BackupUnavailableError(f"end_layer_backups names {directory} twice")
            seen.add(directory.resolve())
            if (item := ranges.get(str(directory))) and not (directory / item.last_name).exists():
                raise BackupUnavailableError(
                    f"{directory} lacks {item.last_name}. {self._describe_remedy()}"
                )

    def list_prunable_paths(self, used_ids: Collection[int]) -> list[Path]:
        paths = list_matching_paths(self._directory, f"[0-9]*.{COMMITTED}.safetensors")
        paths.sort(key=lambda path: _get_attempt_id(path.name))
        kept_ids = {*used_ids, *self._restored_ids}
        old_paths = paths[: -self._config.local_end_layer_count]
        return [path for path in old_paths if _get_attempt_id(path.name) not in kept_ids]

    def prune_version(self, path: Path) -> None:
        """Delete the file at path and its profile, once every backup has returned them intact."""
        if not has_valid_checksum(path.name, data := path.read_bytes()):
            logger.error("end_layers_damaged", path=str(path))
            path.replace(path.with_suffix(".damaged"))
            return
        self.check_directories()
        profile_name = f"{get_stem(path.name)}.json"
        profile, _ = ProfileStore(self._config).encode_version_profile(profile_name)
        for directory in self._config.end_layer_backups:
            if profile:
                _write_and_verify(directory / profile_name, profile)
            _write_and_verify(directory / path.name, data)
        reach_failpoint("bank.before_pruning_recorded")
        item = PrunedRange(first_id=_get_attempt_id(path.name), last_name=path.name)
        add_pruned_versions(
            self._state_directory, dict.fromkeys(map(str, self._config.end_layer_backups), item)
        )
        reach_failpoint("bank.before_pruning")
        path.unlink()
        (self._state_directory / PROFILE_DIRECTORY / profile_name).unlink(missing_ok=True)
        logger.info("end_layers_pruned", attempt_id=item.first_id)

    def restore_first(self, versions: Iterable[EndLayerVersion]) -> EndLayerVersion | None:
        """Copy back the first of versions that a backup has intact, and return it.

        Raises BackupUnavailableError if an earlier one may be in a backup that is not there.
        """
        ranges, paths = load_pruned_versions(self._state_directory), dict[int, list[Path]]()
        configured = [*map(str, self._config.end_layer_backups)]
        listings = {key: set[str]() for key in (*configured, *ranges)}
        for directory, names in listings.items():
            with suppress(OSError):
                for path in list_matching_paths(Path(directory), "[0-9]*.*.safetensors"):
                    paths.setdefault(_get_attempt_id(path.name), []).append(path)
                    names.add(path.name)
        absent = {}
        for key, item in ranges.items():
            # A directory that has left the configuration may have moved to any of the others.
            candidates = [listings[key]] if key in configured else listings.values()
            if not any(map(item.is_in_listing, candidates)):
                absent[key] = item
        for version in versions:
            read_error = None
            for path in paths.get(version.attempt_id, ()):
                try:
                    if path.match(f"{get_stem_pattern(version)}.*") and self._restore_file(path):
                        return version
                except BackupUnavailableError as error:
                    read_error = error
            if read_error:
                raise read_error
            if needed := [key for key, item in absent.items() if item.covers(version.attempt_id)]:
                raise BackupUnavailableError(
                    f"the end layers of turn {version.attempt_id} are in the backup "
                    f"{' or '.join(needed)}, which cannot be read. {self._describe_remedy()}"
                )
        return None

    def _restore_file(self, path: Path) -> bool:
        profile_path = path.with_name(f"{get_stem(path.name)}.json")
        try:
            data = path.read_bytes()
            profile = profile_path.read_bytes() if profile_path.exists() else None
        except OSError as error:
            failed_path = error.filename or path
            raise BackupUnavailableError(f"cannot read {failed_path}: {error.strerror}") from error
        if not has_valid_checksum(path.name, data):
            logger.error("end_layers_damaged", path=str(path))
            return False
        self._restored_ids = [*self._restored_ids[-3:], _get_attempt_id(path.name)]
        if profile and has_valid_digest(profile):
            create_directory(directory := self._state_directory / PROFILE_DIRECTORY, 0o700)
            write_atomically(directory / profile_path.name, profile, PRIVATE_FILE_MODE)
        write_atomically(self._directory / path.name, data, PRIVATE_FILE_MODE)
        logger.info("end_layers_restored", path=str(path))
        return True
