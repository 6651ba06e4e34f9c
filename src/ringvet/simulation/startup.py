"""Starts a simulation's replicas after its banks, since a leader skips a bank that is loading."""

import sys
import time

from ringvet.logs import read_log_events
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.idle_training import POLL_INTERVAL_SECONDS, STALL_TIMEOUT_SECONDS

_LOAD_EVENTS = ("data_loaded", "data_not_reloaded")


def start_banks_then_replicas(cluster: LocalCluster) -> None:
    """Wait in between until every bank has loaded its data, or none has for a stall timeout."""
    byte_offsets = {}
    for name in cluster.bank_configs:
        path = cluster.children[name].log_path
        byte_offsets[name] = path.stat().st_size if path.exists() else 0
        cluster.start(name)

    def is_loading(name: str) -> bool:
        path = cluster.children[name].log_path
        events = read_log_events(path, byte_offsets[name]) if path.exists() else ()
        return not any(event["event"] in _LOAD_EVENTS for event in events)

    names, progress_time = list(cluster.bank_configs), time.monotonic()
    while loading_names := list(filter(is_loading, names)):
        cluster.raise_failure()
        if loading_names != names:
            names, progress_time = loading_names, time.monotonic()
        if time.monotonic() - progress_time > STALL_TIMEOUT_SECONDS:
            print(
                f"warning: the data of {', '.join(names)} was not loaded within "
                f"{STALL_TIMEOUT_SECONDS:g} s. The ring starts, and skips a bank until it is.",
                file=sys.stderr,
            )
            break
        time.sleep(POLL_INTERVAL_SECONDS)
    for name in cluster.replica_configs:
        cluster.start(name)
