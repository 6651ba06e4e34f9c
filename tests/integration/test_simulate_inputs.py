"""`simulate` drops no bank and no input option, and a bank follows changes of its file."""

import asyncio
import gzip
import tomllib
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest

from ringvet.data.schema import NumericColumn, Schema, create_time_columns, save_schema
from ringvet.logs import read_log_events
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.planning import find_bank_files, plan_simulation
from ringvet.simulation.run import RunMonitor
from tests.commands import run_command, wait_until

SCHEMA = Schema(
    version=2, label="y", columns=(NumericColumn(name="amount"), *create_time_columns("time"))
)


def create_rows(row_count=200, time_zone=None):
    start = datetime(2026, 1, 1, tzinfo=time_zone)
    amounts = np.random.default_rng(0).normal(size=row_count).round(2)
    times = [start + timedelta(minutes=97 * index) for index in range(row_count)]
    return pl.DataFrame({"amount": amounts, "time": times, "y": (amounts > 1).astype(int)})


def load_input_options(directory, bank):
    return tomllib.loads((directory / "run/banks" / bank / "bank.toml").read_text()).get("input")


def simulate(directory, *options, expected_exit_code=0):
    arguments = ["--data", "banks", "--schema", "schema.toml", "--output", "run", *options]
    arguments += ["--model", "tiny", "--replicas", "1"]
    return run_command("simulate", *arguments, cwd=directory, expected_exit_code=expected_exit_code)


@pytest.fixture
def banks(tmp_path):
    save_schema(SCHEMA, tmp_path / "schema.toml")
    (tmp_path / "banks").mkdir()
    return tmp_path / "banks"


def test_every_entry_is_a_bank_or_named_and_options_survive_a_resume(tmp_path, banks):
    (banks / "a.csv.gz").write_bytes(gzip.compress(create_rows().write_csv().encode()))
    create_rows(time_zone=UTC).write_csv(banks / "b.tsv", separator="\t")
    (banks / "b.toml").write_text('[input]\ntime_zone = "Asia/Tokyo"\n')
    create_rows().write_parquet(banks / "c/part-0.parquet", mkdir=True)
    create_rows().write_csv(banks / "d.xlsx")
    create_rows().write_csv(banks / "typo.toml")

    output = simulate(tmp_path, "--laps", "1", "--missing-value", "-999", "--time-zone", "UTC")
    assert "3 banks" in output
    assert "skipped banks/d.xlsx" in output
    assert "skipped banks/typo.toml" in output
    assert "b.toml" not in output

    output = simulate(tmp_path, "--missing-value", "-1", expected_exit_code=1)
    assert "different missing_values" in output

    (banks / "b.toml").unlink()
    create_rows(300).write_parquet(banks / "c/part-1.parquet")
    assert "banks/c has changed, and the model has not trained" in simulate(tmp_path)
    assert "has changed" not in simulate(tmp_path, "--laps", "2")
    assert load_input_options(tmp_path, "a") == {"missing_values": ["-999"], "time_zone": "UTC"}
    assert load_input_options(tmp_path, "b")["time_zone"] == "Asia/Tokyo"
    assert list_loaded_row_counts(tmp_path / "run", "c")[-1] == 500


def test_utc_hours_are_used_only_if_every_bank_has_them(tmp_path, banks):
    create_rows(time_zone=UTC).write_parquet(banks / "a.parquet")
    create_rows().write_csv(banks / "b.csv")
    output = simulate(tmp_path, "--laps", "1", expected_exit_code=1)
    assert "a.parquet" in output
    assert "--time-zone" in output

    create_rows().with_columns(pl.col("time").dt.epoch("s")).write_csv(banks / "b.csv")
    assert "in UTC at every bank" in simulate(tmp_path, "--laps", "1")
    assert load_input_options(tmp_path, "b") == {"utc_columns": ["time"]}


def list_loaded_row_counts(run_directory, bank):
    events = read_log_events(run_directory / "banks" / bank / "log.jsonl")
    return [event["row_count"] for event in events if event["event"] == "data_loaded"]


def test_running_bank_trains_on_its_replaced_file(tmp_path, banks):
    for name, row_count in {"a": 200, "b": 200, "c": 0, "d": 200}.items():
        create_rows()[:row_count].write_csv(banks / f"{name}.csv")
    spec = plan_simulation(
        find_bank_files(banks), SCHEMA, replica_count=1, model="tiny", lap_count=1
    )

    def complete_laps(cluster, lap_count):
        cluster.spec = replace(spec, rules=spec.rules.model_copy(update={"lap_count": lap_count}))
        state = asyncio.run(RunMonitor(cluster, None, ()).wait_for_completion())
        return state.list_accepted_turns("c")

    with LocalCluster(tmp_path / "run", spec) as cluster:
        assert not complete_laps(cluster, 1)
        pid = cluster.get_pid("c")
        create_rows().write_csv(tmp_path / "new.csv")
        (tmp_path / "new.csv").replace(banks / "c.csv")
        wait_until(lambda: list_loaded_row_counts(tmp_path / "run", "c") == [0, 200])
        assert complete_laps(cluster, 3)
        assert cluster.get_pid("c") == pid
