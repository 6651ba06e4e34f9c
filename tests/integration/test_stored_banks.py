"""Banks of 0.2.0 to 0.4.0 keep their rows, spent budgets and held-out rows.

Banks of 0.1.0 had neither budgets nor a copy of their rows; test_stored_runs.py resumes them.
"""

import json
import tarfile
from pathlib import Path

import numpy as np
import polars as pl
import pytest

from ringvet.bank.experts.privacy_budget import BudgetStore, store_entry
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.experts.training_jobs import create_budget_entry
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.bank.rows.requests import DataHeldError
from ringvet.consortium.config import load_bank_config
from ringvet.consortium.kits import load_settings
from ringvet.data.options import InputOptions
from ringvet.logs import read_log_events
from tests.stored.generate.rows import create_payments, write_iso_csv
from tests.support.commands import run_command
from tests.support.stored_archives import STORED_DIRECTORY, assign_free_ports

VERSIONS = pytest.mark.parametrize("version", [2, 3, 4])
STORED_ROWS = create_payments(700, 0).with_row_index("id")
ADDED_ROWS = create_payments(2500, 10).with_row_index("id", 700)


def extract_run(version, output_directory):
    with tarfile.open(
        Path(__file__).parents[1] / f"stored/version-{version}/bank-run.tar.xz"
    ) as tar:
        tar.extractall(output_directory, filter="tar")
    for path in output_directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(STORED_DIRECTORY, str(output_directory)))
    return output_directory / "stored"


def load_bank(directory, id_columns=()):
    config = load_bank_config(directory / "run/banks/east/bank.toml")
    config = config.model_copy(update={"input": InputOptions(id_columns=id_columns)})
    return config, load_settings(config.kit_directory)


def compute_spent_shares(config, settings):
    """Store the entry that maps the record to ids, if one is due."""
    budget = BudgetStore(config.state_directory)
    if budget.needs_migration(bool(config.input.id_columns)):
        latest = budget.entries[-1].header.submission
        entry = create_budget_entry("east", config, settings, latest, 0, None, None)
        store_entry(config.state_directory, entry)
    entries = BudgetStore(config.state_directory).list_current_entries()
    return RowMatcher(load_bank_rows(config, settings.data_schema)).compute_shares(entries).possible


@VERSIONS
@pytest.mark.parametrize("id_columns", [(), ("id",)], ids=["no_ids", "ids"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_spent_rows_stay_spent_and_held_out_rows_stay_held_out(
    tmp_path, version, id_columns, is_edited
):
    config, settings = load_bank(directory := extract_run(version, tmp_path), id_columns)
    rows = pl.concat([STORED_ROWS, ADDED_ROWS])
    write_iso_csv(rows.with_columns(pl.col("distance") + is_edited), config.data_path)

    import_configured_files(config, settings.data_schema)

    assert compute_spent_shares(config, settings).tolist() == [1] * 700 + [is_edited] * 2500
    assert not (config.state_directory / "accepted-data").exists()
    if not is_edited:
        dataset = load_bank_rows(config, settings.data_schema).select_dataset(
            pl.col("position") < 700
        )
        held_out = dataset.split_rows(0.1)[1].get_first_rows(700, 700)[0]
        np.testing.assert_array_equal(held_out, np.load(directory / "held-out.npy"))


@pytest.mark.parametrize("version", [3, 4])
def test_accepted_copy_is_used_while_the_data_file_is_held(tmp_path, version):
    config, settings = load_bank(extract_run(version, tmp_path))
    write_iso_csv(STORED_ROWS.head(690), config.data_path)

    with pytest.raises(DataHeldError, match="truncated"):
        import_configured_files(config, settings.data_schema)

    assert compute_spent_shares(config, settings).tolist() == [1] * 700


@VERSIONS
def test_run_resumes_with_ids_and_trains_an_expert_on_the_added_rows_only(tmp_path, version):
    assign_free_ports(directory := extract_run(version, tmp_path))
    write_iso_csv(pl.concat([STORED_ROWS, ADDED_ROWS]), directory / "banks/east.csv")
    lap_count = json.loads((directory / "run/report.json").read_text())["lap_count"]
    arguments = "--data banks --schema schema.toml --output run --laps 1 --id-column id"

    run_command("simulate", *arguments.split(), cwd=directory)

    events = read_log_events(directory / "run/banks/east/log.jsonl")
    spent_counts = [item["row_count"] for item in events if item["event"] == "privacy_budget_spent"]
    assert spent_counts == [700, 2500]
    assert json.loads((directory / "run/report.json").read_text())["lap_count"] > lap_count
    run_command("ledger", "verify", "run/ledger.jsonl", cwd=directory)
