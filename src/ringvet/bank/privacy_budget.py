"""The durable record of the rows whose privacy budget a bank has spent on experts.

It is a set of immutable files, so a restore only adds to it, and needs no lock.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ringvet.bank.private_files import Arrays, encode_private_file, get_bytes, read_private_file
from ringvet.bank.row_fingerprints import RowFingerprints
from ringvet.data.options import InputOptions
from ringvet.data.schema import Schema
from ringvet.data.split import mask_first_numbered_copies, number_copies
from ringvet.model.ensemble.expert_rows import COUNT_SHARE
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import create_directory, list_matching_paths, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

BUDGET_DIRECTORY = "privacy-budget"
ENTRY_PATTERN = "[0-9]*.spent"
# Times, and grouped or long numbers, which 0.3.0 matched by their spelling.
_REREAD_MISSING_VALUE_PATTERN = re.compile(r"\d\D+\d|\d{6}")
_FRAUD_HASH_OFFSET = np.uint64(0xD6E8FEB86659FD93)


class SubmissionId(Document):
    """A bank's latest submission in the ledger. Generation 0 is the state before its first."""

    generation: int = 0
    digest: Digest | None = None


class EntryHeader(Document):
    version: Literal[1] = 1
    base: SubmissionId | None
    """The submission that this one follows. None if the entry replaces a lost record."""
    submission: SubmissionId
    encoding_key: Digest
    epoch: int
    """The ledger's epoch. A forced recovery may have abandoned submissions of earlier epochs."""
    is_standalone: bool = False
    """Whether the expert is known to hold no detector of the bank's previous expert."""
    prior_digests: tuple[Digest, ...] | None = None
    """Without a base, the entries that were intact before this one. 0.3.0 did not record them."""


@dataclass(frozen=True)
class BudgetEntry:
    header: EntryHeader
    row_hashes: NDArray[np.uint64]
    labelled_hashes: NDArray[np.uint64]
    """The same rows, hashed with their labels. They show which copy of a repeated row is spent."""
    expert: bytes | None = None
    fingerprints: RowFingerprints | None = None
    """Of the same rows. None without rows, and in entries stored before fingerprints existed."""

    @property
    def spent_share(self) -> float:
        """The share of each row's budget. A training without an expert read only class counts."""
        return COUNT_SHARE if self.header.base and self.expert is None else 1.0


@dataclass(frozen=True)
class MatchedRows:
    """One value for each row of a data file, in file order."""

    row_hashes: NDArray[np.uint64]
    labelled_hashes: NDArray[np.uint64]
    codes: NDArray[np.uint16]
    """The result of quantize_rows."""
    spent_shares: NDArray[np.float64]
    """What each row has spent with exactly its current values."""
    has_new_label: NDArray[np.bool_]

    def create_entry(
        self, header: EntryHeader, mask: NDArray[np.bool_], expert: bytes | None = None
    ) -> BudgetEntry:
        """Return the entry that charges the rows at which mask is true."""
        fingerprints = RowFingerprints.from_codes(self.codes[mask]) if mask.any() else None
        return BudgetEntry(
            header, self.row_hashes[mask], self.labelled_hashes[mask], expert, fingerprints
        )


