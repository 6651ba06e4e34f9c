"""The durable record of the rows whose privacy budget a bank has spent on experts.

It is a set of files whose charges never change, so a restore only adds to it, and needs no lock.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ringvet.bank.experts.pattern_records import PatternHeader, PatternRecord
from ringvet.bank.private_files import Arrays, encode_private_file, get_bytes, read_private_file
from ringvet.model.experts.rows import COUNT_SHARE, LEGITIMATE_SHARE
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    create_directory,
    list_matching_paths,
    write_atomically,
)

BUDGET_DIRECTORY = "privacy-budget"
ENTRY_PATTERN = "[0-9]*.spent"
_RECORD_SUFFIX = ".pattern.spent"
KEPT_EXPERT_COUNT = 8
"""The newest generations keep their experts, which a forced recovery may need submitted again."""


class SubmissionId(Document):
    """A bank's latest submission in the ledger. Generation 0 is the state before its first."""

    generation: int = 0
    digest: Digest | None = None


class EntryHeader(Document):
    version: Literal[1, 2, 3] = 3
    """From version 3, a training lists its fraud rows first. The others spent LEGITIMATE_SHARE."""
    base: SubmissionId | None
    """The submission that this one follows. None if the entry replaces a lost record."""
    submission: SubmissionId
    encoding_key: Digest | None = None
    """Only version 1 has it."""
    epoch: int
    """The ledger's epoch. A forced recovery may have abandoned submissions of earlier epochs."""
    is_standalone: bool = False
    """Whether the expert is known to hold no detector of the bank's previous expert."""
    prior_digests: tuple[Digest, ...] | None = None
    """Without a base, the files that were intact before this one. 0.3.0 did not record them.

    With one, the pattern records that it submits.
    """
    has_ids: bool = False
    """Whether row_hashes are the keys of ids, and not the numbered hashes of encoded values."""
    spent_until_unix_seconds: int | None = None
    """Every transaction up to this time counts as spent, whenever it is imported."""
    fraud_count: int = 0
    """Of the entry's rows. It shows how many labels have arrived since."""
    original_digest: Digest | None = None
    """Of the file before its expert was deleted. It still identifies the entry."""


@dataclass(frozen=True)
class BudgetEntry:
    header: EntryHeader
    row_hashes: NDArray[np.uint64]
    expert: bytes | None = None
    value_hashes: NDArray[np.uint64] | None = None
    """With ids, the hashes of the rows' values, if those identify a transaction too."""
    shares: NDArray[np.float64] | None = None
    """Each row's share, in place of spent_share, in the entry that moves the record to ids."""
    absent_share: float | None = None
    """In that entry, what any other row up to spent_until_unix_seconds may have spent, if not 1."""

    @property
    def gave_expert(self) -> bool:
        return self.expert is not None or self.header.original_digest is not None

    @property
    def spent_share(self) -> float:
        """The share of each row's budget that no later expert may use.

        A training without an expert read only class counts.
        """
        return COUNT_SHARE if self.header.base and not self.gave_expert else 1.0

    def split_classes(self) -> list[tuple["BudgetEntry", float]]:
        """Return parts of this entry, each with the factor of spent_share that its rows spent."""
        if self.header.version < 3 or not self.header.base or not self.gave_expert:
            return [(self, 1.0)]
        count, values = self.header.fraud_count, self.value_hashes
        fraud, legitimate = (
            replace(
                self,
                row_hashes=self.row_hashes[part],
                value_hashes=None if values is None else values[part],
            )
            for part in (slice(count), slice(count, None))
        )
        return [(fraud, 1.0), (legitimate, LEGITIMATE_SHARE)]

    def to_bytes(self) -> bytes:
        return encode_private_file(
            self.header,
            row_hashes=self.row_hashes,
            expert=self.expert,
            value_hashes=self.value_hashes,
            shares=self.shares,
            absent_share=None if self.absent_share is None else np.array([self.absent_share]),
        )


