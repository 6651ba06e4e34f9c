"""What a bank's training and verifying share once the run's settings are known."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from ringvet.bank.download_source import choose_source
from ringvet.bank.end_layer_store import PENDING, EndLayerStore
from ringvet.bank.version_finder import VersionFinder, VersionSource
from ringvet.concurrency import ChangeNotifier, ComputeThread
from ringvet.model.buffers import allocate_vector
from ringvet.model.codec.delta import compute_delta_size
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import WEIGHTS_DTYPE, Weights, count_parameters
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Receipt, Signer, Verdict
from ringvet.settings import LearningSettings
from ringvet.storage.buffers import reserve_buffer
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.checkpoints import CheckpointCache, Derivation, ObjectSource
from ringvet.vetting.participant import Participant

# Below this size, a download is faster from the leader than from a follower that has yet to get it.
LARGE_PARAMETER_COUNT = 4_000_000
LARGE_CACHE_CAPACITY = 3
"""A parent, a refused candidate and the next one. A small model keeps its whole window check."""


class TrainCall(Protocol):
    """The part of a gRPC stream that a turn uses."""

    async def write(self, message: messages.TrainRequest, /) -> None: ...

    async def read(self) -> object: ...

    async def code(self) -> object: ...

    def cancel(self) -> bool: ...


class Stub(Protocol):
    @property
    def Train(self) -> Callable[[], TrainCall]: ...  # noqa: N802


class Client(ObjectSource, VersionSource, Protocol):
    """The replicas. See RingClient."""

    @property
    def replica_names(self) -> Sequence[str]: ...

    def get_stub(self, replica: str, /, bulk: bool = False) -> Stub: ...

    async def submit_attestation(
        self, attestation: Verdict | Receipt, timeout_seconds: float
    ) -> None: ...


class View(Protocol):
    """What the bank knows of the ring. See RingView."""

    changes: ChangeNotifier
    leader: str | None
    has_lost_leader: bool
    snapshot_count: int

    @property
    def state(self) -> RingState | None: ...

    @property
    def epoch(self) -> int: ...

    @property
    def context(self) -> bytes: ...

    async def store_witness(self) -> None: ...


class Workspace:
    def __init__(
        self,
        credentials: Signer,
        client: Client,
        view: View,
        settings: LearningSettings,
        participant: Participant,
        end_layer_store: EndLayerStore,
    ) -> None:
        self.name = credentials.identity.name
        self.credentials, self.client, self.view = credentials, client, view
        self.participant, self.end_layer_store = participant, end_layer_store
        self.version_finder = VersionFinder(end_layer_store, client, self.name)
        self.thread = ComputeThread("compute")
        parameter_count = count_parameters(settings.model)
        self._is_large = parameter_count >= LARGE_PARAMETER_COUNT
        self._object_sizes = (
            parameter_count * WEIGHTS_DTYPE.itemsize,
            compute_delta_size(parameter_count, settings.model.delta_bit_count),
        )
        self.cache = CheckpointCache(
            parameter_count,
            LARGE_CACHE_CAPACITY if self._is_large else self.state.rules.window_check_depth + 2,
            self._fetch_object,
            self._find_derivation,
        )
        self._end_layers: tuple[EndLayerVersion | None, EndLayers] | None = None
        self._pending_ids = end_layer_store.list_attempt_ids(PENDING)
        self._own_checksums: dict[int, str] = {}
        """By attempt id, those of the pending end layers that were stored in this epoch."""

    @property
    def state(self) -> RingState:
        assert self.view.state is not None
        return self.view.state

    async def get_end_layers(self, release_id: int | None = None) -> tuple[int | None, EndLayers]:
        """Return the turn in step with the lineage or a release, and its layers, read-only."""
        release = None if release_id is None else self.state.checkpoints[release_id]
        version, _ = await self.version_finder.find_version(self.state, release)
        if self._end_layers is None or self._end_layers[0] != version:
            self._end_layers = version, await self.thread.run(self.end_layer_store.load, version)
        return version.attempt_id if version else None, self._end_layers[1]

    async def prepare_parent(self, context: bytes, digest: str) -> Weights:
        """Return the checkpoint digest, once the participant is ready to score a child of it."""
        _, end_layers = await self.get_end_layers()
        prepare = partial(self.participant.prepare_parent, context, end_layers)

        def prepare_placeholder() -> None:
            prepare("", allocate_vector(self.cache.parameter_count, WEIGHTS_DTYPE).zero_())

        if (
            self._is_large
            and self.cache.weights.peek(digest) is None
            and not self._find_derivation(digest)
        ):
            # Page faults take a second at 60M parameters, so they are caused during the download.
            await asyncio.gather(
                self.cache.get_weights(digest), self.thread.run(prepare_placeholder)
            )
        parent = await self.cache.get_weights(digest)
        await self.thread.run(prepare, digest, parent)
        return parent

    async def reserve_candidate_buffers(self) -> None:
        """Fault in the memory of the next candidate and its delta, before anyone waits for it."""
        for size in self._object_sizes if self._is_large else ():
            await self.thread.run(reserve_buffer, size)

    async def store_pending_end_layers(self, attempt_id: int, end_layers: EndLayers) -> str:
        """Return their checksum."""
        checksum = await self.thread.run(self.end_layer_store.store_pending, attempt_id, end_layers)
        self._pending_ids.add(attempt_id)
        self._own_checksums[attempt_id] = checksum
        return checksum

    async def reconcile_end_layers(self) -> None:
        """Commit the pending end layers of accepted turns, and discard those of refused ones.

        A file stays pending if its turn may be accepted beyond the snapshot, or in a history to
        which another forced recovery may return. It is used only if the ledger names it.
        """
        for attempt_id in sorted(self._pending_ids):
            state, store = self.state, self.end_layer_store
            if attempt_id >= state.length or (state.attempt and state.attempt.id == attempt_id):
                continue
            is_accepted = attempt_id in state.list_accepted_turns(self.name)
            checksum_pattern = self._own_checksums.get(attempt_id) if self.view.epoch else "*"
            is_recent = attempt_id > state.lineage[0]
            await self.view.store_witness()
            if is_accepted:
                await self.thread.run(store.commit, attempt_id)
            elif checksum_pattern and is_recent:
                await self.thread.run(store.discard, attempt_id, checksum_pattern)
            self._pending_ids.remove(attempt_id)
            self._own_checksums.pop(attempt_id, None)

    def choose_source(self) -> str | None:
        """Return the replica to download from, or None for the leader."""
        if not self._is_large:
            return None
        return choose_source(self.client.replica_names, self.view.leader, self.name, self.state)

    async def _fetch_object(self, digest: str) -> Buffer:
        return await self.client.fetch_object(digest, self.choose_source())

    def _find_derivation(self, digest: str) -> Derivation | None:
        """Rebuild from deltas if servable ones lead to digest from a checkpoint in memory."""
        state = self.state
        derivations = {
            item.digest: (parent.digest, item.delta_digest)
            for item in state.list_servable_checkpoints()
            if item.delta_digest and item.parent_id is not None
            if (parent := state.checkpoints.get(item.parent_id)) and parent.digest != item.digest
        }
        ancestor = digest
        for _ in derivations:
            if ancestor not in derivations:
                break
            ancestor = derivations[ancestor][0]
            if ancestor in self.cache.weights:
                return derivations[digest]
        return None
