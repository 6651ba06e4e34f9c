"""Imports the files of data_path and labels_path that are new or have changed."""

import os
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from ringvet.bank.rows.accepted_copy import remove_accepted_copy
from ringvet.bank.rows.batch_files import is_file_intact
from ringvet.bank.rows.clock import has_time_column
from ringvet.bank.rows.importing import compute_request_digest, import_file
from ringvet.bank.rows.manifest import Manifest, SourceState, get_row_directory, load_manifest
from ringvet.bank.rows.migration import migrate_accepted_copy
from ringvet.bank.rows.requests import DataHeldError, ImportRequest, ImportResult
from ringvet.bank.rows.store import RowStore, has_expired_rows, list_unused_files, open_store
from ringvet.consortium.config import BankConfig
from ringvet.data.errors import DataError
from ringvet.data.file_lists import get_input_status, list_input_files
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.protocol.document import compute_digest

_UNSETTLED_STATUS_KEY = compute_digest(b"")


@dataclass(frozen=True)
class ConfiguredFile:
    request: ImportRequest
    path_key: str
    status_key: str
    """Changes with the file's status, the input options and the added columns. It needs no row."""
    has_status: bool
    """False for a dangling link, for example. The import reports the cause."""

    def find_state(self, manifest: Manifest) -> SourceState | None:
        state = manifest.sources.get(self.path_key)
        return state if state and state.status_key == self.status_key else None

    def is_imported(self, manifest: Manifest) -> bool:
        return (state := self.find_state(manifest)) is not None and state.error is None


def list_configured_files(config: BankConfig, schema: Schema) -> list[ConfiguredFile]:
    """Return the files in the order of their import. Raises DataError if data_path has none.

    With ids, a file may be removed once it is imported, so an absent path is then no error.
    """
    requests, options = [], config.input
    if not options.id_columns:
        requests.append(ImportRequest(config.data_path, "rows", options))
    elif config.data_path.exists():
        paths = list_input_files(
            config.data_path, [*schema.required_source_names, schema.label, *options.id_columns]
        )
        requests += [ImportRequest(path, "rows", options) for path in paths]
    if config.labels_path and config.labels_path.exists():
        paths = list_input_files(config.labels_path, ())
        requests += [ImportRequest(path, "labels", options) for path in paths]
    reading = _encode_reading(config, schema.optional_source_names)
    return [_describe_file(replace(request, is_configured=True), reading) for request in requests]


def _encode_reading(config: BankConfig, optional_names: Sequence[str]) -> bytes:
    """The files are read again for the values of a column that has been added."""
    return config.input.to_bytes() + "\0".join(sorted(optional_names)).encode()


def are_files_read_again(config: BankConfig, schema: Schema) -> bool:
    """Return whether several imported files must be read again, only for added columns."""
    if not (names := schema.optional_source_names):
        return False
    manifest = load_manifest(config.state_directory) or Manifest()
    files = [
        file
        for file in list_configured_files(config, schema)
        if file.path_key in manifest.sources and not file.find_state(manifest)
    ]
    readings = (_encode_reading(config, names[:count]) for count in reversed(range(len(names))))
    return len(files) > 1 and any(
        _describe_file(file.request, reading).is_imported(manifest)
        for reading in readings
        for file in (files[0], files[-1])
    )


def _describe_file(request: ImportRequest, reading: bytes) -> ConfiguredFile:
    try:
        status = get_input_status(request.path)
    except (DataError, OSError):
        if not request.options.id_columns:
            raise
        status = None
    path_key = compute_digest(request.kind.encode() + os.fsencode(request.path))
    status_key = compute_digest(repr(status).encode() + reading)
    return ConfiguredFile(request, path_key, status_key, status is not None)


def import_configured_files(
    config: BankConfig,
    schema: Schema,
    on_import: Callable[[ImportResult], None] = lambda _: None,
    is_confirmed: bool = False,
    verifies_batches: bool = False,
    timeout_seconds: float = -1,
    settled_statuses: Mapping[str, str] | None = None,
    on_error: Callable[[Exception], None] | None = None,
) -> None:
    """Import each file that has not been. One that fails is skipped.

    Each error of a file goes to on_error. Without that, the first is raised at the end.
    With settled_statuses, a file waits unless its status_key is there, under its path_key.

    With verifies_batches, the files of damaged batches are imported again, the batch files
    that a crash has left behind are deleted, and a clock that 0.5.0 stored is computed again.
    """
    manifest = load_manifest(config.state_directory)
    if manifest and not has_expired_rows(config, manifest) and are_files_imported(config, schema):
        directory = get_row_directory(config.state_directory)
        digests = (digest for batch in manifest.batches for digest in batch.file_digests)
        if not verifies_batches or (
            all(is_file_intact(directory, digest) for digest in digests)
            and not list_unused_files(directory, manifest)
            and (manifest.newest_row_unix_seconds or not has_time_column(schema))
        ):
            return
    with open_store(config, schema, timeout_seconds) as store:
        migrate_accepted_copy(store)
        store.commit()
        errors: list[Exception] = []
        try:
            files, on_error = list_configured_files(config, schema), on_error or errors.append
            _import_files(store, files, settled_statuses, on_import, on_error, is_confirmed)
            if errors:
                raise errors[0]
        finally:
            if store.manifest.list_batches("rows"):
                remove_accepted_copy(config.state_directory)


