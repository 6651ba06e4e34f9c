"""Banks whose file has no rows, has only fraud, or cannot be copied to a full disk."""

import errno
from dataclasses import replace
from functools import partial

import polars as pl
import pytest

from ringvet.bank.rows import data_watcher
from ringvet.data.options import InputOptions
from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.run import RunError, run_simulation
from tests.support import live_cluster
from tests.support.commands import wait_until

LONG_TIMEOUTS = Timeouts(verdict_timeout_seconds=3600, startup_timeout_seconds=3600)
"""A run that waits for a bank without rows does not end."""


def create_spec(directory, bank_count, row_filters, **options):
    spec = live_cluster.create_cluster(
        directory, bank_count, 1, replica_count=1, timeouts=LONG_TIMEOUTS, **options
    ).spec
    for bank, row_filter in row_filters.items():
        path = spec.bank_files[bank]
        pl.read_csv(path, infer_schema=False).filter(row_filter).write_csv(path)
    return spec


def load_records(directory, record_type):
    lines = (directory / "ledger.jsonl").read_bytes().splitlines()
    entries = map(LedgerEntry.from_bytes, lines)
    return [entry.record for entry in entries if isinstance(entry.record, record_type)]


def list_voters(directory, record_type):
    return {
        item.signer for record in load_records(directory, record_type) for item in record.verdicts
    }


def test_bank_without_the_rows_for_a_check_casts_no_vote_and_is_not_awaited(tmp_path):
    row_filters = {"bank-000": False, "bank-001": pl.col("is_fraud") == "1"}
    spec = create_spec(tmp_path, 6, row_filters)

    with live_cluster.LocalCluster(tmp_path, spec) as cluster:
        status = live_cluster.wait_for(cluster, "complete")
        output = live_cluster.run_as_operator(cluster, "status")
    run_simulation(tmp_path, spec)

    assert (status["banks_without_rows"], status["vote_blocking_banks"]) == (["bank-000"], [])
    assert "no rows, so no votes: bank-000" in output
    assert list_voters(tmp_path, records.CheckpointAccepted) == {*spec.bank_files} - {"bank-000"}
    expert_voters = list_voters(tmp_path, records.ExpertReviewClosed)
    assert expert_voters == spec.bank_files.keys() - row_filters.keys()
    trainers = {record.bank for record in load_records(tmp_path, records.AttemptOpened)}
    refusals = load_records(tmp_path, records.AttemptRefused)
    assert row_filters.keys() <= trainers
    assert [item.reason for item in refusals].count("no_data") == len(row_filters)
    for seating in load_records(tmp_path, records.VerifiersSelected):
        assert "bank-000" in seating.unavailable


def test_banks_with_only_unsettled_rows_check_experts_and_start_no_lap(tmp_path):
    # The other two have 67 and 55 fraud rows, so their noisy counts always suffice for an expert.
    spec, young_banks = create_spec(tmp_path, 4, {}), ("bank-001", "bank-003")
    for bank, path in spec.bank_files.items():
        rows = pl.read_csv(path, infer_schema=False).with_row_index("id")
        label = pl.col("is_fraud").replace("0", None) if bank in young_banks else "is_fraud"
        rows.with_columns(label).write_csv(path)
    spec = replace(
        spec,
        rules=spec.rules.model_copy(update={"is_continuous": True, "lap_interval_seconds": 0.1}),
        input_options=dict.fromkeys(spec.bank_files, InputOptions(id_columns=("id",))),
        row_options={bank: {"label_delay_days": 10_000} for bank in young_banks},
    )

    with live_cluster.LocalCluster(tmp_path, spec) as cluster:
        live_cluster.wait_for(cluster, "complete")
        wait_until(lambda: len(live_cluster.get_state(cluster).list_experts()) == 2)
        state, ledger = live_cluster.get_state(cluster), live_cluster.list_records(cluster)

    assert not any(state.list_lineage_turns(bank) for bank in young_banks)
    laps = [record for record in ledger if isinstance(record, records.LapStarted)]
    assert not {bank for lap in laps for bank in lap.claimants} & {*young_banks}


def test_simulation_names_the_banks_that_block_a_quorum(tmp_path):
    spec = create_spec(tmp_path, 4, {"bank-000": False, "bank-001": False})

    with pytest.raises(RunError, match=r"too few banks can vote.*: bank-000, bank-001\."):
        run_simulation(tmp_path, spec)

    assert not load_records(tmp_path, records.CheckpointAccepted)


def test_simulation_exports_with_a_warning_if_only_the_experts_lack_a_quorum(tmp_path, capsys):
    spec = create_spec(tmp_path, 4, {"bank-000": False, "bank-001": pl.col("is_fraud") == "1"})

    run_simulation(tmp_path, spec)

    assert "no legitimate rows: bank-000, bank-001. The exports lack" in capsys.readouterr().err
    assert not load_records(tmp_path, records.ExpertReviewOpened)
    assert (tmp_path / "banks" / "bank-002" / "model").exists()


def test_policy_without_checks_needs_no_rows_for_a_quorum(tmp_path):
    spec = create_spec(tmp_path, 3, {"bank-000": False, "bank-001": False}, policy="none")

    with live_cluster.LocalCluster(tmp_path, spec) as cluster:
        status = live_cluster.wait_for(cluster, "complete")

    assert status["progress"]["lineage_turn_count"] == 1
    assert status["banks_without_rows"] == []


def fail_copies_while_present(marker_path, _role, name):
    import_configured_files = data_watcher.import_configured_files

    def import_unless_full(*arguments):
        if marker_path.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return import_configured_files(*arguments)

    if name == "bank-000":
        data_watcher.import_configured_files = import_unless_full


def test_bank_whose_disk_is_full_at_the_start_keeps_its_turn(tmp_path):
    (marker_path := tmp_path / "disk-full").touch()
    spec = create_spec(tmp_path, 4, {})
    spec = replace(spec, process_initializer=partial(fail_copies_while_present, marker_path))

    with live_cluster.LocalCluster(tmp_path, spec) as cluster:
        status = live_cluster.wait_for(cluster, "connected")
        marker_path.unlink()
        live_cluster.wait_for(cluster, "complete")
        state = live_cluster.get_state(cluster)
        ledger = live_cluster.list_records(cluster)

    assert status["rejected_data_banks"] == ["bank-000"]
    assert "no_data" not in [getattr(record, "reason", None) for record in ledger]
    assert state.list_lineage_turns("bank-000")
