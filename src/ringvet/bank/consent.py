"""What a bank may reveal: its newest signed consent, less what the ring has lowered since.

The result is the same whichever amendments the bank saw while it ran. Its file of adopted settings
saves reading old entries, and keeps what a key rotation or a forced recovery takes from the ledger.
"""

import json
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
from ringvet.protocol.records import CommandApplied, Record
from ringvet.protocol.state import RingState
from ringvet.settings import LearningSettings
from ringvet.transport.client import RingClient

_IN_FORCE_PREFIX = "in_force."
"""Of a term that applies instead of a pending amendment's, unless that is enacted."""
_LOCAL_TURNS = "turn_kind", json.dumps("local")


@dataclass(frozen=True)
class ConsentHistory:
    """The entries that a bank's adopted settings do not yet reflect."""

    consent_index: int
    terms: Terms = field(default_factory=dict)
    """What a new consent permits, or nothing without one."""
    amendments: tuple[AmendCharter, ...] = ()
    """Those that were enacted after the consent, or else after the last adoption, oldest first."""


def digest_settings(state: RingState) -> str:
    return compute_digest(state.settings.encode())


def list_consent_terms(in_force: LearningSettings, proposed: LearningSettings) -> dict[str, str]:
    terms = list_terms(proposed)
    changed_terms = sorted(list_terms(in_force).items() - terms.items())
    return terms | {_IN_FORCE_PREFIX + key: value for key, value in changed_terms}


def get_settled_consent_index(state: RingState, bank: str) -> int:
    """Return the index of bank's consent, or a lower one while its amendment is pending."""
    amendments = state.amendments
    index = amendments.consent_indexes.get(bank, 0)
    return min(index, amendments.latest_id) if amendments.pending else index


async def _read_record(client: RingClient, index: int) -> Record | None:
    return next((entry.record for entry in await client.read_entries(index, limit=1)), None)


async def _read_amendment(client: RingClient, amendment_id: int) -> AmendCharter:
    record = await _read_record(client, amendment_id)
    if isinstance(record, CommandApplied) and isinstance(record.command.action, AmendCharter):
        return record.command.action
    raise RingvetError(f"ledger entry {amendment_id} is no longer an amendment")


async def _read_own_consent(client: RingClient, state: RingState, index: int) -> Consent | None:
    """Only the present key counts, since the operator could certify another in the bank's name."""
    if not isinstance(record := await _read_record(client, index), ConsentGiven):
        raise RingvetError(f"ledger entry {index} is no longer a consent")
    consent, public_key = record.consent, client.credentials.identity.public_key
    return consent if consent.run_id == state.run_id and consent.is_signed_by(public_key) else None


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
    name, consent = client.credentials.identity.name, None
    if (index := state.amendments.consent_indexes.get(name, 0)) > adopted.consent_index:
        consent = await _read_own_consent(client, state, index)
    if consent and adopted.enacted_id is None and consent.amendment_id < adopted.amendment_id:
        consent = None  # A forced recovery has abandoned the bank's later one.
    first_id = consent.amendment_id if consent else adopted.enacted_id
    if not consent and state.amendments.revealing_id <= (first_id or 0):
        first_id = None  # Each value has only been lowered since, so the ring's is the lowest.
    amendment_id, amendments = state.amendments.enacted_id, list[AmendCharter]()
    while first_id is not None and amendment_id > first_id:
        amendments.insert(0, await _read_amendment(client, amendment_id))
        amendment_id = amendments[0].enacted_id
    terms = consent.terms if consent else {}
    if consent and amendment_id != consent.amendment_id:
        terms = _remove_amendment_terms(terms, await _read_amendment(client, consent.amendment_id))
    index = max(adopted.consent_index, get_settled_consent_index(state, name))
    return ConsentHistory(index, terms, tuple(amendments))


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
    )
