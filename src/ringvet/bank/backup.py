"""Backups of a bank's end layers, profiles, local model, spent privacy budget and private seed."""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import tomli_w
from pydantic import Field, StringConstraints

from ringvet.bank.accepted_data import get_accepted_config, load_accepted_data
from ringvet.bank.data_file import compute_source_key
from ringvet.bank.end_layer_store import (
    END_LAYER_DIRECTORY,
    get_stem,
    has_valid_checksum,
    parse_version,
)
from ringvet.bank.local_model_store import (
    LOCAL_MODEL_FILE,
    LocalModelHeader,
    StoredLocalModel,
    load_local_model,
    store_local_model,
)
from ringvet.bank.privacy_budget import BUDGET_DIRECTORY, ENTRY_PATTERN
from ringvet.bank.private_files import decode_private_file, is_intact
from ringvet.bank.private_seed import (
    PRIVATE_SEED_FILE,
    derive_private_seed,
    read_private_seed,
    store_private_seed,
)
from ringvet.bank.profile_store import PROFILE_DIRECTORY, ProfileStore, has_valid_digest
from ringvet.consortium.config import BankConfig
from ringvet.consortium.documents import load_document, save_document
from ringvet.consortium.kits import load_settings
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.protocol.identity import compute_fingerprint
from ringvet.storage.files import (
    create_directory,
    list_matching_paths,
    refuse_root_in_foreign_directory,
    write_atomically,
)
from ringvet.transport.credentials import PRIVATE_FILE_MODE

_MANIFEST_FILE = "manifest.json"
FileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.[a-z]+\.safetensors$")]
ProfileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.json$")]
BudgetName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.spent$")]


class BackupError(RingvetError):
    """A backup is incomplete, damaged or another bank's."""


class EndLayerBackup(Document):
    """Version 2 adds profile_digests, version 3 the three fields after it, and version 4 input."""

    version: Literal[1, 2, 3, 4] = 4
    bank: str
    root_fingerprint: str
    digests: dict[FileName, Digest]
    profile_digests: dict[ProfileName, Digest] = Field(default_factory=dict)
    budget_digests: dict[BudgetName, Digest] = Field(default_factory=dict)
    local_model_digest: Digest | None = None
    private_seed_digest: Digest | None = None
    input: InputOptions | None = None


@dataclass(frozen=True)
class RestoreResult:
    version_count: int
    """The versions of the end layers that were absent or damaged."""
    is_seed_replaced: bool


def _read_versions(directory: Path) -> tuple[dict[str, bytes], list[Path]]:
    """Return the intact files by name, and the damaged ones of which there is no intact copy."""
    while True:
        # A running bank may commit or discard a pending version between the listing and the read.
        with suppress(FileNotFoundError):
            paths = sorted(list_matching_paths(directory, "[0-9]*.safetensors"))
            files = {path.name: path.read_bytes() for path in paths}
            break
    files = {name: data for name, data in files.items() if has_valid_checksum(name, data)}
    stems, paths = set(map(get_stem, files)), [*paths, *directory.glob("[0-9]*.damaged")]
    return files, [path for path in paths if get_stem(path.name) not in stems]


def _read_intact_files(directory: Path, pattern: str) -> tuple[dict[str, bytes], list[Path]]:
    """Return the intact files by name, and the damaged ones."""
    files = {path.name: path.read_bytes() for path in list_matching_paths(directory, pattern)}
    intact_files = {name: data for name, data in files.items() if is_intact(data)}
    return intact_files, [directory / name for name in files if name not in intact_files]


def _compute_digests(files: dict[str, bytes]) -> dict[str, str]:
    return {name: compute_digest(data) for name, data in files.items()}


def back_up_end_layers(
    config: BankConfig, output_directory: Path
) -> tuple[EndLayerBackup, list[Path]]:
    """Copy every intact file to a new directory, the manifest last. The bank may be running.

    Return the manifest, and the damaged files that were left out.
    """
    if output_directory.exists() and any(output_directory.iterdir()):
        raise BackupError(f"{output_directory} is not empty. Give each backup a new directory.")
    if not config.state_directory.is_dir():
        raise BackupError(f"{config.state_directory} does not exist, so there is nothing to copy")
    credentials = config.load_credentials()
    versions, damaged_versions = _read_versions(config.state_directory / END_LAYER_DIRECTORY)
    profiles, damaged_profiles = ProfileStore(config).collect_version_files()
    profiles |= ProfileStore(config).encode_accepted_summary()
    budget, damaged_budget = _read_intact_files(
        config.state_directory / BUDGET_DIRECTORY, ENTRY_PATTERN
    )
    local_model, damaged_model = _read_intact_files(config.state_directory, LOCAL_MODEL_FILE)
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
        input=get_accepted_config(config).input,
    )
    save_document(manifest, output_directory / _MANIFEST_FILE)
    damaged_seed = [] if seed else list(config.state_directory.glob(PRIVATE_SEED_FILE))
    return manifest, [
        *damaged_versions,
        *damaged_profiles,
        *damaged_budget,
        *damaged_model,
        *damaged_seed,
    ]


