"""Runs the commands of `ringvet bank` in this process, and reads the rows that they store.

This is the only module of the comparison with row_model.py that imports ringvet.
"""

import io
import json
import shutil
import time
from contextlib import ExitStack, contextmanager, redirect_stderr, redirect_stdout, suppress
from datetime import datetime, timedelta
from functools import cache
from unittest.mock import patch

import numpy as np
import polars as pl
import typer.main

from ringvet.bank.experts.privacy_budget import BudgetStore, EntryHeader, SubmissionId, store_entry
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files
from ringvet.cli.main import app
from ringvet.consortium.bank_settings import (
    load_adopted_settings,
    load_bank_settings,
    store_adopted_settings,
)
from ringvet.consortium.config import BankConfig, ReplicaAddress, save_config
from ringvet.consortium.local import provision_local_consortium
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema, create_time_columns
from ringvet.errors import RingvetError
from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from tests.support.row_model import LABEL_DELAY_DAYS

SECONDS_PER_DAY = 86_400
FIRST_DAY = time.time_ns() // (SECONDS_PER_DAY * 10**9)
"""Day 0 of a sequence, in days since 1970. The kit's certificates are valid from then."""
FIRST_TRANSACTION_TIME = datetime(1970, 1, 1, 13) + timedelta(FIRST_DAY - 1)
get_command = cache(lambda: typer.main.get_command(app))


@cache
def create_kit(directory, has_times):
    """The column serial repeats the id, of which the store has only a hash."""
    columns = [NumericColumn(name=name, center=50, scale=50) for name in ("serial", "amount")]
    columns += create_time_columns("time") if has_times else ()
    schema = Schema(label="fraud", columns=tuple(columns))
    settings = LearningSettings(data_schema=schema, model=MODEL_PRESETS["tiny"])
    directory /= f"kits-{has_times}"
    kits = provision_local_consortium(directory, ["a", "b"], ["r"], RingRules(), settings, 0)
    return kits.banks["a"]


