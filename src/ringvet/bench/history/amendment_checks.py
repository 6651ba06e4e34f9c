"""The promises about amendments."""

from collections.abc import Sequence

from ringvet.bench.history.events import RecordedHistory
from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.membership import Json


def check_amendments(entries: Sequence[Json]) -> Violations:
    """None overwrites another, changes an open attempt, or lacks a consent that it needs."""
    if not any(entry["record"]["type"] == "amendment_enacted" for entry in entries):
        return
    model, latest_id, consenting_banks = LedgerModel(entries[0]), 0, set[str]()
    for entry in entries:
        index, record, subject = entry["index"], entry["record"], f"entry {entry['index']}"
        if record["type"] == "command_applied":
            if (action := record["command"]["action"])["type"] == "amend_charter":
                description = f"{subject} overwrites amendment {latest_id} without naming it"
                yield from expect(action["previous_id"] == latest_id, "P2", description)
                latest_id, consenting_banks = index, set()
        elif record["type"] == "consent_given":
            consent = record["consent"]
            is_signed = model.members.is_signed(consent, "Consent", "bank")
            yield from expect(is_signed, "P5", f"{subject} has a consent that no bank signed")
            if is_signed and consent["amendment_id"] == latest_id:
                consenting_banks.add(consent["signer"])
        elif record["type"] == "amendment_enacted":
            is_pending = model.pending_amendment and record["amendment_id"] == latest_id
            yield from expect(is_pending, "P2", f"{subject} enacts no pending amendment")
            description = f"{subject} changes the settings of an open attempt"
            yield from expect(not model.open_attempts, "P4", description)
            keys = {key for key, _ in model.pending_amendment.get("changes", ())}
            yield from expect("policy" not in keys, "P4", f"{subject} changes the policy")
            if "turn_kind" in keys or model.pending_amendment.get("consent") == "all":
                absent = sorted(set(model.members.list_active("bank")) - consenting_banks)
                yield from expect(not absent, "P5", f"{subject} lacks the consent of {absent}")
        model.apply_entry(entry)


def check_added_columns(history: RecordedHistory) -> Violations:
    """A bank trains on the values of an added column only if it has consented to that column."""
    accepted_terms = {
        (consent["signer"], key)
        for entry in history.entries
        if (consent := entry["record"].get("consent"))
        for key in consent["terms"]
    }
    accepted_terms |= {
        (bank, f"column.{index}")
        for bank, key in accepted_terms
        if key.startswith("columns_before.")
        for index in range(int(key.removeprefix("columns_before.")))
    }
    for event in history.events["turn_started"]:
        for index in event["added_columns"]:
            description = f"{event['process']} trained on column {index} without its consent"
            yield from expect(
                (event["process"], f"column.{index}") in accepted_terms, "P5", description
            )
