"""A ring of real processes gets a leader that can work."""

import json

import pytest

from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.faults.network import FaultNetwork
from ringvet.simulation.links import LinkConditions, LinkEmulator
from tests.commands import wait_until
from tests.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    rotate_key,
    run_as_operator,
    run_command,
    wait_for,
)
from tests.procedures import (
    assert_ring_is_intact,
    create_procedure_spec,
    erase_disks,
    read_ledger,
    run_as_replica,
    start_processes,
    wait_for_state,
)


def get_leader(cluster):
    return json.loads(run_as_operator(cluster, "status", "--json"))["leader"]


def test_leader_that_reaches_two_of_four_banks_is_replaced(tmp_path):
    with LinkEmulator() as emulator:
        route_address = FaultNetwork(emulator, []).route_address
        spec = create_procedure_spec(tmp_path, bank_count=4, route_address=route_address)
        with LocalCluster(tmp_path, spec) as cluster:
            wait_for_state(cluster, lambda state: state.tip.height >= 2)
            leader, entries = wait_for(cluster, "healthy")["leader"], read_ledger(cluster)

            for bank in list(cluster.bank_configs)[:2]:
                conditions = LinkConditions(block_upstream=True, block_downstream=True)
                emulator.set_conditions(f"{bank}>{leader}", conditions)

            wait_until(lambda: get_leader(cluster) not in (None, leader), TIMEOUT_SECONDS)
            height = get_state(cluster).tip.height
            wait_for_state(cluster, lambda state: state.tip.height >= height + 4)
            assert read_ledger(cluster)[: len(entries)] == entries


@pytest.mark.parametrize("replica_count", [1, 3])
def test_renewed_replicas_start_an_empty_ledger(tmp_path, replica_count):
    with LocalCluster(tmp_path, create_procedure_spec(tmp_path, replica_count)) as cluster:
        names = cluster.spec.replica_names
        wait_for_state(cluster, lambda state: state.tip.height >= 2)
        for name in names:
            wait_for(cluster, "healthy")
            address = cluster.replica_configs[name].bind_address
            rotate_key(cluster, cluster.kits.replicas[name], "--address", address, count=1)
            cluster.kill(name)
        wait_for(cluster, "healthy")
        replaced_keys = get_state(cluster).replaced_keys
        erase_disks(cluster, *names)
        start_processes(cluster, *names)

        wait_until(cluster.get_state_directory(names[0]).joinpath("ledger.sqlite").exists)
        run_as_replica(cluster, names[0], "recover", "--yes", "--allow-empty")

        assert_ring_is_intact(cluster)
        assert sorted(get_state(cluster).replaced_keys) == sorted(replaced_keys)
        run_as_operator(cluster, "ledger", "export", "--output", tmp_path / "ledger.jsonl")
        run_command("ledger", "verify", tmp_path / "ledger.jsonl")