class CommandBank:
    def __init__(self, directory, has_times, retention_days):
        self.directory, self.has_times, self.day = directory, has_times, 0
        self.config = BankConfig(
            kit_directory=create_kit(directory.parent, has_times),
            state_directory=directory / "state",
            replicas=(ReplicaAddress(name="r", address="127.0.0.1:1"),),
            data_path=directory / "incoming",
            label_delay_days=LABEL_DELAY_DAYS,
            retention_days=retention_days,
            input=InputOptions(id_columns=("id",)),
        )
        self.config.data_path.mkdir(parents=True)
        self.config.state_directory.mkdir()
        save_config(self.config, directory / "bank.toml")
        options = InputOptions(id_columns=("id",), fraud_values=("0",), legitimate_values=("1",))
        save_config(self.config.model_copy(update={"input": options}), directory / "inverted.toml")
        self.schema = load_bank_settings(self.config).data_schema

    @contextmanager
    def patch_environment(self):
        """Make the wall clock follow self.day, and skip fsync, since no step loses power."""
        origin = time.monotonic_ns() - FIRST_DAY * SECONDS_PER_DAY * 10**9

        def get_time_ns():
            return time.monotonic_ns() - origin + self.day * SECONDS_PER_DAY * 10**9

        with ExitStack() as stack:
            stack.enter_context(patch("time.time_ns", get_time_ns))
            stack.enter_context(patch("time.time", lambda: get_time_ns() / 10**9))
            stack.enter_context(patch("os.fsync", lambda _: None))
            yield

    def run_command(self, *arguments, is_inverted=False):
        """Return whether `ringvet bank ARGUMENTS` succeeded, and what it printed."""
        config_path = self.directory / ("inverted.toml" if is_inverted else "bank.toml")
        arguments = ["bank", *map(str, arguments), "--config", str(config_path)]
        with redirect_stdout(output := io.StringIO()), redirect_stderr(errors := io.StringIO()):
            try:
                is_successful = not get_command().main(arguments, standalone_mode=False)
            except (RingvetError, OSError) as error:
                is_successful = False
                errors.write(f"error: {error}")
        return is_successful, output.getvalue() + (
            "" if "--json" in arguments else errors.getvalue()
        )

    def get_report(self):
        is_successful, output = self.run_command("batches", "--json")
        assert is_successful, output
        return json.JSONDecoder().raw_decode(output[output.index("{\n") :])[0]

    def write_table(self, table, path, generator):
        """Write the records in a random order, as CSV or Parquet by the suffix of path."""
        records = generator.sample(table.records, len(table.records))
        columns = {"id": [f"T{item.id}" for item in records]}
        if table.kind == "rows":
            columns["serial"] = [item.id for item in records]
            columns["amount"] = [item.amount for item in records]
            if self.has_times:
                columns["time"] = [
                    FIRST_TRANSACTION_TIME + timedelta(item.day, 317 * (item.id % 100) + 1)
                    for item in records
                ]
            if records[0].risk is not None:
                columns["risk"] = [item.risk for item in records]
        if table.kind != "deletion":
            columns["fraud"] = pl.Series([item.label for item in records], dtype=pl.Int64)
        if table.note:
            columns["note"] = [table.note] * len(records)
        path.parent.mkdir(exist_ok=True)
        frame = pl.DataFrame(columns)
        frame.write_csv(path) if path.suffix == ".csv" else frame.write_parquet(path)

    def poll_data_path(self):
        """Do what a running bank does when a file of data_path has stopped changing."""
        with suppress(RingvetError), redirect_stdout(io.StringIO()):
            import_configured_files(self.config, self.schema)

    def add_risk_column(self):
        """Do what a running bank does when it adopts an amendment."""
        adopted = load_adopted_settings(self.config)
        column = NumericColumn(name="risk", center=0, scale=100, is_added=True)
        schema = adopted.settings.data_schema
        self.schema = Schema(label=schema.label, columns=(*schema.columns, column))
        settings = adopted.settings.model_copy(update={"data_schema": self.schema})
        store_adopted_settings(self.config, adopted.model_copy(update={"settings": settings}))

    def lose_disk(self):
        for directory in (self.config.state_directory, self.config.data_path):
            shutil.rmtree(directory)
            directory.mkdir()
        if self.schema.columns[-1].is_added:
            self.add_risk_column()

    def damage_batch(self, generator):
        """Flip a bit of one stored file. Undo that unless `bank batches` then lists damage."""
        paths = (self.config.state_directory / "rows").rglob("*")
        paths = [path for path in paths if path.is_file() and path.stat().st_size]
        paths = [path for path in paths if "manifest" not in path.name]
        paths.sort(key=lambda path: (path.stat().st_size, path.suffix))
        for path in generator.sample(paths, min(3, len(paths))):
            data = bytearray(original := path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
            with suppress(AssertionError):
                if any(batch["state"] == "damaged" for batch in self.get_report()["batches"]):
                    return
            path.write_bytes(original)

    def spend_budget(self, generation):
        """Charge every current row, as the training of an expert does."""
        rows = load_bank_rows(self.config, self.schema)
        submission = SubmissionId(generation=generation)
        header = EntryHeader(base=None, submission=submission, epoch=0, prior_digests=())
        entry = RowMatcher(rows).create_entry(header, np.ones(rows.index.height, bool))
        store_entry(self.config.state_directory, entry)

    def read_rows(self):
        """Return (id, day or None, amount, risk, label, is_mature, is_spent) of each row."""
        with redirect_stdout(io.StringIO()):
            rows = load_bank_rows(self.config, self.schema)
        if rows is None or rows.index.is_empty():
            return []
        entries = BudgetStore(self.config.state_directory).list_current_entries()
        shares = RowMatcher(rows).compute_shares(entries).known if entries else None
        values = [item for frame in rows.iterate_values() for item in frame.to_dicts()]
        states = zip(values, rows.index["label"], rows.index["is_mature"], strict=True)
        return [
            (
                int(item["serial"]),
                (item["time"] - FIRST_TRANSACTION_TIME).days if self.has_times else None,
                item["amount"],
                item.get("risk"),
                label,
                is_mature,
                shares is not None and bool(shares[index]),
            )
            for index, (item, label, is_mature) in enumerate(states)
        ]
