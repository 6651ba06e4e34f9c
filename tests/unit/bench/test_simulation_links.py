"""The link emulator, against an echo server on the loopback interface."""

import os
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

import pytest

from ringvet.bench.links import LinkConditions, LinkEmulator, LinkError


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(65536):
            self.request.sendall(data)


@pytest.fixture
def echo_address() -> Iterator[str]:
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), EchoHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@pytest.fixture
def emulator() -> Iterator[LinkEmulator]:
    with LinkEmulator() as emulator:
        yield emulator


def open_connection(address: str) -> socket.socket:
    return socket.create_connection(("127.0.0.1", int(address.split(":")[1])), timeout=30)


def test_bytes_arrive_intact_and_no_sooner_than_the_link_allows(emulator, echo_address):
    emulator.set_conditions("bank", LinkConditions(round_trip_seconds=0.1, bits_per_second=4e7))
    data = os.urandom(1_000_000)
    with open_connection(emulator.add_route("bank", echo_address)) as connection:
        start_time = time.monotonic()
        threading.Thread(target=connection.sendall, args=(data,)).start()
        assert connection.makefile("rb").read(len(data)) == data
    assert time.monotonic() - start_time >= 0.1 + 0.2 - 0.005
    assert emulator.get_byte_counts("bank") == (len(data), len(data))


@pytest.mark.parametrize("direction", ["block_upstream", "block_downstream"])
def test_one_way_partition_holds_bytes_until_it_heals(emulator, echo_address, direction):
    with open_connection(emulator.add_route("bank", echo_address)) as connection:
        emulator.set_conditions("bank", LinkConditions(**{direction: True}))
        connection.sendall(b"ping")
        connection.settimeout(0.3)
        with pytest.raises(TimeoutError):
            connection.recv(4)
        emulator.set_conditions("bank", LinkConditions())
        connection.settimeout(30)
        assert connection.recv(4) == b"ping"


def test_shared_route_assigns_each_process_to_its_link(emulator, echo_address):
    address = emulator.add_shared_route({"first": "marker-1", "second": "marker-2"}, echo_address)
    program = (
        f"import socket; connection = socket.create_connection(('127.0.0.1', {address[10:]}));"
        "connection.send(b'x'); assert connection.recv(1)"
    )
    subprocess.run([sys.executable, "-c", program, "marker-2"], check=True, timeout=60)
    assert emulator.get_byte_counts("first") == (0, 0)
    assert emulator.get_byte_counts("second") == (1, 1)


def test_target_outside_the_loopback_interface_is_refused(emulator):
    with pytest.raises(LinkError, match="loopback"):
        emulator.add_route("bank", "replica.invalid:7400")
