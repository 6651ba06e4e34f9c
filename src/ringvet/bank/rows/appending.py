"""Turns a parsed file into a batch, unless it is held. The caller commits."""

import os
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.bank.rows import batch_files, holds
from ringvet.bank.rows.history import (
    IS_DELETION,
    IS_LABEL,
    IS_ROW,
    KEY,
    LABEL_HASH,
    is_in,
)
from ringvet.bank.rows.id_declaration import compare_id_count, list_superseded_batches
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.repeats import assign_version_ids, mask_new_content
from ringvet.bank.rows.requests import (
    REREAD_REASON,
    ImportRequest,
    ImportResult,
)
from ringvet.bank.rows.source_files import (
    ParsedFile,
)
from ringvet.bank.rows.store import RowStore
from ringvet.data.split import number_copies
from ringvet.data.tables.sources import is_parquet_file

_OTHER_OPTIONS_REASON = "the previous rows were read with other options than [input] has now"
_BATCH = pl.col("batch")


def replace_rows(
    store: RowStore, request: ImportRequest, batch: Batch, parsed: ParsedFile, earlier: Batch | None
) -> ImportResult:
    """Without ids, the file is the bank's whole history, and replaces the previous one."""
    # It imports torch, which would double the time of a daily import.
    from ringvet.bank.rows.profile_store import ProfileStore

    previous, comparison = store.manifest.find_newest_batch(), holds.Comparison()
    if previous is None or previous.content_digest != batch.content_digest:
        # After an upgrade or a restore, only the stored profiles describe the previous rows.
        summary = ProfileStore(store.config).find_row_summary()
        comparison = holds.compare_replacement(
            _stage_rows(store, parsed), summary, store.history, _has_cut_line(request.path)
        )
        if earlier and earlier.input != request.options:
            comparison.reasons.append(REREAD_REASON)
        elif comparison.reasons and previous and previous.input != request.options:
            comparison.reasons.append(_OTHER_OPTIONS_REASON)
    request.require_confirmation(comparison.reasons)
    index = _assign_split_hashes(_date_rows(store, batch, parsed.index), parsed.index.clear())
    store.remove_batches(store.manifest.batches)
    store.update_manifest(summary=None)
    batch = store.add_batch(store.write_batch_files(batch, index))
    return _describe_result(batch, index, store.history.events.clear(), comparison)


def append_rows(
    store: RowStore, request: ImportRequest, batch: Batch, parsed: ParsedFile, earlier: Batch | None
) -> ImportResult:
    """A file that is read again takes the position of earlier, and so undoes nothing later."""
    batches, index = store.manifest.batches, parsed.index
    superseded = list_superseded_batches(store, request, index)
    events = store.history.events.filter(~_BATCH.is_in(list(map(batches.index, superseded))))
    is_known = events.select(is_in(KEY, index["key"])).to_series()
    known, position = events.filter(is_known), _find_position(store, request, earlier)
    is_kept = is_usable = _mask_usable_ids(index, known)
    if not request.is_forced:
        is_kept = is_usable & mask_new_content(index, known.filter(IS_ROW & (position > _BATCH)))
    comparison = holds.Comparison()
    if not (earlier and earlier.content_digest == batch.content_digest):
        others = events.filter(~is_known & IS_ROW & (position != _BATCH))
        comparison = holds.compare_batch(
            _stage_rows(store, parsed), is_kept.to_numpy(), store.manifest, known, others
        )
        comparison.reasons += [REREAD_REASON] if earlier else []
        comparison.reasons += _describe_damaged_deletions(store)
    if superseded and request.is_configured:
        comparison.reasons += compare_id_count(store, request, superseded)
    request.require_confirmation(comparison.reasons)
    if comparison.reasons or earlier:
        store.update_manifest(summary=None)
    if comparison.reasons and comparison.profile and comparison.profile.columns:
        store.update_manifest(confirmed_profile=comparison.profile)
    equal_rows = events.filter(IS_ROW & is_in(pl.col("encoded_hash"), index["encoded_hash"]))
    index = _inherit_columns(_assign_split_hashes(index, equal_rows), known.filter(IS_ROW))
    index = assign_version_ids(index, batch, known.filter(IS_ROW))
    store.remove_batches(superseded)
    repeats_digest = batch_files.write_repeats(store.directory, index.filter(is_usable & ~is_kept))
    update = {"is_forced": request.is_forced, "repeats_digest": repeats_digest}
    batch = batch.model_copy(update=update)
    batch = store.write_batch_files(batch, _date_rows(store, batch, index), is_kept)
    batch = store.add_batch(batch, earlier, request.arrival_unix_nanoseconds)
    return _describe_result(batch, index, known, comparison, is_kept)


