"""Backups of a bank's end layers, which no other member can recompute, and profiles."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

from pydantic import Field, StringConstraints

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.bank.profile_store import PROFILE_DIRECTORY, ProfileStore
from ringvet.consortium.config import BankConfig
from ringvet.consortium.documents import load_document, save_document
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.protocol.identity import compute_fingerprint
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

_MANIFEST_FILE = "manifest.json"
FileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.[a-z]+\.safetensors$")]
ProfileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.json$")]


class BackupError(RingvetError):
    """A backup is incomplete, damaged or another bank's."""


class EndLayerBackup(Document):
    """Version 1 has no profile_digests."""

    version: Literal[1, 2] = 2
    bank: str
    root_fingerprint: str
    digests: dict[FileName, Digest]
    profile_digests: dict[ProfileName, Digest] = Field(default_factory=dict)


def _read_versions(directory: Path) -> dict[str, bytes]:
    while True:
        # A running bank may commit or discard a pending version between the listing and the read.
        with suppress(FileNotFoundError):
            return {path.name: path.read_bytes() for path in directory.glob("[0-9]*.safetensors")}


def back_up_end_layers(config: BankConfig, output_directory: Path) -> EndLayerBackup:
    """Copy every version to a new directory, the manifest last. The bank may be running."""
    if output_directory.exists() and any(output_directory.iterdir()):
        raise BackupError(f"{output_directory} is not empty. Give each backup a new directory.")
    credentials = config.load_credentials()
    versions = _read_versions(config.state_directory / END_LAYER_DIRECTORY)
    profiles = ProfileStore(config).collect_version_files()
    create_directory(output_directory, 0o700)
    for name, data in (versions | profiles).items():
        write_atomically(output_directory / name, data, PRIVATE_FILE_MODE)
    manifest = EndLayerBackup(
        bank=credentials.identity.name,
        root_fingerprint=compute_fingerprint(credentials.root_pem),
        digests={name: compute_digest(data) for name, data in versions.items()},
        profile_digests={name: compute_digest(data) for name, data in profiles.items()},
    )
    save_document(manifest, output_directory / _MANIFEST_FILE)
    return manifest


def restore_end_layers(config: BankConfig, backup_directory: Path) -> int:
    """Add the versions that the bank lacks, and return their count. Nothing is overwritten."""
    manifest_path = backup_directory / _MANIFEST_FILE
    if not manifest_path.exists():
        raise BackupError(f"{manifest_path} does not exist, so this is not a complete backup")
    manifest = load_document(EndLayerBackup, manifest_path)
    credentials = config.load_credentials()
    if manifest.root_fingerprint != compute_fingerprint(credentials.root_pem):
        raise BackupError(f"{backup_directory} is a backup from another consortium")
    if manifest.bank != credentials.identity.name:
        raise BackupError(
            f"{backup_directory} is a backup of {manifest.bank!r}, "
            f"not of {credentials.identity.name!r}"
        )
    versions = _read_verified_files(backup_directory, manifest.digests)
    profiles = _read_verified_files(backup_directory, manifest.profile_digests)
    create_directory(config.state_directory, 0o700)
    _add_missing_files(config.state_directory / PROFILE_DIRECTORY, profiles)
    return _add_missing_files(config.state_directory / END_LAYER_DIRECTORY, versions)


def _read_verified_files(directory: Path, digests: dict[str, str]) -> dict[str, bytes]:
    files = {name: (directory / name).read_bytes() for name in digests}
    for name, data in files.items():
        if compute_digest(data) != digests[name]:
            raise BackupError(f"{directory / name} is damaged. Use another backup.")
    return files


def _add_missing_files(directory: Path, files: dict[str, bytes]) -> int:
    """Write each file unless directory has one with the same attempt id and suffix."""
    create_directory(directory, 0o700)
    stored_keys = {_get_file_key(path.name) for path in directory.iterdir()}
    missing_names = [name for name in files if _get_file_key(name) not in stored_keys]
    for name in missing_names:
        write_atomically(directory / name, files[name], PRIVATE_FILE_MODE)
    return len(missing_names)


def _get_file_key(name: str) -> tuple[str, str]:
    return name.partition(".")[0], name.rpartition(".")[2]
