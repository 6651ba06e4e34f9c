"""A stopped replica whose oldest ledger entries are in two archive directories."""

import asyncio
from functools import partial
from types import SimpleNamespace

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import load_prefix, open_entry_log
from ringvet.protocol.commands import FlagCheckpoint
from ringvet.replica.fold_snapshot import load_fold
from ringvet.replica.ledger_archiving import archive_segment
from ringvet.replica.recovery.ledger import ReplicaLedger
from tests.support.replica_backup import StoppedReplica
from tests.support.replica_fold_snapshot import ROOT, advance_snapshot, apply_entries
from tests.support.segment_archives import create_locations


def create_replica(directory):
    replica, settings = (
        StoppedReplica(directory),
        ArchiveSettings(targets=create_locations(directory)),
    )
    replica.config = replica.config.model_copy(update={"archive": settings})
    replica.accept_turns(3)
    return replica


def archive_entries(replica, count):
    async def archive_all():
        async with open_entry_log(replica.layout.ledger_path) as log:
            for _ in range(count // 5):
                assert await archive_segment(log, open_archives(replica.config), 5)

    advance_snapshot(replica.layout.ledger_path, len(replica.ring.entries))
    asyncio.run(archive_all())


def lose_segment(directory, replica, index):
    """Move one segment out of both archives. Return a function that puts it back."""
    digest = load_prefix(replica.layout.ledger_path).segments[index].digest
    contents = {path: path.read_bytes() for path in directory.glob(f"archives/*/*/*/{digest}")}
    for path in contents:
        path.unlink()
    return lambda: [path.write_bytes(data) for path, data in contents.items()]


def load_evidence_after_flag(directory, replica, flagged_id, lost_indexes):
    """Archive the ledger, lose the segments of lost_indexes, flag, and return the EvidenceLog."""
    archive_entries(replica, len(replica.ring.entries) - 5)
    replica.ring.append(replica.ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))
    for segment_index in {index // 5 for index in lost_indexes}:
        lose_segment(directory, replica, segment_index)
    fold = load_fold(replica.layout.ledger_path, ROOT)
    apply_entries(fold, replica.ring.entries[fold.length :])

    async def load_evidence():
        async with open_entry_log(replica.layout.ledger_path, open_archives(replica.config)) as log:
            ledger = SimpleNamespace(_log=log)
            fold.evidence.fetch_entry = partial(ReplicaLedger.fetch_entry, ledger)
            await asyncio.wait_for(fold.evidence.load_updates(), 20)

    asyncio.run(load_evidence())
    return fold.evidence
