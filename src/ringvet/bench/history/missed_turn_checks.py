"""A run does not end while most banks have missed their last turn."""

from collections.abc import Sequence

from ringvet.bench.history.ledger_checks import SERVER_FAULT_REASONS, Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.membership import Json
from ringvet.bench.history.rollback_checks import DEFERRING_REASONS


def check_missed_turns(entries: Sequence[Json]) -> Violations:
    """Applies if the last attempt released the tip after the last lap, from ledger version 5 on."""
    model, planned_lap = LedgerModel(entries[0]), 0
    missing_banks: set[str] = set()
    decided_turns: set[tuple[int, str]] = set()
    for entry in entries:
        record, attempt = entry["record"], model.find_open_attempt(entry["record"])
        turn, reason = attempt.turn if attempt else None, record.get("reason")
        if record["type"] == "lap_planned":
            planned_lap = record["lap"]
        elif record["type"] == "turn_skipped" and entry["version"] >= 5:
            missing_banks.add(record["bank"])
        elif turn and reason in DEFERRING_REASONS:
            missing_banks |= {turn[1]} if entry["version"] >= 5 else set()
        elif turn and "verdicts" in record and reason not in SERVER_FAULT_REASONS:
            missing_banks.discard(turn[1])
            decided_turns.add(turn)
        model.apply_entry(entry)
    last = model.attempts[max(model.attempts)]
    is_released = last.id in model.releases and last.opening["parent_id"] == model.lineage[-1]
    if is_released and model.lap_count and planned_lap > model.lap_count:
        banks = set(model.members.list_active("bank"))
        count = sum((model.lap_count, bank) not in decided_turns for bank in banks & missing_banks)
        description = f"the run ends although {count} of {len(banks)} banks missed their last turn"
        yield from expect(2 * count <= len(banks), "P4", description)
