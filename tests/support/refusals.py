"""Vetting refuses about one honest turn in 2,000, and banks in real processes are not seeded."""

import json
from collections.abc import Iterable, Mapping
from pathlib import Path

from ringvet.protocol.records import VOTE_REASONS


def list_outvoted_turns(records: Iterable[Mapping], max_count: int = 1) -> set[tuple[int, str]]:
    """Return the lap and bank of each turn whose last attempt a vote refused.

    records are those of a whole ledger. More than max_count such turns fail the test.
    """
    turns, last_reasons = {}, {}
    for index, record in enumerate(records):
        if record["type"] == "attempt_opened" and record["kind"] == "train":
            turns[index] = record["lap"], record["bank"]
            last_reasons[turns[index]] = None
        elif record["type"] == "attempt_refused" and record["attempt_id"] in turns:
            last_reasons[turns[record["attempt_id"]]] = record["reason"]
    outvoted_turns = {turn for turn, reason in last_reasons.items() if reason in VOTE_REASONS}
    assert len(outvoted_turns) <= max_count, f"votes refused {sorted(outvoted_turns)}"
    return outvoted_turns


def load_records(ledger_path: Path) -> list[dict]:
    return [json.loads(line)["record"] for line in ledger_path.read_text().splitlines()]
