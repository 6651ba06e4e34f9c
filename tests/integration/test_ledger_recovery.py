"""A replica that returns with an old, empty or corrupt disk never costs the ledger an entry."""

import asyncio
import os
import signal

import pytest
from aetcd.rpc.rpc_pb2 import StatusRequest
from aetcd.rpc.rpc_pb2_grpc import MaintenanceStub

from ringvet.consortium.config import ConfigError
from ringvet.ledger import etcd_ledger
from ringvet.ledger.etcd_client import EtcdClient, Term
from ringvet.ledger.etcd_process import EtcdProcess
from ringvet.ledger.etcd_wal import read_log_position
from ringvet.ledger.ledger import CorruptEntryError, LedgerUnavailableError
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.recovery.operations import discard_replica_state
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.credentials import Credentials
from tests.support.ledger_cluster import (
    BANK_NAMES,
    LedgerCluster,
    connect_etcd,
    flip_bytes,
    run_in_event_loop,
    run_ledger_cluster,
)


@run_in_event_loop
async def test_replica_rejoins_a_live_quorum_with_any_disk(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        directory = cluster.configs["c"].state_directory
        await cluster.append("a", 5)
        await cluster.kill("c")
        cluster.copy_disk("c")
        for damage_disk in (
            lambda: None,
            lambda: cluster.replace_disk("c", "old"),
            lambda: discard_replica_state(cluster.configs["c"]),
            lambda: flip_bytes(directory, "ledger.sqlite*"),
            lambda: (directory / "ledger.sqlite").write_bytes(os.urandom(8192)),
            lambda: (directory / "etcd/member/snap/db").write_bytes(os.urandom(8192)),
        ):
            damage_disk()
            await cluster.start("c")
            await cluster.append("c", 5)
            await cluster.check_entries(cluster.names)
            await cluster.kill("c")


@pytest.mark.parametrize("pattern", ["etcd/member/wal/*.wal", "etcd/member/snap/db"])
@run_in_event_loop
async def test_corrupt_member_resumes_after_a_power_loss(tmp_path, pattern):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 10)
        await asyncio.sleep(0.5)
        await cluster.kill(cluster.names)
        flip_bytes(cluster.configs["b"].state_directory, pattern)

        await cluster.start(cluster.names)

        await cluster.append("b")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_empty_replica_reads_trimmed_entries_from_a_peer(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_ledger, "RETAINED_ENTRY_COUNT", 8)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 150)
        leadership = await cluster.ledgers["a"].acquire_leadership()
        async with connect_etcd(cluster, "a") as channel:
            with pytest.raises(CorruptEntryError, match="entry 0 is missing"):
                while await EtcdClient(channel).read_entries(0, 1):
                    await asyncio.sleep(0.1)
        await leadership.resign()
        await cluster.kill(cluster.names)
        cluster.replace_disk("c", "empty")

        await cluster.start(cluster.names)

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_entry_that_is_corrupt_in_every_member_comes_from_a_peers_log(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 10)
        await cluster.check_entries(cluster.names)
        await asyncio.sleep(0.5)
        await cluster.kill(cluster.names)
        for config in cluster.configs.values():
            flip_bytes(config.state_directory, "etcd/member/snap/db")
        for path in cluster.configs["c"].state_directory.glob("ledger.sqlite*"):
            path.unlink()

        await cluster.start(cluster.names)

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_log_position_on_disk_is_the_one_that_etcd_reports(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 7)
        await cluster.check_entries(cluster.names)
        await asyncio.sleep(0.5)
        async with connect_etcd(cluster, "a") as channel:
            status = await MaintenanceStub(channel).Status(StatusRequest())
        await cluster.kill(cluster.names)

        position = read_log_position(cluster.configs["a"].state_directory / "etcd")

        assert position >= (status.raftTerm, status.raftIndex, 7)
        assert position.raft_index - status.raftIndex <= position.term - status.raftTerm
        assert position.ledger_length == 7


