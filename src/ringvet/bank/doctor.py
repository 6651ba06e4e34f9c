"""The checks of `ringvet doctor` that read a bank's state directory."""

from collections.abc import Iterator

import polars as pl

from ringvet.bank.pruned_end_layers import EndLayerBackups
from ringvet.bank.rows.bank_rows import load_bank_rows
from ringvet.bank.rows.configured_files import list_configured_files
from ringvet.bank.rows.erased_keys import ERASED_KEY_FILE, read_erased_keys
from ringvet.bank.rows.history import History
from ringvet.bank.rows.importing import import_file
from ringvet.bank.rows.labels import IS_FRAUD, IS_PENDING, describe_label_delay
from ringvet.bank.rows.manifest import Manifest, get_row_directory, load_manifest
from ringvet.bank.rows.requests import DataHeldError
from ringvet.bank.rows.store import open_trial_store
from ringvet.consortium.bank_settings import load_bank_settings
from ringvet.consortium.config import BankConfig
from ringvet.consortium.findings import DoctorFinding
from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.model.inference.thresholds import DEFAULT_ALERT_RATE, count_required_rows

_SUBJECT = "stored rows"


def check_stored_rows(config: BankConfig) -> Iterator[DoctorFinding]:
    """Yield a finding for each damaged batch, and for files or rows that the bank does not use."""
    try:
        schema = load_bank_settings(config).data_schema
        manifest = load_manifest(config.state_directory) or Manifest()
        directory = get_row_directory(config.state_directory)
        history = History.load(directory, schema, manifest.batches)
        for batch in history.damaged_batches:
            message = (
                f"batch {batch.number}, from {batch.source_name}, is damaged and not used. Restore "
                "a bank backup, or import that file again."
            )
            yield DoctorFinding.fail(_SUBJECT, "batch_damaged", message)
        if read_erased_keys(directory) is None:
            message = (
                f"{directory / ERASED_KEY_FILE} is damaged, so expired rows may return. Restore a "
                "bank backup."
            )
            yield DoctorFinding.fail(_SUBJECT, "batch_damaged", message)
        for notice in manifest.notices:
            for text in notice.messages:
                yield DoctorFinding.warn(_SUBJECT, "data_ignored", f"{notice.source_name}: {text}")
        if config.input.id_columns and not (
            manifest.batches or list_configured_files(config, schema)
        ):
            message = f"no rows are stored, and {config.data_path} has no file to import"
            yield DoctorFinding.warn(_SUBJECT, "data_missing", message)
        yield from _check_waiting_files(config, schema, manifest)
    except (RingvetError, OSError):
        return  # diagnose_member reports an invalid kit, state directory or data path.


def check_settled_rows(config: BankConfig) -> Iterator[DoctorFinding]:
    """Yield a finding if late labels leave too few legitimate rows to train or calibrate on."""
    try:
        rows = load_bank_rows(config, load_bank_settings(config).data_schema)
    except (RingvetError, OSError):
        return  # diagnose_member reports an invalid kit or state directory.
    if rows is None:
        return
    is_usable = ~IS_FRAUD & pl.col("is_settled")
    count, pending_count = rows.index.select(count=is_usable.sum(), pending=IS_PENDING.sum()).row(0)
    if pending_count and count < (min_count := count_required_rows(DEFAULT_ALERT_RATE)):
        message = (
            f"{count:,} rows are settled as legitimate and {pending_count:,} await a label, since "
            f"{describe_label_delay(config.label_delay_days)}. The bank declines its turns without "
            f"a legitimate row, and an alert rate of {DEFAULT_ALERT_RATE} needs {min_count:,}. "
            "Import older transactions, or lower label_delay_days if your labels arrive sooner."
        )
        yield DoctorFinding.warn(_SUBJECT, "rows_unsettled", message)


def check_end_layer_backups(config: BankConfig) -> Iterator[DoctorFinding]:
    try:
        EndLayerBackups(config).check_directories()
    except (RingvetError, OSError) as error:
        yield DoctorFinding.fail("end_layer_backups", "backup_unavailable", str(error))


def _check_waiting_files(
    config: BankConfig, schema: Schema, manifest: Manifest
) -> Iterator[DoctorFinding]:
    files = [
        file for file in list_configured_files(config, schema) if not file.is_imported(manifest)
    ]
    for file in files:
        path, state = file.request.path, file.find_state(manifest)
        try:
            with open_trial_store(config, schema) as store:
                result = import_file(store, file.request)
        except DataHeldError as error:
            yield DoctorFinding.fail(_SUBJECT, "data_held", str(error))
        except DataError as error:
            # diagnose_member reads a data_path without ids.
            if path != config.data_path or manifest.has_ids or config.input.id_columns:
                yield DoctorFinding.fail(_SUBJECT, "data_not_loaded", str(error))
        else:
            if manifest.batches and not result.is_redelivery:
                cause = state and state.error
                cause = cause or "it does so once it runs and its disk has space for the rows"
                message = f"the bank has not loaded the present {path}: {cause}"
                yield DoctorFinding.warn(_SUBJECT, "data_not_loaded", message)