class BudgetStore:
    """A snapshot of the intact entries in a state directory."""

    def __init__(self, state_directory: Path) -> None:
        paths = sorted(list_matching_paths(state_directory / BUDGET_DIRECTORY, ENTRY_PATTERN))
        record_paths = {path for path in paths if path.name.endswith(_RECORD_SUFFIX)}
        paths = [path for path in paths if path not in record_paths]
        files = {path: item for path in paths if (item := read_private_file(path, EntryHeader))}
        self._entry_paths, contents = list(files), files.values()
        records = filter(None, (read_private_file(path, PatternHeader) for path in record_paths))
        self.pattern_records = sorted(
            (PatternRecord.from_arrays(*content) for content in records),
            key=lambda record: record.header.unix_seconds,
        )
        self.digests = tuple(header.original_digest or digest for header, _, digest in contents)
        """Of the entries, then of the pattern records."""
        self.digests += tuple(record.digest for record in self.pattern_records)
        self._has_damaged_file = len(contents) < len(paths)
        self.entries: Sequence[BudgetEntry] = [
            _decode_entry(header, arrays) for header, arrays, _ in contents
        ]

    def find_successor(self, latest: SubmissionId) -> BudgetEntry | None:
        """Return the entry that was trained to follow latest, and so is not in the ledger yet."""
        entries = (entry for entry in self.entries if not entry.header.original_digest)
        return next((entry for entry in entries if entry.header.base == latest), None)

    def find_submitted(self, latest: SubmissionId) -> BudgetEntry | None:
        """Return the entry that was submitted as latest."""
        trained = (entry for entry in self.entries if entry.header.base)
        trained = (entry for entry in trained if not entry.header.original_digest)
        return next((entry for entry in trained if entry.header.submission == latest), None)

    def delete_old_experts(self, latest: SubmissionId) -> None:
        """Rewrite each entry that is KEPT_EXPERT_COUNT generations old without its expert."""
        for entry, path, digest in zip(self.entries, self._entry_paths, self.digests, strict=False):
            age = latest.generation - entry.header.submission.generation
            if entry.expert is not None and age >= KEPT_EXPERT_COUNT:
                header = entry.header.model_copy(update={"original_digest": digest})
                data = replace(entry, header=header, expert=None).to_bytes()
                write_atomically(path, data, PRIVATE_FILE_MODE)

    def is_complete(self, latest: SubmissionId, epoch: int) -> bool:
        """Return whether the entries of epoch cover all submissions up to latest."""
        covered: set[SubmissionId | None] = {None, SubmissionId()}
        headers = filter(self._has_prior_entries, (entry.header for entry in self.entries))
        for header in sorted(headers, key=lambda item: item.submission.generation):
            if header.base in covered and header.epoch == epoch:
                covered.add(header.submission)
        return latest in covered

    def _has_prior_entries(self, header: EntryHeader) -> bool:
        """An entry without a base holds only the rows then on file, so it covers no later loss."""
        if header.prior_digests is None:
            return header.base is not None or not self._has_damaged_file
        return set(header.prior_digests) <= set(self.digests)

    def list_current_entries(self) -> list[BudgetEntry]:
        """Return the entries, without the rows that a later one has mapped to ids.

        That mapping covers only the rows then stored, so spent_until_unix_seconds still applies.
        """
        migrated, entries = self._list_migrated_digests(), []
        for entry, digest in zip(self.entries, self.digests, strict=False):
            if entry.header.has_ids or digest not in migrated:
                entries.append(entry)
            elif entry.header.spent_until_unix_seconds is not None:
                entries.append(replace(entry, row_hashes=entry.row_hashes[:0]))
        return entries

    def list_current_records(self) -> list[PatternRecord]:
        """Return the pattern records, apart from those that a later entry has mapped to ids."""
        migrated, records = self._list_migrated_digests(), self.pattern_records
        return [item for item in records if item.header.has_ids or item.digest not in migrated]

    def _list_migrated_digests(self) -> set[str]:
        headers = (entry.header for entry in self.entries if entry.header.has_ids)
        return {digest for header in headers for digest in header.prior_digests or ()}

    def needs_migration(self, has_ids: bool) -> bool:
        """Return whether every stored row has an id, and an entry still names rows by values."""
        records = (item for item in self.list_current_records() if not item.header.has_ids)
        hashes = [
            item.row_hashes for item in self.list_current_entries() if not item.header.has_ids
        ]
        hashes += [item for record in records for item in record.row_hashes.values()]
        return has_ids and any(map(len, hashes))


def _decode_entry(header: EntryHeader, arrays: Arrays) -> BudgetEntry:
    expert, value_hashes = get_bytes(arrays, "expert"), arrays.get("value_hashes")
    absent_share = float(arrays["absent_share"][0]) if "absent_share" in arrays else None
    return BudgetEntry(
        header, arrays["row_hashes"], expert, value_hashes, arrays.get("shares"), absent_share
    )


def store_entry(state_directory: Path, entry: BudgetEntry) -> None:
    """Make entry durable. Call before anything that was computed from its rows is submitted."""
    data = entry.to_bytes()
    name = f"{entry.header.submission.generation}.{compute_digest(data)[:16]}.spent"
    _store_file(state_directory, name, data)


def store_pattern_record(state_directory: Path, record: PatternRecord) -> None:
    """As store_entry."""
    data = record.to_bytes()
    name = f"{record.header.generation}.{compute_digest(data)[:16]}{_RECORD_SUFFIX}"
    _store_file(state_directory, name, data)


def _store_file(state_directory: Path, name: str, data: bytes) -> None:
    create_directory(state_directory / BUDGET_DIRECTORY, 0o700)
    write_atomically(state_directory / BUDGET_DIRECTORY / name, data, PRIVATE_FILE_MODE)
