"""Real replicas store snapshots of their fold, and continue from them after a crash."""

import shutil
import time

from ringvet.consortium.connection import call_ring
from ringvet.protocol.ledger import fold_ledger
from ringvet.replica import fold_snapshot, history
from ringvet.simulation.cluster import find_free_address
from tests.support import live_cluster as live

REPLICAS = ("replica-0", "replica-1", "replica-2")
LEDGER_METRICS = ("ringvet_records", "ringvet_attempts", "ringvet_accepted", "ringvet_phase")


def shorten_intervals(_role, _name):
    fold_snapshot.SNAPSHOT_INTERVAL_ENTRIES, history.HISTORY_LENGTH = 32, 4


def wait_until(predicate):
    deadline = time.monotonic() + live.TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.1)


async def read_entries(client):
    return [entry async for entry in client.iterate_entries()]


def test_replicas_repair_files_and_roll_back_after_a_restart_from_snapshots(tmp_path):
    addresses = {name: find_free_address() for name in REPLICAS}
    options = {"metrics_addresses": addresses, "process_initializer": shorten_intervals}

    def count_events(event):
        return [len(live.list_log_events(cluster, name, event)) for name in REPLICAS]

    def read_ledger_metrics(name):
        samples = live.read_metrics(addresses[name]).items()
        return frozenset(item for item in samples if item[0][0].startswith(LEDGER_METRICS))

    with live.create_cluster(tmp_path, bank_count=3, lap_count=3, **options) as cluster:
        live.wait_for(cluster, "complete")
        wait_until(lambda: all(count_events("fold_snapshot_stored")))
        state = live.get_state(cluster)
        first, second = (state.checkpoints[item] for item in state.list_updates()[:2])
        for name in REPLICAS:
            cluster.kill(name, restart=False)
        delta_path = cluster.get_state_directory(REPLICAS[0]) / "objects" / first.delta_digest
        delta_path.unlink()
        shutil.rmtree(cluster.get_state_directory(REPLICAS[2]) / "fold")

        for name in REPLICAS:
            cluster.start(name)
        wait_until(lambda: count_events("replica_ready") == [2, 2, 2])

        assert count_events("fold_snapshot_loaded") == [1, 1, 0]
        wait_until(delta_path.exists)
        wait_until(lambda: len(set(map(read_ledger_metrics, REPLICAS))) == 1)
        live.run_as_operator(cluster, "checkpoint", "flag", second.id)
        live.wait_for(cluster, "complete")
        state = live.get_state(cluster)
        entries = call_ring(cluster.operator_config, read_entries)

    assert first.id in state.lineage and second.id not in state.lineage
    assert fold_ledger(entries[: state.length]) == state
