"""Fixtures and helpers that test_recovery_order.py shares with other tests."""

import time
from contextlib import closing
from types import SimpleNamespace

from ringvet.consortium.authority import Authority
from ringvet.ledger.entry_log import (
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
)
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.replica.recovery import ledger as replica_ledger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import discard_replica_state, request_recovery

FORK_TEXT = "Stop each replica whose ledger you give up"


def restore_entries(cluster, name, entries):
    """Leave the stopped replica's ledger as `replica restore` does."""
    discard_replica_state(cluster.configs[name])
    path = StateLayout(cluster.configs[name].state_directory).ledger_path
    get_incomplete_marker_path(path).touch()
    with closing(connect_database(path)) as connection:
        insert_entries(connection, 0, entries)


async def replace_replicas(cluster, names):
    await cluster.kill(names)
    for name in names:
        discard_replica_state(cluster.configs[name])


async def force_recovery(cluster, name, abandoned_replicas=()):
    epoch = max(ledger.epoch for ledger in cluster.ledgers.values())
    request_recovery(cluster.configs[name], tuple(abandoned_replicas))
    await cluster.wait_until(lambda: all(item.epoch > epoch for item in cluster.ledgers.values()))
    await cluster.check_entries(cluster.ledgers)


async def recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds):
    """Leave a stopped after two recoveries, and b and c in a third that knows of neither."""
    cluster.witnesses.clear()
    await cluster.append("a", 3)
    for _ in range(2):
        await force_recovery(cluster, "a")
        await cluster.append("a", 2)
    await cluster.check_entries(cluster.names)
    await cluster.kill("a")
    await replace_replicas(cluster, "bc")
    del cluster.entries[3:]
    restore_entries(cluster, "b", cluster.entries)
    clock = SimpleNamespace(time_ns=lambda: time.time_ns() + clock_error_seconds * 10**9)
    monkeypatch.setattr(replica_ledger, "time", clock, raising=False)
    await cluster.start("bc")
    await force_recovery(cluster, "b", "a")
    await cluster.append("b", 2)
    await cluster.check_entries("bc")


def sign_replica_set(cluster, voter_names):
    unsigned = ReplicaSet(
        revision=1,
        cluster_revision=1,
        voter_names=tuple(voter_names),
        removed_names=sorted(set(cluster.names) - set(voter_names)),
        certificates=tuple(cluster.credentials[name].certificate_pem for name in voter_names),
    )
    return Authority.load(cluster.kits.authority_directory).sign_replica_set(unsigned)
