"""Ledgers and fold snapshots on disk, for the tests that start from one."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

from ringvet.ledger.entry_log import connect_database, insert_entries, iterate_entries
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold_snapshot import SnapshotStore
from tests.support.ring_driver import AUTHORITY, get_member

ROOT = AUTHORITY.root.certificate_pem


def write_ledger(directory, entries):
    (path := directory / "ledger.sqlite").unlink(missing_ok=True)
    with closing(connect_database(path)) as connection:
        insert_entries(connection, 0, (entry.to_bytes() for entry in entries))
    return path


def create_store(ledger_path, signer_name="replica-0"):
    member = get_member(signer_name)
    signer = SimpleNamespace(
        identity=member.identity, sign=member.sign, certificate_pem=member.certificate
    )
    return SnapshotStore(ledger_path, ROOT, signer)


def apply_entries(fold, entries):
    for entry in entries:
        fold.apply_entry(fold.validate_stored_entry(entry), entry)


def advance_snapshot(ledger_path, length, signer_name="replica-0"):
    """Do what a replica does that restarts and then stores a snapshot of length entries."""

    async def store_snapshot(store):
        fold = await store.load()
        entries = iterate_entries(ledger_path, fold.length, length - fold.length)
        apply_entries(fold, map(LedgerEntry.from_bytes, entries))
        await store.store(fold)

    with closing(create_store(ledger_path, signer_name)) as store:
        asyncio.run(store_snapshot(store))
