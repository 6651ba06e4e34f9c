"""The main module of a relay process: listening sockets and the commands of links.py."""

import asyncio
import json
import os
import re
import socket
import sys
from collections import defaultdict
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
import uvloop

from ringvet.simulation.link_relay import Link, LinkConditions

LOOPBACK_HOST = "127.0.0.1"


class ConnectionOwners:
    """Finds which descendant of this process's parent holds a loopback connection (Linux).

    psutil's own lookup takes too long on a busy machine for etcd's one-second handshake timeout.
    """

    def __init__(self) -> None:
        self._pids_by_marker: dict[str, list[int]] = {}

    def find_link_name(self, markers: dict[str, str], client_port: int, port: int) -> str | None:
        """Return the link whose marker is in the command line of the connecting process."""
        pattern = rf":{client_port:04X} \w+:{port:04X}(?: +\S+){{6}} +(\d+)"
        if not (match := re.search(pattern, Path("/proc/net/tcp").read_text())):
            return None
        for should_refresh in (False, True):
            if should_refresh:
                self._refresh_pids(markers)
            for link_name, marker in markers.items():
                for pid in self._pids_by_marker.get(marker, ()):
                    if f"socket:[{match[1]}]" in list_open_files(pid):
                        return link_name
        return None

    def _refresh_pids(self, markers: dict[str, str]) -> None:
        command_lines = {}
        for process in psutil.Process(os.getppid()).children(recursive=True):
            with suppress(psutil.Error):
                command_lines[process.pid] = " ".join(process.cmdline())
        for marker in markers.values():
            pids = [pid for pid, command_line in command_lines.items() if marker in command_line]
            self._pids_by_marker[marker] = pids


def list_open_files(pid: int) -> list[str]:
    targets = []
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                targets.append(str(path.readlink()))
    return targets


class LinkServer:
    def __init__(self) -> None:
        self._links: defaultdict[str, Link] = defaultdict(Link)
        self._owners, self._lookup_executor = ConnectionOwners(), ThreadPoolExecutor(1)
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve_commands(self) -> None:
        """Answer JSON commands [method name, arguments] from stdin until it closes."""
        while line := await asyncio.to_thread(sys.stdin.readline):
            method_name, arguments = json.loads(line)
            print(json.dumps(getattr(self, method_name)(*arguments)), flush=True)

    def add_route(self, markers: dict[str, str], target_port: int, listening_port: int) -> int:
        listener = socket.create_server((LOOPBACK_HOST, listening_port))
        listener.setblocking(False)
        self._start_task(self._accept_connections(listener, markers, target_port))
        return int(listener.getsockname()[1])

    def set_conditions(self, link_name: str, fields: dict[str, Any]) -> None:
        link, conditions = self._links[link_name], LinkConditions(**fields)
        link.upstream.apply_conditions(conditions, conditions.block_upstream)
        link.downstream.apply_conditions(conditions, conditions.block_downstream)

    def get_byte_counts(self, link_name: str) -> tuple[int, int]:
        link = self._links[link_name]
        return link.upstream.byte_count, link.downstream.byte_count

    async def _accept_connections(
        self, listener: socket.socket, markers: dict[str, str], target_port: int
    ) -> None:
        while True:
            client, (_, client_port) = await asyncio.get_running_loop().sock_accept(listener)
            self._start_task(self._connect_target(client, client_port, markers, target_port))

    async def _connect_target(
        self, client: socket.socket, client_port: int, markers: dict[str, str], target_port: int
    ) -> None:
        target = socket.socket()
        target.setblocking(False)
        with suppress(OSError):
            await asyncio.get_running_loop().sock_connect(target, (LOOPBACK_HOST, target_port))
            if link_name := await self._find_link_name(markers, client, client_port):
                for connection in (client, target):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await self._links[link_name].relay_connection(client, target)
                return
        client.close()
        target.close()

    async def _find_link_name(
        self, markers: dict[str, str], client: socket.socket, client_port: int
    ) -> str | None:
        if len(markers) == 1:
            return next(iter(markers))
        arguments = markers, client_port, client.getsockname()[1]
        return await asyncio.get_running_loop().run_in_executor(
            self._lookup_executor, self._owners.find_link_name, *arguments
        )

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


if __name__ == "__main__":
    uvloop.run(LinkServer().serve_commands())
