"""The remedies of docs/operations.md for an expert that is on no replica."""

import shutil

import pytest

from ringvet.bank.experts.exchange import EXPERT_CACHE_DIRECTORY
from ringvet.replica.recovery.backup_files import IncompleteBackupError
from ringvet.simulation.cluster import find_free_address
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    create_cluster,
    get_state,
    read_metrics,
    run_as_bank,
    run_as_operator,
    wait_for,
)
from tests.support.procedures import (
    run_as_replica,
    start_processes,
    stop_processes,
    wait_for_state,
    wait_for_status_text,
)

REPLICA = "replica-0"


def has_decided_every_expert(state):
    """The last bank has 22 fraud rows, so its noisy count may give no expert."""
    statuses = [state.experts[name].status for name in sorted(state.experts)]
    return statuses in (["accepted"] * 3 + [last] for last in ("accepted", "empty"))


def test_lost_expert_is_reported_until_it_is_copied_back_or_withdrawn(tmp_path):
    address = find_free_address()
    options = {"replica_count": 1, "metrics_addresses": {REPLICA: address}}
    with create_cluster(tmp_path, 4, 1, **options) as cluster:
        wait_for(cluster, "complete")
        wait_for_state(cluster, has_decided_every_expert)
        author, *banks = cluster.bank_configs
        objects_directory = cluster.get_state_directory(REPLICA) / "objects"
        path = objects_directory / get_state(cluster).list_experts()[author]
        run_as_bank(cluster, banks[0], "export", "--output", tmp_path / "first-export")

        def lose_expert():
            stop_processes(cluster, REPLICA)
            path.unlink()
            start_processes(cluster, REPLICA)
            wait_for(cluster, "healthy")
            wait_for_status_text(cluster, f"Warning no replica has the experts of {author},")
            assert read_metrics(address)["ringvet_lost_experts",] == 1
            with pytest.raises(IncompleteBackupError, match=f"lacks the experts of {author} "):
                run_as_replica(cluster, REPLICA, "backup", tmp_path / "incomplete-backup")

        def assert_remedied(bank):
            wait_until(lambda: not read_metrics(address)["ringvet_lost_experts",], TIMEOUT_SECONDS)
            assert "no replica" not in run_as_operator(cluster, "status")
            run_as_replica(cluster, REPLICA, "backup", tmp_path / f"backup-{bank}")
            run_as_bank(cluster, bank, "export", "--output", tmp_path / f"export-{bank}")

        lose_expert()
        cache_directory = cluster.get_state_directory(banks[0]) / EXPERT_CACHE_DIRECTORY
        shutil.copy(cache_directory / path.name, objects_directory)
        assert_remedied(banks[1])

        lose_expert()
        with path.open("wb") as file:
            wait_until(path.with_suffix(".corrupt").exists, TIMEOUT_SECONDS)
            file.write((cache_directory / path.name).read_bytes())
        assert_remedied(banks[0])

        lose_expert()
        run_as_operator(cluster, "checkpoint", "flag", "--bank", author)
        run_as_operator(cluster, "member", "resume", author)
        wait_for(cluster, "complete")
        assert_remedied(banks[2])
