"""What a bank may reveal: its newest signed consent, less what the ring has lowered since.

The result is the same whichever amendments the bank saw while it ran. Its file of adopted settings
saves reading old entries, and keeps what a key rotation or a forced recovery takes from the ledger.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field

from ringvet.consortium.amendable_keys import KEY_RULES
from ringvet.consortium.bank_settings import (
    AdoptedSettings,
    Terms,
    constrain_settings,
    list_terms,
)
from ringvet.errors import RingvetError
from ringvet.protocol.amendments.documents import AmendCharter, Consent, ConsentGiven
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Identity
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.transport.client import RingClient

_IN_FORCE_PREFIX = "in_force."
"""Of a term that applies instead of a pending amendment's, unless that is enacted."""
_COLUMNS_BEFORE_PREFIX = "columns_before."
"""Of the term whose digest stands for the terms of all added columns before an index."""
_COLUMN_BLOCK_SIZE = 128
"""That term covers a multiple of this many added columns, all of which are in force."""
_LOCAL_TURNS = "turn_kind", json.dumps("local")


@dataclass(frozen=True)
class ConsentHistory:
    """The entries that a bank's adopted settings do not yet reflect."""

    consent_index: int
    consent_unix_seconds: float
    terms: Terms = field(default_factory=dict)
    """What a new consent permits, or nothing without one."""
    amendments: tuple[AmendCharter, ...] = ()
    """Those that were enacted after the consent, or else after the last adoption, oldest first."""


def digest_settings(state: RingState) -> str:
    return compute_digest(state.settings.encode())


def _list_column_terms(settings: LearningSettings) -> list[tuple[str, str]]:
    return [term for term in list_terms(settings).items() if term[0].startswith("column.")]


def _combine_column_terms(terms: Sequence[tuple[str, str]]) -> tuple[str, str]:
    stop_index = int(terms[-1][0].removeprefix("column.")) + 1
    return f"{_COLUMNS_BEFORE_PREFIX}{stop_index}", compute_digest(json.dumps(terms).encode())


def _expand_column_terms(terms: Terms, state: RingState) -> dict[str, str]:
    """Replace a combined term by those of its columns, if the ring has exactly those."""
    columns = _list_column_terms(LearningSettings.model_validate_json(state.settings))
    expanded = {k: value for k, value in terms.items() if not k.startswith(_COLUMNS_BEFORE_PREFIX)}
    for count in range(_COLUMN_BLOCK_SIZE, len(columns) + 1, _COLUMN_BLOCK_SIZE):
        if _combine_column_terms(columns[:count]) in terms.items():
            expanded |= columns[:count]
    return expanded


def list_consent_terms(in_force: LearningSettings, proposed: LearningSettings) -> dict[str, str]:
    terms = list_terms(proposed)
    changed_terms = sorted(list_terms(in_force).items() - terms.items())
    columns = _list_column_terms(in_force)
    if combined := columns[: len(columns) - len(columns) % _COLUMN_BLOCK_SIZE]:
        terms = dict(sorted(terms.items() - combined)) | dict([_combine_column_terms(combined)])
    return terms | {_IN_FORCE_PREFIX + key: value for key, value in changed_terms}


def get_settled_consent_index(state: RingState, bank: str) -> int:
    """Return the index of bank's consent, or a lower one while its amendment is pending."""
    amendments = state.amendments
    index = amendments.consent_indexes.get(bank, 0)
    return min(index, amendments.latest_id) if amendments.pending else index


async def _read_entry(client: RingClient, index: int) -> LedgerEntry:
    if not (entries := await client.read_entries(index, limit=1)):
        raise RingvetError(f"the ledger no longer has entry {index}")
    return entries[0]


async def _read_amendment(client: RingClient, amendment_id: int) -> AmendCharter:
    record = (await _read_entry(client, amendment_id)).record
    if isinstance(record, CommandApplied) and isinstance(record.command.action, AmendCharter):
        return record.command.action
    raise RingvetError(f"ledger entry {amendment_id} is no longer an amendment")


