"""Whether an object is on no replica, and which flags its loss requires."""

import asyncio
from collections.abc import Container
from itertools import takewhile

import grpc

from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import SERVED_RELEASE_COUNT, RingState
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import CALL_TIMEOUT_SECONDS, RingClient

PROBE_OFFSET = 1 << 62
"""Beyond the end of any object, so that a peer that has the object sends none of its bytes."""


async def is_absent_from_peers(peers: RingClient, digest: str) -> bool:
    """Return whether every peer answers that it cannot read digest. Silence is no answer."""

    async def is_absent(peer: str) -> bool:
        request = messages.FetchRequest(digest=digest, offset=PROBE_OFFSET)
        try:
            async for _ in peers.get_stub(peer).Fetch(request, timeout=CALL_TIMEOUT_SECONDS):
                pass
        except grpc.aio.AioRpcError as error:
            return error.code() is grpc.StatusCode.NOT_FOUND
        return False

    return all(await asyncio.gather(*map(is_absent, peers.addresses)))


def list_expert_authors(state: RingState, digests: Container[str]) -> list[str]:
    """Return the banks that have one of digests as their latest, accepted or released expert."""
    experts = [item for group in state.replaced_experts.values() for item in group.items()]
    for bank, expert in state.experts.items():
        experts += [(bank, expert.digest), (bank, expert.accepted_digest)]
    return sorted({bank for bank, digest in experts if digest in digests})


def list_blocking_checkpoints(state: RingState, stored_digests: Container[str]) -> list[int]:
    """Return the ids to flag so that stored_digests rebuild the tip and the served releases.

    Call only with the whole archive.
    """

    def list_missing_deltas(checkpoint_id: int) -> list[int]:
        ancestors = state.iterate_ancestors(checkpoint_id)
        return [
            item.id
            for item in takewhile(lambda item: item.digest not in stored_digests, ancestors)
            if item.delta_digest and item.delta_digest not in stored_digests
        ]

    turn_ids = list_missing_deltas(state.tip.id)[-1:]
    candidates = (*state.archive.iterate_releases(), *state.checkpoints.values())
    releases = [
        item
        for item in sorted(candidates, key=lambda item: item.id)
        if item.kind is AttemptKind.RELEASE
        and (not item.flagged or item.id in state.releases)
        and all((item.parent_id or 0) < turn_id for turn_id in turn_ids)
    ]
    release_ids, served_count = [], 0
    while releases and served_count < SERVED_RELEASE_COUNT:
        if list_missing_deltas((release := releases.pop()).id):
            release_ids.append(release.id)
        else:
            served_count += 1
    return sorted(turn_ids + release_ids)