@run_in_event_loop
async def test_replacement_machine_may_have_a_new_address(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("c")
        cluster.replace_disk("c", "empty")
        addresses = {name: config.bind_address for name, config in cluster.configs.items()}
        cluster.configure(addresses | {"c": find_free_address()})
        await cluster.start("c")
        await cluster.check_entries("c")

        for name in "ab":
            await cluster.kill(name)
            await cluster.start(name)
            await cluster.append("c")
            await cluster.check_entries(name)


@run_in_event_loop
async def test_leadership_moves_when_the_leaders_member_or_replica_dies(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        leadership = await cluster.ledgers["a"].acquire_leadership()
        old_pid = cluster.get_etcd_pid("a")
        os.kill(old_pid, signal.SIGKILL)
        await leadership.wait_until_lost()
        await cluster.append("b")
        await cluster.check_entries("a")
        assert cluster.get_etcd_pid("a") != old_pid

        leadership = await cluster.ledgers["b"].acquire_leadership()
        os.kill(cluster.get_etcd_pid("b"), signal.SIGSTOP)
        await cluster.append("c")
        os.kill(cluster.get_etcd_pid("b"), signal.SIGCONT)
        await leadership.wait_until_lost()
        await cluster.check_entries(cluster.names)

        await cluster.ledgers["c"].acquire_leadership()
        await cluster.kill("c")
        await cluster.append("a")
        await cluster.check_entries("ab")


@run_in_event_loop
async def test_replica_that_reaches_only_etcd_does_not_depose_the_leader(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        leadership = await cluster.ledgers["a"].acquire_leadership()
        for source, target in ("ac", "bc", "ca", "cb"):
            # The target's etcd member has no such service, so every call fails.
            cluster.ledgers[source].peers._peers[target].channel = connect_etcd(cluster, target)

        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.ledgers["c"].acquire_leadership(), 4)
        await leadership.append(0, b"entry")


@run_in_event_loop
async def test_etcd_fences_old_terms_commits_retries_once_and_refuses_banks(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        old_term, term = Term(replica="a", nonce="1"), Term(replica="b", nonce="2")
        async with connect_etcd(cluster, "a") as channel:
            client = EtcdClient(channel)
            assert await client.replace_term(0, old_term)
            old_revision = (await client.read_head()).term_revision
            assert await client.replace_term(old_revision, term)
            revision = (await client.read_head()).term_revision
            assert not await client.replace_term(old_revision, old_term)
            assert not await client.append_entries(0, [b"deposed"], old_revision, 30)
            assert await client.append_entries(0, [b"entry"], revision, 30)
            assert await client.append_entries(0, [b"entry"], revision, 30)
            assert (await client.read_head()).length == 1

        bank_credentials = Credentials.load(cluster.kits.banks["bank-0"])
        async with connect_etcd(cluster, "a", bank_credentials) as channel:
            with pytest.raises(LedgerUnavailableError):
                await EtcdClient(channel).read_head()


@pytest.mark.parametrize("replica_count", [1, 3])
@run_in_event_loop
async def test_only_an_entry_that_a_replica_signed_closes_the_ledger(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        conflicting = cluster.create_entry("a")
        await cluster.append("a", 3)
        bank_credentials = Credentials.load(cluster.kits.banks["bank-0"])
        fields = conflicting.model_dump(exclude={"run_id", "signer", "signature"}) | {"index": 99}
        forged = LedgerEntry.create(bank_credentials, cluster.charter.run_id, **fields)
        cluster.witnesses[BANK_NAMES[0]] = forged
        await asyncio.sleep(1)
        await cluster.append("a")

        leadership = await cluster.ledgers["a"].acquire_leadership()
        cluster.witnesses[BANK_NAMES[1]] = conflicting

        await cluster.wait_for_reason("a", "bank-1 holds a signed entry 0 that differs")
        await leadership.wait_until_lost()


@run_in_event_loop
async def test_replica_refuses_a_configuration_that_omits_replicas(tmp_path):
    cluster = LedgerCluster(tmp_path, 3)
    config = cluster.configs["a"]
    cluster.configs["a"] = config.model_copy(update={"replicas": config.replicas[:1]})

    with pytest.raises(ConfigError, match="a, b, c"):
        await cluster._serve("a")


@run_in_event_loop
async def test_member_that_hangs_at_start_is_restarted_without_a_quorum(tmp_path, monkeypatch):
    write_pid_file, frozen_pids = EtcdProcess.write_pid_file, []

    def freeze_first_start(process: EtcdProcess) -> None:
        write_pid_file(process)
        if not frozen_pids:
            if process._settings.name == "c":
                raise OSError("c cannot start")
            frozen_pids.append(cluster.get_etcd_pid("b"))
            os.kill(frozen_pids[0], signal.SIGSTOP)

    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        await cluster.append("a")
        await cluster.kill("b")
        await cluster.wait_for_reason("a", "no quorum")
        # c fails once, so the empty b is admitted. Then c may not start, and no quorum forms.
        cluster.replace_disk("b", "empty")
        monkeypatch.setattr(EtcdProcess, "write_pid_file", freeze_first_start)
        await cluster.start(["b", "c"])
        await cluster.check_entries(cluster.names)
        assert frozen_pids != [cluster.get_etcd_pid("b")]
