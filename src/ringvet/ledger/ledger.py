"""The interface of the ordered, durable log that holds the ledger's entries."""

from collections.abc import AsyncIterator
from typing import Protocol

from blake3 import blake3

from ringvet.errors import RingvetError

MAX_ENTRY_BYTES = 2 << 20
CHECKSUM_BYTES = 16


class LedgerUnavailableError(RingvetError):
    """No quorum answered in time, or this replica has not yet proved that it is up to date."""


class LeadershipLostError(RingvetError):
    """This term is over. The entry being appended may or may not be in the ledger."""


class CorruptEntryError(RingvetError):
    """A stored entry does not match its checksum."""


class LedgerRewoundError(RingvetError):
    """Entries that this replica has read are no longer in the ledger. Open the ledger again."""


class Leadership(Protocol):
    """One replica's term as the only writer."""

    async def append(self, index: int, entry: bytes) -> None:
        """Return once entry is durable at index, which must be the ledger's length.

        Timeouts are retried until the outcome is known or the term ends. Raises
        LeadershipLostError if the term has ended or index is not the length; the term is over in
        both cases.
        """

    async def wait_until_lost(self) -> None: ...

    async def resign(self) -> None:
        """End the term, so that another replica can lead at once. Idempotent."""


class Ledger(Protocol):
    """Opaque entries, indexed from 0. Only committed entries are ever returned."""

    async def get_length(self) -> int:
        """Return the linearizable number of entries, or raise LedgerUnavailableError."""

    async def read(self, start: int, limit: int) -> list[bytes]:
        """Return up to limit entries from index start, or raise LedgerUnavailableError."""

    def watch(self, start: int) -> AsyncIterator[bytes]:
        """Yield every entry from index start, in order, and wait for more through outages."""

    async def acquire_leadership(self) -> Leadership:
        """Block until this replica leads."""

    async def get_leader(self) -> str | None:
        """Return the name of the leading replica, or None if none is known. May be stale."""


def check_entry_size(entry: bytes) -> None:
    if len(entry) > MAX_ENTRY_BYTES:
        raise ValueError(f"the entry has {len(entry):,} bytes; the limit is {MAX_ENTRY_BYTES:,}")


def _compute_checksum(index: int, entry: bytes) -> bytes:
    return blake3(index.to_bytes(8)).update(entry).digest(CHECKSUM_BYTES)


def add_checksum(index: int, entry: bytes) -> bytes:
    """Return the stored form of entry. Neither SQLite nor etcd checksums the values in its file."""
    return _compute_checksum(index, entry) + entry


def strip_checksum(index: int, stored: bytes) -> bytes:
    checksum, entry = stored[:CHECKSUM_BYTES], stored[CHECKSUM_BYTES:]
    if checksum != _compute_checksum(index, entry):
        raise CorruptEntryError(f"ledger entry {index} is missing or does not match its checksum")
    return entry
