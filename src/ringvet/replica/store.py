"""A replica's checkpoints: deltas and keyframes on its disk, repaired from its peers."""

import asyncio
from contextlib import suppress

import structlog

from ringvet.concurrency import ChangeNotifier
from ringvet.model.config import ModelConfig
from ringvet.model.weights import count_parameters, create_initial_weights, serialize_weights
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CheckpointAccepted, RunStarted
from ringvet.protocol.state import Attempt
from ringvet.replica.log import RingLog
from ringvet.storage.files import Buffer, DiskFullError
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.checkpoints import CheckpointCache, Derivation
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

logger = structlog.get_logger()

KEYFRAME_INTERVAL = 64
CACHED_PARAMETER_COUNT = 16_000_000
MINIMUM_CACHE_CAPACITY = 3
MAXIMUM_CACHE_CAPACITY = 32
REPAIR_INTERVAL_SECONDS = 1.0
SCRUB_INTERVAL_SECONDS = 2.0
STORAGE_ERRORS = (
    OSError,
    DiskFullError,
    ObjectUnavailableError,
    ClusterUnavailableError,
    RequestRefusedError,
)


class CheckpointStore:
    """Keeps every accepted delta for ever, with a keyframe every KEYFRAME_INTERVAL turns."""

    def __init__(
        self, log: RingLog, objects: ObjectStore, peers: RingClient, model: ModelConfig
    ) -> None:
        self._log, self._objects, self._peers, self._model = log, objects, peers, model
        self._derivations: dict[str, Derivation | None] = {}
        self._required: dict[str, None] = {}
        """Digests of the objects that belong on this disk, in ledger order."""
        self._missing: dict[str, None] = {}
        self._garbage: set[str] = set()
        self._changes = ChangeNotifier()
        parameter_count = count_parameters(model)
        capacity = max(MINIMUM_CACHE_CAPACITY, CACHED_PARAMETER_COUNT // parameter_count)
        self.cache = CheckpointCache(
            parameter_count,
            min(capacity, MAXIMUM_CACHE_CAPACITY),
            self._load_object,
            self._find_derivation,
        )
        log.observers.append(self._observe)

    @property
    def missing_object_count(self) -> int:
        return len(self._missing)

    def _observe(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        record, state = entry.record, self._log.state
        candidate = attempt.candidate if attempt else None
        if isinstance(record, RunStarted):
            self._derivations[record.initial_digest] = None
            self._require(record.initial_digest)
        elif not (attempt and candidate and candidate.delta_digest) or state.attempt:
            return
        elif isinstance(record, CheckpointAccepted):
            parent_digest = state.checkpoints[attempt.opening.parent_id].digest
            self._derivations.setdefault(candidate.digest, (parent_digest, candidate.delta_digest))
            self._require(candidate.delta_digest)
            if attempt.opening.bank and state.tip.height % KEYFRAME_INTERVAL == 0:
                self._require(candidate.digest)
        else:
            self._garbage.add(candidate.delta_digest)
        self._changes.notify()

    def _require(self, digest: str) -> None:
        self._required[digest] = None
        if not self._objects.contains(digest):
            self._missing[digest] = None

    def _find_derivation(self, digest: str) -> Derivation | None:
        if self._objects.contains(digest):
            return None
        attempt = self._log.state.attempt
        candidate = attempt.candidate if attempt else None
        if attempt and candidate and candidate.delta_digest and digest not in self._derivations:
            parent = self._log.state.checkpoints[attempt.opening.parent_id]
            return (parent.digest, candidate.delta_digest) if candidate.digest == digest else None
        return self._derivations.get(digest)

    async def read_local_object(self, digest: str) -> Buffer:
        """Return an object from memory or disk without asking a peer."""
        if delta := self.cache.deltas.peek(digest):
            return delta.payload
        if (weights := self.cache.weights.peek(digest)) is not None:
            return serialize_weights(weights)
        return await self._read_disk(digest)

    async def _read_disk(self, digest: str) -> Buffer:
        try:
            return await asyncio.to_thread(self._objects.get, digest)
        except ObjectUnavailableError:
            if digest in self._required:
                self._missing[digest] = None
                self._changes.notify()
            raise

    async def _load_object(self, digest: str) -> Buffer:
        with suppress(ObjectUnavailableError):
            return await self._read_disk(digest)
        if digest == next(iter(self._derivations)):
            weights = await asyncio.to_thread(
                create_initial_weights, self._model, self._log.charter.seed
            )
            if compute_digest(data := serialize_weights(weights)) == digest:
                return data
        with suppress(ClusterUnavailableError):
            return await self._peers.fetch_object(digest)
        # A corrupt keyframe is set aside by the failed read, so the next load rebuilds it.
        raise ObjectUnavailableError(f"neither this replica nor a peer can read {digest[:16]}")

    async def store_object(self, digest: str) -> None:
        """Make a delta or keyframe durable on this disk."""
        if not self._objects.contains(digest):
            if digest in self._derivations:
                data: Buffer = serialize_weights(await self.cache.get_weights(digest))
            else:
                data = (await self.cache.get_delta(digest)).payload
            await asyncio.to_thread(self._objects.put, data, digest)
        self._missing.pop(digest, None)

    async def store_ancestry(self, digest: str) -> None:
        """Make every object durable that a rebuild of the accepted checkpoint digest reads."""
        while self._missing and not self._objects.contains(digest):
            derivation = self._derivations[digest]
            await self.store_object(derivation[1] if derivation else digest)
            digest = derivation[0] if derivation else digest

    async def repair_missing_objects(self) -> None:
        """Try once to store each object that this disk lacks."""
        for digest in list(self._missing):
            try:
                await self.store_object(digest)
            except STORAGE_ERRORS as error:
                logger.warning("object_repair_failed", digest=digest, error=str(error))

    async def repair_continuously(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._missing or self._garbage)
            await self._collect_garbage()
            await self.repair_missing_objects()
            if self._missing:
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    async def _collect_garbage(self) -> None:
        """Delete the deltas of refused candidates."""
        while self._garbage:
            digest, attempt = self._garbage.pop(), self._log.state.attempt
            is_open = attempt and attempt.candidate and attempt.candidate.delta_digest == digest
            if not is_open and digest not in self._required:
                self._objects.delete(digest)

    async def scrub_continuously(self) -> None:
        """Read every required object in turn, so that corruption is found while peers have it."""
        while True:
            for digest in list(self._required):
                with suppress(ObjectUnavailableError):
                    await self._read_disk(digest)
                await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
            await self._changes.wait_until(lambda: self._required)