def _find_new_consent(
    entry: LedgerEntry, identity: Identity, adopted: AdoptedSettings
) -> Consent | None:
    """Return the consent in entry, unless a forced recovery has abandoned a later one in adopted.

    Only the present key counts, since the operator could certify another in the bank's name.
    """
    if not isinstance(entry.record, ConsentGiven):
        raise RingvetError(f"ledger entry {entry.index} is no longer a consent")
    consent = entry.record.consent
    is_new = (
        entry.index > adopted.consent_index or entry.unix_seconds > adopted.consent_unix_seconds
    )
    if adopted.enacted_id is None:
        is_new = consent.amendment_id >= adopted.amendment_id
    return consent if is_new and consent.is_signed_by(identity.public_key) else None


def _remove_amendment_terms(terms: Terms, amendment: AmendCharter) -> dict[str, str]:
    """Return the terms that accept the settings which were in force beside amendment."""
    columns = [key for key in terms if key.startswith("column.")]
    columns.sort(key=lambda key: -int(key.removeprefix("column.")))
    removed_keys = {*dict(amendment.changes), *columns[: len(amendment.columns)]}
    return {
        key.removeprefix(_IN_FORCE_PREFIX): value
        for key, value in terms.items()
        if key not in removed_keys
    }


async def fetch_history(
    client: RingClient, state: RingState, adopted: AdoptedSettings
) -> ConsentHistory:
    """Read only what has happened since adopted. Raises RingvetError if an entry is unavailable."""
    identity, consent = client.credentials.identity, None
    index, unix_seconds = adopted.consent_index, adopted.consent_unix_seconds
    if state.amendments.consent_indexes.get(identity.name, index) != index:
        entry = await _read_entry(client, index := state.amendments.consent_indexes[identity.name])
        consent = _find_new_consent(entry, identity, adopted)
        consent = consent if consent and consent.run_id == state.run_id else None
        if consent:
            index, unix_seconds = (
                get_settled_consent_index(state, identity.name),
                entry.unix_seconds,
            )
    first_id = consent.amendment_id if consent else adopted.enacted_id
    if not consent and state.amendments.revealing_id <= (first_id or 0):
        first_id = None  # Each value has only been lowered since, so the ring's is the lowest.
    amendment_id, amendments = state.amendments.enacted_id, list[AmendCharter]()
    while first_id is not None and amendment_id > first_id:
        amendments.insert(0, await _read_amendment(client, amendment_id))
        amendment_id = amendments[0].enacted_id
    terms = _expand_column_terms(consent.terms, state) if consent else {}
    if consent and amendment_id != consent.amendment_id:
        terms = _remove_amendment_terms(terms, await _read_amendment(client, consent.amendment_id))
    return ConsentHistory(index, unix_seconds, terms, tuple(amendments))


def adopt_settings(
    adopted: AdoptedSettings, state: RingState, history: ConsentHistory
) -> AdoptedSettings:
    """Return the settings of state, with the bank's own value wherever they would reveal more."""
    terms = list_terms(adopted.settings) | dict(history.terms)
    changes = [change for amendment in history.amendments for change in amendment.changes]
    for key, value in changes:
        # A value that reveals less replaces its term, so a return to the earlier one needs consent.
        if key in terms and not KEY_RULES[key].is_revealing(*map(json.loads, (terms[key], value))):
            terms[key] = value
    ring = LearningSettings.model_validate_json(state.settings)
    if ring.turn_kind == "split" and _LOCAL_TURNS in changes:
        # The bank may have consented to local turns with a key that it has lost.
        terms |= [_LOCAL_TURNS]
    return AdoptedSettings.create(
        digest_settings(state),
        constrain_settings(adopted.settings, ring, terms),
        state.amendments.enacted_id,
        history.consent_index,
        history.consent_unix_seconds,
    )
