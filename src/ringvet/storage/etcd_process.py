"""One etcd member as a child process."""

import asyncio
import os
import platform
import shutil
import subprocess
import sys
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from ringvet.storage import exec_child
from ringvet.storage.files import sync_directory, write_atomically
from ringvet.storage.ledger import MAX_ENTRY_BYTES

QUOTA_BYTES = 8 << 30
MAX_LOG_FILE_BYTES = 16 << 20
STOP_TIMEOUT_SECONDS = 0.5
HEARTBEATS_PER_ELECTION_TIMEOUT = 10
_ENVIRONMENT_ERRORS = (
    "no space left on device",
    "disk quota exceeded",
    "read-only file system",
    "permission denied",
    "too many open files",
    "address already in use",
    "cannot assign requested address",
    "cannot allocate memory",
    "flag provided but not defined",
)


@dataclass(frozen=True)
class EtcdSettings:
    binary: Path
    name: str
    state_directory: Path
    peer_addresses: Mapping[str, str]
    """The advertised peer address of every member. It must be the same on all of them."""
    client_address: str
    peer_bind_address: str
    client_bind_address: str
    identity_path: Path
    authority_path: Path
    election_timeout_seconds: float

    @property
    def data_directory(self) -> Path:
        return self.state_directory / "etcd"

    @property
    def log_path(self) -> Path:
        return self.state_directory / "etcd.log"

    @property
    def pid_path(self) -> Path:
        return self.state_directory / "etcd.pid"

    def get_peer_url(self, name: str) -> str:
        return f"https://{self.peer_addresses[name]}"

    def build_arguments(self, cluster_token: str, is_new_cluster: bool) -> list[str]:
        heartbeat_ms = round(1000 * self.election_timeout_seconds / HEARTBEATS_PER_ELECTION_TIMEOUT)
        flags: dict[str, object] = {
            "name": self.name,
            "data-dir": self.data_directory,
            "listen-peer-urls": f"https://{self.peer_bind_address}",
            "listen-client-urls": f"https://{self.client_bind_address}",
            "initial-advertise-peer-urls": self.get_peer_url(self.name),
            "advertise-client-urls": f"https://{self.client_address}",
            "initial-cluster": ",".join(f"{n}={self.get_peer_url(n)}" for n in self.peer_addresses),
            "initial-cluster-token": cluster_token,
            "initial-cluster-state": "new" if is_new_cluster else "existing",
            "heartbeat-interval": heartbeat_ms,
            "election-timeout": heartbeat_ms * HEARTBEATS_PER_ELECTION_TIMEOUT,
            # A member that returns from a partition must not depose a working Raft leader.
            "pre-vote": "true",
            # etcd keeps this many entries, plus 5,000, in memory. The default is 100,000.
            "snapshot-count": 1000,
            "max-wals": 2,
            "max-snapshots": 2,
            "quota-backend-bytes": QUOTA_BYTES,
            "max-request-bytes": 2 * MAX_ENTRY_BYTES,
            "enable-grpc-gateway": "false",
            # The source address of a peer behind NAT or a proxy is not in its certificate.
            "experimental-peer-skip-client-san-verification": "true",
            "logger": "zap",
            "log-level": "warn",
        }
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = self.identity_path
            flags[f"{prefix}trusted-ca-file"] = self.authority_path
            flags[f"{prefix}client-cert-auth"] = "true"
        return [str(self.binary), *(f"--{flag}={value}" for flag, value in flags.items())]


class EtcdProcess:
    """Create it on the main thread: Linux kills the child when the creating thread exits."""

    def __init__(self, settings: EtcdSettings, cluster_token: str, is_new_cluster: bool) -> None:
        self._settings = settings
        environment = {key: value for key, value in os.environ.items() if key[:5] != "ETCD_"}
        environment |= {"NO_PROXY": "*", "no_proxy": "*", "GOMAXPROCS": "4"}
        if platform.machine() in ("aarch64", "arm64"):
            environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
        launcher = [sys.executable, "-IS", exec_child.__file__, str(os.getpid())]
        with settings.log_path.open("ab") as log_file:
            self._log_offset = log_file.tell()
            self._process = subprocess.Popen(
                [*launcher, *settings.build_arguments(cluster_token, is_new_cluster)],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                # Ctrl-C must reach only the replica, which then stops its member.
                process_group=0,
            )

    @property
    def exit_code(self) -> int | None:
        return self._process.poll()

    def write_pid_file(self) -> None:
        write_atomically(self._settings.pid_path, b"%d\n" % self._process.pid)

    def limit_log_file(self) -> None:
        if self._settings.log_path.stat().st_size > MAX_LOG_FILE_BYTES:
            os.truncate(self._settings.log_path, 0)
            self._log_offset = 0

    def find_environment_error(self) -> str | None:
        """Return the cause of the exit if it says nothing about the member's data."""
        free_bytes = shutil.disk_usage(self._settings.state_directory).free
        if free_bytes < MAX_ENTRY_BYTES:
            return _ENVIRONMENT_ERRORS[0]
        with self._settings.log_path.open("rb") as log_file:
            log_file.seek(self._log_offset)
            output = log_file.read().decode(errors="replace")
        return next((error for error in _ENVIRONMENT_ERRORS if error in output), None)

    async def stop(self) -> None:
        """SIGTERM lets a Raft leader hand over. Without a quorum that hangs, hence SIGKILL."""
        self._process.terminate()
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        try:
            while self.exit_code is None and time.monotonic() < deadline:
                await asyncio.sleep(0.01)
        finally:
            self._process.kill()
            self._process.wait()
            self._settings.pid_path.unlink(missing_ok=True)


def remove_member_data(settings: EtcdSettings, archive_suffix: str | None = None) -> None:
    """Atomically remove the stopped member's data, keeping it as etcd.SUFFIX if one is given."""
    removed = settings.data_directory.with_suffix(f".{archive_suffix or 'removed'}")
    if settings.data_directory.exists():
        shutil.rmtree(removed, ignore_errors=True)
        settings.data_directory.rename(removed)
        sync_directory(settings.state_directory)
    if not archive_suffix:
        shutil.rmtree(removed, ignore_errors=True)