class PrivacyBudget:
    """A snapshot of the intact entries in a state directory."""

    def __init__(self, state_directory: Path) -> None:
        paths = sorted(list_matching_paths(state_directory / BUDGET_DIRECTORY, ENTRY_PATTERN))
        contents = list(filter(None, (read_private_file(path, EntryHeader) for path in paths)))
        self.digests = tuple(digest for _, _, digest in contents)
        self._has_damaged_file = len(contents) < len(paths)
        self.entries: Sequence[BudgetEntry] = [
            _decode_entry(header, arrays) for header, arrays, _ in contents
        ]

    def find_successor(self, latest: SubmissionId) -> BudgetEntry | None:
        """Return the entry that was trained to follow latest, and so is not in the ledger yet."""
        return next((entry for entry in self.entries if entry.header.base == latest), None)

    def find_submitted(self, latest: SubmissionId) -> BudgetEntry | None:
        """Return the entry that was submitted as latest."""
        trained = (entry for entry in self.entries if entry.header.base)
        return next((entry for entry in trained if entry.header.submission == latest), None)

    def is_complete(self, latest: SubmissionId, encoding_key: str, epoch: int) -> bool:
        """Return whether entries with encoding_key and epoch cover all submissions up to latest."""
        covered: set[SubmissionId | None] = {None, SubmissionId()}
        headers = filter(self._has_prior_entries, (entry.header for entry in self.entries))
        for header in sorted(headers, key=lambda item: item.submission.generation):
            if header.base in covered and (header.encoding_key, header.epoch) == (
                encoding_key,
                epoch,
            ):
                covered.add(header.submission)
        return latest in covered

    def _has_prior_entries(self, header: EntryHeader) -> bool:
        """An entry without a base holds only the rows then on file, so it covers no later loss."""
        if header.prior_digests is None:
            return header.base is not None or not self._has_damaged_file
        return set(header.prior_digests) <= set(self.digests)

    def list_unmigrated_entries(self) -> list[BudgetEntry]:
        """Return the entries whose fully spent rows have no fingerprints in any entry."""
        if any(entry.fingerprints for entry in self.entries):
            return []
        return [entry for entry in self.entries if entry.spent_share == 1 and len(entry.row_hashes)]

    def has_partial_fingerprints(self, column_count: int) -> bool:
        """Return whether there are fingerprints, and all have fewer than column_count columns."""
        fingerprints = filter(None, (entry.fingerprints for entry in self.entries))
        return 0 < max((len(item.codes) for item in fingerprints), default=0) < column_count

    def match_rows(
        self, hashes: NDArray[np.uint64], is_fraud: NDArray[np.bool_], codes: NDArray[np.uint16]
    ) -> MatchedRows:
        """Compare a file with the entries, given the hashes of its rows' values and its labels.

        Values alone decide how many copies of a row are unspent, so a corrected label gains no
        budget. Copies with spent labels are numbered first, so the file's order has no effect.
        """
        labelled_hashes = number_copies(hashes + is_fraud * _FRAUD_HASH_OFFSET)
        label_shares, value_shares = np.zeros((2, len(hashes)))
        for entry in self.entries:
            label_shares += entry.spent_share * np.isin(labelled_hashes, entry.labelled_hashes)
        order, row_hashes = (-label_shares).argsort(kind="stable"), np.empty_like(hashes)
        row_hashes[order] = number_copies(hashes[order])
        for entry in self.entries:
            value_shares += entry.spent_share * np.isin(row_hashes, entry.row_hashes)
        shares = np.maximum(label_shares, value_shares)
        return MatchedRows(row_hashes, labelled_hashes, codes, shares, label_shares == 0)

    def compute_total_shares(
        self, hashes: NDArray[np.uint64], rows: MatchedRows, schema: Schema
    ) -> NDArray[np.float64]:
        """Return rows.spent_shares plus what each row has spent with other, earlier values."""
        sources = [column.source for column in schema.columns]
        shares = rows.spent_shares.copy()
        # match_rows has decided which exact copies of a spent row are new.
        is_decided = np.isin(hashes, hashes[shares >= 1])
        for entry in self.entries:
            if entry.fingerprints:
                mask = ~(is_decided | (shares >= 1) | np.isin(rows.row_hashes, entry.row_hashes))
                # Exact copies match each other in every projection, and would hide edited rows.
                _, first_indexes, copy_indexes = np.unique(
                    hashes[mask], return_index=True, return_inverse=True
                )
                codes = rows.codes[mask][first_indexes]
                is_distinct = mask_first_numbered_copies(entry.row_hashes)
                distinct = entry.fingerprints.select_rows(is_distinct)
                is_match = distinct.mask_matches(codes)
                # So would unchanged rows that differ in few columns, such as split payments.
                is_absent = is_distinct & ~np.isin(entry.row_hashes, rows.row_hashes)
                absent = entry.fingerprints.select_rows(is_absent)
                if is_absent.any():
                    is_match |= absent.mask_single_column_edits(codes, sources)
                    is_match |= absent.mask_filled_rows(codes, schema.level_counts)
                if 0 < is_absent.sum() < is_distinct.sum():
                    is_match |= absent.mask_matches(codes)
                    is_match |= distinct.mask_replacements(codes, is_absent[is_distinct])
                shares[mask] += entry.spent_share * is_match[copy_indexes]
        return shares


def _decode_entry(header: EntryHeader, arrays: Arrays) -> BudgetEntry:
    expert, fingerprints = get_bytes(arrays, "expert"), None
    if "codes" in arrays:
        fingerprints = RowFingerprints(arrays["column_indexes"], arrays["codes"])
    return BudgetEntry(
        header, arrays["row_hashes"], arrays["labelled_hashes"], expert, fingerprints
    )


def store_entry(state_directory: Path, entry: BudgetEntry) -> None:
    """Make entry durable. Call before anything that was computed from its rows is submitted."""
    data = encode_private_file(
        entry.header,
        row_hashes=entry.row_hashes,
        labelled_hashes=entry.labelled_hashes,
        expert=entry.expert,
        **(vars(entry.fingerprints) if entry.fingerprints else {}),
    )
    name = f"{entry.header.submission.generation}.{compute_digest(data)[:16]}.spent"
    create_directory(state_directory / BUDGET_DIRECTORY, 0o700)
    write_atomically(state_directory / BUDGET_DIRECTORY / name, data, PRIVATE_FILE_MODE)


def compute_encoding_key(options: InputOptions) -> str:
    """Return a digest of the options, such as time_zone, that can change a row's hash."""
    ignored = {"separator", "quoting", "clock", "fraud_values", "legitimate_values"}
    text = options.model_dump_json(exclude=ignored, exclude_defaults=True)
    # Fingerprints would not recognise a few rows in which several columns are now missing.
    if any(map(_REREAD_MISSING_VALUE_PATTERN.search, options.missing_values)):
        text += "missing values are compared after parsing"
    return compute_digest(text.encode())
