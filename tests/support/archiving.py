"""A replica's archiver on a scripted ledger, without a network, which a test runs step by step."""

import asyncio
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ArchiveLocation, ArchiveSettings
from ringvet.ledger.entry_log import connect_database, insert_entries
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import validate_entry
from ringvet.replica.archiving.archiver import Archiver
from ringvet.replica.archiving.checks import ArchiveIncompleteError
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import is_keyframe, list_checkpoint_objects
from ringvet.replica.repair import repair_objects
from ringvet.replica.store import CheckpointStore
from ringvet.storage.objects import DIGEST_PATTERN, ObjectStore
from ringvet.transport.client import ClusterUnavailableError
from tests.support.replica_backup import StoppedReplica

LOCAL_COUNT = 8
TRAINING = TrainingConfig(averaging_turn_count=4)


class ArchivingReplica(StoppedReplica):
    def __init__(self, directory, target_count=2, **settings):
        super().__init__(directory)
        self.targets = [directory / f"archive-{index}" for index in range(target_count)]
        for path in self.targets:
            path.mkdir()
        archive = ArchiveSettings(
            targets=[ArchiveLocation(directory=path) for path in self.targets],
            local_checkpoint_count=LOCAL_COUNT,
            recheck_bytes_per_second=1e12,
            **settings,
        )
        self.config = self.config.model_copy(update={"archive": archive})
        self.peers = Mock(
            replica_names=[],
            addresses={},
            get_statuses=AsyncMock(return_value={}),
            fetch_object=AsyncMock(side_effect=ClusterUnavailableError("no peer")),
        )
        self._entry_count = 0
        self.segment_digests = []

    def store_ring(self):
        """Store the new entries, and the objects of the checkpoints that they accept."""
        objects = ObjectStore(self.layout.objects_directory)
        with closing(connect_database(self.layout.ledger_path)) as connection:
            (start,) = connection.execute("SELECT count(*) FROM entries").fetchone()
            insert_entries(connection, start, self.list_ring_entries()[start:])
        for item in self.ring.state.iterate_checkpoints(self._entry_count):
            if item.delta_digest:
                objects.put(repr(("delta", item.id)).encode())
            if is_keyframe(item):
                objects.put(repr((item.id,)).encode())
        self._entry_count = len(self.ring.entries)

    async def start(self):
        """Do what a new process does before it takes part."""
        self.log = RingLog(self.ring.entries[0].record.charter, Mock())
        objects, self.archives = (
            ObjectStore(self.layout.objects_directory),
            open_archives(self.config),
        )
        self.store = CheckpointStore(
            self.log, objects, self.peers, MODEL_PRESETS["tiny"], self.archives
        )
        self.archiver = Archiver(
            self.log,
            self.store,
            self.peers,
            self.config.archive,
            lambda: TRAINING,
            self.segment_digests.copy,
        )
        await self.apply_entries()
        await self.archiver.load_index()

    async def apply_entries(self):
        for entry in self.ring.entries[self.log.length :]:
            await self.log._apply(validate_entry(self.log.fold.state, entry), entry)

    async def add_turns(self, count):
        turn_ids = self.accept_turns(count)
        await self.apply_entries()
        return turn_ids

    async def add_segment(self, data):
        digest = compute_digest(data)
        assert await self.archives.store(digest, data)
        self.segment_digests.append(digest)
        return digest

    async def archive_objects(self):
        await self.archives.probe_targets()
        while await self.archiver.move_objects():
            await asyncio.sleep(0)

    async def recheck_archives(self):
        await self.archives.probe_targets()
        end_time = self.progress.recheck_unix_seconds
        with suppress(ArchiveIncompleteError):
            while self.progress.recheck_unix_seconds == end_time:
                await self.archiver.checker.recheck_page()

    async def repair_objects(self):
        await repair_objects(self.store, self.peers, [*self.store.missing, *self.store.lost])

    @property
    def progress(self):
        return self.archiver.local.progress

    def list_local_digests(self):
        names = (path.name for path in self.layout.objects_directory.iterdir())
        return set(filter(DIGEST_PATTERN.fullmatch, names))

    def list_accepted_digests(self):
        checkpoints = self.ring.state.iterate_checkpoints()
        return {digest for item in checkpoints for digest in list_checkpoint_objects(item)}

    def list_archived_digests(self, index):
        target = open_archives(self.config).connections[index].target
        return {digest for digest in self.list_accepted_digests() if target.get(digest) is not None}

    def get_blob_path(self, index, digest):
        return self.targets[index] / "objects" / digest[:3] / digest

    def assert_nothing_is_lost(self):
        first, second = map(self.list_archived_digests, range(2))
        assert self.list_local_digests() | (first & second) == self.list_accepted_digests()