def _import_files(
    store: RowStore,
    files: Sequence[ConfiguredFile],
    settled_statuses: Mapping[str, str] | None,
    on_import: Callable[[ImportResult], None],
    on_error: Callable[[Exception], None],
    is_confirmed: bool,
) -> None:
    damaged_digests = {batch.source_digest for batch in store.history.damaged_batches}
    path_keys = {file.path_key for file in files}
    waiting_files: list[ConfiguredFile] = []

    def set_state(file: ConfiguredFile, **fields: Any) -> None:
        states = {key: item for key, item in store.manifest.sources.items() if key in path_keys}
        states[file.path_key] = SourceState(**{"status_key": file.status_key} | fields)
        store.update_manifest(sources=states)

    def find_arrival_time(file: ConfiguredFile) -> int | None:
        """If the file was replaced since, import_file finds the time by its content."""
        state = store.manifest.sources.get(file.path_key)
        is_current = state and state.status_key in (file.status_key, _UNSETTLED_STATUS_KEY)
        return state.arrival_unix_nanoseconds if state and is_current else None

    def record_error(file: ConfiguredFile, error: Exception) -> None:
        states, digest, time = store.manifest.sources, None, find_arrival_time(file)
        if isinstance(error, DataHeldError):
            digest, time = error.batch.source_digest, error.request.arrival_unix_nanoseconds
        else:
            with suppress(DataError, OSError):
                digest = compute_request_digest(store, file.request)
            if (state := states.get(file.path_key)) and digest in (None, state.source_digest):
                time = state.arrival_unix_nanoseconds
        time = time or store.choose_import_time()
        times = {item.arrival_unix_nanoseconds for item in states.values()}
        held = {key: item for key, item in store.manifest.held_digests.items() if key in times}
        if isinstance(error, DataHeldError):
            held[time] = error.batch.content_digest
        store.update_manifest(held_digests=held)
        text = str(error).encode(errors="backslashreplace").decode()
        set_state(file, error=text, source_digest=digest, arrival_unix_nanoseconds=time)

    def reserve_positions() -> None:
        for file in waiting_files:
            state = store.manifest.sources.get(file.path_key)
            if not (state and state.arrival_unix_nanoseconds):
                time = store.choose_import_time()
                set_state(file, status_key=_UNSETTLED_STATUS_KEY, arrival_unix_nanoseconds=time)

    for file in files:
        state = file.find_state(store.manifest)
        if state and state.error is None and state.source_digest not in damaged_digests:
            continue
        if settled_statuses is not None and settled_statuses.get(file.path_key) != file.status_key:
            waiting_files.append(file)
            continue
        # A file that settles or is confirmed later must not undo the files after it.
        reserve_positions()
        arrival_time = find_arrival_time(file)
        request = replace(
            file.request, is_confirmed=is_confirmed, arrival_unix_nanoseconds=arrival_time
        )
        try:
            result = import_file(store, request)
            set_state(file, source_digest=result.batch.source_digest)
            store.commit()
        except (RingvetError, OSError) as error:
            store.discard_changes()
            reserve_positions()
            record_error(file, error)
            with suppress(RingvetError, OSError):  # The disk may be full.
                store.commit()
            on_error(error)
        else:
            on_import(result)


def list_import_errors(config: BankConfig, schema: Schema) -> list[str]:
    """Return why the bank did not import some of the present files."""
    manifest = load_manifest(config.state_directory) or Manifest()
    states = (file.find_state(manifest) for file in list_configured_files(config, schema))
    return [state.error for state in states if state and state.error]


def has_unexamined_files(config: BankConfig, schema: Schema) -> bool:
    manifest = load_manifest(config.state_directory) or Manifest()
    return not all(file.find_state(manifest) for file in list_configured_files(config, schema))


def are_files_imported(config: BankConfig, schema: Schema) -> bool:
    manifest = load_manifest(config.state_directory) or Manifest()
    with suppress(DataError):
        return all(file.is_imported(manifest) for file in list_configured_files(config, schema))
    return False
