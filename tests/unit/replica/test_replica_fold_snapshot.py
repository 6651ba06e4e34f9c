"""A replica reaches the same fold with a snapshot as without, whatever happened to the snapshot."""

import asyncio
import io
import lzma
import pickle
import shutil
import sqlite3
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import get_args

import pytest

from ringvet.consortium.authority import Authority
from ringvet.protocol import rollback_scope
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.experts.listing import list_expert_rows
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import RefusalReason
from ringvet.replica import fold_database, history
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_database import StoredRows, UnusableSnapshotError, encode_key
from ringvet.replica.fold_snapshot import FoldContents, get_snapshot_path, load_fold
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import ObjectIndex
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_fold_snapshot import (
    ROOT,
    advance_snapshot,
    apply_entries,
    create_store,
    write_ledger,
)
from tests.support.ring_driver import RingDriver, get_member


@pytest.fixture(autouse=True)
def shorten_history(monkeypatch):
    monkeypatch.setattr(history, "HISTORY_LENGTH", 8)
    monkeypatch.setattr(fold_database, "PAGE_ROW_COUNT", 5)
    monkeypatch.setattr(rollback_scope, "MAX_LOADED_TURN_COUNT", 8)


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


def complete_fold(fold, entries):
    """Apply the remaining entries, and return everything that a replica reads from fold."""
    fold.evidence.read_entry = entries.__getitem__
    apply_entries(fold, entries[fold.length :])
    index = ObjectIndex()  # A replica derives what is required once it has caught up.
    index.add_checkpoints(fold.state, fold.state.iterate_checkpoints())
    index.open_objects, index.garbage = fold.objects.open_objects, fold.objects.garbage
    return vars(fold) | {
        "evidence": fold.evidence.build_history(fold.state),
        "objects": vars(index),
        "counters": vars(fold.counters),
    }


def test_snapshot_at_any_entry_leads_to_the_same_fold(tmp_path, entries):
    path, expected = write_ledger(tmp_path, entries), complete_fold(ReplicaFold(), entries)

    for length in [*range(1, len(entries), 7), len(entries)]:
        advance_snapshot(path, length)
        fold = load_fold(path, ROOT)

        assert fold.length == length
        assert complete_fold(fold, entries) == expected


def test_snapshot_advances_with_a_sqlite_that_lacks_returning(tmp_path, entries, monkeypatch):
    class OldConnection(sqlite3.Connection):
        def execute(self, statement, *arguments):
            if "RETURNING" in statement.upper():
                raise sqlite3.OperationalError('near "RETURNING": syntax error')
            return super().execute(statement, *arguments)

    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=OldConnection))
    path = write_ledger(tmp_path, entries)

    for length in (len(entries) - 20, len(entries)):
        advance_snapshot(path, length)
        assert load_fold(path, ROOT).length == length


def test_evidence_from_the_ledger_omits_the_banks_that_had_no_standing_then(entries):
    before, after = (complete_fold(ReplicaFold(), part) for part in (entries[:32], entries))

    turns = before["evidence"].updates[1:5]
    assert after["evidence"].updates[1:5] == turns
    assert ["bank-08" in turn.reports for turn in turns] == [True, False, False, False]


def execute_statement(ledger_path, statement, *arguments):
    with closing(sqlite3.connect(get_snapshot_path(ledger_path))) as connection, connection:
        assert connection.execute(statement, arguments).rowcount == 1


def replace_in_head(ledger_path, column, old, new):
    statement = f"UPDATE head SET {column} = replace({column}, ?, ?) WHERE instr({column}, ?)"
    execute_statement(ledger_path, statement, old, new, old)


FAULTS = ["missing", "empty", "truncated", "pickle", "flipped", "length", "later_version"]
FAULTS += ["signed_by_bank", "ahead", "other_ledger"]


