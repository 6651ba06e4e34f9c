"""Compares what a file states with the rows before and after its import."""

import operator
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, reduce
from typing import Self

import polars as pl

from ringvet.bank.rows.added_values import hash_added_values
from ringvet.bank.rows.hashing import compute_value_words, normalize_codes
from ringvet.bank.rows.history import (
    IS_ROW,
    KEY,
    LABEL,
    History,
    is_in,
    resolve_rows,
    select_applied_labels,
)
from ringvet.bank.rows.manifest import Batch
from ringvet.bank.rows.requests import ImportResult

_HAS_ROW = pl.col("value_hash").is_not_null()


@dataclass(frozen=True)
class RowState:
    """The current values and labels of some ids.

    rows has one row for each id, in their order, and added_values has the same rows. The columns
    of an id without a row are null, apart from its label.
    """

    rows: pl.DataFrame
    added_values: pl.DataFrame
    events: pl.DataFrame

    @classmethod
    def load(cls, history: History, keys: pl.Series) -> Self:
        events = history.select_events(keys)
        current = resolve_rows(events)
        added = normalize_codes(history.read_current_added_values(current), history.schema)
        labels = select_applied_labels(events).filter(KEY.is_last_distinct()).select(KEY, LABEL)
        current = current.with_row_index().with_columns(hash_added_values(added, current.height))
        current = current.select(KEY, "index", "value_hash", "added_hash", "unix_seconds")
        rows = keys.to_frame("key").join(current, on="key", how="left", maintain_order="left")
        rows = rows.join(labels, on="key", how="left", maintain_order="left")
        return cls(rows, pl.DataFrame([item.gather(rows["index"]) for item in added]), events)

    @cached_property
    def stored_rows(self) -> pl.DataFrame:
        return self.rows.filter(_HAS_ROW)


@dataclass(frozen=True)
class Changes:
    """stated has one row for each distinct id of the file, as do before and after."""

    batch: Batch
    stated: pl.DataFrame
    stated_added_values: pl.DataFrame
    """With normalized codes."""
    before: RowState
    after: RowState
    is_deleted: pl.Series
    is_expired: pl.Series

    @cached_property
    def is_corrected(self) -> pl.Series:
        before, after = self.before.rows, self.after.rows
        is_changed = before["label"].ne_missing(after["label"])
        is_changed |= before["value_hash"].ne_missing(after["value_hash"])
        return is_changed & ~self.is_deleted & ~self.is_expired

    @cached_property
    def is_changed(self) -> pl.Series:
        is_filled = self.before.rows["added_hash"] != self.after.rows["added_hash"]
        return self.is_corrected | is_filled.fill_null(False)

    def create_result(self, is_redelivery: bool = False) -> ImportResult:
        has_row = self.before.rows["value_hash"].is_not_null()
        erased, replaced = list(self._list_erased()), list(self._list_replaced())
        erasure_notices, notices = (
            [f"{mask.sum():,} {message}" for mask, message in items if mask.any()]
            for items in (erased, erased + replaced)
        )
        is_ignored = reduce(operator.or_, (mask for mask, _ in erased + replaced))
        is_ignored &= ~self.is_changed
        is_known = has_row | self.is_deleted | self.is_expired
        if self.batch.kind == "labels" and len(is_known) and not is_known.any():
            notices.append(
                f"no id of its {len(is_known):,} labels is that of a stored row. The labels apply "
                "once their rows are imported; if those are, check that both files write ids alike."
            )
        return ImportResult(
            self.batch,
            is_redelivery=is_redelivery,
            new_count=int((self.is_changed & ~has_row).sum()),
            changed_count=int((self.is_corrected & has_row).sum()),
            filled_count=int((self.is_changed & ~self.is_corrected).sum()),
            unchanged_count=int((~self.is_changed & ~is_ignored).sum()),
            ignored_count=int(is_ignored.sum()),
            notices=notices,
            erasure_notices=erasure_notices,
        )

    @property
    def _force_command(self) -> str:
        name = "import" if self.batch.kind == "rows" else "import-labels"
        return f"`ringvet bank {name} --force FILE`"

    def _list_erased(self) -> Iterator[tuple[pl.Series, str]]:
        command = self._force_command
        yield (
            self.is_deleted,
            "ids are ignored, since they were deleted. To store them, withdraw the deletion and "
            f"run {command}.",
        )
        yield (
            self.is_expired & ~self.is_deleted,
            "ids are ignored, since their rows have expired. To store them, raise retention_days "
            f"and run {command}.",
        )

    def _list_replaced(self) -> Iterator[tuple[pl.Series, str]]:
        stated, after, command = self.stated, self.after.rows, self._force_command
        is_usable = ~self.is_deleted & ~self.is_expired
        has_other_label = (stated["label"] != after["label"]).fill_null(False) & is_usable
        if self.batch.kind == "rows":
            yield (
                self._mask_replaced_values() & is_usable,
                f"rows have values that another file replaced, which are ignored. {command} "
                "applies them.",
            )
            labelled = self.before.events.filter(IS_ROW & LABEL.is_not_null())["key"]
            is_first_zero = stated.select((LABEL == 0) & ~is_in(KEY, labelled)).to_series()
            yield (
                has_other_label & is_first_zero,
                "labels of 0 are ignored, since an id's first 0 in a file of rows may be "
                "provisional. To reverse chargebacks, run `ringvet bank import-labels --force "
                "FILE` with those ids.",
            )
            has_other_label &= ~is_first_zero
        yield (
            has_other_label,
            f"labels are ignored, since another file replaced them. {command} applies them.",
        )

    def _mask_replaced_values(self) -> pl.Series:
        is_replaced = self.stated["value_hash"].ne_missing(self.after.rows["value_hash"])
        current = self.after.added_values
        for column in (item for item in self.stated_added_values if item.name in current):
            words = compute_value_words(pl.DataFrame({"new": column, "old": current[column.name]}))
            is_replaced |= column.is_not_null() & pl.Series(words[:, 0] != words[:, 1])
        return is_replaced
