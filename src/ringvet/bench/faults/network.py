"""Network faults on one process of a local cluster, through the link emulator."""

from dataclasses import dataclass

from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.consortium.config import split_address
from ringvet.simulation.cluster import find_free_address

ANY_SOURCE = "any"


@dataclass(frozen=True)
class Impairment:
    """What happens to all traffic of one process."""

    round_trip_seconds: float = 0.0
    bits_per_second: float | None = None
    block_inbound: bool = False
    block_outbound: bool = False


def get_etcd_name(replica_name: str) -> str:
    return f"{replica_name}.etcd"


class FaultNetwork:
    """One link for each ordered pair of processes. A replica and its etcd member are two."""

    def __init__(self, emulator: LinkEmulator, replica_names: list[str]) -> None:
        self._emulator, self._replica_names = emulator, replica_names
        self._pairs: set[tuple[str, str]] = set()
        self._impairments: dict[str, Impairment] = {}

    def route_address(self, source: str, target: str, address: str) -> str:
        """Return the address at which source reaches an address of the replica target."""
        self._pairs.add((source, target))
        return self._emulator.add_route(f"{source}>{target}", address)

    def relay_etcd_peer(self, replica_name: str, advertised_address: str) -> str:
        """Listen on an etcd member's advertised peer address. Return the one that it must bind."""
        target, bind_address = get_etcd_name(replica_name), find_free_address()
        sources = {get_etcd_name(name): f"/{name}/" for name in self._replica_names}
        sources[ANY_SOURCE] = ""  # A member that is added later, or a replica that lists members.
        self._pairs.update((source, target) for source in sources)
        markers = {f"{source}>{target}": marker for source, marker in sources.items()}
        self._emulator.add_shared_route(markers, bind_address, split_address(advertised_address)[1])
        return bind_address

    def relay_address(self, target: str, advertised_address: str) -> str:
        """Like relay_etcd_peer, with one link for all sources."""
        bind_address, port = find_free_address(), split_address(advertised_address)[1]
        self._pairs.add((ANY_SOURCE, target))
        self._emulator.add_shared_route({f"{ANY_SOURCE}>{target}": ""}, bind_address, port)
        return bind_address

    def set_impairment(self, names: list[str], impairment: Impairment) -> None:
        """Impair the links between the processes called names and all others."""
        self._impairments.update(dict.fromkeys(names, impairment))
        for source, target in self._pairs:
            if (source in names) != (target in names):
                self._update_link(source, target)

    def _update_link(self, source: str, target: str) -> None:
        client, server = (self._impairments.get(name, Impairment()) for name in (source, target))
        rates = [side.bits_per_second for side in (client, server) if side.bits_per_second]
        conditions = LinkConditions(
            round_trip_seconds=client.round_trip_seconds + server.round_trip_seconds,
            bits_per_second=min(rates, default=None),
            block_upstream=client.block_outbound or server.block_inbound,
            block_downstream=client.block_inbound or server.block_outbound,
        )
        self._emulator.set_conditions(f"{source}>{target}", conditions)
