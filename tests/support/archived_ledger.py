"""A stopped replica whose oldest ledger entries are in two archive directories."""

import asyncio

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import load_prefix, open_entry_log
from ringvet.replica.ledger_archiving import archive_segment
from tests.support.replica_backup import StoppedReplica
from tests.support.replica_fold_snapshot import advance_snapshot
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
