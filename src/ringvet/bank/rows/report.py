"""The output of `ringvet bank batches`."""

from datetime import UTC, datetime
from typing import Literal

import polars as pl

from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.history import LABEL
from ringvet.bank.rows.labels import IS_FRAUD, IS_PENDING
from ringvet.bank.rows.manifest import BatchKind, Manifest, load_manifest
from ringvet.consortium.config import BankConfig
from ringvet.data.schema import Schema
from ringvet.protocol.document import Document


class BatchReport(Document):
    number: int
    kind: BatchKind
    file: str
    import_time: datetime
    row_count: int
    state: Literal["stored", "withdrawn", "damaged"]


class StoreReport(Document):
    revision: int
    batches: tuple[BatchReport, ...]
    row_count: int = 0
    fraud_count: int = 0
    legitimate_count: int = 0
    """By a label."""
    matured_count: int = 0
    """Unlabelled, and legitimate by their age."""
    pending_count: int = 0

    def format_text(self) -> str:
        lines = [
            f"{'Batch':>6}  {'Imported (UTC)':<16}  {'Kind':<8}  {'Rows':>10}  State      File"
        ]
        lines += [
            f"{item.number:>6}  {item.import_time:%Y-%m-%d %H:%M}  {item.kind:<8}  "
            f"{item.row_count:>10,}  {item.state:<9}  {item.file}"
            for item in self.batches
        ]
        totals = (
            f"{self.row_count:,} rows: {self.fraud_count:,} fraud, {self.legitimate_count:,} "
            f"labelled legitimate, {self.matured_count:,} legitimate by age, "
            f"{self.pending_count:,} awaiting a label"
        )
        return "\n".join([*lines, totals])


def create_store_report(config: BankConfig, schema: Schema) -> StoreReport:
    rows = load_bank_rows(config, schema)
    manifest = rows.manifest if rows else load_manifest(config.state_directory) or Manifest()
    damaged = rows.history.damaged_batches if rows else manifest.list_batches("rows")
    batches = tuple(
        BatchReport(
            number=batch.number,
            kind=batch.kind,
            file=batch.source_name,
            import_time=datetime.fromtimestamp(batch.import_unix_nanoseconds // 10**9, UTC),
            row_count=batch.reported_count,
            state="withdrawn"
            if batch.is_withdrawn
            else "damaged"
            if batch in damaged
            else "stored",
        )
        for batch in manifest.batches
    )
    counts = {}
    if rows:
        counts = rows.index.select(
            row_count=pl.len(),
            fraud_count=IS_FRAUD.sum(),
            legitimate_count=LABEL.eq_missing(0).sum(),
            matured_count=(LABEL.is_null() & ~IS_PENDING).sum(),
            pending_count=IS_PENDING.sum(),
        ).row(0, named=True)
    return StoreReport(revision=manifest.revision, batches=batches, **counts)
