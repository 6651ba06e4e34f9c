"""One etcd member as a child process."""

import asyncio
import os
import shutil
import signal
import subprocess
import time
import weakref
from ipaddress import ip_address
from pathlib import Path

from ringvet.ledger.etcd_binary import build_environment
from ringvet.ledger.etcd_exit import ExitCause, parse_exit_cause
from ringvet.ledger.etcd_settings import EtcdSettings
from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.storage import exec_child
from ringvet.storage.files import sync_directory, write_atomically

DISK_FULL_MESSAGE = "no space left on device"
MAX_LOG_FILE_BYTES = 16 << 20
STOP_TIMEOUT_SECONDS = 0.5
NAME_RESOLUTION_TIMEOUT_SECONDS = 30.0
"""How long a joining etcd retries a peer's host name before it continues without it."""
PEER_PROBE_TIMEOUT_SECONDS = 20.0
"""How long a joining etcd waits for a silent peer: 10 s each for /members and /version."""


def _has_host_name(address: str) -> bool:
    try:
        ip_address(address.rpartition(":")[0].strip("[]"))
    except ValueError:
        return True
    return False


def is_disk_full(settings: EtcdSettings) -> bool:
    return shutil.disk_usage(settings.state_directory).free < MAX_ENTRY_BYTES


class EtcdProcess:
    """Create it on the main thread: Linux kills the child when the creating thread exits."""

    def __init__(self, settings: EtcdSettings, cluster_token: str, is_new_cluster: bool) -> None:
        self._settings = settings
        self._start_time = time.monotonic()
        self.is_paused = False
        self.trusted_pem = settings.get_trusted_pem()
        """etcd reads these certificates once, at its start."""
        settings.trusted_certificates_path.write_bytes(self.trusted_pem)
        launcher = exec_child.build_launcher_arguments()
        # The descriptor stays valid if log rotation renames or deletes the file.
        self._log_descriptor = os.open(
            settings.log_path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o644
        )
        weakref.finalize(self, os.close, self._log_descriptor)
        self._log_offset = os.fstat(self._log_descriptor).st_size
        self._process = subprocess.Popen(
            [*launcher, *settings.build_arguments(cluster_token, is_new_cluster)],
            env=build_environment(),
            stdin=subprocess.DEVNULL,
            stdout=self._log_descriptor,
            stderr=self._log_descriptor,
            # Ctrl-C must reach only the replica, which then stops its member.
            process_group=0,
        )

    @property
    def exit_code(self) -> int | None:
        return self._process.poll()

    def is_probing_peers(self, unreachable_count: int) -> bool:
        """Return whether etcd may await a host name or a peer, which precedes its first write."""
        timeout_seconds = unreachable_count * PEER_PROBE_TIMEOUT_SECONDS
        if any(map(_has_host_name, self._settings.peer_addresses.values())):
            timeout_seconds += NAME_RESOLUTION_TIMEOUT_SECONDS
        return (
            time.monotonic() - self._start_time < timeout_seconds
            and not (self._settings.data_directory / "member/wal").exists()
        )

    def write_pid_file(self) -> None:
        write_atomically(self._settings.pid_path, b"%d\n" % self._process.pid)

    def limit_log_file(self) -> None:
        size = os.fstat(self._log_descriptor).st_size
        if size > MAX_LOG_FILE_BYTES:
            os.ftruncate(self._log_descriptor, 0)
        if not self._log_offset <= size <= MAX_LOG_FILE_BYTES:
            self._log_offset = 0

    def read_exit_cause(self) -> ExitCause:
        # On a full disk etcd cannot log, and a write to its memory map looks like a damaged page.
        if is_disk_full(self._settings):
            return ExitCause(DISK_FULL_MESSAGE)
        output = os.pread(self._log_descriptor, MAX_LOG_FILE_BYTES, self._log_offset)
        return parse_exit_cause(output.decode(errors="replace"))

    async def pause_execution(self, duration_seconds: float) -> None:
        """Resume also if cancelled. SIGKILL, from stop or the parent's death, needs no resume."""
        self.is_paused = True
        self._process.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(duration_seconds)
        finally:
            self._process.send_signal(signal.SIGCONT)
            self.is_paused = False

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


def remove_member_data(data_directory: Path, archive_suffix: str | None = None) -> None:
    """Atomically remove the stopped member's data, keeping it as etcd.SUFFIX if one is given."""
    removed = data_directory.with_suffix(f".{archive_suffix or 'removed'}")
    if data_directory.exists():
        shutil.rmtree(removed, ignore_errors=True)
        data_directory.rename(removed)
        sync_directory(data_directory.parent)
    if not archive_suffix:
        shutil.rmtree(removed, ignore_errors=True)
