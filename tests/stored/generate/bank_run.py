"""Writes a simulation whose banks have spent their rows. Needs released code: see ../README.md."""

import shutil
import sys
from contextlib import chdir
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import rows
import runs
from released_cli import VALIDITY
from version_3_run import run_main

from ringvet.consortium import authority, issuer
from ringvet.data.dataset import open_dataset
from ringvet.data.schema import load_schema

COMMANDS = (
    "schema infer stored/banks/east.csv --label fraud --exclude id --output stored/schema.toml",
    "simulate --data stored/banks --schema stored/schema.toml --output stored/run --replicas 1 "
    "--laps 1 --model tiny",
)


def write_run(output_directory):
    """The files have an id, which no release before 0.5.0 reads. West has too little fraud."""
    create_builder = issuer.create_builder
    for module in (authority, issuer):
        module.create_builder = lambda name, key, _: create_builder(name, key, VALIDITY)
    issuer.MAX_CLOCK_SKEW = timedelta(days=3650)
    with TemporaryDirectory() as directory, chdir(directory):
        (banks := Path("stored/banks")).mkdir(parents=True)
        for seed, (name, row_count) in enumerate((("east", 700), ("west", 60))):
            payments = rows.create_payments(row_count, seed).with_row_index("id")
            rows.write_iso_csv(payments, banks / f"{name}.csv")
        for command in COMMANDS:
            run_main(command)
        dataset = open_dataset(banks / "east.csv", load_schema(Path("stored/schema.toml")), "cache")
        np.save("stored/held-out.npy", dataset.split_rows(0.1)[1].get_first_rows(700, 700)[0])
        for pattern in ("banks/*/model", "banks/*/state/cache", "banks/*/state/calibrations"):
            for path in Path("stored/run").glob(pattern):
                shutil.rmtree(path)
        Path("stored/run/report.html").unlink()
        runs.write_archive("stored", Path())
        shutil.move("stored.tar.xz", output_directory / "bank-run.tar.xz")


if __name__ == "__main__":
    write_run(Path(sys.argv[1]).absolute())
