"""A replica's deltas, keyframes and experts: on its disk, or else from a peer or an archive."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from weakref import WeakValueDictionary

import structlog

from ringvet.archive.archive_set import ArchiveSet
from ringvet.concurrency import AsyncCache, ChangeNotifier, ComputeThread, map_concurrently
from ringvet.model.config import ModelConfig
from ringvet.model.weights import count_parameters, create_initial_weights, serialize_weights
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import Attempt, Checkpoint
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import ObjectIndex
from ringvet.storage.files import Buffer, DiskFullError
from ringvet.storage.objects import DIGEST_PATTERN, ObjectStore, ObjectUnavailableError
from ringvet.transport.checkpoints import CheckpointCache, Derivation, ObjectSource
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.transport.delta_feed import DeltaFeed

logger = structlog.get_logger()

CACHED_PARAMETER_COUNT = 16_000_000
MINIMUM_CACHE_CAPACITY = 3
MAXIMUM_CACHE_CAPACITY = 32
MIN_PROBE_BYTES = 4096
CONCURRENT_RESTORE_COUNT = 8
RESTORE_TIMEOUT_SECONDS = 60.0
WRITE_TIMEOUT_SECONDS = 10.0
MIN_WRITE_BYTES_PER_SECOND = 4e6
"""Extends WRITE_TIMEOUT_SECONDS for a large object."""
STORAGE_ERRORS = (
    OSError,
    DiskFullError,
    ObjectUnavailableError,
    ClusterUnavailableError,
    RequestRefusedError,
)


class ObjectNotServedError(ObjectUnavailableError):
    def __init__(self, digest: str) -> None:
        super().__init__(f"no replica and no archive can supply {digest[:16]}")
        self.digest = digest


class CheckpointStore:
    """Keeps the objects that the fold's ObjectIndex requires, and the experts that are in use."""

    def __init__(
        self,
        log: RingLog,
        objects: ObjectStore,
        peers: ObjectSource,
        model: ModelConfig,
        archives: ArchiveSet | None = None,
    ) -> None:
        self._log, self._objects, self._peers, self._model = log, objects, peers, model
        self.archives, self.directory = archives or ArchiveSet(), objects.directory
        self.required_experts: set[str] = set()
        self._retained_experts: set[str] = set()
        """The required experts, and the submitted ones that may have been uploaded."""
        self.missing: dict[str, None] = {}
        """The required objects that this disk lacks and a peer may have."""
        self.lost: set[str] = set()
        """Those that it lacks and that every peer, when last asked, lacked too."""
        self.changes = ChangeNotifier()
        self.write_error: str | None = None
        """Why the last write failed or is overdue, until one of at least its size succeeds."""
        self._failed_byte_count = 0
        self._built_digests: dict[int, str] = {}
        """By attempt id, the delta that this replica built. Until it is sealed, no disk has it."""
        self._offered_artifacts: dict[int, tuple[str, bytes]] = {}
        """By attempt id, the digest and bytes of the stream summary that it built or was fed."""
        self.feeds: dict[int, DeltaFeed] = {}
        """By the id of an open attempt."""
        self._writes = AsyncCache[None](capacity=0)
        self._file_locks = WeakValueDictionary[str, asyncio.Lock]()
        """By digest. A deletion must not overtake a write whose receipt is then signed."""
        self._deleted_digests: set[str] = set()
        """The objects that a thread is deleting. Their files may still exist."""
        parameter_count = count_parameters(model)
        capacity = max(MINIMUM_CACHE_CAPACITY, CACHED_PARAMETER_COUNT // parameter_count)
        self.cache = CheckpointCache(
            parameter_count,
            min(capacity, MAXIMUM_CACHE_CAPACITY),
            self.load_object,
            self._find_derivation,
            self._list_pinned_digests,
            lambda digest: digest in self.missing,
        )
        log.observers.append(self._observe)

    @property
    def index(self) -> ObjectIndex:
        return self._log.fold.objects

    def is_durable(self, digest: str) -> bool:
        """Return whether the file is synced and stays, without verifying it."""
        return digest not in self._deleted_digests and self._objects.is_durable(digest)

    def _get_file_lock(self, digest: str) -> asyncio.Lock:
        return self._file_locks.setdefault(digest, asyncio.Lock())

    def can_write_objects(self) -> bool:
        return self.write_error is None

    def _record_write_error(self, error: str, byte_count: int) -> None:
        if self.can_write_objects():
            logger.error("object_write_failed", error=error)
        self.write_error, self._failed_byte_count = error, byte_count

    @contextmanager
    def _record_write_result(self, byte_count: int) -> Iterator[None]:
        """A write to a frozen volume raises nothing, so it counts as failed while it is overdue."""
        timer = asyncio.get_running_loop().call_later(
            WRITE_TIMEOUT_SECONDS + byte_count / MIN_WRITE_BYTES_PER_SECOND,
            self._record_write_error,
            f"a write to {self._objects.directory} does not complete",
            byte_count,
        )
        try:
            yield
        except (OSError, DiskFullError) as error:
            self._record_write_error(str(error), byte_count)
            raise
        finally:
            timer.cancel()
        if byte_count >= self._failed_byte_count:
            self.write_error, self._failed_byte_count = None, 0

    async def probe_write(self) -> None:
        """Set or clear write_error, since no write of an object may follow."""
        byte_count = max(self._failed_byte_count, MIN_PROBE_BYTES)
        with suppress(OSError, DiskFullError), self._record_write_result(byte_count):
            await asyncio.to_thread(self._objects.probe_write, byte_count)

    def _observe(self, _entry: LedgerEntry, _attempt: Attempt | None) -> None:
        for built in (self._built_digests, self._offered_artifacts, self.feeds):
            for attempt_id in built.keys() - self._log.state.open_attempts.keys():
                del built[attempt_id]
        self.queue_required_objects(self.index.newly_required)

    def queue_required_objects(self, digests: Iterable[str]) -> None:
        for digest in digests:
            if not (self.is_durable(digest) or digest in self.lost):
                self.missing[digest] = None
        self.changes.notify()

    async def compare_files(self, required: Mapping[str, int]) -> tuple[list[str], set[str]]:
        """Return the digests in required that have no file, and those of the other files.

        It runs in a thread, since a replica that has not archived yet can have millions.
        """
        digests = list(required)

        def compare_names() -> tuple[list[str], set[str]]:
            names, absent = set[str](), []
            with suppress(OSError):  # The repair of each object then reports the error.
                names = self._objects.list_file_names()
            for digest in digests:
                if digest in names:
                    names.remove(digest)
                else:
                    absent.append(digest)
            return absent, set(filter(DIGEST_PATTERN.fullmatch, names))

        return await asyncio.to_thread(compare_names)

    def replace_index(self, new_index: ObjectIndex, absent_digests: Iterable[str]) -> None:
        """Require what new_index does, and no other object of a checkpoint.

        absent_digests includes those of its objects that had no file a moment ago.
        """
        index, required = self.index, new_index.required
        for digest in (*self.missing, *self.lost):
            if digest not in required and digest not in self.required_experts:
                self._stop_repair(digest)
        self.missing |= dict.fromkeys(item for item in absent_digests if item not in index.required)
        index.first_id, index.local_ids = new_index.first_id, new_index.local_ids
        index.required, index.derivations = required, new_index.derivations
        self.changes.notify()

    def is_archived(self, digest: str) -> bool:
        """Return whether digest, if it is an accepted object, has been moved to the archives."""
        return self.index.required.get(digest, 0) < self.index.first_id

    def _list_pinned_digests(self) -> set[str]:
        """Return what a turn and an audit must not evict for each other."""
        if not self._log.length:
            return set()
        state = self._log.state
        checkpoints: list[Checkpoint | None] = [state.tip]
        if state.audit:
            parent = state.checkpoints[state.audit.opening.parent_id]
            checkpoints += [parent, state.reference_release, *state.list_candidates()]
        digests = {item.digest for item in checkpoints if item}
        return self.index.open_objects | digests | {*self._built_digests.values()}

    def pin_delta(self, attempt_id: int, digest: str) -> None:
        """Exempt digest from eviction until attempt_id closes. Call before caching the delta."""
        self._built_digests[attempt_id] = digest

    def offer_artifact(self, attempt_id: int, data: bytes) -> str:
        """Serve data to the replicas from memory until attempt_id closes, and return its digest."""
        self._offered_artifacts[attempt_id] = (digest := compute_digest(data)), data
        self.changes.notify()
        return digest

    def get_offered_artifact(self, attempt_id: int) -> bytes | None:
        return self._offered_artifacts.get(attempt_id, (None, None))[1]

    def offer_feed(self, attempt_id: int, feed: DeltaFeed) -> None:
        """Serve feed to the replicas and the committee until attempt_id closes."""
        self.feeds[attempt_id] = feed
        self.changes.notify()

    def _peek_artifact(self, digest: str) -> Buffer | None:
        delta = self.cache.deltas.peek(digest)
        return delta.payload if delta else dict(self._offered_artifacts.values()).get(digest)

    def set_experts(self, required: set[str], retained: set[str]) -> None:
        """Repair the required experts, and delete those that are no longer retained."""
        for digest in required - self.required_experts:
            if not self.is_durable(digest):
                self.missing[digest] = None
        for digest in self.required_experts - required:
            if digest not in self.index.required:
                self._stop_repair(digest)
        self.index.garbage |= self._retained_experts - retained
        self.required_experts, self._retained_experts = required, retained
        self.changes.notify()

    def _find_derivation(self, digest: str) -> Derivation | None:
        if self._objects.contains(digest) and not self._awaits_repair(digest):
            return None
        if digest in self.index.derivations:
            return self.index.derivations[digest]
        for candidate in self._log.state.list_candidates():
            if candidate.digest == digest and candidate.delta_digest:
                parent = self._log.state.checkpoints[candidate.parent_id or 0]
                return parent.digest, candidate.delta_digest
        return None

    async def read_local_object(self, digest: str) -> Buffer:
        """Return an object from memory or disk without asking a peer."""
        if (data := self._peek_artifact(digest)) is not None:
            return data
        if (weights := self.cache.weights.peek(digest)) is not None:
            return serialize_weights(weights)
        return await self.read_from_disk(digest)

    async def read_from_disk(self, digest: str) -> Buffer:
        """Return a verified object. One that is required but unreadable is queued for repair."""
        try:
            return await asyncio.to_thread(self._objects.get, digest)
        except ObjectUnavailableError:
            is_required = digest in self.index.required or digest in self.required_experts
            if is_required and not self._awaits_repair(digest):
                self.missing[digest] = None
                self.changes.notify()
            raise

    async def recover_completed_copies(self) -> None:
        for digest in list(self.lost):
            with suppress(OSError, DiskFullError):
                await asyncio.to_thread(self._objects.recover_completed_copy, digest)

    async def load_object(self, digest: str) -> Buffer:
        """Return a verified object from this disk, a peer or an archive."""
        with suppress(ObjectUnavailableError):
            return await self.read_from_disk(digest)
        if self.index.required.get(digest) == 0:
            weights = await asyncio.to_thread(
                create_initial_weights, self._model, self._log.charter.seed
            )
            if compute_digest(data := serialize_weights(weights)) == digest:
                return data
        # The failed read queued a keyframe for repair, so the next load rebuilds it.
        return await self._download_object(digest)

    async def _download_object(self, digest: str) -> Buffer:
        """No archive has an open candidate or an expert, so their loss waits for none."""
        sources: list[Callable[[str], Awaitable[Buffer]]] = [self._peers.fetch_object]
        if self.archives and (digest in self.index.required or not self.is_retained(digest)):
            # A peer may have archived further than this replica.
            is_archived = self.is_archived(digest)
            fetch_archived = partial(self.archives.fetch, asks_failed_targets=is_archived)
            sources.insert(0 if is_archived else 1, fetch_archived)
        for fetch_object in sources:
            with suppress(ClusterUnavailableError, ObjectUnavailableError):
                return await fetch_object(digest)
        raise ObjectNotServedError(digest)

    async def store_object(self, digest: str) -> None:
        """Make an artifact or keyframe durable on this disk. An existing file is verified first."""

        async def write_file(digest: str) -> None:
            async with self._get_file_lock(digest):
                await self._write_object(digest)

        await self._writes.get(digest, write_file)

    async def store_upload(self, data: bytes, thread: ComputeThread) -> None:
        """Make data durable on this disk, even if the caller is cancelled."""

        async def write_file(digest: str) -> None:
            async with self._get_file_lock(digest):
                with self._record_write_result(len(data)):
                    await thread.run(self._objects.put, data, digest)
                self._finish_write(digest)

        await self._writes.get(compute_digest(data), write_file)

    def _finish_write(self, digest: str) -> None:
        """The object may have been refused, replaced or withdrawn during the write."""
        self._stop_repair(digest)
        if not self.is_retained(digest):
            self.index.garbage.add(digest)
            self.changes.notify()

    async def _write_object(self, digest: str) -> None:
        try:
            data = await self.read_from_disk(digest)
            is_durable = self.is_durable(digest)
        except ObjectUnavailableError:
            data, is_durable = await self._obtain_object(digest), False
        if not is_durable:
            with self._record_write_result(len(data)):
                await asyncio.to_thread(self._objects.put, data, digest)
        self._finish_write(digest)

    async def _obtain_object(self, digest: str) -> Buffer:
        if digest not in self.index.derivations:
            data = self._peek_artifact(digest)
            return await self.load_object(digest) if data is None else data
        derivation = self.index.derivations[digest]
        if derivation is None and digest not in self.cache.weights:
            return await self.load_object(digest)
        # A download is cheaper than a rebuild from the keyframe before.
        if derivation and not any(item in self.cache.weights for item in (digest, derivation[0])):
            with suppress(ObjectNotServedError):
                return await self._download_object(digest)
        return serialize_weights(await self.cache.get_weights(digest))

    def list_ancestry(self, digest: str) -> list[str]:
        """Return the keyframe and the deltas that a rebuild of an accepted checkpoint reads."""
        digests: list[str] = []
        while digest not in self.index.required and (derivation := self.index.derivations[digest]):
            digest, delta_digest = derivation
            digests.append(delta_digest)
        return [digest, *reversed(digests)]

    async def store_ancestry(self, digest: str) -> None:
        """Store each object that a rebuild of the accepted checkpoint digest reads and lacks."""
        for item in self.list_ancestry(digest):
            if self._awaits_repair(item) or not self.is_durable(item):
                await self.store_object(item)

    def _awaits_repair(self, digest: str) -> bool:
        return digest in self.missing or digest in self.lost

    def _stop_repair(self, digest: str) -> None:
        self.missing.pop(digest, None)
        self.lost.discard(digest)

    def requeue_object(self, digest: str, is_lost: bool) -> None:
        """Record a failed repair. The object goes last, so that it does not starve the others."""
        if self._awaits_repair(digest):
            self._stop_repair(digest)
            if is_lost:
                self.lost.add(digest)
            else:
                self.missing[digest] = None
            self.changes.notify()

    def list_lost_checkpoints(self) -> list[int]:
        """Return the ids of the unflagged checkpoints whose delta is on no replica."""
        return (
            self.index.list_unflagged_checkpoints(self._log.state, self.lost) if self.lost else []
        )

    async def _restore_archived_objects(self) -> None:
        """After a deep rollback, fetch in parallel what the rebuild and the stream check read."""

        async def restore_object(digest: str) -> None:
            with suppress(*STORAGE_ERRORS):
                await self.store_object(digest)

        tip = self._log.state.tip
        if tip.id < self.index.first_id and self.missing:
            digests = dict.fromkeys(self.list_ancestry(tip.digest)) | self.missing
            awaited = [item for item in digests if item in self.missing and self.is_archived(item)]
            with suppress(TimeoutError):
                async with asyncio.timeout(RESTORE_TIMEOUT_SECONDS):
                    await map_concurrently(restore_object, awaited, CONCURRENT_RESTORE_COUNT)

    async def load_tip(self) -> int | None:
        """Cache the tip's weights, or return the id of the ancestor whose delta is unreadable."""
        await self._restore_archived_objects()
        state = self._log.state
        tip = state.tip
        try:
            await self.cache.get_weights(tip.digest)
        except ObjectNotServedError as error:
            # A rebuild reads the oldest delta first.
            ancestors = state.iterate_ancestors(tip.id)
            return next((item for item in ancestors if item.delta_digest == error.digest), tip).id
        except STORAGE_ERRORS:
            return tip.id
        return None

    def is_retained(self, digest: str) -> bool:
        groups = self.index.open_objects, self.index.required, self._retained_experts
        return any(digest in group for group in groups)

    async def delete_garbage(self) -> None:
        """Delete the artifacts of refused candidates, and the experts that are out of use."""
        if self.index.garbage and any(self._objects.directory.parent.glob("*.sqlite.abandoned-*")):
            self.index.garbage.clear()  # An abandoned ledger may have accepted them.
        while self.index.garbage:
            await self.delete_unless_retained(self.index.garbage.pop())

    async def delete_unless_retained(self, digest: str) -> None:
        """A frozen volume would block the event loop, and with it the replica's status."""
        async with self._get_file_lock(digest):
            if not self.is_retained(digest):
                self._deleted_digests.add(digest)
                try:
                    await asyncio.to_thread(self._objects.delete, digest)
                finally:
                    self._deleted_digests.discard(digest)
