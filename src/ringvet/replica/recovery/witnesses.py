"""The newest ledger entry that each bank has seen, which can expose a replica's old disk."""

import asyncio
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

from ringvet.ledger.entry_log import ARCHIVE_RETRY_SECONDS, EntryLog, EntryLogError
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import (
    Identity,
    InvalidCertificateError,
    Role,
    parse_certificate,
    verify_certificate,
)
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import Charter
from ringvet.protocol.state import RingState

StateGetter = Callable[[], RingState | None]


@dataclass(frozen=True, order=True)
class WitnessedEntry:
    """A bank's or an operator's proof that an entry was committed."""

    epoch: int
    entry_index: int
    entry_hash: str
    bank: str
    signer: Identity | None = field(default=None, compare=False)
    """The certificate that came with the entry, if the replica did not know its key."""


@dataclass(frozen=True)
class WitnessSummary:
    bank_count: int
    silent_banks: list[str]
    is_grace_over: bool
    newest: WitnessedEntry | None


async def _read_hash(log: EntryLog, index: int) -> str:
    (data,) = await log.read(index, 1, is_for_client=True)
    return compute_digest(data)


class Witnesses:
    """A bank can withhold an entry but cannot forge one, because the leader signed it."""

    def __init__(self, charter: Charter, get_state: StateGetter, grace_seconds: float) -> None:
        self._run_id, self._root_pem = charter.run_id, charter.root_certificate
        self._founders = [parse_certificate(pem) for pem in charter.certificates]
        self._get_state = get_state
        self._unconfirmed: dict[str, WitnessedEntry] = {}
        self._archived_hashes: dict[int, str] = {}
        """By index, of the archived entries at the indexes of _unconfirmed."""
        self._reporters: set[str] = set()
        self._grace_deadline = time.monotonic() + grace_seconds

    def record(
        self, bank: str, entry: LedgerEntry | None, peer_keys: Mapping[str, str], signer_pem: str
    ) -> None:
        """An old disk may know neither peer_keys, which are the current ones, nor signer_pem."""
        state = self._get_state()
        if entry is None or entry.run_id != self._run_id:
            self._reporters.add(bank)
            return
        identities = self._founders
        if state:
            identities = [
                item.identity for item in state.members.values() if item.status == "active"
            ]
        known_keys = {
            item.name: item.public_key for item in identities if item.role is Role.REPLICA
        }
        keys = {known_keys.get(entry.signer), peer_keys.get(entry.signer)}
        is_key_known = any(map(entry.is_signed_by, filter(None, keys)))
        signer = None if is_key_known else self._verify_signer(entry, signer_pem)
        if is_key_known or signer:
            witnessed = WitnessedEntry(entry.epoch, entry.index, entry.compute_hash(), bank, signer)
            self._unconfirmed[bank] = max(
                witnessed, self._get_witnessed_entries().get(bank, witnessed)
            )
        elif entry.index >= (state.length if state else 0):
            return  # The signer's key may have been rotated in an entry that this disk lacks.
        self._reporters.add(bank)

    def _verify_signer(self, entry: LedgerEntry, signer_pem: str) -> Identity | None:
        with suppress(InvalidCertificateError):
            signer = verify_certificate(signer_pem, self._root_pem)
            is_named = (signer.role, signer.name) == (Role.REPLICA, entry.signer)
            if is_named and entry.is_signed_by(signer.public_key):
                return signer
        return None

    def _get_witnessed_entries(self) -> dict[str, WitnessedEntry]:
        """Omit keys that the fold, which may still be loading, has replaced. They may be stolen."""
        state = self._get_state()
        return {
            bank: item
            for bank, item in self._unconfirmed.items()
            if not (state and item.signer)
            or state.is_member(item.signer)
            or state.is_renewal(item.signer)
        }

    def get_newest(self, epoch: int) -> WitnessedEntry | None:
        """Return the newest entry not yet found in the local log, unless an operator gave it up."""
        witnessed_entries = self._get_witnessed_entries().values()
        return max((item for item in witnessed_entries if item.epoch >= epoch), default=None)

    def summarize(self, epoch: int) -> WitnessSummary:
        state = self._get_state()
        founders = [identity.name for identity in self._founders if identity.role is Role.BANK]
        banks = state.list_members(Role.BANK) if state else founders
        return WitnessSummary(
            bank_count=len(banks),
            silent_banks=[bank for bank in banks if bank not in self._reporters],
            is_grace_over=time.monotonic() >= self._grace_deadline,
            newest=self.get_newest(epoch),
        )

    async def read_archived_hashes(self, log: EntryLog) -> None:
        """Run beside find_conflict, so that a slow archive does not close the ledger."""
        while True:
            indexes = {item.entry_index for item in self._unconfirmed.values()}
            self._archived_hashes = {
                index: item for index, item in self._archived_hashes.items() if index in indexes
            }
            for index in sorted(indexes - self._archived_hashes.keys()):
                if index < log.prefix.length:
                    with suppress(LedgerUnavailableError, EntryLogError):
                        self._archived_hashes[index] = await _read_hash(log, index)
            await asyncio.sleep(ARCHIVE_RETRY_SECONDS)

    async def find_conflict(self, log: EntryLog, epoch: int) -> WitnessedEntry | None:
        """Forget the entries that log holds, and return one that log contradicts."""
        for bank, witnessed in self._get_witnessed_entries().items():
            if witnessed.epoch >= epoch and witnessed.entry_index < log.length:
                if witnessed.entry_index >= log.prefix.length:
                    try:
                        entry_hash = await _read_hash(log, witnessed.entry_index)
                    except LedgerUnavailableError:  # It was archived meanwhile.
                        continue
                elif not (entry_hash := self._archived_hashes.get(witnessed.entry_index, "")):
                    continue
                if entry_hash != witnessed.entry_hash:
                    return witnessed
                if self._unconfirmed.get(bank) is witnessed:
                    del self._unconfirmed[bank]
        return None
