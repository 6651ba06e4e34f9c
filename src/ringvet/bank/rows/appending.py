"""Turns a parsed file into a batch, unless it is held. The caller commits."""

import os
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl

from ringvet.bank.rows import batch_files, holds
from ringvet.bank.rows.added_values import hash_added_values, read_added_values
from ringvet.bank.rows.changes import Changes, RowState
from ringvet.bank.rows.clock import has_time_column
from ringvet.bank.rows.erased_keys import list_ignored_keys
from ringvet.bank.rows.hashing import hash_values, normalize_codes
from ringvet.bank.rows.history import BATCH, IS_ROW, KEY, VERSION_HASH, History, is_in, resolve_rows
from ringvet.bank.rows.id_declaration import compare_id_count, list_superseded_batches
from ringvet.bank.rows.manifest import SECONDS_PER_DAY, Batch, Manifest
from ringvet.bank.rows.repeats import (
    assign_version_ids,
    decide_events,
    read_stated_events,
    replay_batches,
)
from ringvet.bank.rows.requests import REREAD_REASON, ImportRequest, ImportResult
from ringvet.bank.rows.source_files import ParsedFile
from ringvet.bank.rows.store import RowStore
from ringvet.data.split import number_copies
from ringvet.data.tables.sources import is_parquet_file

_OTHER_OPTIONS_REASON = "the previous rows were read with other options than [input] has now"
_SECONDS = pl.col("unix_seconds")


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
    request.require_confirmation(batch, comparison.reasons)
    notices = list(_list_file_notices(store.history, batch))
    index = _assign_split_hashes(parsed.index, parsed.index.clear())
    expired = store.erased_keys.clear()
    if not has_time_column(store.schema):
        # Only the store knows since when the file has had a row.
        dates = store.history.events.filter(IS_ROW).select(KEY, _SECONDS)
        index = index.drop("unix_seconds").join(dates, "key", "left", maintain_order="left")
        expired = store.erased_keys.filter(is_in(KEY, index["key"]))
    is_kept = index.select(~is_in(KEY, expired["key"])).to_series()
    store.replace_erased_keys(expired)
    store.remove_batches([item for item in store.manifest.batches if not item.has_ids])
    store.update_manifest(summary=None)
    batch = store.add_batch(
        store.write_batch_files(batch, _date_rows(store, batch, index), is_kept)
    )
    return ImportResult(
        batch,
        new_count=batch.row_count,
        waived_reasons=comparison.reasons,
        warnings=comparison.warnings,
        notices=notices,
    )


def append_batch(
    store: RowStore,
    request: ImportRequest,
    batch: Batch,
    parsed: ParsedFile,
    earlier: Batch | None,
    is_reread: bool = False,
) -> ImportResult:
    """Add batch, or let it replace earlier in its position, and hold it by what that changes.

    is_reread says that the file of earlier now gives other values or labels.
    """
    is_rows, reasons = batch.kind == "rows", [REREAD_REASON] if is_reread else []
    if is_rows and (superseded := list_superseded_batches(store, request, parsed.index)):
        reasons += compare_id_count(store, request, superseded) if request.is_configured else []
    else:
        superseded = []
    manifest = store.manifest
    store.remove_batches(superseded)
    previous = store.history
    reasons += _describe_damaged_deletions(store) if is_rows else []
    is_fill = earlier is not None and not is_reread and earlier not in previous.damaged_batches
    if earlier and is_fill and earlier.input == batch.input:
        parsed = _keep_added_values(store, parsed, earlier)
    changes = _apply_batch(store, request, batch, parsed, earlier, is_fill)
    comparison = holds.Comparison()
    if earlier is None or is_reread:
        reasons += parsed.hold_reasons
        comparison = (
            _compare_rows(store, parsed, changes, manifest, previous, earlier)
            if is_rows
            else holds.Comparison(list(_compare_label_file(previous, changes)))
        )
    request.require_confirmation(batch, reasons := comparison.reasons + reasons)
    if earlier or (reasons and is_rows):
        store.update_manifest(summary=None)
    if reasons and comparison.profile and comparison.profile.columns:
        store.update_manifest(confirmed_profile=comparison.profile)
    batch = store.manifest.batches[store.find_offset(changes.batch)]
    if (count := int(changes.is_changed.sum())) or not earlier:
        batch = store.update_batch(batch, changed_count=count, change_revision=store.next_revision)
    result = changes.create_result()
    return replace(
        result,
        batch=batch,
        waived_reasons=reasons,
        warnings=comparison.warnings,
        notices=[] if is_fill else [*result.notices, *_list_file_notices(previous, batch)],
    )


def describe_redelivery(store: RowStore, batch: Batch) -> ImportResult:
    """Count what the file of batch states and later files have replaced."""
    if batch.is_withdrawn:
        command = "import" if batch.kind == "rows" else "import-labels"
        notice = (
            f"the file is ignored, since batch {batch.number} had its content and was withdrawn. "
            f"`ringvet bank {command} --force FILE` applies it."
        )
        return ImportResult(batch, is_redelivery=True, notices=[notice])
    stated = read_stated_events(store.history, store.find_offset(batch))
    state, no_rows = RowState.load(store.history, stated["key"]), stated["key"].is_null()
    changes = Changes(batch, stated, pl.DataFrame(), state, state, no_rows, no_rows)
    return changes.create_result(is_redelivery=True)


