"""Reads one file into the row store, unless the store has had its content before."""

from collections.abc import Callable

from ringvet.bank.rows.added_values import fill_added_values
from ringvet.bank.rows.appending import append_labels, append_rows, replace_rows
from ringvet.bank.rows.hashing import load_id_key
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.requests import ImportRequest, ImportResult, require_id_columns
from ringvet.bank.rows.source_files import (
    ParsedFile,
    describe_batch,
    parse_label_file,
    parse_row_file,
)
from ringvet.bank.rows.store import RowStore
from ringvet.data.errors import SourceError
from ringvet.data.file_lists import compute_input_digest, get_input_status
from ringvet.data.reading_errors import convert_unexpected_errors


def import_file(store: RowStore, request: ImportRequest) -> ImportResult:
    """Add the file to store, without a commit. Raises DataError if it is invalid or held."""
    with convert_unexpected_errors(request.path):
        return _import_file(store, request)


def _import_file(store: RowStore, request: ImportRequest) -> ImportResult:
    path, options = request.path, request.options
    if not request.is_configured or request.kind == "labels" or store.manifest.has_ids:
        require_id_columns(options, str(path))
    status, source_digest = get_input_status(path), compute_input_digest(path)
    earlier = _find_earlier_batch(store, request, lambda item: item.source_digest == source_digest)
    is_intact = earlier and store.is_batch_intact(earlier)
    is_same = is_intact and earlier and earlier.input == options
    may_add_values = request.kind == "rows" and store.schema.optional_source_names
    if earlier and is_intact and (earlier.is_withdrawn or (is_same and not may_add_values)):
        return ImportResult(earlier, source_digest, is_redelivery=True)
    parsed = _parse_file(store, request)
    if get_input_status(path) != status:
        raise SourceError(f"{path} changed while it was read. Retry when it is complete.")
    if is_same or options.id_columns:
        # The newest batch in force may replace the values of a later one that was withdrawn.
        is_newest = [earlier] == store.manifest.list_batches("rows")[-1:]
        fill_added_values(store, parsed, is_correction=not is_same or is_newest)
        earlier = earlier and _find_earlier_batch(
            store, request, lambda item: item.source_digest == source_digest
        )
    if earlier and is_same:
        return ImportResult(earlier, source_digest, is_redelivery=True)
    batch = describe_batch(
        store.schema, request.kind, path.absolute(), source_digest, options, parsed
    )
    if not options.id_columns:
        return replace_rows(store, request, batch, parsed, earlier)
    if earlier and is_intact and earlier.content_digest == batch.content_digest:
        earlier = store.add_batch(earlier.model_copy(update={"input": options}), earlier)
        return ImportResult(earlier, source_digest, is_redelivery=True)
    if equal := _find_earlier_batch(
        store, request, lambda item: item.content_digest == batch.content_digest
    ):
        if store.is_batch_intact(equal):
            return ImportResult(equal, source_digest, is_redelivery=True)
        earlier = equal
    append = append_rows if request.kind == "rows" else append_labels
    return append(store, request, batch, parsed, earlier)


def _find_earlier_batch(
    store: RowStore, request: ImportRequest, is_match: Callable[[Batch], bool]
) -> Batch | None:
    has_ids = bool(request.options.id_columns)
    batches = (
        batch
        for batch in reversed(store.manifest.batches)
        if (batch.kind, batch.has_ids) == (request.kind, has_ids) and is_match(batch)
    )
    return None if request.is_forced else next(batches, None)


def _parse_file(store: RowStore, request: ImportRequest) -> ParsedFile:
    id_key = load_id_key(store.config.kit_directory) if request.options.id_columns else None
    options = store.manifest.attach_format(request.options, request.kind)
    if request.kind == "labels" and id_key:
        return parse_label_file(request.path, store.schema.label, options, id_key)
    return parse_row_file(request.path, store.schema, options, id_key, store.directory)
