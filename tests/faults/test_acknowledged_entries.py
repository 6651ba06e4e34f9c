"""An entry that was acknowledged survives an old or empty disk although no bank has seen it."""

import asyncio
import os
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest

from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.scenarios import run_scenario
from ringvet.bench.faults.session import FaultSession
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.status import fetch_status
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.replica.recovery.layout import StateLayout
from ringvet.serving.assembly import load_release
from ringvet.serving.release_download import ReleaseUnavailableError
from ringvet.transport.client import ClusterUnavailableError

OBSERVATION_SECONDS = 6.0
HOLDER, DAMAGED, LAGGING = "replica-0", "replica-1", "replica-2"

DAMAGE_CASES = pytest.mark.parametrize("damage", [FaultKind.DISK_OLD, FaultKind.DISK_EMPTY])


def create_spec(directory):
    return create_workload_spec(directory, bank_count=5, attack_name="no_attack")


@asynccontextmanager
async def leave_entries_on_holder(session: FaultSession, damage: FaultKind) -> AsyncIterator[None]:
    """Entries committed in the block end up only on HOLDER, which stops. The others restart."""
    cluster = session.cluster
    async with session.injector.hold_fault(damage, DAMAGED):
        cluster.start(DAMAGED)
        await session.observer.wait_for_replicas(cluster.spec.replica_names)
        cluster.kill(LAGGING, restart=False)
        yield
        cluster.kill(HOLDER, restart=False)
    cluster.start(LAGGING)


async def assert_ring_waits_for_holder(session: FaultSession, banks: list[str]) -> None:
    observer, client = session.observer, session.operator.client

    def are_banks_connected() -> bool:
        statuses = map(observer.statuses.get, (DAMAGED, LAGGING))
        return all(status and set(status.connected_banks) == set(banks) for status in statuses)

    await observer.wait_until("connection of the banks", are_banks_connected)
    with pytest.raises(ClusterUnavailableError):
        await client.get_state(OBSERVATION_SECONDS)
    status = await fetch_status(client)
    for name in (DAMAGED, LAGGING):
        assert not status.replicas[name].is_ready
        assert status.replicas[name].activity.awaiting.startswith(f"{HOLDER}:")


@DAMAGE_CASES
def test_flag_that_no_bank_has_seen_is_kept(tmp_path, damage):
    async def flag_without_banks(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        banks = list(cluster.bank_configs)
        await observer.wait_until("release", lambda: observer.state.release)
        await session.operator.pause_when_settled()
        release_id = observer.state.release.id
        async with leave_entries_on_holder(session, damage):
            for bank in banks:
                cluster.kill(bank, restart=False)
            await session.operator.submit_command(FlagCheckpoint(checkpoint_id=release_id))
        for bank in banks:
            cluster.start(bank)

        await assert_ring_waits_for_holder(session, banks)
        export = asyncio.create_task(load_release(cluster.bank_configs[banks[0]], release_id))
        cluster.start(HOLDER)
        with pytest.raises((ReleaseUnavailableError, ClusterUnavailableError)):
            await export

        state = await session.operator.client.get_state(180)
        assert state.checkpoints[release_id].flagged

    assert run_scenario(tmp_path, create_spec(tmp_path), flag_without_banks).violations == []


def test_recovery_keeps_a_flag_that_the_survivors_hold_only_in_etcd(tmp_path):
    async def flag_while_followers_are_paused(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        await observer.wait_until("release", lambda: observer.state.release)
        await session.operator.pause_when_settled()
        await observer.wait_for_replicas(cluster.spec.replica_names)
        release_id, leader = observer.state.release.id, observer.get_leader()
        followers = [name for name in cluster.spec.replica_names if name != leader]
        for bank in cluster.bank_configs:
            cluster.kill(bank, restart=False)
        for name in followers:
            os.kill(cluster.get_pid(name), signal.SIGSTOP)
        await session.operator.submit_command(FlagCheckpoint(checkpoint_id=release_id))
        for name in (*followers, leader):
            cluster.kill(name, restart=False)

        StateLayout(cluster.get_state_directory(followers[0])).recovery_request_path.touch()
        for name in (*followers, *cluster.bank_configs):
            cluster.start(name)

        state = await session.operator.client.get_state(180)
        assert state.checkpoints[release_id].flagged
        cluster.start(leader)

    report = run_scenario(tmp_path, create_spec(tmp_path), flag_while_followers_are_paused)

    assert report.violations == []


@DAMAGE_CASES
def test_checkpoint_whose_witnesses_are_down_is_kept(tmp_path, damage):
    async def accept_then_stop_witnesses(session: FaultSession) -> None:
        cluster, observer = session.cluster, session.observer
        banks = list(cluster.bank_configs)
        majority, witnesses = banks[:3], banks[3:]
        await observer.wait_for_turns(2)
        # In a ring this small every bank sees every entry, so a majority gets an older file back.
        paths = [cluster.get_state_directory(bank) / "witness.txt" for bank in majority]
        old_contents = {path: path.read_bytes() for path in paths}
        async with leave_entries_on_holder(session, damage):
            await observer.wait_for_turns(3)
            accepted_id = observer.state.tip.id
            for bank in banks:
                cluster.kill(bank, restart=False)
        for path, content in old_contents.items():
            path.write_bytes(content)
        for bank in majority:
            cluster.start(bank)

        await assert_ring_waits_for_holder(session, majority)
        for name in (HOLDER, *witnesses):
            cluster.start(name)

        await observer.wait_for_turns(3)
        assert accepted_id in observer.state.lineage

    report = run_scenario(tmp_path, create_spec(tmp_path), accept_then_stop_witnesses)

    assert report.violations == []
