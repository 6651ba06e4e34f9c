"""The newest ledger entry that each bank has seen, which can expose a replica's old disk."""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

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
from ringvet.storage.entry_log import EntryLog

StateGetter = Callable[[], RingState | None]


@dataclass(frozen=True, order=True)
class Sighting:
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
    newest: Sighting | None


class Witnesses:
    """A bank can withhold an entry but cannot forge one, because the leader signed it."""

    def __init__(self, charter: Charter, get_state: StateGetter, grace_seconds: float) -> None:
        self._run_id, self._root_pem = charter.run_id, charter.root_certificate
        self._founders = [parse_certificate(pem) for pem in charter.certificates]
        self._get_state = get_state
        self._unconfirmed: dict[str, Sighting] = {}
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
        identities = [item.identity for item in state.members.values()] if state else self._founders
        known_keys = {
            item.name: item.public_key for item in identities if item.role is Role.REPLICA
        }
        keys = {known_keys.get(entry.signer), peer_keys.get(entry.signer)}
        is_key_known = any(map(entry.is_signed_by, filter(None, keys)))
        signer = None if is_key_known else self._verify_signer(entry, signer_pem)
        if is_key_known or signer:
            sighting = Sighting(entry.epoch, entry.index, entry.compute_hash(), bank, signer)
            self._unconfirmed[bank] = max(sighting, self._get_sightings().get(bank, sighting))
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

    def _get_sightings(self) -> dict[str, Sighting]:
        """Omit keys that the fold, which may still be loading, has replaced. They may be stolen."""
        state = self._get_state()
        return {
            bank: item
            for bank, item in self._unconfirmed.items()
            if not (state and item.signer)
            or state.is_member(item.signer)
            or state.is_renewal(item.signer)
        }

    def get_newest(self, epoch: int) -> Sighting | None:
        """Return the newest entry not yet found in the local log, unless an operator gave it up."""
        sightings = self._get_sightings().values()
        return max((item for item in sightings if item.epoch >= epoch), default=None)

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

    async def find_conflict(self, log: EntryLog, epoch: int) -> Sighting | None:
        """Forget the entries that log holds, and return one that log contradicts."""
        for bank, sighting in self._get_sightings().items():
            if sighting.epoch >= epoch and sighting.entry_index < log.length:
                (data,) = await log.read(sighting.entry_index, 1)
                if LedgerEntry.from_bytes(data).compute_hash() != sighting.entry_hash:
                    return sighting
                if self._unconfirmed.get(bank) is sighting:
                    del self._unconfirmed[bank]
        return None
