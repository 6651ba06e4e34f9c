"""The values that a bank exports to Prometheus."""

import asyncio
import socket
import time
from collections import Counter
from datetime import UTC
from types import SimpleNamespace

import polars as pl
import pytest

from ringvet.bank import metrics
from ringvet.bank.experts.privacy_budget import SubmissionId, store_entry
from ringvet.bank.experts.training_jobs import create_budget_entry
from ringvet.bank.rows.requests import DataHeldError
from ringvet.transport.channels import BindError
from ringvet.transport.client import ClusterUnavailableError
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days

VIEW = SimpleNamespace(connected_replicas={"r"}, turn_counts=Counter(accepted=2))


def test_times_follow_the_imports(tmp_path):
    bank, rows, start_time = StoredBank(tmp_path), generate_days(0, 3), time.time()
    values = metrics.read_stored_values(bank.config, SCHEMA)
    assert {name: value for name, value in values.items() if value is not None} == {
        "held_imports": 0
    }

    bank.import_rows(rows)
    bank.import_labels(rows.filter(fraud=0).head(1), 1)
    values = metrics.read_stored_values(bank.config, SCHEMA)

    newest_time = rows["time"].max().replace(tzinfo=UTC).timestamp()
    assert values["newest_row_timestamp_seconds"] == newest_time
    assert start_time < values["import_timestamp_seconds"]
    assert values["import_timestamp_seconds"] < values["label_import_timestamp_seconds"]


def test_held_file_counts_until_it_is_confirmed_or_removed(tmp_path):
    def count_held_imports():
        return metrics.read_stored_values(bank.config, SCHEMA)["held_imports"]

    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0, 20))
    bank.config.data_path.mkdir()
    for day in (20, 25):
        cents = generate_days(day, 5).with_columns(pl.col("amount") * 100)
        cents.write_csv(bank.config.data_path / f"{day}.csv")
    with pytest.raises(DataHeldError):
        bank.import_configured_files()
    assert count_held_imports() == 2

    (bank.config.data_path / "25.csv").unlink()
    assert count_held_imports() == 1

    bank.import_configured_files(is_confirmed=True)
    assert count_held_imports() == 0


def test_absent_data_file_counts_as_held(tmp_path):
    config = StoredBank(tmp_path, id_columns=()).config
    assert metrics.read_stored_values(config, SCHEMA)["held_imports"] == 1


def test_unspent_share_is_computed_again_only_after_a_change(tmp_path):
    async def run_job(job):
        shares.append(job())

    bank, shares = StoredBank(tmp_path), []
    collector = metrics.BankMetrics(bank.config, VIEW, lambda: SETTINGS)

    def poll_twice():
        for _ in range(2):
            asyncio.run(collector.poll_budget(SimpleNamespace(run_job=run_job)))

    poll_twice()
    bank.import_rows(generate_days(0, 2))
    poll_twice()
    arguments = SETTINGS, SubmissionId(), 0, None, lambda *_: b"expert"
    store_entry(bank.config.state_directory, create_budget_entry("a", bank.config, *arguments))
    poll_twice()
    bank.import_rows(generate_days(2))
    poll_twice()

    assert shares == [None, 1, 0, 0.333]


def test_failed_poll_is_repeated(monkeypatch):
    errors = [ClusterUnavailableError("no answer"), OSError("no disk"), asyncio.CancelledError()]

    async def poll():
        raise errors.pop(0)

    monkeypatch.setattr(metrics, "POLL_INTERVAL_SECONDS", 0)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(metrics._repeat_poll(poll))
    assert not errors


def test_address_in_use_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        config = StoredBank(tmp_path, metrics_address=address).config
        with pytest.raises(BindError, match=f"metrics_address {address}"):
            asyncio.run(metrics.export_metrics(config, VIEW, None, lambda: SETTINGS))
