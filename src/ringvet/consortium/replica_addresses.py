"""The replicas as a member knows them now: its [[replicas]], corrected by the ring's roster."""

from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Literal

from ringvet.consortium.config import ClientConfig, ReplicaAddress
from ringvet.transport.roster import ReplicaRoster


@lru_cache
def _create_address(name: str, address: str) -> ReplicaAddress:
    return ReplicaAddress(name=name, address=address)


def find_replica(config: ClientConfig, roster: ReplicaRoster, name: str) -> ReplicaAddress | None:
    listed = next((item for item in config.replicas if item.name == name), None)
    address = roster.addresses.get(name)
    if address is None or (listed and (listed.address == address or not listed.follows_moves)):
        return listed
    return _create_address(name, address)


def list_replicas(config: ClientConfig, roster: ReplicaRoster) -> list[ReplicaAddress]:
    """Return the voting and the joining replicas, without those whose address is unknown."""
    names = roster.replica_set.names or (item.name for item in config.replicas)
    return [*filter(None, (find_replica(config, roster, name) for name in names))]


class ReplicaAddresses(Mapping[str, str]):
    """A view of one kind of address by replica, which changes with the roster.

    It also resolves a removed replica, which a call in progress may still name.
    """

    def __init__(
        self,
        config: ClientConfig,
        roster: ReplicaRoster,
        key: Literal["address", "etcd_peer_address", "etcd_client_address"] = "address",
        fixed_names: Sequence[str] = (),
        excluded_name: str = "",
    ) -> None:
        """With fixed_names, only the addresses change."""
        self._config, self._roster, self._key = config, roster, key
        self._fixed_names, self._excluded_name = fixed_names, excluded_name

    def __getitem__(self, name: str) -> str:
        replica = find_replica(self._config, self._roster, name)
        if replica is None or name == self._excluded_name:
            raise KeyError(name)
        return str(getattr(replica, self._key))

    def __iter__(self) -> Iterator[str]:
        names = self._fixed_names or [
            item.name for item in list_replicas(self._config, self._roster)
        ]
        return (name for name in names if name != self._excluded_name)

    def __len__(self) -> int:
        return sum(1 for _ in self)
