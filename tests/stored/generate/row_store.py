"""Writes row-store.tar.xz: a bank's row store, two backups of it, its files and its rows.

Usage: python row_store.py OUTPUT_DIRECTORY, with the released code and its tests on PYTHONPATH.
"""

import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import polars as pl

from ringvet.bank.rows.store_backup import copy_stored_rows
from ringvet.consortium.kits import SEED_FILE
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days


def write_archive(directory: Path, output_directory: Path) -> None:
    bank, amount = StoredBank(directory), pl.col("amount")
    rows = generate_days(0, 3, rows_per_day=40).with_columns(fraud=0)
    bank.import_labels(rows[:2], 1)
    bank.import_rows(rows[:40])
    bank.import_rows(rows[:80])
    bank.import_rows(rows[2:6].with_columns(amount + 1))
    bank.import_labels(rows[6:12], 1)
    bank.import_labels(rows[6:8], 0)
    bank.import_labels(rows[6:13], 1)
    bank.import_rows(rows[2:3], is_forced=True)
    copy_stored_rows(bank.config.state_directory, directory / "older")
    bank.delete_rows(rows[20:25])
    bank.withdraw_batch(bank.import_rows(generate_days(5, rows_per_day=10)).batch.number)
    columns = (*SCHEMA.columns, NumericColumn(name="risk"))
    bank.schema = grow_schema(SCHEMA, SCHEMA.model_copy(update={"columns": columns}))
    bank.config.data_path.mkdir()
    for factor in (1, 2, 3):  # The later files only replace the added values, and get no batch.
        rows.with_columns(risk=amount * factor).write_csv(bank.config.data_path / f"{factor}.csv")
    bank.import_configured_files()
    copy_stored_rows(bank.config.state_directory, directory / "newer")
    stored = bank.load_rows()
    index = stored.index.select("key", "label", "value_hash", "split_hash", "unix_seconds")
    values = pl.concat(stored.iterate_values(), how="diagonal")
    index.hstack(values).write_parquet(directory / "expected.parquet")
    (directory / "data-key.txt").write_text(stored.data_key)
    with tarfile.open(output_directory / "row-store.tar.xz", "w:xz") as tar:
        tar.add(bank.config.kit_directory / SEED_FILE, SEED_FILE)
        names = ("state/rows", "older", "newer", "data", "expected.parquet", "data-key.txt")
        for path in (*(directory / name for name in names), *directory.glob("file-*")):
            tar.add(path, path.relative_to(directory))


if __name__ == "__main__":
    with TemporaryDirectory() as name:
        write_archive(Path(name), Path(sys.argv[1]))
