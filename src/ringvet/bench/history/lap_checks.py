"""A lap that new rows start has its claimants and enough other banks, each drawn by the seed."""

import math
from collections.abc import Sequence

from blake3 import blake3

from ringvet.bench.history.ledger_checks import Violations, expect
from ringvet.bench.history.ledger_model import LedgerModel
from ringvet.bench.history.membership import Json


def check_started_laps(entries: Sequence[Json]) -> Violations:
    """A command or a rollback may change the queue, and ends the check of the current lap."""
    model = LedgerModel(entries[0])
    lap, expected_banks, offered_banks = 0, set[str](), set[str]()
    for entry in entries:
        index, record, lineage_length = entry["index"], entry["record"], len(model.lineage)
        if record["type"] == "lap_started":
            subject = f"entry {index} starts lap {record['lap']}"
            is_allowed = model.is_continuous and not (model.is_paused or model.open_attempts)
            yield from expect(is_allowed, "P4", f"{subject} in a ring that awaits no rows")
            absent = sorted(expected_banks - offered_banks)
            yield from expect(not absent, "P7", f"{subject} before {absent} are offered lap {lap}")
            lap, expected_banks, offered_banks = record["lap"], _draw_banks(model, record), set()
        elif record["type"] == "turn_skipped":
            offered_banks.add(record["bank"])
        elif record["type"] == "turn_requeued":
            expected_banks = set()
        elif record.get("kind") == "train" and record["lap"] == lap and expected_banks:
            description = f"{record['bank']} trains attempt {index}, but is not in lap {lap}"
            yield from expect(record["bank"] in expected_banks, "P7", description)
            offered_banks.add(record["bank"])
        model.apply_entry(entry)
        if record["type"] == "command_applied" or len(model.lineage) < lineage_length:
            expected_banks = set()


def _draw_banks(model: LedgerModel, record: Json) -> set[str]:
    banks = model.members.list_active("bank")
    selected = set(banks if model.rules.get("has_full_laps", True) else record["claimants"])
    max_claimed_share = model.rules["malicious_fraction"] + 1e-9
    seed = f"refreshers {record['seed']}"
    for bank in sorted(banks, key=lambda name: blake3(f"{seed}{name}".encode()).digest()):
        is_diluted = len(record["claimants"]) <= max_claimed_share * len(selected)
        is_unneeded = not model.rules["malicious_fraction"]
        if not (is_diluted or is_unneeded or len(selected) >= math.ceil(len(banks) / 2)):
            selected.add(bank)
    return {bank for bank in selected if (record["lap"], bank) not in model.flagged_turns}
