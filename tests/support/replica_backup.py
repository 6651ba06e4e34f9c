"""Fixtures and helpers that test_replica_backup.py shares with other tests."""

import shutil
from contextlib import closing

from ringvet.consortium.config import ReplicaAddress, ReplicaConfig
from ringvet.consortium.documents import save_document
from ringvet.consortium.kits import CHARTER_FILE
from ringvet.consortium.local import provision_local_consortium
from ringvet.ledger.entry_log import (
    connect_database,
    insert_entries,
    iterate_entries,
)
from ringvet.protocol.records import CandidateSealed
from ringvet.protocol.rules import RingRules
from ringvet.replica.recovery.layout import StateLayout
from ringvet.storage.objects import ObjectStore
from tests.support.expert_driver import ExpertDriver


class StoppedReplica:
    def __init__(self, directory):
        self.ring, self.backup = ExpertDriver(bank_count=4), directory / "backup"
        rules = RingRules()
        kits = provision_local_consortium(directory, ["a", "b"], ["replica-0"], rules, rules, 0)
        kit = kits.replicas["replica-0"]
        save_document(self.ring.entries[0].record.charter, kit / CHARTER_FILE)
        self.config = ReplicaConfig(
            kit_directory=kit,
            state_directory=kit.with_name("state"),
            replicas=(ReplicaAddress(name="replica-0", address="127.0.0.1:1"),),
            bind_address="127.0.0.1:1",
        )
        self.layout = StateLayout(self.config.state_directory)

    def store_ring(self):
        """Store the new entries, and the deltas of the checkpoints that they accept."""
        objects = ObjectStore(self.layout.objects_directory)
        with closing(connect_database(self.layout.ledger_path)) as connection:
            (start,) = connection.execute(
                "SELECT coalesce(max(entry_index) + 1, 0) FROM entries"
            ).fetchone()
            insert_entries(connection, start, self.list_ring_entries()[start:])
        for entry in self.ring.entries[start:]:
            record = entry.record
            if isinstance(record, CandidateSealed) and record.attempt_id in self.list_ids():
                objects.put(repr(("delta", record.attempt_id)).encode())

    def list_ids(self):
        return [item.id for item in self.ring.state.checkpoints.values() if item.delta_digest]

    def list_ring_entries(self):
        return [entry.to_bytes() for entry in self.ring.entries]

    def list_stored_entries(self):
        return list(iterate_entries(self.layout.ledger_path))

    def accept_turns(self, count):
        turn_ids = self.ring.accept_attempts(count)
        self.store_ring()
        return turn_ids

    def erase_disk(self):
        shutil.rmtree(self.layout.directory)