def restore_end_layers(config: BankConfig, backup_directory: Path) -> RestoreResult:
    """Add the files that the bank lacks or has damaged.

    If files of the backup are damaged, restore the others and then raise BackupError. Also raise
    it if config may have lost its input options.
    """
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
    files, damaged_names = _read_verified_files(backup_directory, manifest)
    versions = {name: files[name] for name in manifest.digests if name in files}
    directory = config.state_directory
    refuse_root_in_foreign_directory(directory)
    create_directory(directory, 0o700)
    stored_stems = set(map(get_stem, _read_versions(directory / END_LAYER_DIRECTORY)[0]))
    is_seed_replaced = False
    if seed := files.get(PRIVATE_SEED_FILE):
        is_seed_replaced = _restore_seed(config, seed, stored_stems, manifest.digests)
    if local_model := files.get(LOCAL_MODEL_FILE):
        _restore_local_model(config, local_model, stored_stems, manifest)
    for name in manifest.budget_digests.keys() & files.keys():
        # A name includes its checksum, so this can only repair.
        _write_file(directory / BUDGET_DIRECTORY / name, files[name])
    for name in manifest.profile_digests.keys() & files.keys():
        path = directory / PROFILE_DIRECTORY / name
        if not (path.exists() and has_valid_digest(path.read_bytes())):
            _write_file(path, files[name])
    stored_versions = set(map(parse_version, stored_stems))
    missing_names = [name for name in versions if parse_version(name) not in stored_versions]
    for name in missing_names:
        _write_file(directory / END_LAYER_DIRECTORY / name, versions[name])
    errors = _list_input_errors(config, manifest)
    if damaged_names:
        errors.insert(
            0,
            f"{backup_directory} has unreadable, damaged or missing files: "
            f"{', '.join(damaged_names)}. Its other files are restored. Restore another backup "
            "as well.",
        )
    if errors:
        raise BackupError("\n".join(errors))
    return RestoreResult(len(missing_names), is_seed_replaced)


def _list_input_errors(config: BankConfig, manifest: EndLayerBackup) -> list[str]:
    """Options that are set, and with which the bank has accepted a file, count as intended."""
    if manifest.input is None or manifest.input == config.input:
        return []
    accepted = load_accepted_data(config.state_directory)
    options = manifest.input.model_dump(mode="json", exclude_defaults=True)
    lost_names = options.keys() - config.input.model_dump(exclude_defaults=True).keys()
    if accepted and accepted.input == config.input and not lost_names:
        return []
    table = tomli_w.dumps({"input": options})
    return [
        "The backup is restored, but its models were trained with other input options than the "
        "bank's configuration has. Unless you changed them on purpose, put this table in "
        "bank.toml, restart the bank, and check with `ringvet doctor` that it has loaded its file "
        f"before you score:\n\n{table}"
    ]


def _read_verified_files(
    directory: Path, manifest: EndLayerBackup
) -> tuple[dict[str, bytes], list[str]]:
    """Return the intact files of a backup by name, and the names of the others."""
    digests = {
        **manifest.digests,
        **manifest.profile_digests,
        **manifest.budget_digests,
        LOCAL_MODEL_FILE: manifest.local_model_digest,
        PRIVATE_SEED_FILE: manifest.private_seed_digest,
    }
    names, files = [name for name, digest in digests.items() if digest], {}
    for name in names:
        with suppress(OSError):
            data = (directory / name).read_bytes()
            # Backups of 0.3.0 and earlier hold the digest of end layers that were damaged already.
            is_valid = name not in manifest.digests or has_valid_checksum(name, data)
            if is_valid and compute_digest(data) == digests[name]:
                files[name] = data
    return files, [name for name in names if name not in files]


def _restore_local_model(
    config: BankConfig, content: bytes, stored_stems: set[str], manifest: EndLayerBackup
) -> None:
    """Keep the later of two local models. Call before the other files of manifest are restored.

    Files of 0.3.0 have no creation time, so the last submission and then the last turn decide.
    """

    def find_highest_ids(*name_groups: Collection[str]) -> list[int]:
        return [
            max((int(name.partition(".")[0]) for name in names), default=0) for names in name_groups
        ]

    directory, accepted_key = config.state_directory, None
    header = decode_private_file(content, LocalModelHeader)[0]
    accepted = load_accepted_data(directory)
    if accepted and accepted.has_intact_copy(directory):
        schema = load_settings(config.kit_directory).data_schema
        accepted_key = compute_source_key(accepted.create_config(config), schema)
        if header.source_key != accepted_key and load_local_model(config) is None:
            return  # Scoring trains an absent model on the accepted copy, but keeps an old one.

    def can_replace(stored: StoredLocalModel) -> bool:
        options = header.input, stored.input
        if None not in options and options.count(config.input) == 1:
            return header.input == config.input
        if stored.source_key == accepted_key:
            return False  # The bank would train it again.
        if header.creation_unix_nanoseconds or stored.creation_unix_nanoseconds:
            return header.creation_unix_nanoseconds > stored.creation_unix_nanoseconds
        paths = list_matching_paths(directory / BUDGET_DIRECTORY, ENTRY_PATTERN)
        stored_ids = find_highest_ids([path.name for path in paths], stored_stems)
        return find_highest_ids(manifest.budget_digests, manifest.digests) >= stored_ids

    store_local_model(config, content, can_replace)


def _restore_seed(
    config: BankConfig, seed: bytes, stored_stems: set[str], backup_names: Collection[str]
) -> bool:
    """Return whether seed replaced one that the bank had derived from its present key.

    Of those two, the seed with more turns stays, since a replica has seen more rows with its noise.
    """
    stored_seed = read_private_seed(config.state_directory)
    is_replaced = seed != stored_seed == derive_private_seed(config.load_credentials()) and len(
        stored_stems - set(map(get_stem, backup_names))
    ) <= len(backup_names)
    if is_replaced or stored_seed is None:
        store_private_seed(config.state_directory, seed)
    return is_replaced


def _write_file(path: Path, data: bytes) -> None:
    create_directory(path.parent, 0o700)
    write_atomically(path, data, PRIVATE_FILE_MODE)
