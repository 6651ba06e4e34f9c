"""Reads one file into the row store, unless the store has had its content before."""

from dataclasses import replace

from ringvet.bank.rows.added_values import list_added_names
from ringvet.bank.rows.appending import append_batch, describe_redelivery, replace_rows
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.requests import ImportRequest, ImportResult, require_id_columns
from ringvet.bank.rows.source_files import (
    ParsedFile,
    describe_batch,
    get_source_name,
    parse_label_file,
    parse_row_file,
)
from ringvet.bank.rows.store import RowStore
from ringvet.data.errors import SourceError
from ringvet.data.file_lists import compute_input_digest, get_input_status
from ringvet.data.reading_errors import convert_unexpected_errors


def import_file(store: RowStore, request: ImportRequest) -> ImportResult:
    """Add the file to store, without a commit.

    Raises DataError if it is invalid or held. The store's changes must then be discarded.
    """
    path = request.path
    if not request.is_configured or request.kind == "labels" or store.manifest.has_ids:
        require_id_columns(request.options, str(path))
    with convert_unexpected_errors(path):
        status, source_digest = get_input_status(path), compute_request_digest(store, request)
        matches = _list_source_matches(store, request, source_digest)
        if matches and not any(_may_differ(store, request, item) for item in matches):
            result = _report_redelivery(store, request, matches)
        else:
            parsed = _parse_file(store, request)
            batch = describe_batch(
                store.schema, request.kind, path.absolute(), source_digest, request.options, parsed
            )
            if get_input_status(path) != status:
                raise SourceError(f"{path} changed while it was read. Retry when it is complete.")
            result = _import_parsed_file(store, request, batch, parsed, matches)
    name = get_source_name(path)
    store.record_notice(name, source_digest, result.notices)
    return replace(result, source_name=name)


def compute_request_digest(store: RowStore, request: ImportRequest) -> str:
    names = [*store.schema.source_names, store.schema.label, *request.options.id_columns]
    return compute_input_digest(request.path, names)


def _list_batches(store: RowStore, request: ImportRequest) -> list[Batch]:
    """Return the batches of which the file may be a redelivery."""
    key = (request.kind, bool(request.options.id_columns))
    batches = () if request.is_forced else store.manifest.batches
    return [batch for batch in batches if (batch.kind, batch.has_ids) == key]


def _list_source_matches(store: RowStore, request: ImportRequest, digest: str) -> list[Batch]:
    """Return the batches of the file with digest, and the others that have their content."""
    batches = _list_batches(store, request)
    tables = {item.table_digest for item in batches if item.source_digest == digest} - {None}
    return [item for item in batches if item.source_digest == digest or item.table_digest in tables]


def _may_differ(store: RowStore, request: ImportRequest, earlier: Batch) -> bool:
    """Return whether another reading of the file of earlier may give other rows than it has."""
    return not earlier.is_withdrawn and (
        earlier.input != request.options
        or not store.is_batch_intact(earlier)
        or _lacks_columns(store, earlier)
    )


def _lacks_columns(store: RowStore, batch: Batch) -> bool:
    names = set(store.schema.optional_source_names) if batch.kind == "rows" else set()
    return bool(names) and not names <= set(
        list_added_names(store.directory, batch.values_digest, store.schema)
    )


def _import_parsed_file(
    store: RowStore, request: ImportRequest, batch: Batch, parsed: ParsedFile, matches: list[Batch]
) -> ImportResult:
    if not batch.has_ids:
        earlier = matches[-1] if matches else None
        is_same = earlier and earlier.input == batch.input and store.is_batch_intact(earlier)
        if earlier and is_same and earlier.added_digest == batch.added_digest:
            return ImportResult(earlier, is_redelivery=True)
        return replace_rows(store, request, batch, parsed, earlier)
    is_merged = batch.source_digest in store.manifest.merged_digests
    matches = matches or [
        item
        for item in _list_batches(store, request)
        if item.has_same_content(batch)
        or (is_merged and not item.table_digest and item.content_digest == batch.content_digest)
    ]
    if not matches:
        return append_batch(store, _reserve_position(store, request, batch), batch, parsed, None)
    results = [
        _read_again(store, request, batch, parsed, store.manifest.batches[store.find_offset(item)])
        for item in matches
        if not item.is_withdrawn
    ]
    return next(filter(None, results), None) or _report_redelivery(store, request, matches)


