"""Each supported etcd release for real, an upgrade between them, and one that is unsupported."""

import asyncio
import random

import pytest
from aetcd.rpc import rpc_pb2 as rpc
from aetcd.rpc import rpc_pb2_grpc as stubs

from ringvet.consortium.config import save_config
from ringvet.consortium.local import provision_local_consortium
from ringvet.consortium.settings import choose_default_settings
from ringvet.data.schema import save_schema
from ringvet.errors import RingvetError
from ringvet.ledger.etcd_binary import find_etcd
from ringvet.replica.recovery import create_etcd_settings
from ringvet.replica.recovery.admission import Start
from ringvet.replica.recovery.etcd_supervisor import MAX_CRASH_COUNT, EtcdSupervisor
from ringvet.simulation.generators import GENERATORS
from tests.support.commands import run_command
from tests.support.etcd_programs import (
    TESTED_RELEASES,
    list_archives,
    read_position,
    select_etcd_release,
    select_etcd_script,
)
from tests.support.ledger_cluster import (
    BANK_NAMES,
    LedgerCluster,
    connect_etcd,
    flip_bytes,
    run_in_event_loop,
    run_ledger_cluster,
)


async def check_position(cluster, name):
    """Assert that the decoded WAL ends where the idle member says that its Raft log ends."""
    async with connect_etcd(cluster, name) as channel:
        for _ in range(100):
            status = await stubs.MaintenanceStub(channel).Status(rpc.StatusRequest())
            if (position := read_position(cluster, name))[:2] == (
                status.raftTerm,
                status.raftIndex,
            ):
                break
            await asyncio.sleep(0.1)
    assert position == (status.raftTerm, status.raftIndex, len(cluster.entries), 0)


async def write_values(cluster, count, size):
    async with connect_etcd(cluster, "a") as channel:
        put, request = stubs.KVStub(channel).Put, rpc.PutRequest(key=b"x", value=b"x" * size)
        await asyncio.gather(*(put(request) for _ in range(count)), return_exceptions=True)


@TESTED_RELEASES
@run_in_event_loop
async def test_decoded_wal_agrees_with_etcd(tmp_path, monkeypatch, release):
    """Fails if etcd changes its frames, its entry or snapshot records, or its segment names."""
    select_etcd_release(monkeypatch, release)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        directory = cluster.configs["a"].state_directory / "etcd/member"
        await cluster.append("a", 3)
        await check_position(cluster, "a")

        while not any(directory.glob("snap/*.snap")):
            await write_values(cluster, 200, 3)
        await cluster.append("a", 3)
        await check_position(cluster, "a")

        while len(list(directory.glob("wal/*.wal"))) < 2:
            await write_values(cluster, 1, 2 << 20)
        await cluster.append("a", 3)
        await check_position(cluster, "a")


async def crash_member(cluster, name):
    """Start the member without admission, which might replace its data before etcd reads it."""
    member = EtcdSupervisor(
        create_etcd_settings(cluster.configs[name], cluster.credentials[name]), {}, lambda: 0
    )
    for _ in range(MAX_CRASH_COUNT):
        async with member.run(Start.RESUME, "unused"):
            await cluster.wait_until(lambda: not member.is_running)


def overwrite_database_pages(directory):
    """Keep the two meta pages, so that bbolt opens the file and then crashes."""
    path = directory / "etcd/member/snap/db"
    data = path.read_bytes()
    path.write_bytes(data[:8192] + random.Random(0).randbytes(len(data) - 8192))


@TESTED_RELEASES
@run_in_event_loop
async def test_members_rejoin_resume_and_replace_corrupt_data(tmp_path, monkeypatch, release):
    select_etcd_release(monkeypatch, release)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("c")
        cluster.replace_disk("c", "empty")
        await cluster.start("c")
        await cluster.append("c", 5)

        for name, damage_data in (
            ("a", lambda directory: flip_bytes(directory, "etcd/member/wal/*.wal")),
            ("b", overwrite_database_pages),
        ):
            await cluster.check_entries(cluster.names)
            await cluster.kill(cluster.names)
            damage_data(cluster.configs[name].state_directory)
            await crash_member(cluster, name)
            assert f"{name}/etcd.corrupt" in list_archives(cluster)
            await cluster.start(cluster.names)
            await cluster.append(name)

        await cluster.check_entries(cluster.names)


