"""The main module of a relay process: listening sockets and the commands of links.py."""

import asyncio
import json
import socket
import sys
from collections import defaultdict
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

import uvloop

from ringvet.bench.link_owners import ConnectionOwners
from ringvet.bench.link_relay import Link, LinkConditions

LOOPBACK_HOST = "127.0.0.1"

Address = list[str | int]
"""A host and a port, as JSON delivers them."""


class LinkServer:
    def __init__(self) -> None:
        self._links: defaultdict[str, Link] = defaultdict(Link)
        self._owners = ConnectionOwners()
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve_commands(self) -> None:
        """Answer JSON commands [method name, arguments] from stdin until it closes."""
        while line := await asyncio.to_thread(sys.stdin.readline):
            method_name, arguments = json.loads(line)
            print(json.dumps(getattr(self, method_name)(*arguments)), flush=True)

    def add_route(
        self, markers: dict[str, str], target_address: Address, listening_port: int
    ) -> int:
        listener = socket.create_server((LOOPBACK_HOST, listening_port))
        listener.setblocking(False)
        self._start_task(self._accept_connections(listener, markers, target_address))
        return int(listener.getsockname()[1])

    def set_conditions(self, link_name: str, fields: dict[str, Any]) -> None:
        link, conditions = self._links[link_name], LinkConditions(**fields)
        link.upstream.apply_conditions(conditions, conditions.block_upstream)
        link.downstream.apply_conditions(conditions, conditions.block_downstream)

    def get_byte_counts(self, link_name: str) -> tuple[int, int]:
        link = self._links[link_name]
        return link.upstream.byte_count, link.downstream.byte_count

    async def _accept_connections(
        self, listener: socket.socket, markers: dict[str, str], target_address: Address
    ) -> None:
        while True:
            client, _ = await asyncio.get_running_loop().sock_accept(listener)
            self._start_task(self._connect_target(client, markers, target_address))

    async def _connect_target(
        self, client: socket.socket, markers: dict[str, str], target_address: Address
    ) -> None:
        target = socket.socket()
        target.setblocking(False)
        with suppress(OSError):
            await asyncio.get_running_loop().sock_connect(target, tuple(target_address))
            if link_name := self._owners.find_link_name(markers, client):
                for connection in (client, target):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await self._links[link_name].relay_connection(client, target)
                return
        client.close()
        target.close()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


if __name__ == "__main__":
    uvloop.run(LinkServer().serve_commands())
