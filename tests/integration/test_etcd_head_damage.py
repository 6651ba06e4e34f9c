"""Damage to head/term or head/length in a minority of etcd databases falsifies nothing."""

import asyncio
import re
from contextlib import suppress

import pytest
from aetcd.rpc.rpc_pb2 import PutRequest
from aetcd.rpc.rpc_pb2_grpc import KVStub

from ringvet.storage.etcd_client import LENGTH_KEY, TERM_KEY
from ringvet.storage.ledger import LedgerUnavailableError
from tests.etcd_programs import list_archives
from tests.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster

ENTRY_COUNT = 5
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
VALUE_HEADER = rb"\x10%b\x18%b\x20%b\x2a." % (VARINT, VARINT, VARINT)
DAMAGE_CASES = {
    "term value": (TERM_KEY + VALUE_HEADER + rb'\{"nonce":"(.)', 1),
    "term holder": (TERM_KEY + VALUE_HEADER + rb'\{"nonce":"\w+","replica":"(.)', 2),
    "term key": (rb"head/ter(m)\x10", 1),
    "lower length": (LENGTH_KEY + VALUE_HEADER + rb"(5)", 1),
    "higher length": (LENGTH_KEY + VALUE_HEADER + rb"(5)", 2),
    "length key": (rb"head/lengt(h)\x10", 1),
}
"""A pattern whose group is the byte to damage, and the bit to flip in it."""


async def start_term(cluster):
    """Append ENTRY_COUNT entries, and return a's leadership once every database file has it."""
    cluster.witnesses.clear()
    await cluster.append("a", ENTRY_COUNT)
    await cluster.check_entries(cluster.names)
    leadership = await cluster.ledgers["a"].acquire_leadership()
    paths = [get_database_path(cluster, name) for name in cluster.names]

    async def wait_for_files(data):
        await cluster.wait_until(lambda: all(data in path.read_bytes() for path in paths))

    await wait_for_files(leadership.term.to_bytes())
    # A member may answer from memory for the first key of its last batch of writes.
    async with connect_etcd(cluster, "a") as channel:
        await KVStub(channel).Put(PutRequest(key=b"other/key"))
    await wait_for_files(b"other/key")
    return leadership


def get_database_path(cluster, name):
    return cluster.configs[name].state_directory / "etcd/member/snap/db"


def flip_bit(cluster, name, case):
    """Damage every revision of a key in place, so that a running member reads the damage."""
    pattern, bit = DAMAGE_CASES[case]
    with get_database_path(cluster, name).open("r+b") as file:
        matches = list(re.finditer(pattern, file.read(), re.DOTALL))
        assert matches
        for match in matches:
            file.seek(match.start(1))
            file.write(bytes([match[1][0] ^ bit]))


async def assert_lengths_until_repaired(cluster, names):
    """Assert that names report no wrong length until each has set its etcd data aside."""
    async with asyncio.timeout(60):
        while list_archives(cluster) != [f"{name}/etcd.corrupt" for name in names]:
            for name in names:
                with suppress(LedgerUnavailableError):
                    assert await cluster.ledgers[name].get_length() == len(cluster.entries)
            await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("replica_count", "names", "case"),
    [*((3, "c", case) for case in DAMAGE_CASES), (5, "de", "term value")],
)
@run_in_event_loop
async def test_damaged_follower_does_not_lead_and_repairs_itself(
    tmp_path, replica_count, names, case
):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        leadership = await start_term(cluster)
        claims = [asyncio.create_task(cluster.ledgers[name].acquire_leadership()) for name in names]

        for name in names:
            flip_bit(cluster, name, case)
        repair = asyncio.create_task(assert_lengths_until_repaired(cluster, names))
        await asyncio.wait([repair, *claims], return_when=asyncio.FIRST_COMPLETED)

        assert not any(claim.done() for claim in claims)
        await repair
        for claim in claims:
            claim.cancel()
        await leadership.resign()
        await cluster.append(names[0])
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("case", ["term value", "lower length"])
@run_in_event_loop
async def test_damaged_leader_steps_down_and_repairs_itself(tmp_path, case):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        leadership = await start_term(cluster)

        flip_bit(cluster, "a", case)

        await assert_lengths_until_repaired(cluster, "a")
        await leadership.wait_until_lost()
        await cluster.append("a")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_key_that_is_damaged_during_a_power_loss_is_repaired(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await start_term(cluster)
        await cluster.kill(cluster.names)

        flip_bit(cluster, "c", "term key")
        await cluster.start(cluster.names)

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_two_members_that_disagree_wait_for_the_third(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await start_term(cluster)
        await cluster.kill("b")

        flip_bit(cluster, "c", "term value")

        for name in "ac":
            await cluster.wait_for_reason(name, "this member's head differs from another's")
        assert list_archives(cluster) == []
        await cluster.start("b")
        await assert_lengths_until_repaired(cluster, "c")
        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_confirmation_does_not_wait_for_a_paused_member(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        with cluster.pause_member("c"):
            await cluster.append("a", 3)
            await cluster.check_entries("ab")
        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == []
