"""Backups of a bank's end layers, rows, profiles, local model, spent budget and private seed."""

from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import tomli_w
from pydantic import Field, StringConstraints

from ringvet.bank.alert_sample_store import SAMPLE_DIRECTORY, SAMPLE_PATTERN
from ringvet.bank.end_layer_store import (
    END_LAYER_DIRECTORY,
    get_stem,
    has_valid_checksum,
    parse_version,
)
from ringvet.bank.experts.privacy_budget import BUDGET_DIRECTORY, ENTRY_PATTERN
from ringvet.bank.local_model_store import (
    LOCAL_MODEL_FILE,
    LocalModelHeader,
    StoredLocalModel,
    load_local_model,
    store_local_model,
)
from ringvet.bank.private_files import decode_private_file, is_intact
from ringvet.bank.private_seed import (
    PRIVATE_SEED_FILE,
    derive_private_seed,
    read_private_seed,
    store_private_seed,
)
from ringvet.bank.pruned_end_layers import PrunedRange, add_pruned_versions, load_pruned_versions
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.manifest import Manifest, get_stored_options, load_manifest
from ringvet.bank.rows.profile_store import PROFILE_DIRECTORY, ProfileStore, has_valid_digest
from ringvet.bank.rows.store_backup import copy_stored_rows, restore_stored_rows
from ringvet.consortium.bank_settings import (
    ADOPTED_SETTINGS_FILE,
    get_adopted_path,
    load_bank_settings,
    read_adopted_settings,
    restore_adopted_settings,
)
from ringvet.consortium.config import BankConfig
from ringvet.consortium.documents import load_document, save_document
from ringvet.data.options import InputOptions
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.protocol.identity import compute_fingerprint
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    create_directory,
    list_matching_paths,
    refuse_root_in_foreign_directory,
    write_atomically,
)

_MANIFEST_FILE = "manifest.json"
FileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.[a-z]+\.safetensors$")]
ProfileName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+\.json$")]
BudgetName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.[0-9a-f]+(\.pattern)?\.spent$")]
SampleName = Annotated[str, StringConstraints(pattern=r"^[0-9]+\.sample$")]


class BackupError(RingvetError):
    """A backup is incomplete, damaged or another bank's."""


class EndLayerBackup(Document):
    """Version 2 adds profile_digests, 3 the three fields after it, 4 input, and 5 the rest."""

    version: Literal[1, 2, 3, 4, 5] = 5
    bank: str
    root_fingerprint: str
    digests: dict[FileName, Digest]
    profile_digests: dict[ProfileName, Digest] = Field(default_factory=dict)
    budget_digests: dict[BudgetName, Digest] = Field(default_factory=dict)
    local_model_digest: Digest | None = None
    private_seed_digest: Digest | None = None
    input: InputOptions | None = None
    has_rows: bool = False
    """Whether rows/ has a copy of the row store, whose manifest has its own digests."""
    alert_sample_digests: dict[SampleName, Digest] = Field(default_factory=dict)
    pruned_ranges: dict[str, PrunedRange] = Field(default_factory=dict)
    """Which of end_layer_backups hold the older versions."""


@dataclass(frozen=True)
class RestoreResult:
    version_count: int
    """The versions of the end layers that were absent or damaged."""
    is_seed_replaced: bool
    batch_count: int
    """The batches of rows, labels and deletions that were absent or damaged."""


def _read_versions(
    directory: Path, handle_file: Callable[[str, bytes], object] = lambda *_: None
) -> tuple[dict[str, str], list[Path]]:
    """Pass each intact file to handle_file, one at a time, since a year's take gigabytes.

    Return their digests by name, and the damaged files of which there is no intact copy.
    """
    digests: dict[str, str] = {}
    seen_paths: set[Path] = set()
    # A running bank may commit, discard or prune a version between the listing and the read.
    while paths := set(list_matching_paths(directory, "[0-9]*.safetensors")) - seen_paths:
        seen_paths |= paths
        for path in sorted(paths):
            try:
                data = path.read_bytes()
            except FileNotFoundError:
                continue
            if has_valid_checksum(path.name, data):
                handle_file(path.name, data)
                digests[path.name] = compute_digest(data)
    stems = set(map(get_stem, digests))
    damaged = [*filter(Path.exists, sorted(seen_paths)), *directory.glob("[0-9]*.damaged")]
    return digests, [path for path in damaged if get_stem(path.name) not in stems]