def _reserve_position(store: RowStore, request: ImportRequest, batch: Batch) -> ImportRequest:
    """A held file keeps its position, even if it is written again or a command imports it."""
    states = store.manifest.sources.values()
    times = [
        time
        for item in states
        if (time := item.arrival_unix_nanoseconds)
        if item.source_digest == batch.source_digest
        or store.manifest.held_digests.get(time) == batch.content_digest
    ]
    used_times = {item.import_unix_nanoseconds for item in store.manifest.batches}
    free_times = set(filter(None, [request.arrival_unix_nanoseconds, *times])) - used_times
    return replace(
        request,
        arrival_unix_nanoseconds=None if request.is_forced else min(free_times, default=None),
    )


def _read_again(
    store: RowStore, request: ImportRequest, batch: Batch, parsed: ParsedFile, earlier: Batch
) -> ImportResult | None:
    """Replace the reading that earlier has by batch. Return None if it has the same rows."""
    is_same_file = batch.source_digest == earlier.source_digest
    # Parsing may have rewritten a damaged file of values. history was loaded before that.
    is_intact = store.is_batch_intact(earlier) and earlier not in store.history.damaged_batches
    if not is_same_file and earlier.table_digest not in (None, batch.table_digest):
        return None
    has_other_options = is_same_file and batch.input != earlier.input
    has_other_values = batch.added_digest not in (None, earlier.added_digest)
    is_fill = is_intact and has_other_values and _lacks_columns(store, earlier)
    # The added values in a batch of 0.5.0, which has no table_digest, may be from other files.
    is_added_column_reread = (
        is_intact
        and has_other_options
        and not is_fill
        and earlier.table_digest is not None
        and bool(store.schema.optional_source_names)
        and batch.added_digest != earlier.added_digest
    )
    is_reread = is_added_column_reread or (
        is_same_file and batch.content_digest != earlier.content_digest
    )
    fields = {"read_unix_nanoseconds": earlier.read_unix_nanoseconds}
    if has_other_options or is_fill or is_reread:
        fields["read_unix_nanoseconds"] = store.choose_import_time()
    if is_intact and not is_fill and not is_reread:
        if has_other_options:
            store.update_batch(earlier, input=batch.input, **fields)
        return None
    names = ["number", "import_unix_nanoseconds", "is_forced", "change_revision", "changed_count"]
    if not is_same_file:
        names += ["source_name", "source_digest", "content_digest", "input", "format"]
    if not (is_reread and parsed.newest_unix_seconds):
        names.append("clock_unix_seconds")
    batch = batch.model_copy(update=fields | {name: getattr(earlier, name) for name in names})
    result = append_batch(store, request, batch, parsed, earlier, is_reread)
    return replace(result, is_redelivery=is_fill and not is_reread)


def _report_redelivery(
    store: RowStore, request: ImportRequest, matches: list[Batch]
) -> ImportResult:
    stored = [item for item in matches if not item.is_withdrawn]
    batch = store.manifest.batches[store.find_offset((stored or matches)[-1])]
    # A restore, an amendment or new options make the bank examine its imported files again.
    is_unchanged = request.path.stat().st_ctime_ns <= batch.read_unix_nanoseconds
    is_examined_again = is_unchanged and get_source_name(request.path) == batch.source_name
    if not batch.has_ids or (request.is_configured and is_examined_again):
        return ImportResult(batch, is_redelivery=True)
    return describe_redelivery(store, batch)


def _parse_file(store: RowStore, request: ImportRequest) -> ParsedFile:
    resolver = store.create_id_resolver() if request.options.id_columns else None
    options = store.manifest.attach_format(request.options, request.kind)
    if request.kind == "labels" and resolver:
        parsed = parse_label_file(request.path, store.schema, options, resolver)
    else:
        parsed = parse_row_file(request.path, store.schema, options, resolver, store.directory)
    return replace(parsed, hold_reasons=resolver.list_hold_reasons()) if resolver else parsed
