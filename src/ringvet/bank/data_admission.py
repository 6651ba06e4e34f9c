"""Accepts a bank's data file, or holds it until it is corrected or the operator confirms it."""

import time
from contextlib import suppress
from pathlib import Path

from ringvet.bank.accepted_data import (
    DATA_DIRECTORY,
    AcceptedData,
    copy_data_file,
    get_accepted_config,
    load_accepted_data,
    remove_unused_copies,
    store_accepted_data,
)
from ringvet.bank.data_file import compute_source_key, open_bank_dataset, prune_bank_cache
from ringvet.bank.data_inspection import inspect_data_file
from ringvet.bank.private_files import encode_private_file, read_private_file
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError
from ringvet.data.reading_errors import convert_unexpected_errors
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE
from ringvet.vetting.settings import LearningSettings

_CONFIRMATION_FILE = "confirmation.bin"
_FAILURE_FILE = "failure.bin"


class DataHeldError(DataError):
    """A valid data file differs from the accepted one in a way that requires confirmation."""


class LoadFailure(Document):
    source_key: Digest
    message: str


def admit_data_file(config: BankConfig, settings: LearningSettings) -> None:
    """Make config.data_path the accepted data. After any error the previous data stays accepted."""
    directory, schema = config.state_directory, settings.data_schema
    source_key, accepted = compute_source_key(config, schema), load_accepted_data(directory)
    is_unchanged = accepted and accepted.summary.source_digest == source_key
    try:
        if accepted and is_unchanged and accepted.has_intact_copy(directory):
            return
        candidate = validate_replacement(config, settings)
        with convert_unexpected_errors(config.data_path):
            candidate = copy_data_file(config, schema, candidate)
            # Encoding precedes the commit, so that the accepted rows always open on a full disk.
            open_bank_dataset(candidate.create_config(config), schema)
        # A confirmation waives a comparison with the accepted rows, so it must not outlive them.
        if not _is_confirmed(config, candidate):
            _get_path(config, _CONFIRMATION_FILE).unlink(missing_ok=True)
        update = {"acceptance_unix_nanoseconds": time.time_ns()}
        summary = candidate.summary.model_copy(update=update)
        store_accepted_data(directory, candidate.model_copy(update={"summary": summary}))
        _get_path(config, _FAILURE_FILE).unlink(missing_ok=True)
        if _is_confirmed(config, candidate):
            _get_path(config, _CONFIRMATION_FILE).unlink()
    except (RingvetError, OSError) as error:
        with suppress(RingvetError, OSError):  # The disk may be full.
            failure = LoadFailure(source_key=source_key, message=str(error))
            _store_document(config, _FAILURE_FILE, failure)
        raise
    finally:
        remove_unused_copies(accepted_config := get_accepted_config(config))
        prune_bank_cache(accepted_config)


def validate_replacement(config: BankConfig, settings: LearningSettings) -> AcceptedData:
    """Return the record for config.data_path; raise DataHeldError if it lacks a confirmation."""
    candidate, reasons = inspect_data_file(config, settings)
    if reasons and not _is_confirmed(config, candidate):
        if get_accepted_config(config).input != config.input:
            reasons.append("the previous rows were read with other options than [input] has now")
        raise DataHeldError(
            f"{config.data_path} does not replace the bank's previous rows and models: "
            f"{'; '.join(reasons)}. Correct the file, or run `ringvet bank confirm-data` if the "
            "change is intended."
        )
    return candidate


def confirm_data_file(config: BankConfig, settings: LearningSettings) -> list[str]:
    """Let the bank accept the present content of config.data_path. Return the reasons waived."""
    candidate, reasons = inspect_data_file(config, settings)
    if reasons:
        _get_path(config, _FAILURE_FILE).unlink(missing_ok=True)
        _store_document(config, _CONFIRMATION_FILE, candidate)
    return reasons


def load_confirmation(config: BankConfig) -> AcceptedData | None:
    content = read_private_file(_get_path(config, _CONFIRMATION_FILE), AcceptedData)
    return content[0] if content else None


def is_data_file_accepted(config: BankConfig, schema: Schema) -> bool:
    accepted, key = load_accepted_data(config.state_directory), compute_source_key(config, schema)
    return accepted is not None and accepted.summary.source_digest == key


def find_load_failure(config: BankConfig, schema: Schema) -> str | None:
    """Return the error of the bank's last attempt to accept the present data file, if it failed."""
    content = read_private_file(_get_path(config, _FAILURE_FILE), LoadFailure)
    if content and content[0].source_key == compute_source_key(config, schema):
        return content[0].message
    return None


def _is_confirmed(config: BankConfig, candidate: AcceptedData) -> bool:
    confirmed = load_confirmation(config)
    return confirmed is not None and confirmed.has_same_rows(candidate)


def _get_path(config: BankConfig, name: str) -> Path:
    return config.state_directory / DATA_DIRECTORY / name


def _store_document(config: BankConfig, name: str, document: Document) -> None:
    create_directory(config.state_directory / DATA_DIRECTORY, 0o700)
    write_atomically(_get_path(config, name), encode_private_file(document), PRIVATE_FILE_MODE)
