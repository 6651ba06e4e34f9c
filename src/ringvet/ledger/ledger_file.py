"""Verifies an exported ledger: one canonical JSON entry per line."""

import json
from functools import partial
from pathlib import Path

from ringvet.ledger.ledger import MAX_ENTRY_BYTES
from ringvet.protocol.document import encode_json
from ringvet.protocol.experts.listing import count_expert_statuses, format_expert_counts
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.summary import LedgerSummary
from ringvet.protocol.validation import InvalidRecordError, require


def restore_encoding(line: bytes) -> bytes:
    """Return the bytes that were signed, whatever white space or key order line has gained."""
    try:
        return encode_json(json.loads(line))
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"malformed entry: {error}") from None


def summarize_ledger_file(path: Path, known_hash: str | None = None) -> LedgerSummary:
    """Validate every entry of path. If known_hash is given, one of them must have it."""
    summary = LedgerSummary()
    with path.open("rb") as file:
        lines = iter(partial(file.readline, MAX_ENTRY_BYTES + 1), b"")
        for line_number, line in enumerate(lines, start=1):
            if not line.strip():
                continue
            try:
                require(len(line) <= MAX_ENTRY_BYTES, f"over {MAX_ENTRY_BYTES:,} bytes")
                summary.add_entry(LedgerEntry.from_bytes(restore_encoding(line)))
            except InvalidRecordError as error:
                raise InvalidRecordError(f"{path}, line {line_number}: {error}") from error
            if summary.state and summary.state.head_hash == known_hash:
                known_hash = None
    require(summary.state, f"{path} holds no entries")
    require(known_hash is None, f"{path} has no entry {known_hash}")
    return summary


def verify_ledger_file(path: Path, root_path: Path | None, known_hash: str | None) -> str:
    """Return a description of a valid ledger, or raise InvalidRecordError."""
    summary = summarize_ledger_file(path, known_hash)
    state = summary.state
    assert state is not None
    if root_path:
        is_trusted = root_path.read_bytes().split() == state.root_certificate.encode().split()
        require(is_trusted, f"{path} was not issued under the root certificate in {root_path}")
    outcomes = [turn.outcome for turn in summary.list_turns()]
    trust = root_path or "the one in the ledger itself; pass --root to compare it with yours"
    return (
        f"valid: {state.length} entries of run {state.run_id}\n"
        f"turns: {outcomes.count('accepted')} accepted, {outcomes.count('refused')} refused\n"
        f"release: {state.release.id if state.release else 'none'}\n"
        f"experts: {format_expert_counts(count_expert_statuses(state))}\n"
        f"head hash: {state.head_hash}\n"
        f"root certificate: {trust}"
    )
