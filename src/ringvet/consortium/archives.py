"""Opens the archives that a replica's configuration names."""

import os
import tomllib
from pathlib import Path

from ringvet.archive.archive_set import ArchiveSet
from ringvet.archive.backends import ArchiveError, Backend, BucketBackend, DirectoryBackend
from ringvet.archive.targets import ArchiveTarget, BackupTarget
from ringvet.consortium.config import ArchiveLocation, ConfigError, ReplicaConfig
from ringvet.consortium.kits import load_archive_key, load_charter
from ringvet.transport.credentials import read_kit_file

_CREDENTIAL_VARIABLES = {
    "access_key_id": "AWS_ACCESS_KEY_ID",
    "secret_access_key": "AWS_SECRET_ACCESS_KEY",
    "token": "AWS_SESSION_TOKEN",
}


def _load_credentials(location: ArchiveLocation) -> dict[str, str | None]:
    values = {key: os.environ.get(name) for key, name in _CREDENTIAL_VARIABLES.items()}
    advice = "Set its credentials_path, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
    if path := location.credentials_path:
        advice = f"{path} must be a TOML file with the strings access_key_id and secret_access_key."
        try:
            fields = tomllib.loads(read_kit_file(path, is_private=True).decode())
        except ValueError:
            fields = {}
        values = {key: fields.get(key) for key in _CREDENTIAL_VARIABLES}
    for key, value in values.items():
        if isinstance(value, str):  # A secret that was read from a file often ends in a newline.
            values[key] = value = value.strip()
            if not value.isprintable():
                raise ConfigError(
                    f"the {key} of the archive bucket {location.bucket!r} has a control "
                    f"character. {advice}"
                )
    required = values["access_key_id"], values["secret_access_key"]
    if not all(value and isinstance(value, str) for value in required):
        raise ConfigError(f"the archive bucket {location.bucket!r} has no credentials. {advice}")
    return values


def open_backend(location: ArchiveLocation) -> Backend:
    if location.directory:
        return DirectoryBackend(location.directory)
    assert location.endpoint and location.bucket
    for path in filter(None, (location.credentials_path, location.root_certificate_path)):
        if not path.is_file():
            raise ConfigError(f"{path}, of the archive bucket {location.bucket!r}, is not a file")
    certificate_path: Path | None = location.root_certificate_path
    credentials = _load_credentials(location)
    certificate = certificate_path.read_bytes() if certificate_path else None
    try:
        return BucketBackend(
            location.endpoint, location.bucket, location.region, credentials, certificate
        )
    except ArchiveError as error:
        advice = f" (root_certificate_path is {certificate_path})" if certificate else ""
        raise ConfigError(
            f"the settings of the archive bucket {location.bucket!r} are invalid: {error}{advice}"
        ) from error


def open_archives(config: ReplicaConfig) -> ArchiveSet:
    """This calls no archive, so a replica starts while they are down."""
    settings = config.archive
    if not settings.targets:
        return ArchiveSet()
    key = load_archive_key(config.kit_directory)
    targets = [ArchiveTarget(open_backend(item), key) for item in settings.targets]
    if settings.backup_directory:
        run_id = load_charter(config.kit_directory).run_id
        targets.append(BackupTarget(settings.backup_directory, key, run_id))
    return ArchiveSet(targets)
