"""Times `ringvet bank import` of one day beside many stored rows, and the bank's reload after it.

Usage: python benchmarks/daily_import.py [--row-count N] [--day-count N]
"""

import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

import polars as pl
import typer

from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.consortium.config import BankConfig, ReplicaAddress, save_config
from ringvet.consortium.local import provision_local_consortium
from ringvet.data.options import InputOptions
from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.rules import RingRules
from ringvet.settings import LearningSettings
from ringvet.simulation.generators import GENERATORS

COMMAND = Path(sys.executable).with_name("ringvet")
TIMED_DAY_COUNT = 3


def main(row_count: int = 2_000_000, day_count: int = 182) -> None:
    generator, total_day_count = GENERATORS["transactions"](0), day_count + TIMED_DAY_COUNT
    rows = generator.generate_test_set(row_count * total_day_count // day_count)
    schema, time_of_day = (
        generator.schema,
        pl.col("timestamp") - pl.col("timestamp").dt.truncate("1d"),
    )
    day = pl.int_range(pl.len()) % total_day_count
    first_day = pl.col("timestamp").min().dt.truncate("1d") - timedelta(total_day_count)
    rows = rows.with_columns(day=day, timestamp=first_day + pl.duration(days=day) + time_of_day)
    with TemporaryDirectory() as name:
        directory = Path(name)
        settings = LearningSettings(data_schema=schema, model=MODEL_PRESETS["tiny"])
        kits = provision_local_consortium(directory, ["a", "b"], ["r"], RingRules(), settings, 0)
        config = BankConfig(
            kit_directory=kits.banks["a"],
            state_directory=directory / "state",
            replicas=(ReplicaAddress(name="r", address="127.0.0.1:1"),),
            data_path=directory / "incoming",
            input=InputOptions(id_columns=("transaction_id",)),
        )
        save_config(config, directory / "bank.toml")
        paths = []
        for (index,), frame in rows.group_by("day", maintain_order=True):
            paths.append(directory / f"{index}.csv")
            frame.drop("day").write_csv(paths[-1], datetime_format="%F %T")

        def time_command(*arguments: str | Path) -> str:
            start_time = time.perf_counter()
            subprocess.run(
                [COMMAND, "bank", *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL
            )
            return f"{time.perf_counter() - start_time:.2f} s"

        print(f"{day_count} days in one command: {time_command('import', *paths[:day_count])}")
        print("one day:", ", ".join(time_command("import", path) for path in paths[day_count:]))
        fraud = rows.filter(pl.col(schema.label) == 1).tail(100)
        fraud.select("transaction_id", schema.label).write_csv(directory / "labels.csv")
        print(f"one file of labels: {time_command('import-labels', 'labels.csv')}")
        print(f"a redelivered day: {time_command('import', paths[0])}")
        start_time = time.perf_counter()
        stored = load_bank_rows(config, schema)
        assert stored is not None and stored.index.height == rows["transaction_id"].n_unique()
        stored.create_dataset().split_rows(settings.vetting.held_out_fraction)
        print(f"reload of {stored.index.height:,} rows: {time.perf_counter() - start_time:.2f} s")
        byte_count = sum(path.stat().st_size for path in config.state_directory.glob("rows/*"))
        print(f"stored: {byte_count / stored.index.height:.0f} bytes a row")


if __name__ == "__main__":
    typer.run(main)
