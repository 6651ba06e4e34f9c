"""Local clusters never share a port, although a port is unbound while its replica is stopped."""

import subprocess
import sys

from ringvet.simulation import cluster
from ringvet.simulation.cluster import find_free_address

ADDRESS_COUNT = 40
PORTS = cluster.PORT_RANGE[: 3 * ADDRESS_COUNT]
"""So few that independent draws would repeat a port."""


def test_address_is_given_out_once_across_processes(monkeypatch):
    monkeypatch.setattr(cluster, "PORT_RANGE", PORTS)
    program = (
        f"from ringvet.simulation import cluster; cluster.PORT_RANGE = {PORTS}\n"
        f"for _ in range({ADDRESS_COUNT}): print(cluster.find_free_address())"
    )

    addresses = [find_free_address() for _ in range(ADDRESS_COUNT)]
    addresses += subprocess.check_output([sys.executable, "-c", program], text=True).split()

    assert len(set(addresses)) == 2 * ADDRESS_COUNT


def test_ports_lie_outside_the_ephemeral_range_of_the_kernel(monkeypatch, tmp_path):
    (path := tmp_path / "ip_local_port_range").write_text("12001\t64000\n")
    monkeypatch.setattr(cluster, "EPHEMERAL_RANGE_PATH", path)

    ports = [int(find_free_address().rpartition(":")[2]) for _ in range(ADDRESS_COUNT)]

    assert all(port + 2 < 12001 or port > 64000 for port in ports)
