"""A bank's row store, used as the commands of `ringvet bank` use it."""

import itertools
from datetime import datetime, timedelta

import numpy as np
import polars as pl

from ringvet.bank.rows import removal
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import import_configured_files, list_configured_files
from ringvet.bank.rows.importing import import_file
from ringvet.bank.rows.requests import ImportRequest
from ringvet.bank.rows.store import open_store, open_trial_store
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.consortium.local import provision_local_consortium
from ringvet.data.options import InputOptions
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema, create_time_columns
from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings

SCHEMA = Schema(
    label="fraud",
    columns=(
        NumericColumn(name="amount", center=20, log_threshold=1),
        NumericColumn(name="age", center=50, scale=20),
        CategoricalColumn(name="shop", levels=("a", "b", "c")),
        *create_time_columns("time"),
    ),
)
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])
FIRST_DAY = datetime(2025, 1, 1)


def generate_days(first_day, day_count=1, rows_per_day=200):
    """Return transactions of which 5% are fraud. A day always has the same rows."""
    frames = []
    for day in range(first_day, first_day + day_count):
        rng = np.random.default_rng(day)
        seconds = np.sort(rng.integers(0, 86_400, rows_per_day)).tolist()
        columns = {
            "id": [f"T{day}-{index}" for index in range(rows_per_day)],
            "time": [FIRST_DAY + timedelta(day, item) for item in seconds],
            "amount": rng.lognormal(3, 1, rows_per_day).round(2),
            "age": rng.integers(18, 80, rows_per_day),
            "shop": rng.choice(["a", "b", "c"], rows_per_day),
            "fraud": (rng.random(rows_per_day) < 0.05).astype(int),
        }
        frames.append(pl.DataFrame(columns))
    return pl.concat(frames)


def list_hold_reasons(config, schema):
    """Return why the bank would hold its data file, without importing it."""
    (file,) = list_configured_files(config, schema)
    request = ImportRequest(**vars(file.request) | {"is_confirmed": True})
    with open_trial_store(config, schema) as store:
        return list(import_file(store, request).waived_reasons)


class StoredBank:
    def __init__(self, directory, id_columns=("id",), **fields):
        kits = provision_local_consortium(directory, ["a", "b"], ["r"], RingRules(), SETTINGS, 0)
        self.directory, self._file_numbers = directory, itertools.count()
        self.schema = SCHEMA
        self.config = BankConfig(
            kit_directory=kits.banks["a"],
            state_directory=directory / "state",
            replicas=(ReplicaAddress(name="r", address="127.0.0.1:1"),),
            data_path=directory / "data",
            input=InputOptions(id_columns=id_columns),
            **fields,
        )

    def update_config(self, **fields):
        self.config = self.config.model_copy(update=fields)

    def write_file(self, frame, suffix=".csv"):
        path = self.directory / f"file-{next(self._file_numbers)}{suffix}"
        frame.write_csv(path) if suffix == ".csv" else frame.write_parquet(path)
        return path

    def import_rows(self, source, kind="rows", **flags):
        path = self.write_file(source) if isinstance(source, pl.DataFrame) else source
        with open_store(self.config, self.schema) as store:
            result = import_file(store, ImportRequest(path, kind, self.config.input, **flags))
            store.commit()
        return result

    def import_labels(self, rows, label, **flags):
        return self.import_rows(rows.select("id", fraud=label), "labels", **flags)

    def delete_rows(self, rows):
        with open_store(self.config, self.schema) as store:
            removal.delete_rows(store, self.write_file(rows.select("id")))
            store.commit()

    def withdraw_batch(self, number):
        with open_store(self.config, self.schema) as store:
            removal.withdraw_batch(store, number)
            store.commit()

    def import_configured_files(self, **flags):
        results = []
        import_configured_files(self.config, self.schema, results.append, **flags)
        return results

    def load_rows(self):
        return load_bank_rows(self.config, self.schema)

    def list_rows(self):
        """Return the current rows in the form of describe_rows."""
        rows = self.load_rows()
        if rows is None or rows.index.is_empty():
            return []
        return describe_rows(
            pl.concat(rows.iterate_values()).with_columns(fraud=rows.index["label"])
        )


def describe_rows(*frames):
    rows = pl.concat(frames, how="diagonal_relaxed")
    return sorted(
        rows.select("time", "amount", "age", "shop", "fraud").rows(), key=lambda row: row[:4]
    )
