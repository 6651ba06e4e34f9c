"""How much of its privacy budget each of a bank's current rows has spent."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.experts.pattern_records import CHARGED_SHARES, PatternRecord, RowUse
from ringvet.bank.experts.privacy_budget import BudgetEntry, EntryHeader, SubmissionId
from ringvet.bank.rows.bank_rows import BankRows
from ringvet.bank.rows.hashing import are_values_identifying
from ringvet.bank.rows.labels import IS_FRAUD
from ringvet.bank.rows.manifest import SECONDS_PER_DAY
from ringvet.data.encoding import encode_features
from ringvet.data.split import hash_rows, number_copies


@dataclass(frozen=True)
class SpentShares:
    """One value for each row of BankRows.index."""

    known: NDArray[np.float64]
    """What the entries that name the row have spent."""
    possible: NDArray[np.float64]
    """That, and what the row may have spent with other values or in a lost entry."""
    absent_share: float
    """The sum over the entries that name a row by its values, which no current row has."""


class RowMatcher:
    """Finds the rows of budget entries: by id, or else by their exact values."""

    def __init__(self, rows: BankRows) -> None:
        self._rows = rows
        self._keys = rows.index["key"].to_numpy()
        self._value_hashes = rows.index["value_hash"].to_numpy()
        self._schema = rows.schema.founding_schema
        self._has_times = any(column.kind == "time" for column in self._schema.columns)

    @cached_property
    def _encoded_hashes(self) -> NDArray[np.uint64]:
        """Numbers are rounded to float32 before encoding, as every release has done."""
        hashes = [np.empty(0, np.uint64)]
        for frame in self._rows.iterate_values():
            hashes.append(
                hash_rows(encode_features(frame.cast({pl.Float64: pl.Float32}), self._schema))
            )
        return np.concatenate(hashes)

    @cached_property
    def _numbered_hashes(self) -> NDArray[np.uint64]:
        return number_copies(self._encoded_hashes)

    def compute_shares(self, entries: Sequence[BudgetEntry]) -> SpentShares:
        """Without an id, any row may be the edited version of a spent row that is absent."""
        known, unknown = np.zeros((2, len(self._keys)))
        absent_share = 0.0
        for entry in entries:
            if (spent_until := entry.header.spent_until_unix_seconds) is not None:
                is_covered = self._rows.index["unix_seconds"].to_numpy() <= spent_until
                if entry.absent_share is None:
                    unknown += is_covered
                else:
                    unknown += entry.absent_share * (
                        is_covered & ~np.isin(self._keys, entry.row_hashes)
                    )
            if entry.header.has_ids and self._rows.has_ids:
                known += self._match_ids(entry)
            elif entry.header.has_ids and len(entry.row_hashes):
                absent_share, unknown = 1.0, unknown + entry.spent_share
            elif len(entry.row_hashes):
                is_named = np.isin(self._encoded_hashes, entry.row_hashes)
                is_named |= np.isin(self._numbered_hashes, entry.row_hashes)
                known += entry.spent_share * is_named
                if not np.isin(entry.row_hashes, self._numbered_hashes).all():
                    absent_share += entry.spent_share
                    unknown += entry.spent_share * ~is_named
        return SpentShares(known, np.minimum(known + unknown, 1), absent_share)

    def compute_spent_shares(self, entries: Sequence[BudgetEntry]) -> NDArray[np.float64]:
        """Return what each row may have spent on experts, without what they left for patterns."""
        spent = np.zeros(len(self._keys))
        for part, factor in (item for entry in entries for item in entry.split_classes()):
            spent += factor * self.compute_shares([part]).possible
        return spent

    def mask_used_rows(
        self, records: Sequence[PatternRecord], use: RowUse, is_certain: bool = False
    ) -> NDArray[np.bool_]:
        """Return the rows that may have had use in records, or that certainly had it."""
        shares = self._compute_use_shares(records, use)
        # A closed row that is absent has spent nothing, so it casts no doubt on the others.
        return (shares.known if is_certain or use == "closed" else shares.possible) > 0

    def has_absent_rows(self, records: Sequence[PatternRecord], use: RowUse) -> bool:
        """Return whether records name a row with use by its values, which no current row has."""
        return self._compute_use_shares(records, use).absent_share > 0

    def _compute_use_shares(self, records: Sequence[PatternRecord], use: RowUse) -> SpentShares:
        entries = []
        for has_ids in (False, True):
            group = [record for record in records if record.header.has_ids == has_ids]
            if row_hashes := [item.row_hashes[use] for item in group if use in item.row_hashes]:
                values = [item.value_hashes[use] for item in group if use in item.value_hashes]
                header = EntryHeader(base=None, submission=SubmissionId(), epoch=0, has_ids=has_ids)
                hashes = np.unique(np.concatenate(row_hashes))
                entries.append(
                    BudgetEntry(header, hashes, None, np.concatenate(values) if values else None)
                )
        return self.compute_shares(entries)

    def compute_pattern_shares(self, records: Sequence[PatternRecord]) -> NDArray[np.float64]:
        """Return what each row may have spent on records."""
        shares = [
            share * self.mask_used_rows(records, use) for use, share in CHARGED_SHARES.items()
        ]
        return np.asarray(np.sum(shares, axis=0))

    def mask_usable_rows(self) -> NDArray[np.bool_]:
        """Each copy of an oversampled fraud row would spend its budget again."""
        is_first_copy = ~IS_FRAUD | pl.when(IS_FRAUD).then("encoded_hash").is_first_distinct()
        is_usable, rows = ~pl.col("is_superseded") & is_first_copy, self._rows
        if (
            rows.has_ids
        ):  # An entry with ids could not name the rows from before they were declared.
            offsets = [index for index, batch in enumerate(rows.manifest.batches) if batch.has_ids]
            is_usable &= pl.col("batch").is_in(offsets)
        return rows.index.select(is_usable).to_series().to_numpy()

    def hash_rows(
        self, selection: NDArray[Any]
    ) -> tuple[NDArray[np.uint64], NDArray[np.uint64] | None]:
        """Return the row_hashes and value_hashes of a BudgetEntry, given a mask or indexes."""
        if not self._rows.has_ids:
            return self._numbered_hashes[selection], None
        return self._keys[selection], self._value_hashes[
            selection
        ] if self._has_distinct_values else None

    @cached_property
    def _has_distinct_values(self) -> bool:
        return are_values_identifying(self._rows.index["value_hash"])

    def _match_ids(self, entry: BudgetEntry) -> NDArray[np.float64]:
        shares = entry.spent_share if entry.shares is None else pl.Series(entry.shares)
        spent = pl.DataFrame({"key": entry.row_hashes}).with_columns(share=shares)
        matched = self._rows.index.select("key").join(
            spent, on="key", how="left", maintain_order="left"
        )
        result = matched["share"].fill_null(0).to_numpy()
        if entry.value_hashes is None:
            return result
        # These rows were imported again under other ids.
        is_repeated = np.isin(self._value_hashes, entry.value_hashes)
        return np.where(result == 0, entry.spent_share * is_repeated, result)

    def create_entry(
        self,
        header: EntryHeader,
        selection: NDArray[Any],
        expert: bytes | None = None,
        shares: NDArray[np.float64] | None = None,
    ) -> BudgetEntry:
        """Return the entry that charges the rows of a mask or of indexes. shares needs ids."""
        header = header.model_copy(update={"has_ids": self._rows.has_ids})
        row_hashes, value_hashes = self.hash_rows(selection)
        if shares is None or not header.has_ids:
            return BudgetEntry(header, row_hashes, expert, value_hashes)
        return BudgetEntry(
            header, row_hashes, expert, self.hash_rows(shares >= 1)[1], shares[selection]
        )

    def compute_latest_spent_time(self) -> int | None:
        """Return the time after which no transaction can have been spent yet, in any time zone."""
        return int(time.time()) + SECONDS_PER_DAY if self._has_times else None
