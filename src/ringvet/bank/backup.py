"""Backups of a bank's end layers, profiles, local model, spent privacy budget and private seed."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

from pydantic import Field, StringConstraints

from ringvet.bank.end_layer_store import END_LAYER_DIRECTORY
from ringvet.bank.local_model_store import LOCAL_MODEL_FILE, load_local_model, store_local_model
from ringvet.bank.privacy_budget import BUDGET_DIRECTORY, ENTRY_PATTERN
from ringvet.bank.private_files import is_intact
from ringvet.bank.private_seed import PRIVATE_SEED_FILE, read_private_seed, store_private_seed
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
BudgetName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.spent$")]


class BackupError(RingvetError):
    """A backup is incomplete, damaged or another bank's."""


class EndLayerBackup(Document):
    """Version 2 adds profile_digests, and version 3 the fields after it."""

    version: Literal[1, 2, 3] = 3
    bank: str
    root_fingerprint: str
    digests: dict[FileName, Digest]
    profile_digests: dict[ProfileName, Digest] = Field(default_factory=dict)
    budget_digests: dict[BudgetName, Digest] = Field(default_factory=dict)
    local_model_digest: Digest | None = None
    private_seed_digest: Digest | None = None


def _read_versions(directory: Path) -> dict[str, bytes]:
    while True:
        # A running bank may commit or discard a pending version between the listing and the read.
        with suppress(FileNotFoundError):
            return {path.name: path.read_bytes() for path in directory.glob("[0-9]*.safetensors")}


def _read_intact_files(directory: Path, pattern: str) -> dict[str, bytes]:
    files = {path.name: path.read_bytes() for path in directory.glob(pattern)}
    return {name: data for name, data in files.items() if is_intact(data)}


def _compute_digests(files: dict[str, bytes]) -> dict[str, str]:
    return {name: compute_digest(data) for name, data in files.items()}


def back_up_end_layers(config: BankConfig, output_directory: Path) -> EndLayerBackup:
    """Copy every version to a new directory, the manifest last. The bank may be running."""
    if output_directory.exists() and any(output_directory.iterdir()):
        raise BackupError(f"{output_directory} is not empty. Give each backup a new directory.")
    credentials = config.load_credentials()
    versions = _read_versions(config.state_directory / END_LAYER_DIRECTORY)
    profiles = ProfileStore(config).collect_version_files()
    budget = _read_intact_files(config.state_directory / BUDGET_DIRECTORY, ENTRY_PATTERN)
    local_model = _read_intact_files(config.state_directory, LOCAL_MODEL_FILE)
    seed = read_private_seed(config.state_directory)
    seed_file = {PRIVATE_SEED_FILE: seed} if seed else {}
    create_directory(output_directory, 0o700)
    for name, data in (versions | profiles | budget | local_model | seed_file).items():
        write_atomically(output_directory / name, data, PRIVATE_FILE_MODE)
    manifest = EndLayerBackup(
        bank=credentials.identity.name,
        root_fingerprint=compute_fingerprint(credentials.root_pem),
        digests=_compute_digests(versions),
        profile_digests=_compute_digests(profiles),
        budget_digests=_compute_digests(budget),
        local_model_digest=_compute_digests(local_model).get(LOCAL_MODEL_FILE),
        private_seed_digest=compute_digest(seed) if seed else None,
    )
    save_document(manifest, output_directory / _MANIFEST_FILE)
    return manifest


def restore_end_layers(config: BankConfig, backup_directory: Path) -> int:
    """Add the files that the bank lacks, and return the number of end layer versions among them."""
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
    budget = _read_verified_files(backup_directory, manifest.budget_digests)
    local_model = _read_optional_file(
        backup_directory, LOCAL_MODEL_FILE, manifest.local_model_digest
    )
    seed = _read_optional_file(backup_directory, PRIVATE_SEED_FILE, manifest.private_seed_digest)
    create_directory(config.state_directory, 0o700)
    create_directory(config.state_directory / BUDGET_DIRECTORY, 0o700)
    for name, data in budget.items():  # A name includes its checksum, so this can only repair.
        write_atomically(config.state_directory / BUDGET_DIRECTORY / name, data, PRIVATE_FILE_MODE)
    if local_model and load_local_model(config) is None:
        store_local_model(config, local_model)
    if seed and read_private_seed(config.state_directory) is None:
        store_private_seed(config.state_directory, seed)
    _add_missing_files(config.state_directory / PROFILE_DIRECTORY, profiles)
    return _add_missing_files(config.state_directory / END_LAYER_DIRECTORY, versions)


def _read_verified_files(directory: Path, digests: dict[str, str]) -> dict[str, bytes]:
    files = {name: (directory / name).read_bytes() for name in digests}
    for name, data in files.items():
        if compute_digest(data) != digests[name]:
            raise BackupError(f"{directory / name} is damaged. Use another backup.")
    return files


def _read_optional_file(directory: Path, name: str, digest: str | None) -> bytes | None:
    return _read_verified_files(directory, {name: digest})[name] if digest else None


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
