"""Fixtures and helpers that test_etcd_head_damage.py shares with other tests."""

import re

from aetcd.rpc.rpc_pb2 import PutRequest
from aetcd.rpc.rpc_pb2_grpc import KVStub

from ringvet.ledger.etcd_client import LENGTH_KEY, TERM_KEY
from tests.support.ledger_cluster import connect_etcd

ENTRY_COUNT = 5
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
VALUE_HEADER = rb"\x10%b\x18%b\x20%b\x2a." % (VARINT, VARINT, VARINT)
DAMAGE_CASES = {
    "term value": (TERM_KEY + VALUE_HEADER + rb'\{"nonce":"(.)', 1),
    "term holder": (TERM_KEY + VALUE_HEADER + rb'\{"nonce":"\w+","replica":"(.)', 2),
    "malformed term": (TERM_KEY + VALUE_HEADER + rb'(\{)"nonce"', 1),
    "term key": (rb"head/ter(m)\x10", 1),
    "lower length": (LENGTH_KEY + VALUE_HEADER + rb"(5)", 1),
    "higher length": (LENGTH_KEY + VALUE_HEADER + rb"(5)", 2),
    "malformed length": (LENGTH_KEY + VALUE_HEADER + rb"(5)", 64),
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
