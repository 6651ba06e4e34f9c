"""Serves checkpoints and deltas to banks, within a limit on bytes.

One copy of each object is free for a bank that is about to vet or train, and one copy of a release
for any bank. Such a bank may also read the feed of the open turn's delta once.
Everything else is paid from the bank's token bucket, and delayed while that is empty.
"""

import asyncio
from collections import Counter, defaultdict
from time import monotonic

from ringvet.concurrency import run_until_first_completes
from ringvet.model.weights import WEIGHTS_DTYPE, count_parameters, serialize_weights
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.node import Replica
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.compression import CHUNK_BYTES
from ringvet.transport.delta_feed import DeltaFeed
from ringvet.transport.download import ObjectSender, wait_with_keepalives

CREDITED_CHECKPOINT_COUNT = 3
"""Added to the bucket for a turn or a panel, which may need a base or a release a second time."""
SATURATING_BYTES_PER_SECOND = 60e6
"""While the downloads of turns reach this rate before compression, those of releases pause."""
MAX_RELEASE_PAUSE_SECONDS = 1.0
"""For each chunk. It is below the time after which a bank takes a download for stalled."""


class DownloadServer:
    def __init__(self, replica: Replica, sender: ObjectSender) -> None:
        self._sender = sender
        self._replica, self._log, self._cache = replica, replica.log, replica.store.cache
        self._checkpoint_bytes = count_parameters(replica.settings.model) * WEIGHTS_DTYPE.itemsize
        self._free_usage = defaultdict[str, Counter[tuple[str, str]]](Counter)
        """For each servable digest, the free bytes that a (bank, "read" or "send") has had."""
        self._credited_attempt_ids: dict[tuple[str, AttemptKind], int] = {}
        self._feed_attempt_ids: dict[str, int] = {}
        """By bank, the last attempt whose feed it has requested."""
        self._releases_resume_at = 0.0

    async def serve_object(
        self, request: messages.FetchRequest, context: Context, identity: Identity
    ) -> None:
        digest = request.digest
        checkpoint = self._get_servable_checkpoint(digest)
        self._forget_unservable_objects()
        self._add_credit(identity)
        is_needed = checkpoint.id in self._log.state.releases or self._replica.sessions.is_needed(
            identity.name
        )

        async def count_bytes(operation: str, byte_count: int, object_size: int) -> None:
            usage, key = self._free_usage[digest], (identity.name, operation)
            if is_needed and usage[key] + byte_count <= object_size:
                usage[key] += byte_count
            else:
                await self._replica.access.count_download(identity, byte_count)

        async def admit_chunk(byte_count: int, object_size: int) -> None:
            await count_bytes("send", byte_count, object_size)
            if checkpoint.kind is AttemptKind.RELEASE:
                await self._wait_for_turn_downloads()
            elif is_needed:
                self._pause_releases(byte_count)

        async def load_object(digest: str) -> Buffer:
            is_weights = checkpoint.digest == digest
            # A request for one byte of an object that is not in memory costs a whole read.
            if digest not in (self._cache.weights if is_weights else self._cache.deltas):
                await count_bytes("read", self._checkpoint_bytes, self._checkpoint_bytes)
            if is_weights:
                return serialize_weights(await self._cache.get_weights(digest))
            return (await self._cache.get_delta(digest)).payload

        # Otherwise each unread download would keep one more checkpoint in memory.
        await run_until_first_completes(
            self._sender.send_object(request, context, load_object, admit_chunk),
            self._raise_once_unservable(digest),
        )

    async def serve_feed(self, attempt_id: int, context: Context, identity: Identity) -> None:
        """Send what this replica gets of the delta of attempt_id, until that attempt closes."""
        attempt, name, store = self._log.state.attempt, identity.name, self._replica.store
        if attempt is None or attempt.id != attempt_id:
            raise InvalidRecordError(f"attempt {attempt_id} is not the open turn")
        if identity.role is Role.BANK:
            is_repeated = self._feed_attempt_ids.get(name) == attempt_id
            if is_repeated or not self._replica.sessions.is_needed(name):
                raise InvalidRecordError(f"{name!r} may not read the feed of attempt {attempt_id}")
            self._feed_attempt_ids[name] = attempt_id

        async def wait_for_feed() -> DeltaFeed | None:
            await store.changes.wait_until(lambda: attempt.candidate or attempt_id in store.feeds)
            if feed := store.feeds.get(attempt_id):
                await feed.wait_until_started()
            return feed

        async def wait_for_summary() -> bytes | None:
            """Return None if the feed starts without one, as that of a local turn does."""
            await run_until_first_completes(
                store.changes.wait_until(lambda: store.get_offered_artifact(attempt_id)),
                wait_for_feed(),
            )
            return store.get_offered_artifact(attempt_id)

        async def send_chunks() -> None:
            is_replica = identity.role is Role.REPLICA
            if is_replica and (summary := await wait_with_keepalives(wait_for_summary(), context)):
                await context.write(messages.Chunk(stream_summary=summary))
            if feed := await wait_with_keepalives(wait_for_feed(), context):
                async for chunk in feed.iterate_chunks():
                    if attempt_id not in self._log.state.open_attempts:
                        return  # P3. The cancellation takes some iterations of the event loop.
                    self._pause_releases(min(CHUNK_BYTES, chunk.object_size))
                    await context.write(chunk)

        await run_until_first_completes(send_chunks(), self._log.wait_until_closed(attempt))

    def _pause_releases(self, byte_count: int) -> None:
        self._releases_resume_at = monotonic() + byte_count / SATURATING_BYTES_PER_SECOND

    async def _wait_for_turn_downloads(self) -> None:
        deadline = monotonic() + MAX_RELEASE_PAUSE_SECONDS
        while (remaining_seconds := min(deadline, self._releases_resume_at) - monotonic()) > 0:
            await asyncio.sleep(remaining_seconds)

    def _add_credit(self, identity: Identity) -> None:
        bank = identity.name
        for attempt in self._log.state.open_attempts.values():
            key = bank, attempt.opening.kind
            is_credited = bank in attempt.panel or (attempt.slot and attempt.slot.bank == bank)
            if is_credited and self._credited_attempt_ids.get(key) != attempt.id:
                self._credited_attempt_ids[key] = attempt.id
                bucket = self._replica.access.get_download_bucket(identity)
                bucket.add(CREDITED_CHECKPOINT_COUNT * self._checkpoint_bytes)

    def _forget_unservable_objects(self) -> None:
        for digest in self._free_usage.keys() - self._index_servable_checkpoints().keys():
            del self._free_usage[digest]

    async def _raise_once_unservable(self, digest: str) -> None:
        while self._get_servable_checkpoint(digest):
            await self._log.changes.wait()

    def _index_servable_checkpoints(self) -> dict[str, Checkpoint]:
        """P3: banks get the window, the releases and the open candidates, and nothing else."""
        return {
            digest: checkpoint
            for checkpoint in self._log.state.list_servable_checkpoints()
            for digest in (checkpoint.digest, checkpoint.delta_digest)
            if digest
        }

    def _get_servable_checkpoint(self, digest: str) -> Checkpoint:
        if checkpoint := self._index_servable_checkpoints().get(digest):
            return checkpoint
        raise InvalidRecordError(f"object {digest[:16]!r} is pruned, flagged, refused or unknown")