def _apply_batch(
    store: RowStore,
    request: ImportRequest,
    batch: Batch,
    parsed: ParsedFile,
    earlier: Batch | None,
    is_fill: bool,
) -> Changes:
    """Labels of unknown ids are kept, since their rows may arrive later."""
    history, index = store.history, parsed.index
    is_first = index["key"].is_first_distinct()
    before = RowState.load(history, index["key"].filter(is_first))
    known, import_time = before.events, request.arrival_unix_nanoseconds
    if earlier:
        import_time = earlier.import_unix_nanoseconds
    else:
        batch = batch.model_copy(update={"is_forced": request.is_forced})
    position = import_time or store.choose_import_time()
    erased_keys = store.erased_keys.filter(is_in(KEY, index["key"]))
    deleted, expired = list_ignored_keys(known, erased_keys, position, batch.is_forced)
    if batch.kind == "rows":
        index = _complete_rows(store, batch, index, known.filter(IS_ROW), earlier)
    is_usable = is_first & index.select(~is_in(KEY, pl.concat([deleted, expired]))).to_series()
    offset = store.manifest.count_batches_before(position)
    stated = decide_events(history, batch, index.filter(is_usable), known.filter(offset > BATCH))
    rows = index.drop("label_verdict").join(
        stated.select(KEY, "label_verdict", "is_stored"), "key", "left", maintain_order="left"
    )
    repeats_digest = batch_files.write_repeats(store.directory, stated.filter(~pl.col("is_stored")))
    update = {"repeats_digest": repeats_digest, "values_digest": parsed.values_digest}
    batch = store.write_batch_files(
        batch.model_copy(update=update), rows, is_usable & rows["is_stored"]
    )
    batch = store.update_batch(batch) if earlier else store.add_batch(batch, import_time)
    # Later batches can repeat only those added values that earlier had.
    if not (earlier and is_fill and not earlier.added_digest):
        replay_batches(store, offset + 1, [earlier] if earlier else [], [batch])
    if batch.kind == "rows":
        expired = pl.concat([expired, _erase_old_arrivals(store, batch, stated, known)])
    index = index.filter(is_first)
    added = read_added_values(store.directory, parsed.values_digest, store.schema)
    return Changes(
        batch,
        index,
        normalize_codes(added.filter(is_first), store.schema) if added.width else added,
        before,
        RowState.load(store.history, index["key"]),
        *index.select(deleted=is_in(KEY, deleted), expired=is_in(KEY, expired)),
    )


def _complete_rows(
    store: RowStore,
    batch: Batch,
    index: pl.DataFrame,
    known_rows: pl.DataFrame,
    earlier: Batch | None,
) -> pl.DataFrame:
    history, version_rows = store.history, known_rows
    if earlier and earlier in history.damaged_batches:
        # Repeats name its original version_ids. Imports during the damage assigned other ones.
        version_rows = known_rows.filter(store.find_offset(earlier) > BATCH)
    index = _adopt_value_hashes(history, index, known_rows)
    is_equal = IS_ROW & is_in(pl.col("encoded_hash"), index["encoded_hash"])
    index = _assign_split_hashes(index, history.events.filter(is_equal))
    index = assign_version_ids(_inherit_columns(index, known_rows), batch, version_rows)
    return _date_rows(store, batch, index)


def _adopt_value_hashes(
    history: History, index: pl.DataFrame, known_rows: pl.DataFrame
) -> pl.DataFrame:
    """Give a row the value_hash of a stored version that only spells its codes differently."""
    unknown = index.filter(~is_in(VERSION_HASH, known_rows.select(VERSION_HASH).to_series()))
    similar = known_rows.join(unknown, ["key", "encoded_hash"], "semi", maintain_order="left")
    if similar.is_empty():
        return index
    names = list(history.schema.required_source_names)
    frames = (frame[names] for frame in history.iterate_stated_values(similar))
    hashes = np.concatenate([hash_values(normalize_codes(item, history.schema)) for item in frames])
    stored = similar.select(KEY, code_hash=hashes, stored_hash="value_hash")
    stored = stored.unique(["key", "code_hash"], keep="first")
    index = index.join(stored, ["key", "code_hash"], "left", maintain_order="left")
    return index.with_columns(value_hash=pl.coalesce("stored_hash", "value_hash")).drop(
        "stored_hash"
    )


