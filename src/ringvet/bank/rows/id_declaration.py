"""When rows with ids replace those that a bank stored before it declared id_columns."""

from collections.abc import Sequence
from contextlib import suppress

import polars as pl

from ringvet.bank.rows.history import IS_ROW, is_in
from ringvet.bank.rows.holds import MIN_ROW_FRACTION
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.requests import ImportRequest
from ringvet.bank.rows.source_files import parse_id_file
from ringvet.bank.rows.store import RowStore
from ringvet.data.errors import DataError
from ringvet.data.file_lists import list_input_files
from ringvet.data.reading_errors import convert_unexpected_errors


def list_superseded_batches(
    store: RowStore, request: ImportRequest, index: pl.DataFrame
) -> list[Batch]:
    """data_path replaces the rows without ids. So does another file once most have an id."""
    batches = [batch for batch in store.manifest.batches if not batch.has_ids]
    if request.is_configured or not batches:
        return batches
    hashes = pl.concat([_select_rows(store, has_ids=True)["value_hash"], index["value_hash"]])
    is_repeated = _select_rows(store, has_ids=False).select(is_in(pl.col("value_hash"), hashes))
    repeated_count = is_repeated.to_series().sum()
    return batches if repeated_count >= MIN_ROW_FRACTION * _count_rows(batches) else []


def compare_id_count(
    store: RowStore, request: ImportRequest, superseded: Sequence[Batch]
) -> list[str]:
    """Return a reason to hold the file, if all of data_path has too few rows to replace those."""
    options, resolver = request.options, store.create_id_resolver()
    names = [*store.schema.required_source_names, store.schema.label, *options.id_columns]
    keys = [_select_rows(store, has_ids=True)["key"]]
    for path in list_input_files(store.config.data_path, names):
        # The import of that file reports its error.
        with suppress(DataError), convert_unexpected_errors(path):
            keys.append(parse_id_file(path, store.schema, options, resolver).index["key"])
    id_count, row_count = pl.concat(keys).n_unique(), _count_rows(superseded)
    if id_count >= MIN_ROW_FRACTION * row_count:
        return []
    return [
        f"it would erase the {row_count:,} rows from before id_columns was set, and only "
        f"{id_count:,} rows have an id (to keep them, add their file to data_path)"
    ]


def _count_rows(batches: Sequence[Batch]) -> int:
    return sum(batch.row_count for batch in batches if not batch.is_withdrawn)


def _select_rows(store: RowStore, has_ids: bool) -> pl.DataFrame:
    batches = enumerate(store.manifest.batches)
    offsets = [offset for offset, batch in batches if batch.has_ids == has_ids]
    return store.history.events.filter(IS_ROW & pl.col("batch").is_in(offsets))
