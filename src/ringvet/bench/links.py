"""Rootless emulation of slow and partitioned links, as TCP relays on the loopback interface.

The relays run in child processes, so the caller's load does not disturb their timing. They model
delay, bandwidth and partitions; they do not model packet loss or TCP slow start.
"""

import json
import subprocess
import sys
import threading
from collections.abc import Collection
from dataclasses import asdict
from typing import Any, Self

from ringvet.bench import link_server
from ringvet.bench.link_relay import LinkConditions
from ringvet.bench.link_server import LOOPBACK_HOST
from ringvet.errors import RingvetError

__all__ = ["LinkConditions", "LinkEmulator", "LinkError"]


class LinkError(RingvetError):
    """A route is invalid or a relay process has exited."""


class LinkEmulator:
    """Named links, spread over process_count relay processes. Thread-safe.

    A link is created on first use, without delay or bandwidth cap. The relay processes exit on
    close() and when the calling process dies. A route's target is on the loopback interface or on
    one of remote_hosts.
    """

    def __init__(self, process_count: int = 1, remote_hosts: Collection[str] = ()) -> None:
        self._target_hosts = {LOOPBACK_HOST, "localhost", *remote_hosts}
        self._processes = [
            subprocess.Popen(
                [sys.executable, "-m", link_server.__name__],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                start_new_session=True,
            )
            for _ in range(process_count)
        ]
        self._link_indices: dict[str, int] = {}
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def add_route(self, link_name: str, target_address: str) -> str:
        """Return a new loopback address whose connections reach target_address over the link."""
        return self.add_shared_route({link_name: ""}, target_address)

    def add_shared_route(
        self, markers: dict[str, str], target_address: str, listening_port: int = 0
    ) -> str:
        """Return one address for several links, for a target that advertises only one.

        markers maps each link's name to a part of the command line of the descendant process whose
        connections use that link. Needs Linux and process_count=1.
        """
        host, _, port = target_address.rpartition(":")
        if host not in self._target_hosts:
            raise LinkError(
                f"target_address {target_address!r} is not on the loopback interface. "
                f"Use {LOOPBACK_HOST}:PORT, or list its host in remote_hosts."
            )
        listening_port = self._send_command(
            next(iter(markers)), "add_route", markers, (host, int(port)), listening_port
        )
        return f"{LOOPBACK_HOST}:{listening_port}"

    def set_conditions(self, link_name: str, conditions: LinkConditions) -> None:
        """Replace the link's conditions, for open connections too."""
        self._send_command(link_name, "set_conditions", link_name, asdict(conditions))

    def get_byte_counts(self, link_name: str) -> tuple[int, int]:
        """Return the bytes that the link has carried upstream and downstream."""
        upstream_bytes, downstream_bytes = self._send_command(
            link_name, "get_byte_counts", link_name
        )
        return upstream_bytes, downstream_bytes

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.communicate()
        self._processes.clear()

    def _send_command(self, link_name: str, method_name: str, *arguments: object) -> Any:
        with self._lock:
            link_index = self._link_indices.setdefault(link_name, len(self._link_indices))
            process = self._processes[link_index % len(self._processes)]
            assert process.stdin is not None and process.stdout is not None
            print(json.dumps([method_name, arguments]), file=process.stdin, flush=True)
            reply = process.stdout.readline()
        if not reply:
            raise LinkError(f"relay process {process.pid} of link {link_name!r} has exited.")
        return json.loads(reply)