def _keep_added_values(store: RowStore, parsed: ParsedFile, earlier: Batch) -> ParsedFile:
    """0.5.0 wrote the added values of later files into earlier, and kept no other copy."""
    stored = read_added_values(store.directory, earlier.values_digest, store.schema)
    if stored.is_empty() or parsed.values_digest is None:
        return parsed
    own = store.history.events.filter(batch=store.find_offset(earlier))
    positions = parsed.index.select(KEY).join(own, "key", "left", maintain_order="left")["position"]
    values = pl.read_parquet(
        batch_files.get_file_path(store.directory, parsed.values_digest), glob=False
    )
    columns = (item.gather(positions) for item in stored)
    values = values.with_columns(
        item.fill_null(values[item.name]) if item.name in values else item for item in columns
    )
    hashes = hash_added_values(values.drop(store.schema.required_source_names), values.height)
    digest = batch_files.write_frames(store.directory, [values])
    return replace(parsed, index=parsed.index.with_columns(hashes), values_digest=digest)


def _erase_old_arrivals(
    store: RowStore, batch: Batch, stated: pl.DataFrame, known: pl.DataFrame
) -> pl.Series:
    """Erase the new rows that have expired already, and return their keys.

    The keys are not kept, since the dates may be wrong.
    """
    if store.config.retention_days is None:
        return stated["key"].clear()
    is_old = (store.find_expiry() > _SECONDS) & ~is_in(KEY, known.filter(IS_ROW)["key"])
    if len(keys := stated.filter(is_old)["key"]):
        store.erase_events((store.find_offset(batch) == BATCH) & is_in(KEY, keys))
    return keys


def _compare_rows(
    store: RowStore,
    parsed: ParsedFile,
    changes: Changes,
    manifest: Manifest,
    previous: History,
    earlier: Batch | None,
) -> holds.Comparison:
    """manifest and previous are from before the import."""
    keys, before, after = changes.stated["key"], changes.before.rows, changes.after.rows
    is_changed = is_in(KEY, keys.filter(changes.is_changed)) & KEY.is_first_distinct()
    is_other = IS_ROW & ~is_in(KEY, keys)
    if earlier:
        is_other &= store.find_offset(earlier) != BATCH
    comparison = holds.compare_batch(
        _stage_rows(store, parsed),
        parsed.index.select(is_changed).to_series().to_numpy(),
        manifest,
        previous.events.select("key", "value_hash", "kind", "batch").filter(is_other),
    )
    comparison.reasons += holds.compare_labels(changes.before.stored_rows, after, "its")
    if store.config.retention_days is not None:
        expiry = store.find_expiry()
        if count := ((before["unix_seconds"] >= expiry) & (after["unix_seconds"] < expiry)).sum():
            comparison.reasons.append(
                f"it moves {count:,} stored rows to a time before retention_days = "
                f"{store.config.retention_days}, which erases them and their labels for good"
            )
    return comparison


def _compare_label_file(previous: History, changes: Changes) -> Iterator[str]:
    """A list of chargebacks or reversals changes all of its ids, so the whole store counts."""
    before, after = changes.before.stored_rows, changes.after.stored_rows
    added_count = after.filter(label=1).height - before.filter(label=1).height
    reversed_count = (changes.before.rows["label"] != changes.after.rows["label"]).sum()
    if added_count >= holds.MIN_EXCESS_FRAUD_COUNT or reversed_count > holds.MIN_REVERSED_COUNT:
        stored = resolve_rows(previous.events)
        yield from holds.compare_labels(stored, after, "the bank's")
        yield from holds.compare_fraud_counts(stored, added_count)


def _list_file_notices(previous: History, batch: Batch) -> Iterator[str]:
    batches = [item for item in previous.batches if item.kind == "rows" and not item.is_withdrawn]
    if not batch.has_label_column and (
        any(item.has_label_column for item in batches)
        or previous.events.select((IS_ROW & pl.col("label").is_not_null()).any()).item()
    ):
        yield (
            f'it has no column "{previous.schema.label}", which earlier files had, so it labels no '
            "row. Add the column, empty if the labels are not known yet."
        )
    limit = time.time() + SECONDS_PER_DAY
    clocks = [item.clock_unix_seconds for item in batches if item.clock_unix_seconds]
    if (batch.clock_unix_seconds or 0) > limit >= min(clocks, default=limit + 1):
        yield "most of its dates are in the future, so they age no row. Import corrected rows."


def _describe_damaged_deletions(store: RowStore) -> list[str]:
    return [
        f"it may have deleted rows, since batch {batch.number} is damaged (restore a bank backup, "
        f"or repeat `ringvet bank delete-rows {batch.source_name}`)"
        for batch in store.history.damaged_batches
        if batch.kind == "deletion"
    ]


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
    return (
        index.join(first, on="key", how="left", maintain_order="left")
        .with_columns(
            split_hash=pl.coalesce("split_hash_right", "split_hash"),
            unix_seconds=pl.coalesce("unix_seconds", "unix_seconds_right"),
        )
        .drop("split_hash_right", "unix_seconds_right")
    )


def _date_rows(store: RowStore, batch: Batch, index: pl.DataFrame) -> pl.DataFrame:
    """A row without a time counts as being from the time of its import."""
    now = batch.clock_unix_seconds or store.manifest.clock_unix_seconds or int(time.time())
    return index.with_columns(pl.col("unix_seconds").fill_null(now))
