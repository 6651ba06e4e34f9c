"""Decrypts a run's archives from their documented format, without the replicas' code for it."""

import shutil
from contextlib import suppress
from pathlib import Path

import zstandard
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ringvet.bench.history.storage_checks import find_intact_objects
from ringvet.consortium.archives import open_backend
from ringvet.consortium.config import load_replica_config

DECRYPTED_DIRECTORY = "decrypted-archives"


def _decrypt_object(key: bytes, digest: str, blob: bytes) -> bytes:
    cipher = AESGCM(blake3(digest.encode(), key=key).digest())
    return zstandard.decompress(cipher.decrypt(blob[5:17], blob[17:], blob[:5]))


def find_archived_objects(run_directory: Path, digests: set[str]) -> list[dict[str, Path]]:
    """Return, for each distinct target, files with the content of those of digests that it has."""
    paths = sorted(run_directory.glob("replicas/*/replica.toml"))
    if not paths or not (config := load_replica_config(paths[0])).archive.targets:
        return []
    key = (config.kit_directory / "archive.key").read_bytes()
    shutil.rmtree(run_directory / DECRYPTED_DIRECTORY, ignore_errors=True)
    directories: dict[bytes, Path] = {}
    for location in config.archive.targets:
        if location.directory and not location.directory.exists():
            continue
        backend = open_backend(location)
        directory = run_directory / DECRYPTED_DIRECTORY / str(len(directories))
        # Two names of one archive have the same archive-id.
        directory = directories.setdefault(bytes(backend.read("archive-id") or b""), directory)
        directory.mkdir(parents=True, exist_ok=True)
        for digest in digests:
            blob = bytes(backend.read(f"objects/{digest[:3]}/{digest}") or b"")
            with suppress(InvalidTag, ValueError):
                (directory / digest).write_bytes(_decrypt_object(key, digest, blob))
    backups = [path / "objects" for path in filter(None, [config.archive.backup_directory])]
    return [find_intact_objects(path) for path in (*directories.values(), *backups)]
