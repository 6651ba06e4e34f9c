"""Fixtures and helpers that test_raft_leader_mtu.py shares with other tests."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from pathlib import Path

from ringvet.bench.link_owners import find_peer_inode, has_socket
from ringvet.consortium.config import split_address
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import AttemptKind, AttemptOpened
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.cluster import find_free_address
from tests.support.ledger_cluster import (
    LedgerCluster,
    connect_etcd,
)

MTU_BYTES = 1400
TLS_HEADER_BYTES = 5
TIMEOUTS = Timeouts(heartbeat_timeout_seconds=4)
"""Twice the default, so that a scheduling delay does not end the stall with a Raft election."""


class RelayedCluster(LedgerCluster):
    """Three replicas with a relay on each of the three ports between them, and large entries."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, 3)
        self.faulty_name: str | None = None
        """The replica whose TLS records of MTU_BYTES or more are dropped."""

    async def start_relays(self, stack: ExitStack) -> None:
        for name, config in self.configs.items():
            replicas = []
            for replica in config.replicas:
                addresses = {
                    key: await self._start_relay(stack, name, replica.name, getattr(replica, key))
                    for key in ("address", "etcd_client_address")
                }
                replicas.append(replica.model_copy(update=addresses))
            bind_address = find_free_address()
            _, advertised_port = split_address(config.etcd_peer_bind_address)
            await self._start_relay(stack, None, name, bind_address, advertised_port)
            self.configs[name] = config.model_copy(
                update={
                    "replicas": tuple(replicas),
                    "etcd_peer_bind_address": bind_address,
                    "timeouts": TIMEOUTS,
                }
            )

    async def _start_relay(
        self, stack: ExitStack, source: str | None, target: str, address: str, port: int = 0
    ) -> str:
        """Return a relay's address. With source=None, any etcd member may connect to it."""

        async def relay_connection(client_reader, client_writer):
            with closing(client_writer), suppress(OSError, asyncio.CancelledError):
                client_name = source or self._find_member_name(client_writer)
                server_name, server_address = self._resolve_target(client_name, target, address)
                reader, writer = await asyncio.open_connection(*split_address(server_address))
                with closing(writer):
                    await asyncio.gather(
                        self._forward_records(client_reader, writer, client_name, server_name),
                        self._forward_records(reader, client_writer, server_name, client_name),
                    )

        server = await asyncio.start_server(relay_connection, "127.0.0.1", port)
        stack.callback(server.close)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def _resolve_target(self, _source: str, target: str, address: str) -> tuple[str, str]:
        """Return the name and the address of the machine that receives a new connection."""
        return target, address

    def _find_member_name(self, writer: asyncio.StreamWriter) -> str:
        inode = find_peer_inode(writer.get_extra_info("socket"))
        for name in self.names:
            with suppress(FileNotFoundError, ValueError):
                if has_socket(self.get_etcd_pid(name), inode):
                    return name
        raise ConnectionError(f"no etcd.pid names the owner of socket inode {inode}")

    async def _forward_records(self, reader, writer, sender: str, receiver: str) -> None:
        """Forward one direction, and discard it from faulty_name's first large record on.

        TLS records, unlike reads, have sizes that do not depend on the relay's scheduling.
        """
        is_stalled = False
        with suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readexactly(TLS_HEADER_BYTES)
                record = header + await reader.readexactly(int.from_bytes(header[-2:]))
                is_faulty = sender == self.faulty_name and sender != receiver
                is_stalled |= is_faulty and len(record) >= MTU_BYTES
                if not is_stalled and not writer.is_closing():
                    writer.write(record)
        if not is_stalled:  # A FIN is not delivered before the dropped segment.
            with suppress(OSError):
                writer.write_eof()

    def create_entry(self, name: str) -> LedgerEntry:
        record = AttemptOpened(
            kind=AttemptKind.TRAIN, parent_id=0, context=bytes(4 * MTU_BYTES), timeout_seconds=1
        )
        return LedgerEntry.create(
            self.credentials[name],
            self.charter.run_id,
            index=len(self.entries),
            previous_hash=self.get_head_hash(),
            record=record,
            unix_seconds=0.0,
            epoch=self.ledgers[name].epoch,
        )

    async def get_raft_leader_name(self) -> str:
        async with connect_etcd(self, "a") as channel:
            client = EtcdClient(channel)
            names = {member.member_id: member.name for member in await client.list_members()}
            return names[await client.get_raft_leader_id()]


@asynccontextmanager
async def run_relayed_cluster(cluster: RelayedCluster) -> AsyncIterator[RelayedCluster]:
    with ExitStack() as stack:
        await cluster.start_relays(stack)
        try:
            await cluster.start(cluster.names)
            await cluster.append("a", 2)
            await cluster.check_entries(cluster.names)
            yield cluster
        finally:
            await cluster.kill(list(cluster.tasks))
