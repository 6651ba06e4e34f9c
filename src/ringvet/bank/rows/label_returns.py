"""Decides whether a file brings back a label that was replaced."""

import polars as pl

from ringvet.bank.rows import batch_files
from ringvet.bank.rows.history import (
    BATCH,
    IS_ROW,
    KEY,
    LABEL,
    LABEL_HASH,
    VERSION_HASH,
    History,
    is_in,
    resolve_versions,
    select_applied_labels,
)
from ringvet.bank.rows.manifest import Batch

_CHANGE_BATCH = pl.col("change_batch")


def decide_labels(
    history: History, batch: Batch, stated: pl.DataFrame, earlier: pl.DataFrame
) -> pl.Series:
    """Return the label_verdict for each row of stated, which is everything that batch says.

    earlier has the events of those ids in the batches before it. The overlap is the ids whose
    current label the file restates. A file of labels without one is a second chargeback or
    reversal. Otherwise a replaced label returns only if the replacing file restated the overlap:
    both are then exports of one table, and the newer one is right.
    """
    no_verdicts = pl.Series("label_verdict", dtype=pl.Boolean).clear(stated.height)
    if batch.is_forced or not (is_contested := mask_contested_labels(stated, earlier)).any():
        return no_verdicts
    pairs = stated.select(KEY, LABEL, is_contested=is_contested).join(
        _find_label_changes(earlier), on="key", how="left", maintain_order="left"
    )
    overlap = pairs.filter(pl.col("current_label") == LABEL).select(KEY, LABEL, _CHANGE_BATCH)
    if overlap.is_empty():
        return no_verdicts
    is_returning = pl.col("is_contested") & (pl.col("current_label") != LABEL)
    offsets = pairs.filter(is_returning)["change_batch"].unique().to_list()
    offsets = [offset for offset in offsets if history.batches[offset].kind == batch.kind]
    offsets = _select_restating_batches(history, offsets, overlap, earlier)
    if is_rows := batch.kind == "rows":
        is_applied = _CHANGE_BATCH.is_in(_select_older_exports(history, offsets, stated, earlier))
    else:
        is_applied = _CHANGE_BATCH.is_in(offsets)
        # A file that knows a label from after a chargeback cannot predate its first reversal.
        zero_keys = earlier.filter(~IS_ROW & (LABEL == 0) & pl.col("label_verdict").is_null())[
            "key"
        ]
        is_first_reversal = (LABEL == 0) & ~is_in(KEY, zero_keys)
        is_applied |= is_first_reversal & _CHANGE_BATCH.le(overlap["change_batch"].max())
    # The other outcome is the default for this kind of file.
    verdict = pl.when(is_returning & (is_applied == is_rows)).then(is_rows)
    return pairs.select(label_verdict=verdict).to_series()


def mask_contested_labels(stated: pl.DataFrame, earlier: pl.DataFrame) -> pl.Series:
    """Return which rows of stated have a label, and an id that has both labels in earlier."""
    fraud_keys = earlier.filter(label=1)["key"]
    keys = earlier.filter((LABEL == 0) & is_in(KEY, fraud_keys))["key"]
    return stated.select(LABEL.is_not_null() & is_in(KEY, keys)).to_series()


def _find_label_changes(events: pl.DataFrame) -> pl.DataFrame:
    """Return each id's current label, and the batch that changed the label to it."""
    labels = select_applied_labels(events).select(KEY, LABEL, BATCH)
    labels = labels.sort("key", maintain_order=True)
    changes = labels.filter(LABEL_HASH.ne_missing(LABEL_HASH.shift()))
    return changes.filter(KEY.is_last_distinct()).select(
        KEY, current_label=LABEL, change_batch=BATCH
    )


def _select_restating_batches(
    history: History, offsets: list[int], overlap: pl.DataFrame, earlier: pl.DataFrame
) -> list[int]:
    """Return those of offsets that state most of the labels in overlap that are older than them.

    If none is older, one label of overlap is enough.
    """
    frames = [earlier.filter(BATCH.is_in(offsets)).select(KEY, LABEL, BATCH)]
    versions = earlier.filter(IS_ROW).select("version_id", KEY).unique("version_id")
    for offset in offsets:
        if digest := history.batches[offset].repeats_digest:
            repeats = batch_files.read_repeats(history.directory, digest).join(
                versions, "version_id"
            )
            frames.append(repeats.select(KEY, LABEL, batch=pl.lit(offset, pl.UInt32)))
    restated = pl.concat(frames).unique().join(overlap, on=["key", "label"])
    counts = restated.group_by("batch").agg(count=(_CHANGE_BATCH < BATCH).sum())
    older_counts = overlap["change_batch"].sort().search_sorted(counts["batch"], side="left")
    return counts.filter((2 * counts["count"] > older_counts) | (older_counts == 0))[
        "batch"
    ].to_list()


def _select_older_exports(
    history: History, offsets: list[int], stated: pl.DataFrame, earlier: pl.DataFrame
) -> list[int]:
    """Return those batches of rows that stated may be a later export of.

    A later export has no replaced values, and some of the rows that the batch added.
    """
    if not offsets:
        return []
    versions = earlier.filter(IS_ROW).select(VERSION_HASH).to_series()
    current = resolve_versions(earlier).select(VERSION_HASH).to_series()
    if stated.select((is_in(VERSION_HASH, versions) & ~is_in(VERSION_HASH, current)).any()).item():
        return []
    added = history.events.filter(IS_ROW).filter(KEY.is_first_distinct() & BATCH.is_in(offsets))
    batches = added.group_by("batch").agg(is_shared=is_in(KEY, stated["key"]).any())
    return list(set(offsets) - set(batches.filter(~pl.col("is_shared"))["batch"]))
