"""Fixtures and helpers that test_stored_runs.py shares with other tests."""

import re
import socket
from contextlib import ExitStack, contextmanager

from tests.support.commands import wait_until


@contextmanager
def reserve_stored_ports(run):
    """Wait for the loopback ports of run, which cannot change because etcd's data holds them."""
    text = (run / "replicas/replica-0/replica.toml").read_text()
    ports = sorted(set(map(int, re.findall(r"127\.0\.0\.1:(\d+)", text))))

    def acquire_ports():
        try:
            with ExitStack() as attempt:
                # The port below the first excludes this test in other checkouts until it ends.
                attempt.enter_context(socket.create_server(("127.0.0.1", ports[0] - 1)))
                for port in ports:
                    socket.create_server(("127.0.0.1", port)).close()
                stack.push(attempt.pop_all())
        except OSError:
            return False
        return True

    with ExitStack() as stack:
        wait_until(acquire_ports)
        yield
