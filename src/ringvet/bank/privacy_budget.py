"""The durable record of the rows whose privacy budget a bank has spent on experts.

It is a set of immutable files, so a restore only adds to it, and needs no lock.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ringvet.bank.private_files import encode_private_file, get_bytes, read_private_file
from ringvet.data.options import InputOptions
from ringvet.data.split import number_copies
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import create_directory, write_atomically
from ringvet.transport.credentials import PRIVATE_FILE_MODE

BUDGET_DIRECTORY = "privacy-budget"
ENTRY_PATTERN = "[0-9]*.spent"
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


@dataclass(frozen=True)
class BudgetEntry:
    header: EntryHeader
    row_hashes: NDArray[np.uint64]
    labelled_hashes: NDArray[np.uint64]
    """The same rows, hashed with their labels. They show which copy of a repeated row is spent."""
    expert: bytes | None = None


@dataclass(frozen=True)
class MatchedRows:
    """One value for each row of a data file, in file order."""

    row_hashes: NDArray[np.uint64]
    labelled_hashes: NDArray[np.uint64]
    is_unspent: NDArray[np.bool_]


class PrivacyBudget:
    """A snapshot of the intact entries in a state directory."""

    def __init__(self, state_directory: Path) -> None:
        paths = sorted((state_directory / BUDGET_DIRECTORY).glob(ENTRY_PATTERN))
        contents = filter(None, (read_private_file(path, EntryHeader) for path in paths))
        self.entries: Sequence[BudgetEntry] = [
            BudgetEntry(
                header, arrays["row_hashes"], arrays["labelled_hashes"], get_bytes(arrays, "expert")
            )
            for header, arrays, _ in contents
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
        headers = (entry.header for entry in self.entries)
        for header in sorted(headers, key=lambda item: item.submission.generation):
            if header.base in covered and (header.encoding_key, header.epoch) == (
                encoding_key,
                epoch,
            ):
                covered.add(header.submission)
        return latest in covered

    def match_rows(self, hashes: NDArray[np.uint64], is_fraud: NDArray[np.bool_]) -> MatchedRows:
        """Compare a file with the entries, given the hashes of its rows' values and its labels.

        Values alone decide how many copies of a row are unspent, so a corrected label gains no
        budget. Copies with spent labels are numbered first, so the file's order has no effect.
        """
        labelled_hashes = number_copies(hashes + is_fraud * _FRAUD_HASH_OFFSET)
        has_new_label = _mask_absent(
            labelled_hashes, (item.labelled_hashes for item in self.entries)
        )
        order, row_hashes = has_new_label.argsort(kind="stable"), np.empty_like(hashes)
        row_hashes[order] = number_copies(hashes[order])
        is_new = _mask_absent(row_hashes, (item.row_hashes for item in self.entries))
        return MatchedRows(row_hashes, labelled_hashes, is_new & has_new_label)


def _mask_absent(
    hashes: NDArray[np.uint64], groups: Iterable[NDArray[np.uint64]]
) -> NDArray[np.bool_]:
    is_absent = np.ones(len(hashes), np.bool_)
    for group in groups:
        is_absent &= np.isin(hashes, group, invert=True)
    return is_absent


def store_entry(state_directory: Path, entry: BudgetEntry) -> None:
    """Make entry durable. Call before anything that was computed from its rows is submitted."""
    data = encode_private_file(
        entry.header,
        row_hashes=entry.row_hashes,
        labelled_hashes=entry.labelled_hashes,
        expert=entry.expert,
    )
    name = f"{entry.header.submission.generation}.{compute_digest(data)[:16]}.spent"
    create_directory(state_directory / BUDGET_DIRECTORY, 0o700)
    write_atomically(state_directory / BUDGET_DIRECTORY / name, data, PRIVATE_FILE_MODE)


def compute_encoding_key(options: InputOptions) -> str:
    """Return a digest of the options, such as time_zone, that can change a row's hash."""
    ignored = {"separator", "fraud_values", "legitimate_values"}
    return compute_digest(options.model_dump_json(exclude=ignored, exclude_defaults=True).encode())
