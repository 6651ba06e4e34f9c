"""A bank starts on an old copy of its state directory."""

import shutil

import pytest

from ringvet.consortium.connection import call_ring
from ringvet.protocol.records import CandidateSealed
from ringvet.transport.client import RequestRefusedError
from tests.support.commands import wait_until
from tests.support.idle_training import (
    BATCH_ROW_COUNT,
    ID_OPTIONS,
    create_logged_expert,
    replace_disk,
    wait_for_training,
    write_batches,
)
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_log_events,
    list_records,
    run_as_bank,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("bank_old_disk")

BUDGET_BANK, COPIED_BANK = "bank-000", "bank-001"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("old-disk")
    cluster = create_cluster(
        directory,
        3,
        1,
        replica_count=1,
        create_expert=create_logged_expert,
        input_options={BUDGET_BANK: ID_OPTIONS},
    )
    for bank in cluster.bank_configs:
        write_batches(cluster, bank, 0, is_future=False)
    with cluster:
        wait_for(cluster, "complete")
        yield cluster


def copy_state_directory(cluster, bank, destination):
    wait_for_training(cluster, bank)
    cluster.kill(bank, restart=False)
    shutil.copytree(cluster.get_state_directory(bank), destination)
    cluster.start(bank)
    wait_for(cluster, "connected")


def test_rows_of_a_file_that_is_absent_at_the_start_stay_spent(cluster, tmp_path):
    def count_events():
        events = ("idle_training_failed", "privacy_budget_assumed_spent")
        return sum(len(list_log_events(cluster, BUDGET_BANK, event)) for event in events)

    copy_state_directory(cluster, BUDGET_BANK, tmp_path / "old")
    write_batches(cluster, BUDGET_BANK, 1, is_future=False)
    assert len(wait_for_training(cluster, BUDGET_BANK)) == 2

    with replace_disk(cluster, BUDGET_BANK):
        shutil.copytree(tmp_path / "old", cluster.get_state_directory(BUDGET_BANK))
        cluster.bank_configs[BUDGET_BANK].data_path.unlink()
        event_count = count_events()
    wait_until(lambda: count_events() > event_count)
    write_batches(cluster, BUDGET_BANK, 1, is_future=False)
    assert len(wait_for_training(cluster, BUDGET_BANK)) == 2

    write_batches(cluster, BUDGET_BANK, 2)
    assert wait_for_training(cluster, BUDGET_BANK)[2]["row_count"] == BATCH_ROW_COUNT


def test_replica_lists_the_callers_turns_with_the_checksums_of_its_files(cluster):
    if not get_state(cluster).list_lineage_turns("bank-002"):  # A vote refused its first turn.
        train_lap(cluster)
    config, state = cluster.bank_configs["bank-002"], get_state(cluster)
    page = call_ring(config, lambda client: client.list_end_layer_versions(state.tip.id))

    assert [item.attempt_id for item in page.versions] == state.list_lineage_turns("bank-002") != []
    assert page.next_checkpoint_id is None
    for attempt_id, checksum in page.versions:
        assert list(config.state_directory.glob(f"end-layers/{attempt_id}.{checksum}.*"))
    with pytest.raises(RequestRefusedError, match="not in the ledger"):
        call_ring(config, lambda client: client.list_end_layer_versions(2**40))


@pytest.fixture
def turns_around_an_old_copy(cluster, tmp_path):
    """Return the original's last turn, and the versions from which the bank's later turns began.

    The old copy runs for one lap while the original is down. The original's backup then returns.
    """
    copy_state_directory(cluster, COPIED_BANK, tmp_path / "old")
    wait_until(lambda: COPIED_BANK in train_lap(cluster))
    original_id = get_state(cluster).list_lineage_turns(COPIED_BANK)[0]
    run_as_bank(cluster, COPIED_BANK, "backup", tmp_path / "original")
    with replace_disk(cluster, COPIED_BANK):
        shutil.copytree(tmp_path / "old", cluster.get_state_directory(COPIED_BANK))
    wait_for(cluster, "connected")
    train_lap(cluster)
    run_as_bank(cluster, COPIED_BANK, "restore", tmp_path / "original")
    train_lap(cluster)
    records = [item for item in list_records(cluster) if isinstance(item, CandidateSealed)]
    return original_id, [
        item.completion.end_layer_attempt_id
        for item in records
        if item.completion and item.completion.signer == COPIED_BANK
    ]


def test_training_continues_from_the_originals_end_layers(turns_around_an_old_copy):
    original_id, start_ids = turns_around_an_old_copy

    assert start_ids[-1] == original_id > start_ids[-2]