def append_labels(
    store: RowStore, request: ImportRequest, batch: Batch, parsed: ParsedFile, earlier: Batch | None
) -> ImportResult:
    """Labels of unknown ids are kept, since their rows may arrive later."""
    is_reread = earlier and earlier.content_digest != batch.content_digest
    comparison = holds.Comparison([REREAD_REASON] if is_reread else [])
    request.require_confirmation(comparison.reasons)
    known = store.history.events.filter(is_in(KEY, parsed.index["key"]))
    is_kept = _mask_usable_ids(parsed.index, known)
    if not request.is_forced:
        is_earlier = _find_position(store, request, earlier) > _BATCH
        is_kept &= ~_mask_stale_labels(parsed.index, known.filter(IS_LABEL & is_earlier))
    batch = batch.model_copy(update={"is_forced": request.is_forced})
    batch = store.write_batch_files(batch, parsed.index, is_kept)
    batch = store.add_batch(batch, earlier, request.arrival_unix_nanoseconds)
    return _describe_result(batch, parsed.index, known, comparison, is_kept)


def _find_position(store: RowStore, request: ImportRequest, earlier: Batch | None) -> int:
    if earlier:
        return store.manifest.batches.index(earlier)
    import_time = request.arrival_unix_nanoseconds or store.choose_import_time()
    return store.manifest.count_batches_before(import_time)


def _describe_damaged_deletions(store: RowStore) -> list[str]:
    return [
        f"it may have deleted rows, since batch {batch.number} is damaged (restore a bank backup, "
        f"or repeat `ringvet bank delete-rows {batch.source_name}`)"
        for batch in store.history.damaged_batches
        if batch.kind == "deletion"
    ]


def _mask_stale_labels(index: pl.DataFrame, earlier_labels: pl.DataFrame) -> pl.Series:
    """Return the labels that an overlapping list repeats, although another list reversed them.

    A file overlaps if it restates current labels. If the reversal came with some of those ids, both
    files are exports of one table, and the newer one is right. So is a file without overlap, such
    as a second chargeback.
    """
    current = earlier_labels.filter(KEY.is_last_distinct())
    restated = current.join(index, on=["key", "label"], how="semi")["key"]
    overlapping = earlier_labels.filter(is_in(KEY, restated))["batch"].unique()
    reversals = current.filter(~is_in(_BATCH, overlapping) & (len(restated) > 0))
    is_repeated = is_in(LABEL_HASH, earlier_labels.select(LABEL_HASH).to_series())
    return index.select(is_repeated & is_in(KEY, reversals["key"])).to_series()


def _mask_usable_ids(index: pl.DataFrame, known: pl.DataFrame) -> pl.Series:
    is_deleted = is_in(KEY, known.filter(IS_DELETION)["key"])
    return index.select(KEY.is_first_distinct() & ~is_deleted).to_series()


def _describe_result(
    batch: Batch,
    index: pl.DataFrame,
    known: pl.DataFrame,
    comparison: holds.Comparison,
    is_kept: pl.Series | bool = True,
) -> ImportResult:
    changed_count = index.filter(is_kept, is_in(KEY, known.filter(IS_ROW)["key"])).height
    return ImportResult(
        batch,
        batch.source_digest,
        new_count=batch.row_count - changed_count,
        changed_count=changed_count,
        unchanged_count=index["key"].n_unique() - batch.row_count,
        waived_reasons=comparison.reasons,
        warnings=comparison.warnings,
    )


def _stage_rows(store: RowStore, parsed: ParsedFile) -> holds.StagedRows:
    assert parsed.values_digest is not None
    iterate_values = partial(batch_files.iterate_values, store.directory, parsed.values_digest)
    return holds.StagedRows(parsed.index, iterate_values, store.schema)


def _has_cut_line(path: Path) -> bool:
    """A truncated Parquet file is invalid, so only a text file can end within a row."""
    if not path.is_file() or is_parquet_file(path):
        return False
    with path.open("rb") as file:
        file.seek(-1, os.SEEK_END)
        return file.read() not in b"\r\n"


def _assign_split_hashes(index: pl.DataFrame, stored_rows: pl.DataFrame) -> pl.DataFrame:
    """Give each row the hash that split_indexes computes for it in a file that has all rows.

    A bank that declares an id therefore keeps its held-out rows.
    """
    rows = pl.concat([item.select("encoded_hash", "label") for item in (stored_rows, index)])
    hashes, is_fraud = np.array(rows["encoded_hash"]), rows["label"].eq_missing(1).to_numpy()
    for mask in (is_fraud, ~is_fraud):
        hashes[mask] = number_copies(hashes[mask])
    return index.with_columns(split_hash=hashes[stored_rows.height :])


def _inherit_columns(index: pl.DataFrame, known_rows: pl.DataFrame) -> pl.DataFrame:
    """A correction keeps the split hash of its id, and the time unless it has its own."""
    first = known_rows.filter(KEY.is_first_distinct()).select(KEY, "split_hash", "unix_seconds")
    return index.join(first, on="key", how="left", maintain_order="left").with_columns(
        split_hash=pl.coalesce("split_hash_right", "split_hash"),
        unix_seconds=pl.coalesce("unix_seconds", "unix_seconds_right"),
    )


def _date_rows(store: RowStore, batch: Batch, index: pl.DataFrame) -> pl.DataFrame:
    """A row without a time counts as being from the time of its import."""
    now = batch.clock_unix_seconds or store.manifest.clock_unix_seconds or int(time.time())
    return index.with_columns(pl.col("unix_seconds").fill_null(now))
