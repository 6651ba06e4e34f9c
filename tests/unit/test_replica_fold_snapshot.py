"""A replica reaches the same fold with a snapshot as without, whatever happened to the snapshot."""

import gc
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.records import RefusalReason
from ringvet.replica import fold_snapshot, history
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_snapshot import advance_snapshot, get_snapshot_path, load_fold
from ringvet.storage.entry_log import connect_database, insert_entries
from tests.ring_driver import RingDriver


@pytest.fixture(autouse=True)
def shorten_history(monkeypatch):
    monkeypatch.setattr(history, "HISTORY_LENGTH", 8)
    monkeypatch.setattr(fold_snapshot, "SNAPSHOT_INTERVAL_ENTRIES", 50)
    yield
    gc.unfreeze()


@pytest.fixture(scope="module")
def entries():
    """A ledger whose last flag reaches beyond both rollback_horizon and HISTORY_LENGTH."""
    ring = RingDriver(bank_count=9, rollback_horizon=32)
    for _ in range(6):  # bank-08 loses its standing.
        ring.open_vote()
        ring.append(ring.build_acceptance(ring.build_verdicts(failing=["bank-08"])))
    ring.accept_attempts(release=True)
    ring.open_vote()
    ring.append(ring.build_refusal(RefusalReason.CANDIDATE_LOST))
    flagged_id = ring.accept_attempts(50)[0]
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))
    ring.accept_attempts(2)
    return ring.entries


def write_ledger(directory, entries):
    (path := directory / "ledger.sqlite").unlink(missing_ok=True)
    with closing(connect_database(path)) as connection:
        insert_entries(connection, 0, (entry.to_bytes() for entry in entries))
    return path


def complete_fold(fold, entries):
    """Apply the remaining entries, and return everything that a replica reads from fold."""
    fold.evidence.read_entry = entries.__getitem__
    for entry in entries[fold.length :]:
        fold.apply_entry(fold.validate_stored_entry(entry), entry)
    return vars(fold) | {
        "evidence": fold.evidence.build_history(fold.state),
        "objects": vars(fold.objects),
        "counters": vars(fold.counters),
    }


def test_snapshot_at_any_entry_leads_to_the_same_fold(tmp_path, entries):
    path, expected = write_ledger(tmp_path, entries), complete_fold(ReplicaFold(), entries)

    for length in [*range(1, len(entries), 7), len(entries)]:
        advance_snapshot(path, length)
        fold = load_fold(path)

        assert fold.length == length
        assert complete_fold(fold, entries) == expected


def test_evidence_from_the_ledger_omits_the_banks_that_had_no_standing_then(entries):
    before, after = (complete_fold(ReplicaFold(), part) for part in (entries[:32], entries))

    turns = before["evidence"].updates[1:5]
    assert after["evidence"].updates[1:5] == turns
    assert ["bank-08" in turn.reports for turn in turns] == [True, False, False, False]


@pytest.mark.parametrize(
    "fault", ["missing", "empty", "truncated", "flipped", "other_code", "ahead", "other_ledger"]
)
def test_unusable_snapshot_is_ignored_and_replaced(tmp_path, monkeypatch, entries, fault):
    advance_snapshot(path := write_ledger(tmp_path, entries), 100)
    data = (snapshot_path := get_snapshot_path(path)).read_bytes()
    match fault:
        case "missing":
            snapshot_path.unlink()
        case "empty" | "truncated":
            snapshot_path.write_bytes(b"" if fault == "empty" else data[:-1])
        case "flipped":
            snapshot_path.write_bytes(data.replace(b"bank-03", b"bank-07"))
        case "other_code":
            monkeypatch.setattr(fold_snapshot, "CODE_DIGEST", bytes(32))
        case "ahead":
            write_ledger(tmp_path, entries := entries[:99])
        case "other_ledger":
            (ring := RingDriver(bank_count=3)).accept_attempts(30)
            write_ledger(tmp_path, entries := ring.entries)

    assert load_fold(path).length == 0
    advance_snapshot(path, 90)
    assert (fold := load_fold(path)).length == 90
    assert complete_fold(fold, entries) == complete_fold(ReplicaFold(), entries)


def test_code_digest_covers_every_module_of_the_fold():
    script = (
        "import sys, ringvet.replica.fold\n"
        "for name, module in sys.modules.items():\n"
        "    if name.startswith('ringvet') and not hasattr(module, '__path__'):\n"
        "        print(module.__file__)"
    )
    lines = subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()

    assert lines and set(map(Path, lines)) <= set(fold_snapshot.list_fold_sources())
