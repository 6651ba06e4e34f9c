"""A real S3 server on loopback: the SeaweedFS that `make test` installs."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from ringvet.archive.backends import ArchiveError, BucketBackend
from ringvet.consortium.authority import Authority
from ringvet.consortium.config import ArchiveLocation, split_address
from ringvet.consortium.kits import PrivateKeys, encode_private_key
from ringvet.protocol.identity import Role
from ringvet.simulation.cluster import find_free_address
from ringvet.storage.exec_child import build_launcher_arguments
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically

PROGRAM_PATH = Path(sys.prefix, "bin", "weed")
CREDENTIALS = {"access_key_id": "ringvet", "secret_access_key": "a secret of the tests"}
START_TIMEOUT_SECONDS = 180


@dataclass(frozen=True)
class S3Server:
    endpoint: str
    credentials_path: Path
    process: subprocess.Popen
    tls_endpoint: str
    root_certificate_path: Path

    def create_bucket(self, bucket: str) -> ArchiveLocation:
        """SeaweedFS creates a bucket at an administrator's first write."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            with suppress(ArchiveError):
                self.open_bucket(bucket).create("created", b"1")
                self.open_bucket(bucket).write("large", os.urandom(1 << 20))  # Awaits a volume.
                return ArchiveLocation(
                    endpoint=self.endpoint, bucket=bucket, credentials_path=self.credentials_path
                )
            assert self.process.poll() is None and time.monotonic() < deadline
            time.sleep(0.2)

    def open_bucket(self, bucket: str) -> BucketBackend:
        return BucketBackend(self.endpoint, bucket, "us-east-1", CREDENTIALS | {"token": None})


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    if not PROGRAM_PATH.exists():
        pytest.skip(f"needs SeaweedFS at {PROGRAM_PATH}; `make test` installs it with micromamba")
    directory.mkdir()
    keys = {
        "accessKey": CREDENTIALS["access_key_id"],
        "secretKey": CREDENTIALS["secret_access_key"],
    }
    identity = {"name": "ringvet", "credentials": [keys], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    text = "".join(f'{key} = "{value}"\n' for key, value in CREDENTIALS.items())
    write_atomically(path := directory / "credentials.toml", text.encode(), PRIVATE_FILE_MODE)
    authority, tls_keys = Authority.create(), PrivateKeys()
    request = tls_keys.create_request("s3", Role.REPLICA, "127.0.0.1:1")
    (directory / "certificate.pem").write_text(authority.issue_certificate(request))
    (directory / "key.pem").write_bytes(encode_private_key(tls_keys.tls_key))
    (directory / "root.pem").write_text(authority.root.certificate_pem)
    ports = {
        name: split_address(find_free_address())[1] for name in ("master", "volume", "filer", "s3")
    }
    command = [
        *(*build_launcher_arguments(), PROGRAM_PATH, "server", "-dir=.", "-s3"),
        *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.config=s3.json"),
        "-master.peers=none",
        *("-s3.cert.file=certificate.pem", "-s3.key.file=key.pem"),
        f"-s3.port.https={ports['s3'] + 2}",
        *("-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"),
        *("-volume.max=200", "-volume.minFreeSpace=0", "-master.volumeSizeLimitMB=256"),
        *(f"-{name}.port={port}" for name, port in ports.items()),
        *(f"-{name}.port.grpc={port + 1}" for name, port in ports.items()),
    ]
    with (
        (directory / "log").open("wb") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            yield S3Server(
                f"http://127.0.0.1:{ports['s3']}",
                path,
                process,
                f"https://127.0.0.1:{ports['s3'] + 2}",
                directory / "root.pem",
            )
        finally:
            process.kill()