async def check_refusal(cluster, name, expected_message):
    """Assert that the replica exits with the message, and that its Raft log is still in place."""
    position = read_position(cluster, name)
    with pytest.raises(RingvetError, match=expected_message):
        await asyncio.wait_for(cluster._serve(name), 60)
    assert read_position(cluster, name) >= position > (0, 0, 0)
    assert list_archives(cluster) == []


@run_in_event_loop
async def test_upgrade_works_and_a_downgrade_keeps_the_data(tmp_path, monkeypatch):
    select_etcd_release(monkeypatch, "3.5")
    select_etcd_release(monkeypatch, "3.4")
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        # c may run 3.4 beside newer peers until it has run 3.5 itself.
        for name, release in (("a", "3.5"), ("b", "3.5"), ("c", "3.4"), ("c", "3.5")):
            select_etcd_release(monkeypatch, release)
            await cluster.kill(name)
            await cluster.start(name)
            await cluster.append(name, 2)
            await cluster.check_entries(cluster.names)
        database_path = cluster.configs["c"].state_directory / "etcd/member/snap/db"
        await cluster.wait_until(lambda: b"clusterVersion3.5.0" in database_path.read_bytes())

        select_etcd_release(monkeypatch, "3.4")
        await cluster.kill("c")
        await check_refusal(cluster, "c", r"\(etcd 3\.4\.\d+\) cannot join.*has version 3\.5")

        await cluster.kill("ab")
        select_etcd_release(monkeypatch, "3.5")
        await cluster.start("bc")
        select_etcd_release(monkeypatch, "3.4")
        await check_refusal(cluster, "a", r"\(etcd 3\.4\.\d+\) is older than the etcd that wrote")

        select_etcd_release(monkeypatch, "3.5")
        await cluster.start("a")
        await cluster.append("a")
        await cluster.check_entries(cluster.names)


def write_simulation_input(directory):
    """Return the options of `ringvet simulate` for the written files."""
    (directory / "data").mkdir()
    for seed, name in enumerate(BANK_NAMES):
        generator = GENERATORS["transactions"](seed)
        generator.generate_test_set(5000).write_parquet(directory / "data" / f"{name}.parquet")
    save_schema(generator.schema, directory / "schema.toml")
    return ["--data", "data", "--schema", "schema.toml", "--output", "run", "--model", "tiny"]


@pytest.mark.parametrize("command", ["replica run", "doctor", "simulate"])
def test_commands_refuse_etcd_3_3(tmp_path, monkeypatch, command):
    generator, cluster = GENERATORS["transactions"](0), LedgerCluster(tmp_path / "addresses", 3)
    settings, rules = choose_default_settings(generator.schema, "tiny", [1000] * 3, 1)
    kits = provision_local_consortium(tmp_path, BANK_NAMES, cluster.names, rules, settings, 0)
    config = cluster.configs["a"].model_copy(update={"kit_directory": kits.replicas["a"]})
    save_config(config, tmp_path / "replica.toml")
    arguments = command.split()
    if command == "simulate":
        arguments += write_simulation_input(tmp_path)
    select_etcd_script(monkeypatch, tmp_path, "echo 'etcd Version: 3.3.25'")

    output = run_command(*arguments, cwd=tmp_path, expected_exit_code=1)

    assert "is etcd 3.3.25, which is unsupported" in " ".join(output.split())


def test_simulate_reports_an_etcd_that_cannot_start(tmp_path, monkeypatch):
    select_etcd_script(monkeypatch, tmp_path, f'exec {find_etcd()} "$@" --election-timeout=1')
    options = write_simulation_input(tmp_path)

    output = run_command("simulate", *options, cwd=tmp_path, expected_exit_code=1)

    assert "etcd exits at every start: failed to verify flags" in " ".join(output.split())