@pytest.mark.parametrize("fault", FAULTS)
def test_unusable_snapshot_is_ignored_and_replaced(tmp_path, entries, fault):
    signer_name = "bank-00" if fault == "signed_by_bank" else "replica-0"
    advance_snapshot(path := write_ledger(tmp_path, entries), 100, signer_name)
    data = (snapshot_path := get_snapshot_path(path)).read_bytes()
    match fault:
        case "missing":
            snapshot_path.unlink()
        case "empty" | "truncated":
            snapshot_path.write_bytes(b"" if fault == "empty" else data[: len(data) // 2])
        case "pickle":
            snapshot_path.write_bytes(bytes(32) + pickle.dumps(list(range(1000))))
        case "flipped":
            replace_in_head(path, "contents", b"bank-03", b"bank-07")
        case "length":
            replace_in_head(path, "statement", b'"length":100', b'"length":101')
        case "later_version":
            replace_in_head(path, "statement", b'"version":1', b'"version":2')
        case "ahead":
            write_ledger(tmp_path, entries := entries[:99])
        case "other_ledger":
            (ring := RingDriver(bank_count=3)).accept_attempts(30)
            write_ledger(tmp_path, entries := ring.entries)

    assert load_fold(path, ROOT).length == 0
    advance_snapshot(path, 90)
    fold = load_fold(path, ROOT)
    assert fold.length == 90
    assert complete_fold(fold, entries) == complete_fold(ReplicaFold(), entries)


def test_stored_snapshot_leads_to_the_same_fold_as_its_ledger(tmp_path):
    """If a change to the fold breaks this, raise FoldSnapshot.version and store a new snapshot."""
    directory = Path(__file__).parents[2] / "stored"
    lines = lzma.decompress((directory / "version-4/ledger.jsonl.xz").read_bytes()).splitlines()
    path = write_ledger(tmp_path, entries := list(map(LedgerEntry.from_bytes, lines)))
    get_snapshot_path(path).parent.mkdir()
    data = lzma.decompress((directory / "version-5/fold-snapshot.xz").read_bytes())
    get_snapshot_path(path).write_bytes(data)

    fold = load_fold(path, (directory / "version-5/fold-snapshot-root.txt").read_text())

    assert fold.length == 400 and fold.state.archive
    assert "withdrawn" in {row.status for row in list_expert_rows(fold.state)}
    assert complete_fold(fold, entries) == complete_fold(ReplicaFold(), entries)


def test_snapshot_omits_no_field_of_the_state_but_the_archive():
    def list_excluded_fields(annotation):
        fields = getattr(annotation, "model_fields", {})
        children = [*get_args(annotation), *(field.annotation for field in fields.values())]
        names = {name for name, field in fields.items() if field.exclude}
        return names.union(*map(list_excluded_fields, children))

    assert list_excluded_fields(FoldContents) == {"archive"}


def test_snapshot_of_another_consortium_is_ignored(tmp_path, entries):
    advance_snapshot(path := write_ledger(tmp_path, entries), 100)

    assert load_fold(path, Authority.create().root.certificate_pem).length == 0


@pytest.mark.parametrize("column", ["key", "value"])
def test_corrupt_row_is_an_error_and_never_an_absent_checkpoint(tmp_path, entries, column):
    advance_snapshot(path := write_ledger(tmp_path, entries), 220)
    checkpoint_id = list(load_fold(path, ROOT).state.archive)[3]
    key = encode_key("c", checkpoint_id)
    value = encode_key("c", checkpoint_id + 1) if column == "key" else b"12345678{}"
    execute_statement(path, f"UPDATE rows SET {column} = ? WHERE key = ?", value, key)

    with pytest.raises(UnusableSnapshotError, match="does not match its checksum"):
        load_fold(path, ROOT).state.archive.get(checkpoint_id)


def test_replica_deletes_a_snapshot_that_lacks_a_signed_row(tmp_path, entries):
    advance_snapshot(path := write_ledger(tmp_path, entries), 220)
    execute_statement(path, "DELETE FROM rows WHERE key = ?", encode_key("e", 3))

    async def run_store():
        log = RingLog(entries[0].record.charter, get_member("replica-0"))
        log.fold = await store.load()
        await store.store_continuously(log)

    with closing(create_store(path)) as store, pytest.raises(UnusableSnapshotError, match="signed"):
        asyncio.run(run_store())
    assert not get_snapshot_path(path).exists()


@run_in_event_loop
async def test_snapshot_that_is_deleted_while_open_is_written_again(tmp_path, entries):
    with closing(create_store(path := write_ledger(tmp_path, entries))) as store:
        apply_entries(fold := await store.load(), entries[:220])
        await store.store(fold)
        shutil.rmtree(get_snapshot_path(path).parent)
        apply_entries(fold, entries[220:230])
        await store.store(fold)

    fold = load_fold(path, ROOT)
    assert fold.length == 230
    assert complete_fold(fold, entries) == complete_fold(ReplicaFold(), entries)


def test_fold_of_another_process_does_not_see_later_snapshots(tmp_path, entries):
    advance_snapshot(path := write_ledger(tmp_path, entries), 220)
    fold = load_fold(path, ROOT)

    advance_snapshot(path, len(entries))

    assert complete_fold(fold, entries) == complete_fold(ReplicaFold(), entries)


@run_in_event_loop
async def test_fold_of_a_replica_stops_growing_beyond_the_rollback_horizon(tmp_path):
    ring, byte_counts = RingDriver(bank_count=4, rollback_horizon=32), []
    with closing(create_store(tmp_path / "ledger.sqlite")) as store:
        fold = await store.load()
        for _ in range(2):
            ring.accept_attempts(128)
            apply_entries(fold, ring.entries[fold.length :])
            await store.store(fold)
            pickler = pickle.Pickler(buffer := io.BytesIO())
            pickler.dispatch_table = {StoredRows: lambda _: (tuple, ())}  # They are on the disk.
            pickler.dump([fold.state, fold.evidence, fold.counters])
            byte_counts.append(buffer.tell())

    assert byte_counts[1] < 1.02 * byte_counts[0]
