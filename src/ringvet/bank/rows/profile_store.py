"""The profile of the rows on which each version of a bank's end layers was trained."""

import asyncio
import threading
import time
from contextlib import suppress
from pathlib import Path

import structlog
from pydantic import ValidationError

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY, get_stem, get_stem_pattern
from ringvet.bank.rows.accepted_copy import load_accepted_data
from ringvet.bank.rows.manifest import DataSummary, load_manifest
from ringvet.consortium.config import BankConfig
from ringvet.data.checks.profile import TrainingProfile, create_file_profile
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.protocol.document import compute_digest
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    DiskFullError,
    create_directory,
    list_matching_paths,
    write_atomically,
)

logger = structlog.get_logger()

PROFILE_DIRECTORY = "profiles"
_CURRENT_FILE = "current.json"
_DIGEST_PREFIX = b'{"digest":"'


def encode_profile(summary: DataSummary) -> bytes:
    """Return summary as a JSON object whose first member is the digest of the other members."""
    members = summary.to_bytes().removeprefix(b"{")
    return b'%b%b",%b' % (_DIGEST_PREFIX, compute_digest(members).encode(), members)


def has_valid_digest(content: bytes) -> bool:
    head, _, members = content.partition(b'",')
    return head == _DIGEST_PREFIX + compute_digest(members).encode()


def decode_profile(content: bytes) -> DataSummary:
    """Raise ValidationError if content is damaged. A file of 0.3.0 or earlier has no digest."""
    if has_valid_digest(content):
        content = b"{" + content.partition(b'",')[2]
    return DataSummary.model_validate_json(content)


class ProfileStore:
    """current.json describes the rows of the newest turn, and of each version without a file.

    Before it is replaced, it is copied to ATTEMPT_ID.CHECKSUM.json for each of those versions.
    """

    def __init__(self, config: BankConfig) -> None:
        self._config = config
        self._directory = config.state_directory / PROFILE_DIRECTORY
        self._prepared: DataSummary | None = None
        self._write_lock = threading.Lock()

    def prepare_profile(self, prepared: DataSummary) -> None:
        """Call after each load of the rows that prepared describes, off the event loop."""
        with self._write_lock:
            current, is_current = self._load(_CURRENT_FILE), False
            with suppress(DiskFullError):  # activate_profile then writes before the next turn.
                if current and current.profile != prepared.profile:
                    self._copy_current_profile()  # The next turn then waits for few writes.
                else:
                    if current != prepared:
                        self._write_file(_CURRENT_FILE, prepared)
                    is_current = True
            self._prepared = None if is_current else prepared

    async def activate_profile(self) -> None:
        """Make the prepared profile, if there is one, the current one. Call before each turn."""
        if prepared := self._prepared:
            await asyncio.to_thread(self._replace_current_profile, prepared)

    def _replace_current_profile(self, prepared: DataSummary) -> None:
        with self._write_lock:
            self._copy_current_profile()
            self._write_file(_CURRENT_FILE, prepared)
            if self._prepared is prepared:
                self._prepared = None

    def _copy_current_profile(self) -> None:
        if current := self._load(_CURRENT_FILE):
            for name in self._list_file_names("[0-9]*"):
                if not (self._directory / name).exists():
                    self._write_file(name, current)

    def find_profile(
        self, schema: Schema, version: EndLayerVersion | None
    ) -> TrainingProfile | None:
        """Return the profile for a version of the end layers, or for None the accepted rows'."""
        if version is None and (summary := self._load_row_summary()):
            return summary.profile
        names = [] if version is None else self._list_file_names(get_stem_pattern(version))
        if stored := self._load(*names, _CURRENT_FILE):
            return stored.profile
        # The bank has not run since it was upgraded or lost its disk.
        if summary := self.find_row_summary():
            return summary.profile
        config = self._config
        if not config.data_path.exists():
            return None
        try:
            return create_file_profile(config.data_path, schema, config.input)
        except DataError as error:
            if isinstance(error.__cause__, OSError):
                raise
            return None

    def find_row_summary(self) -> DataSummary | None:
        """Return the summary of the stored rows or, if there are none, the newest other one."""
        return self._load_row_summary() or self.find_newest_summary()

    def find_newest_summary(self) -> DataSummary | None:
        names = [path.name for path in list_matching_paths(self._directory, "[0-9]*.json")]
        names.sort(key=lambda name: int(name.partition(".")[0]), reverse=True)
        summaries = filter(None, map(self._load, [_CURRENT_FILE, *names]))
        # max keeps the first of equal items.
        return max(summaries, key=lambda item: item.acceptance_unix_nanoseconds, default=None)

    def encode_accepted_summary(self) -> dict[str, bytes]:
        """Return the summary of the last accepted file by file name. No turn may have used it.

        The name has attempt id 0, which no turn has, so it is no version's own file.
        """
        accepted = self._load_row_summary()
        if not (summary := accepted or self.find_newest_summary()):
            return {}
        if accepted and not summary.acceptance_unix_nanoseconds:
            summary = summary.model_copy(update={"acceptance_unix_nanoseconds": time.time_ns()})
        content = encode_profile(summary)
        return {f"0.{compute_digest(content)[:16]}.json": content}

    def collect_version_files(self) -> tuple[dict[str, bytes], list[Path]]:
        """Return the content of each version's profile by file name, and the damaged files."""
        files, damaged_paths = {}, set()
        for name in self._list_file_names("[0-9]*"):
            content, path = self.encode_version_profile(name)
            if content:
                files[name] = content
            elif path.exists():
                damaged_paths.add(path)
        return files, sorted(damaged_paths)

    def encode_version_profile(self, name: str) -> tuple[bytes | None, Path]:
        """Return the content for a version's file name if it is intact, and its source."""
        # A running bank writes the version's own file before it replaces current.json.
        source_name, stored = _CURRENT_FILE, self._load(_CURRENT_FILE)
        if (self._directory / name).exists():
            source_name, stored = name, self._load(name)
        return encode_profile(stored) if stored else None, self._directory / source_name

    def _load_row_summary(self) -> DataSummary | None:
        directory = self._config.state_directory
        if (manifest := load_manifest(directory)) and manifest.summary:
            return manifest.summary
        return accepted.summary if (accepted := load_accepted_data(directory)) else None

    def _write_file(self, name: str, summary: DataSummary) -> None:
        create_directory(self._directory, 0o700)
        write_atomically(self._directory / name, encode_profile(summary), PRIVATE_FILE_MODE)

    def _list_file_names(self, stem_pattern: str) -> list[str]:
        directory = self._config.state_directory / END_LAYER_DIRECTORY
        paths = list_matching_paths(directory, f"{stem_pattern}.*.safetensors")
        return [f"{get_stem(path.name)}.json" for path in paths]

    def _load(self, *names: str) -> DataSummary | None:
        """Return the first of the named files that exists and is intact."""
        for path in (self._directory / name for name in names):
            try:
                return decode_profile(path.read_bytes())
            except FileNotFoundError:
                continue
            except ValidationError:
                logger.error("profile_damaged", path=str(path))
        return None
