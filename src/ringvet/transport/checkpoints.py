"""Checkpoints in memory, each loaded whole or rebuilt from its parent and delta."""

import asyncio
from collections.abc import Awaitable, Callable, Container
from contextlib import suppress
from functools import partial
from typing import Protocol

from ringvet.concurrency import AsyncCache, ChangeNotifier, Result, run_until_first_completes
from ringvet.errors import RingvetError
from ringvet.model.codec.delta import Delta, apply_delta
from ringvet.model.weights import Weights, compute_weights_digest, deserialize_weights
from ringvet.storage.buffers import release_free_buffers
from ringvet.storage.files import Buffer
from ringvet.storage.objects import ObjectUnavailableError

Derivation = tuple[str, str]
"""The digests of a checkpoint's parent and delta."""


class ObjectSource(Protocol):
    """Other processes that hold objects. See RingClient."""

    async def fetch_object(
        self,
        digest: str,
        first_replica: str | None = None,
        *,
        may_read: asyncio.Event | None = None,
    ) -> Buffer: ...


class DigestMismatchError(RingvetError):
    """Parent plus delta does not give the checkpoint that the ledger names."""


class CheckpointCache:
    """Verified weights and deltas, by digest.

    load_object returns the verified bytes of a digest. find_derivation returns None for a
    checkpoint that is cheaper to load whole than to rebuild. One for which is_downloadable is true
    is rebuilt only if its parent is cached, or load_object raises ObjectUnavailableError.
    """

    def __init__(
        self,
        parameter_count: int,
        capacity: int,
        load_object: Callable[[str], Awaitable[Buffer]],
        find_derivation: Callable[[str], Derivation | None],
        list_pinned_digests: Callable[[], Container[str]] = tuple,
        is_downloadable: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self.weights = AsyncCache[Weights](capacity, list_pinned_digests)
        self.deltas = AsyncCache[Delta](capacity, list_pinned_digests)
        self.parameter_count = parameter_count
        self._load_object = load_object
        self._find_derivation, self._is_downloadable = find_derivation, is_downloadable
        self._unverified: dict[str, Weights] = {}
        """By expected digest, the rebuilt weights that are being hashed."""
        self._changes = ChangeNotifier()

    async def get_weights(self, digest: str) -> Weights:
        return await self.weights.get(digest, self._load_weights)

    async def use_weights(
        self, digest: str, compute: Callable[[Weights], Awaitable[Result]]
    ) -> Result:
        """Like compute(get_weights(digest)), but compute starts while the weights are hashed."""
        loading = asyncio.ensure_future(self.get_weights(digest))

        async def wait_for_loading() -> None:
            await asyncio.wait([loading])

        try:
            await run_until_first_completes(
                self._changes.wait_until(lambda: digest in self._unverified), wait_for_loading()
            )
            if (weights := self._unverified.get(digest)) is not None:
                result = await compute(weights)
                if await loading is weights:
                    return result
            return await compute(await loading)
        finally:
            loading.cancel()

    async def get_delta(self, digest: str) -> Delta:
        return await self.deltas.get(digest, self._load_delta)

    async def read_delta(self, digest: str) -> Delta:
        """Return one of many deltas that are used once, without evicting what a turn needs."""
        return await self.deltas.read(digest, self._load_delta)

    def clear(self) -> None:
        self.weights.clear()
        self.deltas.clear()
        release_free_buffers()

    async def _load_delta(self, digest: str) -> Delta:
        data = await self._load_object(digest)
        return await asyncio.to_thread(Delta.from_bytes, data, self.parameter_count)

    async def _load_whole_weights(self, digest: str) -> Weights:
        data = await self._load_object(digest)
        return await asyncio.to_thread(deserialize_weights, data, self.parameter_count)

    async def _load_weights(self, digest: str, is_ancestor: bool = False) -> Weights:
        derivation = self._find_derivation(digest)
        if derivation is None:
            return await self._load_whole_weights(digest)
        parent_digest, delta_digest = derivation
        if self._is_downloadable(digest) and parent_digest not in self.weights:
            with suppress(ObjectUnavailableError):
                return await self._load_whole_weights(digest)
        # The parent comes first, so that a long chain holds one delta in memory at a time.
        parent = await self.weights.read(
            parent_digest, partial(self._load_weights, is_ancestor=True)
        )
        delta = await (self.read_delta if is_ancestor else self.get_delta)(delta_digest)
        self._unverified[digest] = weights = await asyncio.to_thread(apply_delta, parent, delta)
        self._changes.notify()
        try:
            actual_digest = await asyncio.to_thread(compute_weights_digest, weights)
        finally:
            self._unverified.pop(digest, None)
        if actual_digest != digest:
            raise DigestMismatchError(f"checkpoint {digest[:16]} rebuilt as {actual_digest[:16]}")
        return weights


def build_candidate(parent: Weights, delta: Delta) -> tuple[Weights, str]:
    """Return parent + dequantise(delta) and its digest."""
    weights = apply_delta(parent, delta)
    return weights, compute_weights_digest(weights)
