"""One archive or backup, as a store of objects by digest. Every method blocks."""

import secrets
from pathlib import Path

from pydantic import BaseModel, ValidationError

from ringvet.archive.backends import ArchiveError, Backend, DirectoryBackend, UnreadableBlobError
from ringvet.archive.cipher import decrypt_blob, encrypt_blob
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import Buffer, evict_cached_pages, sync_directory
from ringvet.storage.objects import ObjectStore, hash_object, read_object

IDENTITY_NAME = "archive-id"


class ArchiveTarget:
    is_backup = False

    def __init__(self, backend: Backend, key: bytes) -> None:
        self._backend, self._key, self.location = backend, key, backend.location

    def load_identity(self) -> str:
        """Return the random id that the first user stored. Two paths to one place give the same."""
        if (blob := self._backend.read(IDENTITY_NAME)) is None:
            blob = encrypt_blob(self._key, IDENTITY_NAME, secrets.token_hex(8).encode())
            self._backend.create(IDENTITY_NAME, blob)
            blob = self._backend.read(IDENTITY_NAME) or b""
        if (identity := decrypt_blob(self._key, IDENTITY_NAME, blob)) is None:
            raise ArchiveError(
                f"its {IDENTITY_NAME} is corrupt or belongs to another consortium. Delete that "
                "file if this archive is this consortium's"
            )
        return identity.decode()

    def _get_name(self, digest: str) -> str:
        return f"objects/{digest[:3]}/{digest}"

    def contains(self, digest: str) -> bool:
        """Return whether a copy exists, without verifying it."""
        return self._backend.contains(self._get_name(digest))

    def get(self, digest: str) -> Buffer | None:
        """Return the verified content, or None if the copy is absent or corrupt."""
        try:
            blob = self._backend.read(self._get_name(digest))
        except UnreadableBlobError:
            return None  # A bad sector is damage to one blob, which a write repairs.
        data = None if blob is None else decrypt_blob(self._key, digest, blob)
        return data if data is not None and hash_object(data) == digest else None

    def _write(self, digest: str, data: Buffer) -> None:
        self._backend.write(self._get_name(digest), encrypt_blob(self._key, digest, data))

    def put(self, digest: str, data: Buffer) -> None:
        """Store data, which must have digest, and read it back."""
        reach_failpoint("archive.before_write")
        self._write(digest, data)
        reach_failpoint("archive.before_read_back")
        if self.get(digest) is None:
            raise ArchiveError(f"object {digest[:16]} differs when it is read back")


class _ManifestHeader(BaseModel):
    run_id: str


class BackupTarget(ArchiveTarget):
    """The objects/ of a replica's backup, in that format."""

    is_backup = True

    def __init__(self, directory: Path, key: bytes, run_id: str) -> None:
        super().__init__(DirectoryBackend(directory), key)
        self._objects_directory, self._run_id = directory / "objects", run_id

    def load_identity(self) -> str:
        if (manifest := self._backend.read("backup.json")) is None:
            raise ArchiveError("it holds no backup. Run `ringvet replica backup` into it")
        try:
            run_id = _ManifestHeader.model_validate_json(bytes(manifest)).run_id
        except ValidationError as error:
            raise ArchiveError("its backup.json is malformed, so it is not a backup") from error
        if run_id != self._run_id:
            raise ArchiveError(
                f"it is a backup of run {run_id}, not {self._run_id}. Set backup_directory to a "
                "backup of this run"
            )
        return super().load_identity()

    def _get_name(self, digest: str) -> str:
        return f"objects/{digest}"

    def get(self, digest: str) -> Buffer | None:
        if not self.contains(digest):
            return None
        with (path := self._objects_directory / digest).open("rb") as file:
            evict_cached_pages(file.fileno())
        sync_directory(path.parent)
        return read_object(path, digest)

    def _write(self, digest: str, data: Buffer) -> None:
        ObjectStore(self._objects_directory).put(data, digest)
