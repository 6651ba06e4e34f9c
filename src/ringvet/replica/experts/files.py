"""The experts among a replica's objects: which are kept, and their uploads and downloads."""

from collections.abc import Sequence
from contextlib import suppress

from ringvet.concurrency import ComputeThread
from ringvet.protocol.experts.decisions import list_durable_experts
from ringvet.protocol.experts.documents import MAX_BATCH_SIZE
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import AttemptKind, CheckpointAccepted, ExpertRecord
from ringvet.protocol.state import Attempt
from ringvet.replica.log import RingLog
from ringvet.replica.store import CheckpointStore
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.token_bucket import TokenBucket

MAX_SHARED_BYTES = 64 << 20
"""Of the experts that concurrent downloads keep in memory for each other."""
BULK_BYTES_PER_SECOND, BULK_BURST_BYTES = 40e6, 64e6
"""For all requests of more experts than a review has. It leaves most of a 1 Gbit/s link to the
scorers' polls and the turns when every bank downloads every expert."""


class ExpertFiles:
    def __init__(self, log: RingLog, objects: ObjectStore, store: CheckpointStore) -> None:
        self._log, self._objects, self._store = log, objects, store
        # Hundreds of experts at once would otherwise fill the thread pool that turns use.
        self._read_thread = ComputeThread("expert-reads")
        # An upload that waited behind the downloads would time out, as if the disk hung.
        self._write_thread = ComputeThread("expert-writes")
        self._shared_experts: dict[str, bytes] = {}
        self._reader_count = 0
        self._bulk_bucket = TokenBucket(BULK_BYTES_PER_SECOND, BULK_BURST_BYTES)
        log.observers.append(self._observe_experts)

    def _observe_experts(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        if attempt and isinstance(entry.record, CheckpointAccepted):
            may_change_experts = attempt.opening.kind is AttemptKind.RELEASE
        else:
            may_change_experts = (
                isinstance(entry.record, ExpertRecord) or not self._log.state.attempt
            )
        if may_change_experts:
            self.update_retention()

    def update_retention(self) -> None:
        state = self._log.state
        required = list_durable_experts(state)
        pending = (expert.digest for expert in state.experts.values() if expert.is_pending)
        retained = required.union(filter(None, pending))
        self._store.set_experts(required, retained)

    def contains(self, digest: str) -> bool:
        return self._store.is_durable(digest)

    async def write_expert(self, data: bytes) -> None:
        await self._store.store_upload(data, self._write_thread)

    async def read_experts(self, digests: Sequence[str], page_bytes: int) -> list[bytes]:
        """Return the first of digests from this disk, until page_bytes or an unreadable one.

        Overlapping calls read each file once: every system call waits for the interpreter's lock.
        """
        shared = self._shared_experts

        def read_files() -> list[bytes]:
            experts, byte_count = [], 0
            free_bytes = MAX_SHARED_BYTES - sum(map(len, shared.values()))
            with suppress(ObjectUnavailableError):
                for digest in digests:
                    if (data := shared.get(digest)) is None:
                        data = bytes(self._objects.get(digest))
                        if (free_bytes := free_bytes - len(data)) >= 0:
                            shared[digest] = data
                    experts.append(data)
                    if (byte_count := byte_count + len(data)) >= page_bytes:
                        break
            return experts

        self._reader_count += 1
        try:
            experts = await self._read_thread.run(read_files)
            if len(digests) > MAX_BATCH_SIZE:
                await self._bulk_bucket.consume(sum(map(len, experts)))
        finally:
            self._reader_count -= 1
            if not self._reader_count:
                self._shared_experts = {}
        return experts or [
            bytes(await self._store.read_from_disk(digest)) for digest in digests[:1]
        ]
