"""The settings of one etcd member, and etcd's flags for them."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from ringvet.ledger.etcd_binary import EtcdProgram
from ringvet.ledger.ledger import MAX_ENTRY_BYTES

DATA_DIRECTORY_NAME = "etcd"
QUOTA_BYTES = 8 << 30
HEARTBEATS_PER_ELECTION_TIMEOUT = 10
MIN_ELECTION_TIMEOUT_SECONDS = 0.1
MAX_ELECTION_TIMEOUT_SECONDS = 10.0
"""Enough for a round trip of 1 s. etcd refuses more than 50 s."""


def _format_urls(addresses: str) -> str:
    return ",".join(f"https://{address}" for address in addresses.split(","))


@dataclass(frozen=True)
class EtcdSettings:
    program: EtcdProgram
    name: str
    state_directory: Path
    peer_addresses: Mapping[str, str]
    """The advertised peer address of every member."""
    client_addresses: Mapping[str, str]
    peer_bind_address: str
    """One address, or several separated by commas, like client_bind_address."""
    client_bind_address: str
    identity_path: Path
    get_trusted_pem: Callable[[], bytes]
    """Returns the certificates that the member accepts at present."""
    election_timeout_seconds: float

    @property
    def quota_bytes(self) -> int:
        return QUOTA_BYTES

    @property
    def data_directory(self) -> Path:
        return self.state_directory / DATA_DIRECTORY_NAME

    @property
    def log_path(self) -> Path:
        return self.state_directory / "etcd.log"

    @property
    def pid_path(self) -> Path:
        return self.state_directory / "etcd.pid"

    @property
    def trusted_certificates_path(self) -> Path:
        return self.state_directory / "etcd-trusted.pem"

    def get_peer_url(self, name: str) -> str:
        return _format_urls(self.peer_addresses[name])

    def clamp_election_timeout(self) -> float:
        """Return election_timeout_seconds as etcd receives it."""
        return min(
            max(self.election_timeout_seconds, MIN_ELECTION_TIMEOUT_SECONDS),
            MAX_ELECTION_TIMEOUT_SECONDS,
        )

    def build_arguments(self, cluster_token: str, is_new_cluster: bool) -> list[str]:
        election_seconds = self.clamp_election_timeout()
        heartbeat_ms = round(1000 * election_seconds / HEARTBEATS_PER_ELECTION_TIMEOUT)
        flags: dict[str, object] = {
            "name": self.name,
            "data-dir": self.data_directory,
            "listen-peer-urls": _format_urls(self.peer_bind_address),
            "listen-client-urls": _format_urls(self.client_bind_address),
            "initial-advertise-peer-urls": self.get_peer_url(self.name),
            "advertise-client-urls": _format_urls(self.client_addresses[self.name]),
            "initial-cluster": ",".join(f"{n}={self.get_peer_url(n)}" for n in self.peer_addresses),
            "initial-cluster-token": cluster_token,
            "initial-cluster-state": "new" if is_new_cluster else "existing",
            "heartbeat-interval": heartbeat_ms,
            "election-timeout": heartbeat_ms * HEARTBEATS_PER_ELECTION_TIMEOUT,
            # A member that returns from a partition must not depose a working Raft leader.
            "pre-vote": "true",
            # The check refuses to add a member while any other is down or started under 5 s ago.
            "strict-reconfig-check": "false",
            # etcd keeps this many entries, plus 5,000, in memory. The default is up to 100,000.
            "snapshot-count": 1000,
            "max-snapshots": 2,
            "max-wals": 2,
            "quota-backend-bytes": self.quota_bytes,
            "max-request-bytes": 2 * MAX_ENTRY_BYTES,
            "enable-grpc-gateway": "false",
            "logger": "zap",
            "log-level": "warn",
            # The source address of a peer behind NAT or a proxy is not in its certificate.
            "experimental-peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = self.identity_path
            flags[f"{prefix}trusted-ca-file"] = self.trusted_certificates_path
            flags[f"{prefix}client-cert-auth"] = "true"
        return [str(self.program.path), *(f"--{flag}={value}" for flag, value in flags.items())]
