"""`simulate` drops no bank and no input option, and a bank follows changes of its file."""

import asyncio
import gzip
import json
import shutil
import tomllib
from dataclasses import replace
from datetime import UTC

import polars as pl
import pytest

from ringvet.data.schema import save_schema
from ringvet.logs import read_log_events
from ringvet.model.export import load_manifest
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.planning import find_bank_files, plan_simulation
from ringvet.simulation.run import RunMonitor
from tests.support.commands import run_command, wait_until
from tests.support.simulate_inputs import SCHEMA, create_rows, simulate


def load_input_options(directory, bank):
    return tomllib.loads((directory / "run/banks" / bank / "bank.toml").read_text()).get("input")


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
    create_rows(300, seed=1).write_parquet(banks / "c/part-1.parquet")
    for _ in range(2):
        assert "has changed" not in simulate(tmp_path, "--laps", "1")
        assert json.loads((tmp_path / "run/report.json").read_text())["lap_count"] == 2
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
    assert "in UTC at every bank" in simulate(tmp_path, "--laps", "1", "--timestamp-format", "%s")
    assert load_input_options(tmp_path, "b") == {"timestamp_format": "%s", "utc_columns": ["time"]}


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


def test_daily_files_and_late_labels_are_imported_and_trained_by_a_repeated_command(
    tmp_path, banks
):
    def deliver_days(first_row, end_row):
        for name in "abc":
            rows = create_rows(900, seed=ord(name)).with_row_index("id")[first_row:end_row]
            for root, frame in (
                (banks, rows.drop("y")),
                (tmp_path / "labels", rows.filter(y=1)["id", "y"]),
            ):
                (root / name).mkdir(parents=True, exist_ok=True)
                frame.write_csv(root / name / f"from-{first_row}.csv")

    def run_and_describe():
        simulate(
            tmp_path,
            "--laps",
            "1",
            "--id-column",
            "id",
            "--labels",
            "labels",
            "--label-delay-days",
            "10",
        )
        config_path = tmp_path / "run/banks/a/bank.toml"
        store = json.loads(
            run_command("bank", "batches", "--json", "--config", config_path, cwd=tmp_path)
        )
        lap_count = json.loads((tmp_path / "run/report.json").read_text())["lap_count"]
        model_id = load_manifest(tmp_path / "run/banks/a/model").identity.model_id
        return lap_count, store["row_count"], store["fraud_count"], model_id

    labels = create_rows(900, seed=ord("a"))["y"]
    deliver_days(0, 600)
    *counts, first_id = run_and_describe()
    assert counts == [1, 600, labels[:600].sum()]

    assert (
        load_manifest(tmp_path / "run/banks/a/model").input_options.stored_format.separator == ","
    )

    deliver_days(600, 900)
    *counts, second_id = run_and_describe()
    assert counts == [2, 900, labels.sum()] and second_id != first_id

    shutil.copy(banks / "a/from-0.csv", banks / "a/redelivered.csv")
    assert run_and_describe() == (*counts, second_id)


def test_banks_with_one_content_and_labels_of_an_unknown_bank_are_refused(tmp_path, banks):
    for name in "ab":
        create_rows().with_row_index("id").write_csv(banks / f"{name}.csv")
    (tmp_path / "labels/c").mkdir(parents=True)

    assert "a.csv and banks/b.csv have the same content" in simulate(tmp_path, expected_exit_code=1)
    options = "--labels", "labels", "--id-column", "id"
    assert "labels/c belongs to no bank" in simulate(tmp_path, *options, expected_exit_code=1)
    assert not (tmp_path / "run").exists()
