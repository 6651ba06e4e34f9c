"""A ring of real processes gets a leader that can work."""

import asyncio
import json
from dataclasses import replace
from functools import partial
from itertools import islice

import pytest

from ringvet.bench.faults.network import FaultNetwork, get_etcd_name
from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.protocol.order import iterate_successors
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    rotate_key,
    run_as_operator,
    run_command,
    wait_for,
)
from tests.support.procedures import (
    assert_ring_is_intact,
    create_procedure_spec,
    erase_disks,
    read_ledger,
    run_as_replica,
    start_processes,
    wait_for_state,
)

BLOCKED = LinkConditions(block_upstream=True, block_downstream=True)


def get_leader(cluster):
    return json.loads(run_as_operator(cluster, "status", "--json"))["leader"]


def list_refusal_reasons(cluster, attempt_id):
    records = (entry["record"] for entry in read_ledger(cluster))
    return [item["reason"] for item in records if item.get("attempt_id") == attempt_id]


def test_leader_that_reaches_two_of_four_banks_is_replaced(tmp_path):
    with LinkEmulator() as emulator:
        route_address = FaultNetwork(emulator, []).route_address
        spec = create_procedure_spec(tmp_path, bank_count=4, route_address=route_address)
        with LocalCluster(tmp_path, spec) as cluster:
            wait_for_state(cluster, lambda state: state.tip.height >= 2)
            leader, entries = wait_for(cluster, "healthy")["leader"], read_ledger(cluster)

            for bank in list(cluster.bank_configs)[:2]:
                emulator.set_conditions(f"{bank}>{leader}", BLOCKED)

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


async def get_raft_leader(cluster):
    name = cluster.spec.replica_names[0]
    address = cluster.replica_configs[name].etcd_client_bind_address
    async with create_channel(address, Credentials.load(cluster.kits.replicas[name]), name) as link:
        client = EtcdClient(link)
        names = {member.member_id: member.name for member in await client.list_members()}
        return names[await client.get_raft_leader_id()]


def test_ring_runs_on_if_only_one_etcd_member_reaches_the_raft_leader(tmp_path):
    with LinkEmulator() as emulator:
        spec = create_procedure_spec(tmp_path)
        network = FaultNetwork(emulator, spec.replica_names)
        spec = replace(
            spec, route_address=network.route_address, relay_etcd_peer=network.relay_etcd_peer
        )
        with LocalCluster(tmp_path, spec) as cluster:
            wait_for_state(cluster, lambda state: state.tip.height >= 2)
            wait_for(cluster, "healthy")
            entries, raft_leader = read_ledger(cluster), asyncio.run(get_raft_leader(cluster))
            peers = [name for name in spec.replica_names if name != raft_leader]

            pairs = [(raft_leader, peer) for peer in peers]
            pairs.append((get_etcd_name(raft_leader), get_etcd_name(peers[0])))
            for first, second in pairs:
                emulator.set_conditions(f"{first}>{second}", BLOCKED)
                emulator.set_conditions(f"{second}>{first}", BLOCKED)

            wait_for_state(cluster, lambda state: state.length > len(entries) + 100)
            assert read_ledger(cluster)[: len(entries)] == entries


@pytest.mark.parametrize("replica_count", [1, 3])
def test_outages_of_the_leaders_link_cost_no_bank_its_turn(tmp_path, replica_count):
    """No turn can end, so each outage meets one."""
    with LinkEmulator() as emulator:
        route_address = FaultNetwork(emulator, []).route_address
        spec = create_procedure_spec(tmp_path, replica_count, 4, route_address=route_address)
        steps = dict.fromkeys(("min_step_count", "max_step_count"), 100_000)
        training = spec.settings.training.model_copy(update=steps)
        spec = replace(spec, settings=spec.settings.model_copy(update={"training": training}))
        with LocalCluster(tmp_path, spec) as cluster:
            leader = wait_for(cluster, "healthy")["leader"]

            def get_training_attempt():
                status = json.loads(run_as_operator(cluster, "status", "--json"))
                return not status["disconnected_banks"] and get_state(cluster).attempt

            for _ in range(2):
                wait_until(get_training_attempt, TIMEOUT_SECONDS)
                attempt_id = get_state(cluster).attempt.id
                for bank in cluster.bank_configs:
                    emulator.set_conditions(f"{bank}>{leader}", BLOCKED)
                wait_until(partial(list_refusal_reasons, cluster, attempt_id), TIMEOUT_SECONDS)
                assert list_refusal_reasons(cluster, attempt_id) == ["interrupted"]
                for bank in cluster.bank_configs:
                    emulator.set_conditions(f"{bank}>{leader}", LinkConditions())

            if replica_count > 1:
                wait_until(lambda: get_leader(cluster) not in (None, leader), TIMEOUT_SECONDS)


def test_leader_under_which_every_turn_times_out_is_replaced(tmp_path):
    """The leader cannot distinguish these slow banks from a slow link of its own."""
    spec = create_procedure_spec(tmp_path, bank_count=4)
    steps = dict.fromkeys(("min_step_count", "max_step_count"), 100_000)
    training = spec.settings.training.model_copy(update=steps)
    timeouts = dict.fromkeys(("step_timeout_seconds", "turn_timeout_seconds"), 1.0)
    spec = replace(
        spec,
        settings=spec.settings.model_copy(update={"training": training}),
        timeouts=spec.timeouts.model_copy(update=timeouts),
    )
    with LocalCluster(tmp_path, spec) as cluster:
        wait_for(cluster, "running")

        def count_leaders_with_timeouts():
            entries = read_ledger(cluster)
            refusals = (item for item in entries if item["record"].get("reason") == "timeout")
            return len({entry["signer"] for entry in refusals})

        wait_until(lambda: count_leaders_with_timeouts() > 1, TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("is_leader_link_down", "expected_reason"), [(True, "interrupted"), (False, "disconnected")]
)
def test_large_ring_tells_the_leaders_outage_from_that_of_adjacent_banks(
    tmp_path, is_leader_link_down, expected_reason
):
    """Either every link but one subscribed bank's is down, or those of all 9 subscribed banks."""
    with LinkEmulator() as emulator:
        route_address = FaultNetwork(emulator, []).route_address
        spec = create_procedure_spec(tmp_path, 1, 26, route_address=route_address)
        steps = dict.fromkeys(("min_step_count", "max_step_count"), 100_000)
        training = spec.settings.training.model_copy(update=steps)
        spec = replace(spec, settings=spec.settings.model_copy(update={"training": training}))
        with LocalCluster(tmp_path, spec) as cluster:
            leader = wait_for(cluster, "connected")["leader"]
            wait_until(lambda: get_state(cluster).attempt, TIMEOUT_SECONDS)
            attempt = (state := get_state(cluster)).attempt
            successors = list(islice(iterate_successors(state, attempt.slot.bank, ()), 8))
            banks = {attempt.slot.bank, *successors}
            if is_leader_link_down:
                banks = cluster.bank_configs.keys() - {successors[3]}
            for bank in banks:
                emulator.set_conditions(f"{bank}>{leader}", BLOCKED)

            wait_until(lambda: list_refusal_reasons(cluster, attempt.id), TIMEOUT_SECONDS)
            assert list_refusal_reasons(cluster, attempt.id) == [expected_reason]
