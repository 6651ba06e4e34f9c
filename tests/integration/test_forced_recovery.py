"""A forced recovery keeps every entry that a present replica holds, in SQLite or only in etcd."""

import asyncio
import shutil

import pytest
from aetcd.rpc import rpc_pb2 as rpc

from ringvet.bench.faults.torn_writes import encode_frame, encode_message
from ringvet.ledger import etcd_ledger
from ringvet.ledger.etcd_client import LENGTH_KEY, EtcdClient, Term
from ringvet.ledger.etcd_salvage import replay_raft_log
from ringvet.ledger.etcd_wal import RecordType, iterate_records
from ringvet.ledger.ledger import CorruptEntryError, LedgerRewoundError, add_checksum
from ringvet.replica.recovery.operations import request_recovery
from tests.support.etcd_programs import TESTED_RELEASES, read_position, select_etcd_release
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster


async def recover_replicas(cluster, names):
    """Start the stopped replicas names, and request the recovery on the first."""
    cluster.witnesses.clear()
    request_recovery(cluster.configs[names[0]], tuple(set(cluster.names) - set(names)))
    await cluster.start(names)


@TESTED_RELEASES
@pytest.mark.parametrize("removed_directory", ["snap", "wal"])
@run_in_event_loop
async def test_entries_that_only_etcd_holds_are_kept(
    tmp_path, monkeypatch, release, removed_directory
):
    """The database lacks the newest entries, and the WAL those that arrived in a snapshot."""
    select_etcd_release(monkeypatch, release)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        async with connect_etcd(cluster, "a") as channel:
            client = EtcdClient(channel)
            old_revision = (await client.read_head()).term_revision
            assert await client.replace_term(old_revision, Term(replica="a", nonce="2"))
            assert not await client.append_entries(5, [b"deposed"], old_revision, 30)
        await cluster.append("a", 70)
        await cluster.check_entries(cluster.names)
        directory = cluster.configs["c"].state_directory / "etcd/member"
        await cluster.wait_until(
            lambda: cluster.entries[-1] in (directory / "snap/db").read_bytes()
        )
        await cluster.kill(cluster.names)
        cluster.replace_disk("b", "empty")
        cluster.truncate_local_log("c", 3)
        shutil.rmtree(directory / removed_directory)

        await recover_replicas(cluster, "bc")

        await cluster.check_entries("bc")
        await cluster.start("a")
        await cluster.check_entries("a")


@run_in_event_loop
async def test_new_epoch_gets_only_the_newest_entries_of_a_long_ledger(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_ledger, "RETAINED_ENTRY_COUNT", 8)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 40)
        await cluster.check_entries(cluster.names)
        await cluster.kill(cluster.names)
        cluster.replace_disk("b", "empty")
        cluster.truncate_local_log("a", 3)

        await recover_replicas(cluster, "bc")

        await cluster.check_entries("bc")
        async with connect_etcd(cluster, "b") as channel:
            assert await EtcdClient(channel).read_entries(32, 40) == cluster.entries[32:]
            with pytest.raises(CorruptEntryError, match="entry 31 is missing"):
                await EtcdClient(channel).read_entries(31, 32)
        await cluster.start("a")
        await cluster.append("a")
        await cluster.check_entries(cluster.names)


def write_uncommitted_append(cluster, name, index):
    """Add an append to the Raft log of a stopped member, as a Raft leader does before it sends."""
    entry, position = cluster.create_entry("b").to_bytes(), read_position(cluster, name)
    writes = {b"entry\0%012d" % index: add_checksum(index, entry), LENGTH_KEY: b"%d" % (index + 1)}
    transaction = rpc.TxnRequest(
        compare=[{"key": LENGTH_KEY, "target": "VALUE", "value": b"%d" % index}],
        success=[{"request_put": {"key": key, "value": value}} for key, value in writes.items()],
    )
    request = encode_message({6: transaction.SerializeToString()})
    data = encode_message({2: position.term, 3: position.raft_index + 1, 4: request})
    directory = cluster.configs[name].state_directory / "etcd"
    *_, last = iterate_records(directory)
    with last.segment.open("r+b") as file:
        file.seek(last.end_offset)
        file.write(encode_frame(RecordType.ENTRY, data, last.crc)[0])
    assert replay_raft_log(directory, 0)[index] == entry


@run_in_event_loop
async def test_uncommitted_entries_do_not_replace_an_acknowledged_one(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        for index in (5, 6):
            write_uncommitted_append(cluster, "c", index)
        cluster.copy_disk("c")
        await cluster.start("c")  # A join begins a new Raft term.
        await cluster.check_entries(cluster.names)
        await cluster.append("a")
        await cluster.check_entries(cluster.names)
        await cluster.kill(cluster.names)
        cluster.replace_disk("c", "old")
        cluster.truncate_local_log("b", 5)
        shutil.rmtree(cluster.configs["b"].state_directory / "etcd/member/snap")

        await recover_replicas(cluster, "cb")

        await cluster.check_entries("bc")


@run_in_event_loop
async def test_longer_ledger_that_an_earlier_recovery_abandoned_is_not_continued(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        await cluster.append("a", 10)
        await cluster.kill("ab")
        cluster.replace_disk("b", "empty")
        del cluster.entries[5:]
        await recover_replicas(cluster, "bc")
        await cluster.check_entries("bc")
        await cluster.append("c", 2)
        await cluster.kill("bc")

        await recover_replicas(cluster, "ca")
        with pytest.raises(LedgerRewoundError, match="abandoned"):
            await asyncio.wait_for(cluster.tasks["a"], 60)
        await cluster.start("ab")

        await cluster.check_entries(cluster.names)