def _read_intact_files(directory: Path, pattern: str) -> tuple[dict[str, bytes], list[Path]]:
    """Return the intact files by name, and the damaged ones."""
    files = {path.name: path.read_bytes() for path in list_matching_paths(directory, pattern)}
    intact_files = {name: data for name, data in files.items() if is_intact(data)}
    return intact_files, [directory / name for name in files if name not in intact_files]


def _compute_digests(files: dict[str, bytes]) -> dict[str, str]:
    return {name: compute_digest(data) for name, data in files.items()}


def create_bank_backup(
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
    create_directory(output_directory, 0o700)
    digests, damaged_versions = _read_versions(
        config.state_directory / END_LAYER_DIRECTORY,
        lambda name, data: _write_file(output_directory / name, data),
    )
    profiles, damaged_profiles = ProfileStore(config).collect_version_files()
    profiles |= ProfileStore(config).encode_accepted_summary()
    budget, damaged_budget = _read_intact_files(
        config.state_directory / BUDGET_DIRECTORY, ENTRY_PATTERN
    )
    local_model, damaged_model = _read_intact_files(config.state_directory, LOCAL_MODEL_FILE)
    samples, damaged_samples = _read_intact_files(
        config.state_directory / SAMPLE_DIRECTORY, SAMPLE_PATTERN
    )
    seed = read_private_seed(config.state_directory)
    seed_file = {PRIVATE_SEED_FILE: seed} if seed else {}
    rows, damaged_rows = copy_stored_rows(config.state_directory, output_directory)
    if rows and rows.has_ids and local_model:
        header = decode_private_file(local_model[LOCAL_MODEL_FILE], LocalModelHeader)[0]
        if header.source_key != rows.compute_data_key(config.label_delay_days):
            # Its sample may hold deleted rows, and a restore trains it again on the copied ones.
            local_model = {}
    for name, data in (profiles | budget | local_model | samples | seed_file).items():
        write_atomically(output_directory / name, data, PRIVATE_FILE_MODE)
    damaged_settings = _copy_adopted_settings(config, output_directory)
    manifest = EndLayerBackup(
        bank=credentials.identity.name,
        root_fingerprint=compute_fingerprint(credentials.root_pem),
        digests=digests,
        pruned_ranges=load_pruned_versions(config.state_directory),
        profile_digests=_compute_digests(profiles),
        budget_digests=_compute_digests(budget),
        local_model_digest=_compute_digests(local_model).get(LOCAL_MODEL_FILE),
        private_seed_digest=compute_digest(seed) if seed else None,
        input=get_stored_options(config.state_directory, config.input),
        has_rows=rows is not None,
        alert_sample_digests=_compute_digests(samples),
    )
    save_document(manifest, output_directory / _MANIFEST_FILE)
    damaged_seed = [] if seed else list(config.state_directory.glob(PRIVATE_SEED_FILE))
    return manifest, [
        *damaged_versions,
        *damaged_profiles,
        *damaged_budget,
        *damaged_model,
        *damaged_seed,
        *damaged_rows,
        *damaged_samples,
        *damaged_settings,
    ]


def _copy_adopted_settings(config: BankConfig, output_directory: Path) -> list[Path]:
    """Return the file if it is damaged. It has its own checksum, so the manifest omits it."""
    if not (path := get_adopted_path(config)).exists():
        return []
    if read_adopted_settings(path) is None:
        return [path]
    _write_file(output_directory / path.name, path.read_bytes())
    return []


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
    directory = config.state_directory
    refuse_root_in_foreign_directory(directory)
    create_directory(directory, 0o700)
    stored_stems = set(map(get_stem, _read_versions(directory / END_LAYER_DIRECTORY)[0]))
    is_seed_replaced, batch_count = False, 0
    errors = _list_input_errors(config, manifest)
    if (settings_path := backup_directory / ADOPTED_SETTINGS_FILE).exists():
        adopted = None
        with suppress(OSError):
            adopted = read_adopted_settings(settings_path)
        if adopted:
            restore_adopted_settings(config, adopted)
        else:
            damaged_names.append(ADOPTED_SETTINGS_FILE)
    if manifest.has_rows:
        schema = load_bank_settings(config).data_schema
        batch_count, damaged_rows = restore_stored_rows(config, schema, backup_directory)
        damaged_names += damaged_rows
    if seed := files.get(PRIVATE_SEED_FILE):
        is_seed_replaced = _restore_seed(config, seed, stored_stems, manifest.digests)
    if local_model := files.get(LOCAL_MODEL_FILE):
        _restore_local_model(config, local_model, stored_stems, manifest)
    for name in manifest.budget_digests.keys() & files.keys():
        # Every file with this name has the same charges, so this can only repair.
        _write_file(directory / BUDGET_DIRECTORY / name, files[name])
    for name in manifest.alert_sample_digests.keys() & files.keys():
        _write_file(directory / SAMPLE_DIRECTORY / name, files[name])  # A sample never changes.
    for name in manifest.profile_digests.keys() & files.keys():
        path = directory / PROFILE_DIRECTORY / name
        if not (path.exists() and has_valid_digest(path.read_bytes())):
            _write_file(path, files[name])
    stored_versions = set(map(parse_version, stored_stems))
    version_count, damaged_versions = 0, []
    if manifest.pruned_ranges:
        add_pruned_versions(directory, manifest.pruned_ranges)
    for name, digest in manifest.digests.items():
        data = _read_verified_file(backup_directory / name, digest)
        # Backups of 0.3.0 and earlier hold the digest of end layers that were damaged already.
        if data is None or not has_valid_checksum(name, data):
            damaged_versions.append(name)
        elif parse_version(name) not in stored_versions:
            _write_file(directory / END_LAYER_DIRECTORY / name, data)
            stored_versions.add(parse_version(name))
            version_count += 1
    damaged_names = [*damaged_versions, *damaged_names]
    if damaged_names:
        errors.insert(
            0,
            f"{backup_directory} has unreadable, damaged or missing files: "
            f"{', '.join(damaged_names)}. Its other files are restored. Restore another backup "
            "as well.",
        )
    if errors:
        raise BackupError("\n".join(errors))
    return RestoreResult(version_count, is_seed_replaced, batch_count)


def _list_input_errors(config: BankConfig, manifest: EndLayerBackup) -> list[str]:
    """Options that are set, and with which the bank has accepted a file, count as intended."""
    if manifest.input is None:
        return []
    # Declaring ids since the backup has changed no value.
    id_columns = manifest.input.id_columns or config.input.id_columns
    expected = manifest.input.model_copy(update={"id_columns": id_columns})
    if expected == config.input:
        return []
    accepted = (load_manifest(config.state_directory) or Manifest()).find_newest_batch()
    options = expected.model_dump(mode="json", exclude_defaults=True)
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
    """Return the intact files by name, and the names of the others, except the end layers."""
    digests = {
        **manifest.profile_digests,
        **manifest.budget_digests,
        **manifest.alert_sample_digests,
        LOCAL_MODEL_FILE: manifest.local_model_digest,
        PRIVATE_SEED_FILE: manifest.private_seed_digest,
    }
    contents = {
        name: _read_verified_file(directory / name, digest)
        for name, digest in digests.items()
        if digest
    }
    files = {name: data for name, data in contents.items() if data is not None}
    return files, [name for name in contents if name not in files]


def _read_verified_file(path: Path, digest: str) -> bytes | None:
    with suppress(OSError):
        if compute_digest(data := path.read_bytes()) == digest:
            return data
    return None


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
    if rows := load_bank_rows(config, load_bank_settings(config).data_schema):
        accepted_key = rows.data_key
        if header.source_key != accepted_key and load_local_model(config) is None:
            return  # Scoring trains an absent model on the stored rows, but keeps an old one.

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
