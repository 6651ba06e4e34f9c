"""Two processes with one bank's identity. The second has a copy of the bank's directory."""

import os
import shutil
import signal
from functools import partial

import pytest

from ringvet.bank.service import run_bank
from ringvet.protocol.records import CandidateSealed
from ringvet.simulation.cluster import find_free_address
from ringvet.simulation.processes import Child
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_log_events,
    list_records,
    read_metrics,
    run_as_operator,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("duplicate_banks")

BANK, COPY = "bank-000", "copy"
EXIT_TIMEOUT_SECONDS = 90


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    addresses = {f"replica-{index}": find_free_address() for index in range(3)}
    directory = tmp_path_factory.mktemp("duplicates")
    with create_cluster(directory, 3, 1, policy="none", metrics_addresses=addresses) as cluster:
        wait_for(cluster, "complete")
        yield cluster


@pytest.fixture
def cluster(running_cluster, tmp_path):
    """COPY is a stopped process in a copy of the directory of BANK. Each turn must use the last."""
    cluster = running_cluster
    directory = shutil.copytree(cluster.kits.banks[BANK].parent, tmp_path / COPY)
    (directory / "log.jsonl").write_text("")
    paths = {"kit_directory": directory / "kit", "state_directory": directory / "state"}
    serve = partial(run_bank, cluster.bank_configs[BANK].model_copy(update=paths))
    cluster.add_child(Child("bank", COPY, serve, directory / "log.jsonl"))
    yield cluster
    cluster.kill(COPY, restart=False)
    cluster.start(BANK)
    wait_for(cluster, "connected")
    assert BANK in train_lap(cluster)
    records = [item for item in list_records(cluster) if isinstance(item, CandidateSealed)]
    turns = [item.completion for item in records if item.completion]
    accepted_ids = get_state(cluster).list_lineage_turns(BANK)
    versions = [turn.end_layer_attempt_id for turn in turns if turn.attempt_id in accepted_ids]
    assert versions == [None, *reversed(accepted_ids[1:])]


def wait_for_failure(cluster, name):
    """Return the error with which the process exited."""
    wait_until(lambda: not cluster.children[name].should_run, EXIT_TIMEOUT_SECONDS)
    assert cluster.get_pid(name) is None
    return list_log_events(cluster, name, "process_failed")[-1]["error"]


def test_second_process_is_refused_and_reported(cluster):
    pid = cluster.get_pid(BANK)
    cluster.start(COPY)

    assert f"another process runs as {BANK!r}" in wait_for_failure(cluster, COPY)
    assert cluster.get_pid(BANK) == pid
    status = wait_for(cluster, "connected")
    assert status["duplicate_banks"] == [BANK]
    assert f"refused in the last hour: {BANK}" in run_as_operator(cluster, "status")
    metrics = read_metrics(cluster.spec.metrics_addresses[status["leader"]])
    assert metrics["ringvet_refused_bank_processes_total",] == 1


def test_refused_copy_takes_over_only_with_the_newest_end_layers(cluster, tmp_path):
    cluster.start(COPY)
    wait_for_failure(cluster, COPY)
    assert BANK in train_lap(cluster)
    cluster.kill(BANK, restart=False)
    cluster.start(COPY)
    assert f"lacks the last 1 turns of {BANK!r}" in wait_for_failure(cluster, COPY)

    directories = [cluster.get_state_directory(name) / "end-layers" for name in (BANK, COPY)]
    shutil.copytree(*directories, dirs_exist_ok=True)
    cluster.start(COPY)
    wait_for(cluster, "connected")
    assert BANK in train_lap(cluster)
    shutil.copytree(*reversed(directories), dirs_exist_ok=True)


def test_process_with_the_newest_end_layers_replaces_a_stale_one(cluster):
    assert BANK in train_lap(cluster)
    cluster.kill(BANK, restart=False)
    cluster.start(COPY)
    wait_until(lambda: list_log_events(cluster, COPY, "snapshot_loaded"))
    cluster.start(BANK)

    assert "another process runs" in wait_for_failure(cluster, COPY)


def test_stale_copy_that_connects_during_a_failover_is_refused(cluster):
    assert BANK in train_lap(cluster)
    leader = wait_for(cluster, "healthy")["leader"]
    # The copy reaches only the followers, so that the first leader never sees it.
    config = cluster.children[COPY].serve.args[0]
    replicas = tuple(replica for replica in config.replicas if replica.name != leader)
    config = config.model_copy(update={"replicas": replicas})
    cluster.children[COPY].serve = partial(run_bank, config)
    cluster.start(COPY)
    wait_until(lambda: list_log_events(cluster, COPY, "data_loaded"))
    cluster.kill(leader, restart=False)

    assert "another process runs" in wait_for_failure(cluster, COPY)
    cluster.start(leader)
    wait_for(cluster, "healthy")


def test_current_copy_replaces_a_frozen_process_whose_streams_are_open(cluster):
    """This is also what the replicas see when a bank's machine crashes and restarts."""
    pid = cluster.get_pid(BANK)
    os.kill(pid, signal.SIGSTOP)
    try:
        cluster.start(COPY)
        wait_until(lambda: list_log_events(cluster, COPY, "snapshot_loaded"))
        assert BANK in train_lap(cluster)
    finally:
        os.kill(pid, signal.SIGCONT)

    assert "another process runs" in wait_for_failure(cluster, BANK)
    directories = [cluster.get_state_directory(name) / "end-layers" for name in (COPY, BANK)]
    shutil.copytree(*directories, dirs_exist_ok=True)
