"""When the records of an amendment are valid, and how they change the ring state.

The learning settings stay opaque JSON here. consortium/amendments.py checks their values, at the
operator, the leader and each bank.
"""

import json
from typing import Any

from ringvet.protocol.amendments.documents import AmendCharter, AmendmentEnacted, ConsentGiven
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import RingState

_FIXED_PREFIXES = ("policy", "model", "data_schema")
_FIXED_RULE_KEYS = ("rules.base_selection", "rules.order_seed", "rules.rollback_horizon")


def compute_amended_charter(state: RingState, amendment: AmendCharter) -> tuple[RingRules, str]:
    """Return the rules and the settings after amendment. Raises ValueError if it is malformed."""
    tables: dict[str, Any] = json.loads(state.settings) | {"rules": state.rules.model_dump()}
    for key, value in amendment.changes:
        table, _, name = key.rpartition(".")
        if key.startswith(_FIXED_PREFIXES) or key in _FIXED_RULE_KEYS:
            raise ValueError(f"{key} is fixed")
        if "." in table or not (table or name == "turn_kind") or table == "turn_kind":
            raise ValueError(f"{key} is not a setting")
        (tables.setdefault(table, {}) if table else tables)[name] = json.loads(value)
    if amendment.columns:
        tables["data_schema"]["columns"] += map(json.loads, amendment.columns)
    rules = RingRules.model_validate(tables.pop("rules"))
    # Banks reload their rows when the text of the settings changes.
    is_changed = tables != json.loads(state.settings)
    return rules, json.dumps(tables, separators=(",", ":")) if is_changed else state.settings


def list_awaited_banks(state: RingState) -> list[str]:
    """Return the active banks whose consent the pending amendment needs and lacks."""
    amendments = state.amendments
    if amendments.pending is None or amendments.pending.consent != "all":
        return []
    return list_unconsenting_banks(state, amendments.latest_id)


def list_unconsenting_banks(state: RingState, amendment_id: int) -> list[str]:
    banks = state.list_members(Role.BANK)
    return [bank for bank in banks if not state.amendments.has_consented(bank, amendment_id)]


def find_enactment(state: RingState) -> AmendmentEnacted | None:
    """Return the record that enacts the pending amendment, if it may be appended now."""
    if state.amendments.pending is None or state.open_attempts or list_awaited_banks(state):
        return None
    return AmendmentEnacted(amendment_id=state.amendments.latest_id)


def is_based_on(state: RingState, amendment: AmendCharter) -> bool:
    ids = state.amendments.latest_id, state.amendments.enacted_id
    return (amendment.previous_id, amendment.enacted_id) == ids


def find_proposal_fault(state: RingState, amendment: AmendCharter) -> str | None:
    if not state.has_rule(LedgerRule.AMENDMENTS):
        return f"the ledger has version {state.version}"
    if not is_based_on(state, amendment):
        return (
            f"amendment {state.amendments.latest_id} was made or enacted meanwhile. Check it "
            "with `ringvet consortium settings`, and repeat the command"
        )
    if not (amendment.changes or amendment.columns or state.amendments.pending):
        return "no amendment is pending"
    if "turn_kind" in dict(amendment.changes) and amendment.consent != "all":
        return "a change of turn_kind needs the consent of all banks"
    try:
        compute_amended_charter(state, amendment)
    except ValueError as error:
        return f"the amendment is invalid: {error}"
    return None


def find_consent_fault(state: RingState, record: ConsentGiven) -> str | None:
    amendments, consent = state.amendments, record.consent
    if consent.amendment_id != amendments.latest_id:
        return f"the latest amendment is {amendments.latest_id}, not {consent.amendment_id}"
    if amendments.has_consented(consent.signer, consent.amendment_id):
        return f"{consent.signer!r} has already consented to amendment {consent.amendment_id}"
    return None


def apply_proposal(state: RingState, amendment: AmendCharter) -> None:
    pending = amendment if amendment.changes or amendment.columns else None
    _update_amendments(state, latest_id=state.length, pending=pending)


def apply_consent(state: RingState, record: ConsentGiven) -> None:
    indexes = state.amendments.consent_indexes | {record.consent.signer: state.length}
    _update_amendments(state, consent_indexes=indexes)


def drop_consent(state: RingState, name: str) -> None:
    """After the loss of its disk, a bank cannot use a consent that its former key signed."""
    indexes = state.amendments.consent_indexes
    if name in indexes:
        kept = {bank: index for bank, index in indexes.items() if bank != name}
        _update_amendments(state, consent_indexes=kept)


def apply_enactment(state: RingState, record: AmendmentEnacted) -> None:
    amendment = state.amendments.pending
    assert amendment is not None
    state.rules, state.settings = compute_amended_charter(state, amendment)
    _update_amendments(state, pending=None, enacted_id=record.amendment_id)
    if amendment.consent != "none":
        _update_amendments(state, revealing_id=record.amendment_id)


def _update_amendments(state: RingState, **fields: object) -> None:
    state.amendments = state.amendments.model_copy(update=fields)
