"""Backups of a bank's end layers, which no other member can recompute."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

from pydantic import StringConstraints

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.consortium.config import BankConfig
from ringvet.consortium.documents import load_document, save_document
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.protocol.identity import compute_fingerprint
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

_MANIFEST_FILE = "manifest.json"
FileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.[a-z]+\.safetensors$")]


class BackupError(RingvetError):
    """A backup is incomplete, damaged or another bank's."""


class EndLayerBackup(Document):
    version: Literal[1] = 1
    bank: str
    root_fingerprint: str
    digests: dict[FileName, Digest]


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
    create_directory(output_directory, 0o700)
    for name, data in versions.items():
        write_atomically(output_directory / name, data, PRIVATE_FILE_MODE)
    manifest = EndLayerBackup(
        bank=credentials.identity.name,
        root_fingerprint=compute_fingerprint(credentials.root_pem),
        digests={name: compute_digest(data) for name, data in versions.items()},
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
    versions = {name: (backup_directory / name).read_bytes() for name in manifest.digests}
    for name, data in versions.items():
        if compute_digest(data) != manifest.digests[name]:
            raise BackupError(f"{backup_directory / name} is damaged. Use another backup.")
    directory = config.state_directory / END_LAYER_DIRECTORY
    create_directory(config.state_directory, 0o700)
    create_directory(directory, 0o700)
    missing_names = [
        name
        for name in versions
        if not any(directory.glob(f"{name.partition('.')[0]}.*.safetensors"))
    ]
    for name in missing_names:
        write_atomically(directory / name, versions[name], PRIVATE_FILE_MODE)
    return len(missing_names)
